#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace farfence::sim {

// The system under test broke a promise. The text starts with which.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace farfence::sim
