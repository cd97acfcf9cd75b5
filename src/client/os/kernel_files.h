// Reads /proc and /sys through descriptors that were opened earlier. It uses none of libc's string functions,
// which a sanitizer may have replaced.
#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <optional>

#include "client/os/kernel.h"

namespace farfence::client {

inline long open_in(long directory, const char* name, int flags = O_RDONLY) {
  return sys(SYS_openat, directory, name, flags | O_CLOEXEC);
}

// It errs towards yes.
inline bool exists_in(long directory, const char* name) {
  char unused = 0;
  return sys(SYS_readlinkat, directory, name, &unused, 1) != -ENOENT;
}

// What follows the prefix, or null if the text has another.
inline const char* after(const char* prefix, const char* text) {
  for (; *prefix != '\0'; ++prefix, ++text) {
    if (*prefix != *text) return nullptr;
  }
  return text;
}

inline bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Of the digits that `next` yields, if any come first after blanks.
template <typename Next>
std::optional<uint64_t> number_from(Next next) {
  std::optional<uint64_t> value;
  char digit = next();
  while (digit == ' ' || digit == '\t') digit = next();
  for (; is_digit(digit); digit = next()) value = (value.value_or(0) * 10) + (digit - '0');
  return value;
}

// A file, from its start. It ends where it cannot be read.
class Text {
 public:
  explicit Text(long file) : file_(file) {}

  // Zero at the end.
  char next() {
    if (at_ == size_) {
      const long result = sys(SYS_pread64, file_, chunk_.data(), chunk_.size(), offset_);
      failed_ |= result < 0;
      size_ = std::max(0L, result);
      ended_ = size_ == 0;
      offset_ += size_;
      at_ = 0;
    }
    return at_ < size_ ? chunk_[at_++] : '\0';
  }

  // For a file that has zeros in it.
  [[nodiscard]] bool has_ended() const { return ended_; }

  // If so, what was not found may be there all the same.
  [[nodiscard]] bool failed() const { return failed_; }

  std::optional<uint64_t> number() {
    return number_from([this] { return next(); });
  }

  // This one must come next.
  bool skip(const char* wanted) {
    while (*wanted != '\0' && next() == *wanted) ++wanted;
    return *wanted == '\0';
  }

  // The first character must not recur, unless it is the last.
  bool skip_past(const char* wanted) {
    for (const char* rest = wanted; *rest != '\0';) {
      const char character = next();
      if (character == '\0') return false;
      if (character != *rest) rest = wanted;
      if (character == *rest) ++rest;
    }
    return true;
  }

 private:
  long file_;
  long offset_ = 0;
  long size_ = 0;
  long at_ = 0;
  bool ended_ = false;
  bool failed_ = false;
  std::array<char, 4096> chunk_{};
};

// The number after this label in the calling thread's status.
inline std::optional<uint64_t> own_status_number(const char* label) {
  const long file = open_in(AT_FDCWD, "/proc/thread-self/status");
  Text status(file);
  const std::optional<uint64_t> number = status.skip_past(label) ? status.number() : std::nullopt;
  sys(SYS_close, file);
  return number;
}

// Also true if the directory cannot be read.
template <typename Test>
bool any_entry(long directory, Test test) {
  alignas(dirent64) std::array<char, 4096> entries{};
  if (sys(SYS_lseek, directory, 0, SEEK_SET) < 0) return true;
  long size = 0;
  while ((size = sys(SYS_getdents64, directory, entries.data(), entries.size())) > 0) {
    for (long at = 0; at < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(&entries[at]);
      if (entry.d_name[0] != '.' && test(entry.d_name)) return true;
      at += entry.d_reclen;
    }
  }
  return size < 0;
}

}  // namespace farfence::client
