// What the cases share. Each runs in a process of its own, on three donors of 1 GiB.
#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <algorithm>
#include <functional>
#include <span>

#include "farfence.hpp"
#include "support/memory.h"

namespace farfence {

inline constexpr size_t kPage = FARFENCE_PAGE_BYTES;
inline constexpr size_t kMiB = size_t{1} << 20;
inline constexpr size_t kGiB = size_t{1} << 30;
inline constexpr size_t kLimit = 8 * kMiB;
inline constexpr size_t kBeyondLimit = 8 * kLimit;

using Words = std::span<uint64_t>;

inline Words words(const Region& region, size_t offset = 0, size_t bytes = 0) {
  return {region.data<uint64_t>() + (offset / 8), (bytes == 0 ? region.size() - offset : bytes) / 8};
}

// Version 0 is zeros.
inline uint64_t value_of(const uint64_t& word, uint64_t version) {
  return reinterpret_cast<uintptr_t>(&word) * version;
}

inline void fill(Words range, uint64_t version) {
  for (uint64_t& word : range) word = value_of(word, version);
}

inline bool holds(Words range, uint64_t version) {
  return std::ranges::all_of(range, [&](const uint64_t& word) { return word == value_of(word, version); });
}

inline Region filled_region(uint64_t version) {
  Region region = Region::allocate(kBeyondLimit);
  fill(words(region), version);
  return region;
}

inline pid_t start_child(const std::function<bool()>& body) {
  const pid_t child = fork();
  if (child == 0) _exit(body() ? 0 : 1);
  return child;
}

inline int status_of(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

inline bool touch_raises_sigsegv(const void* address) {
  return behaviour::read_faults(behaviour::bytes_at(const_cast<void*>(address), 1));
}

class Attached : public testing::Test {
  void SetUp() override { attach({.name = "cases", .limit_bytes = kLimit}); }
};

}  // namespace farfence
