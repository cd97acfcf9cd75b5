// C++17 over farfence.h. Failures throw farfence::Error.
#pragma once

#include <cstddef>
#include <memory_resource>
#include <new>
#include <stdexcept>
#include <utility>

#include "farfence.h"

namespace farfence {

class Error : public std::runtime_error {
 public:
  Error(farfence_error code, const char* message) : std::runtime_error(message), code_(code) {}

  static void throw_unless_ok(farfence_error code) {
    if (code != FARFENCE_OK) throw Error(code, farfence_error_message(code));
  }

  [[nodiscard]] farfence_error code() const noexcept { return code_; }

 private:
  farfence_error code_;
};

inline void attach(const farfence_options& options = {}) {
  const farfence_error code = farfence_attach(&options);
  if (code != FARFENCE_OK) throw Error(code, farfence_attach_failure());
}

inline farfence_statistics statistics() {
  farfence_statistics now{};
  Error::throw_unless_ok(farfence_get_statistics(&now));
  return now;
}

// Owns a range of far addresses.
class Region {
 public:
  Region() = default;
  Region(Region&& other) noexcept { swap(other); }
  Region& operator=(Region&& other) noexcept {
    Region(std::move(other)).swap(*this);
    return *this;
  }
  ~Region() {
    if (address_ != nullptr) farfence_free(address_, size_);
  }

  // Committed, and all zeros.
  static Region allocate(std::size_t bytes) { return {farfence_allocate, bytes}; }
  // Address space only, to be committed piece by piece.
  static Region reserve(std::size_t bytes) { return {farfence_reserve, bytes}; }

  void commit(std::size_t offset, std::size_t bytes) const {
    Error::throw_unless_ok(farfence_commit(part(offset, bytes), bytes));
  }
  void discard(std::size_t offset, std::size_t bytes) const {
    Error::throw_unless_ok(farfence_discard(part(offset, bytes), bytes));
  }

  template <typename T = std::byte>
  [[nodiscard]] T* data() const noexcept {
    return static_cast<T*>(address_);
  }
  [[nodiscard]] std::size_t size() const noexcept { return size_; }

  void swap(Region& other) noexcept {
    std::swap(address_, other.address_);
    std::swap(size_, other.size_);
  }

 private:
  Region(farfence_error (*obtain)(std::size_t, void**), std::size_t bytes) : size_(bytes) {
    Error::throw_unless_ok(obtain(bytes, &address_));
  }

  [[nodiscard]] std::byte* part(std::size_t offset, std::size_t bytes) const {
    if (offset > size_ || bytes > size_ - offset) {
      throw Error(FARFENCE_ERROR_INVALID, "the range does not lie within the region");
    }
    return data() + offset;
  }

  void* address_ = nullptr;
  std::size_t size_ = 0;
};

// What a memory resource throws, since containers and their users expect std::bad_alloc.
class AllocationRefused : public std::bad_alloc {
 public:
  explicit AllocationRefused(farfence_error code) : code_(code) {}

  [[nodiscard]] const char* what() const noexcept override { return farfence_error_message(code_); }
  [[nodiscard]] farfence_error code() const noexcept { return code_; }

 private:
  farfence_error code_;
};

// Hands out whole pages. For small objects, put a std::pmr pool or monotonic resource in front of it.
class MemoryResource final : public std::pmr::memory_resource {
  void* do_allocate(std::size_t bytes, std::size_t alignment) override {
    if (alignment > FARFENCE_PAGE_BYTES) throw AllocationRefused(FARFENCE_ERROR_INVALID);
    void* address = nullptr;
    const farfence_error code = farfence_allocate(at_least_one(bytes), &address);
    if (code != FARFENCE_OK) throw AllocationRefused(code);
    return address;
  }
  void do_deallocate(void* address, std::size_t bytes, std::size_t /*alignment*/) override {
    farfence_free(address, at_least_one(bytes));
  }
  [[nodiscard]] bool do_is_equal(const std::pmr::memory_resource& other) const noexcept override {
    return dynamic_cast<const MemoryResource*>(&other) != nullptr;
  }

  static std::size_t at_least_one(std::size_t bytes) { return bytes == 0 ? 1 : bytes; }
};

}  // namespace farfence
