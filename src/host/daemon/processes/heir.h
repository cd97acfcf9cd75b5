#pragma once

#include "host/daemon/processes/served_process.h"

namespace farfence::host {

// A child that was forked before its parent's present snapshot. Its copies are released unless it is born.
struct Heir {
  Heir(Nursery::Birth its_birth, uint64_t address) : birth(std::move(its_birth)), arena_address(address) {}
  Heir(const Heir&) = delete;
  ~Heir();

  Nursery::Birth birth;
  uint64_t arena_address;
};

}  // namespace farfence::host
