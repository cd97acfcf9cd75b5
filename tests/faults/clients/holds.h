// Two ways in which the kernel keeps hold of a page, for as long as we like. If the page were to leave and
// come back meanwhile, the kernel would be left with one that the program no longer sees.
#pragma once

#include <fcntl.h>
#include <liburing.h>

#include <array>
#include <span>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::faults {

class Pipe {
 public:
  Pipe() {
    std::array<int, 2> ends{};
    FARFENCE_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
    reader_ = Fd(ends[0]);
    writer_ = Fd(ends[1]);
  }

  // By a mere reference, as a direct read from NFS does.
  void hold(uint64_t& word) const {
    const iovec range{&word, sizeof word};
    FARFENCE_CHECK(vmsplice(writer_.get(), &range, 1, 0) == sizeof word);
  }
  // What the first word that is held is now. It lets go of it.
  [[nodiscard]] uint64_t take() const {
    uint64_t word = 0;
    FARFENCE_CHECK(read(reader_.get(), &word, sizeof word) == sizeof word);
    return word;
  }
  void send(std::span<const uint64_t> words) const {
    FARFENCE_CHECK(
        std::cmp_equal(write(writer_.get(), words.data(), words.size_bytes()), words.size_bytes()));
  }
  [[nodiscard]] int reader() const { return reader_.get(); }

 private:
  Fd reader_;
  Fd writer_;
};

// A read that is in flight, with its buffer pinned, as a direct read from a disk has it.
class PinnedRead {
 public:
  explicit PinnedRead(std::span<uint64_t> words) : bytes_(static_cast<int>(words.size_bytes())) {
    const iovec range{words.data(), words.size_bytes()};
    FARFENCE_CHECK(io_uring_queue_init(1, &ring_, 0) == 0 &&
                   io_uring_register_buffers(&ring_, &range, 1) == 0);
    io_uring_prep_read_fixed(io_uring_get_sqe(&ring_), source_.reader(), words.data(), bytes_, -1, 0);
    FARFENCE_CHECK(io_uring_submit(&ring_) == 1);
  }
  PinnedRead(const PinnedRead&) = delete;
  ~PinnedRead() { io_uring_queue_exit(&ring_); }

  void deliver(std::span<const uint64_t> words) {
    source_.send(words);
    io_uring_cqe* completion = nullptr;
    while (io_uring_wait_cqe(&ring_, &completion) == -EINTR) continue;
    FARFENCE_CHECK(completion->res == bytes_ && io_uring_unregister_buffers(&ring_) == 0);
  }

 private:
  int bytes_;
  Pipe source_;
  io_uring ring_{};
};

}  // namespace farfence::faults
