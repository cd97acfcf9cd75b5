// Linux frees a file that has no name when its last process ends. So while a store cannot be put at its path,
// a second process, its keeper, holds it open. That does nothing else, and outlives a donor that crashes or
// is killed. The next donor finds it by its name, and goes on from its file. For one thread at a time.
#pragma once

#include <filesystem>
#include <string>

#include "base/fd.h"
#include "base/result.h"
#include "wire/address.h"

namespace farfence::donor {

class Keeper {
 public:
  // A keeper is `farfence keep-store NAME`, with the store as its standard input.
  static constexpr std::string_view kCommand = "keep-store";
  [[noreturn]] static void become(const std::string& name);

  // Begins with the process that an earlier donor has left, if there is one.
  Keeper(const std::filesystem::path& store, Address donor);

  // Negative if there is none.
  [[nodiscard]] int held() const { return store_.get(); }
  [[nodiscard]] int pid() const { return pid_; }
  // Unless it does already.
  Result<> hold(Fd store);
  void let_go();

 private:
  std::string name_;
  int pid_ = 0;
  Fd process_;
  Fd store_;
};

}  // namespace farfence::donor
