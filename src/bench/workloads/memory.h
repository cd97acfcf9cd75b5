#pragma once

#include <sys/mman.h>

#include <span>

#include "bench/must.h"

namespace farfence::bench {

enum class Place : int {
  under_test = MAP_PRIVATE,  // Plain anonymous memory: far under `farfence run`.
  local = MAP_SHARED,        // Never far. For measurements, and for what the checks compare against.
};

// A zeroed array in a mapping of its own.
template <typename T>
class MappedArray : public std::span<T> {
 public:
  MappedArray(size_t count, Place place) : std::span<T>(map(count * sizeof(T), place), count) {}
  MappedArray(const MappedArray&) = delete;
  MappedArray& operator=(const MappedArray&) = delete;
  ~MappedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static T* map(size_t bytes, Place place) {
    void* address =
        mmap(nullptr, bytes, PROT_READ | PROT_WRITE, static_cast<int>(place) | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) give_up("{}", fail_errno("cannot map {} bytes", bytes).value());
    return static_cast<T*>(address);
  }
};

}  // namespace farfence::bench
