// Any error spoils a benchmark, and all that remains is to tidy up. So this component, unlike the rest,
// throws: destructors remove the processes and the cluster, and main prints the message.
#pragma once

#include <stdexcept>

#include "base/result.h"

namespace farfence::bench {

template <typename... Args>
[[noreturn]] void give_up(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

template <typename T>
T must(Result<T> result) {
  if (!result) give_up("{}", result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// For a system call that reports failure as a negative number, with errno.
template <typename T>
T must(T returned, std::string_view purpose) {
  if (returned < 0) give_up("{}", fail_errno("cannot {}", purpose).value());
  return returned;
}

}  // namespace farfence::bench
