#pragma once

#include <poll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace farfence {

// Owns one file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) close(fd_);
  }

  [[nodiscard]] int get() const { return fd_; }
  // Never waits.
  [[nodiscard]] bool readable() const {
    pollfd watch{.fd = fd_, .events = POLLIN};
    return poll(&watch, 1, 0) > 0;
  }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// Raises this process's limit as far as it may, and returns it.
inline rlim_t allow_most_descriptors() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

}  // namespace farfence
