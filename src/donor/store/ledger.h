#pragma once

#include <filesystem>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::donor {

// Where the donors that share some room each note how much of it they have promised.
//
// It is a set of read locks on a file or directory that stands for that room. So it needs no file of its own
// and no permission to write, and an entry ends with its process.
class Ledger {
 public:
  static Result<Ledger> open(const std::filesystem::path& path);

  // Replaces this donor's entry. Post before looking at the others': then of two donors who want the same
  // room, at least one sees the other.
  void post(uint64_t bytes) const;
  [[nodiscard]] uint64_t others_bytes() const;

 private:
  Ledger(Fd file, off_t account) : file_(std::move(file)), account_(account) {}

  Fd file_;
  off_t account_;
};

}  // namespace farfence::donor
