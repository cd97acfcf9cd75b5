// Text for a person, made without allocating.
#pragma once

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <initializer_list>
#include <string_view>

#include "client/os/kernel.h"

namespace farfence::client {

using Words = std::initializer_list<std::string_view>;

// Words joined into a C string, and cut short if they do not fit.
class Message {
 public:
  constexpr Message() = default;
  explicit Message(Words words) { append(words); }

  Message& append(Words words) {
    for (const std::string_view word : words) {
      const size_t fits = std::min(word.size(), chars_.size() - 1 - size_);
      std::copy_n(word.begin(), fits, chars_.begin() + size_);
      size_ += fits;
    }
    return *this;
  }

  [[nodiscard]] const char* c_str() const { return chars_.data(); }
  [[nodiscard]] std::string_view view() const { return {chars_.data(), size_}; }

 private:
  std::array<char, 512> chars_{};
  size_t size_ = 0;
};

// Of a failed system call's result.
inline std::string_view cause_of(long result) {
  const char* text = strerrordesc_np(static_cast<int>(-result));
  return text != nullptr ? text : "unknown error";
}

inline void complain(Words words) {
  Message line({"farfence: "});
  line.append(words).append({"\n"});
  sys(SYS_write, STDERR_FILENO, line.c_str(), line.view().size());
}

// For when going on could give a wrong answer. No handler of the program's can intervene.
[[noreturn]] inline void stop_program(Words words) {
  complain(words);
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
  __builtin_trap();
}

}  // namespace farfence::client
