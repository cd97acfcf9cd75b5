// Bad luck and bad input return a Result. A broken invariant aborts through FARFENCE_CHECK.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <string>
#include <system_error>
#include <tl/expected.hpp>

namespace farfence {

// The error is a message for a person: it names the cause and, where there is one, the remedy.
template <typename T = void>
using Result = tl::expected<T, std::string>;

template <typename... Args>
[[nodiscard]] tl::unexpected<std::string> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

// As fail, with the text of errno appended.
template <typename... Args>
[[nodiscard]] tl::unexpected<std::string> fail_errno(fmt::format_string<Args...> format, Args&&... args) {
  const std::string cause = std::generic_category().message(errno);
  return fail("{}: {}", fmt::format(format, std::forward<Args>(args)...), cause);
}

[[noreturn]] inline void abort_on_bug(const char* condition, const char* file, int line) {
  std::signal(SIGALRM, [](int) { std::abort(); });
  alarm(1);  // The log may be stuck.
  fmt::print(stderr, "farfence: bug at {}:{}: expected {}\n", file, line, condition);
  std::abort();
}

}  // namespace farfence

// Stays on in release builds. Input from a client or a peer must never reach one.
#define FARFENCE_CHECK(condition) \
  ((condition) ? void() : ::farfence::abort_on_bug(#condition, __FILE__, __LINE__))

// Returns the error of a failed Result from the enclosing function.
#define FARFENCE_TRY(result)                   \
  if (auto&& attempt_ = (result); !attempt_) { \
    return tl::unexpected(attempt_.error());   \
  }
