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
template <size_t kBytes>
class BoundedText {
 public:
  constexpr BoundedText() = default;
  explicit BoundedText(Words words) { append(words); }

  BoundedText& append(Words words) {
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
  std::array<char, kBytes> chars_{};
  size_t size_ = 0;
};

using Message = BoundedText<512>;

// Of a failed system call's result.
inline std::string_view cause_of(long result) {
  const char* text = strerrordesc_np(static_cast<int>(-result));
  return text != nullptr ? text : "unknown error";
}

// How long a message waits for room in a pipe. None raises a signal.
inline constexpr int kMessagePatienceMilliseconds = 1000;

// To standard error, but only while that is the file which the process was given: descriptor 2 may have been
// closed, and then reused for the program's data. Returns whether it wrote.
bool complain(Words words, int milliseconds = kMessagePatienceMilliseconds);
// The same, given a copy of descriptor 2.
bool complain_through(int descriptor, Words words, int milliseconds = kMessagePatienceMilliseconds);
// In place of a program that was about to start, to the standard error which that would have been given.
void complain_for_new_program(Words words);

// For when going on could give a wrong answer. No handler of the program's can intervene.
[[noreturn]] void stop_program(Words words);

}  // namespace farfence::client
