// The service manager holds descriptors for the donor's next process, however this one ends. It lets them go
// when the unit is stopped, or fails for good. Without a manager, nothing is held. For one thread.
#pragma once

#include <map>
#include <string>

#include "base/fd.h"

namespace farfence::donor {

class Trustee {
 public:
  // Begins with what the manager has passed to this process.
  static Trustee& instance();

  // Negative if there is none.
  [[nodiscard]] int held(const std::string& name) const;
  // It takes the place of any other of that name.
  void entrust(const std::string& name, int fd);
  void release(const std::string& name);

 private:
  Trustee();

  std::map<std::string, Fd> held_;
};

}  // namespace farfence::donor
