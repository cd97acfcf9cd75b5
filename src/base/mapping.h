#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <utility>

#include "base/result.h"

namespace farfence {

// Owns a readable and writable memory mapping. Pages cost memory only once touched.
//
// It is left out of core dumps. These are vast, sparse tables, keys and users' pages, and no successor can
// start until the dump has been written.
class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  static Mapping zeroed(size_t size);
  // Until this is destroyed, `zeroed` takes from so many bytes for as long as they last, and makes no call.
  // A call holds up every other thread's, and their page faults too.
  struct Stock {
    explicit Stock(size_t bytes);
    Stock(const Stock&) = delete;
    ~Stock();
  };
  // Only addresses, for its owner to map something over.
  static Mapping reserved(size_t size);
  static Result<Mapping> shared(int fd, size_t size);
  // Creates the file, readable by its owner alone, if it is missing, and grows it to `size`.
  static Result<Mapping> file(const std::filesystem::path& path, size_t size);

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  template <typename T>
  [[nodiscard]] T* as() const {
    return reinterpret_cast<T*>(bytes_.data());
  }

 private:
  Mapping(void* address, size_t size);

  std::span<std::byte> bytes_;
};

// Gives memory to every page that the range touches. Unlike a touch, this reports a full file system instead
// of raising SIGBUS.
[[nodiscard]] bool back_memory(std::span<std::byte> range);

}  // namespace farfence
