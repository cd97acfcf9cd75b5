#pragma once

#include <filesystem>

#include "base/result.h"
#include "host/state/remains.h"

namespace farfence::host {

// Keeps other daemons out of a directory. No other user can hold it, and neither can a daemon's remains.
//
// Each daemon locks one byte of a private file, whose offset names the daemon, and then looks who else has.
class DaemonLock {
 public:
  static constexpr std::string_view kFileName = "lock";

  // Fails if another user could replace what is in the directory. It need not exist.
  static Result<> check(const std::filesystem::path& path);
  // Makes the directory if need be, and adds the remains that it finds there.
  static Result<DaemonLock> take(const std::filesystem::path& path, Remains& remains);

  [[nodiscard]] int directory() const { return directory_.get(); }
  // False once the directory or the file has been deleted or replaced.
  [[nodiscard]] bool guards(const std::filesystem::path& path) const;

 private:
  Fd directory_;
  Fd file_;
};

}  // namespace farfence::host
