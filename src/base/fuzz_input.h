#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace farfence {

// Turns a fuzzer's bytes into choices, and into zeros once they run out. LLVM's FuzzedDataProvider does the
// same, but the fuzzers are also compiled by g++, which does not have it.
class FuzzInput {
 public:
  FuzzInput(const uint8_t* data, size_t size) : rest_(data, size) {}

  [[nodiscard]] bool empty() const { return rest_.empty(); }

  template <typename T>
  T take() {
    T value{};
    const size_t size = std::min(sizeof(T), rest_.size());
    if (size > 0) std::memcpy(&value, rest_.data(), size);
    rest_ = rest_.subspan(size);
    return value;
  }

  uint16_t up_to(uint8_t most) { return take<uint8_t>() % (most + 1); }

 private:
  std::span<const uint8_t> rest_;
};

}  // namespace farfence
