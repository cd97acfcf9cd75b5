#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace farfence {

// Text inside a fixed binary layout: padded with zeros, and not terminated when full.
template <size_t N>
struct FixedText {
  std::array<char, N> chars{};

  static constexpr size_t kCapacity = N;

  static constexpr FixedText from(std::string_view text) {
    FixedText fixed;
    text.copy(fixed.chars.data(), N);
    return fixed;
  }
  [[nodiscard]] std::string_view view() const {
    return {chars.data(), static_cast<size_t>(std::ranges::find(chars, '\0') - chars.begin())};
  }
  bool operator==(const FixedText&) const = default;
};

using Name = FixedText<64>;

}  // namespace farfence
