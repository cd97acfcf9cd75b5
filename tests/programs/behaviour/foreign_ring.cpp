// Discards far memory through a ring that farfence did not set up, and prints what came of it.
// The first argument says where the ring is from. For "taken", the second is the parent's descriptor.
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <string_view>

#include "farfence.h"
#include "support/memory.h"

namespace behaviour {
namespace {

long take_parents_ring(io_uring& ring, int descriptor) {
  const long taken = syscall(SYS_pidfd_getfd, must(syscall(SYS_pidfd_open, getppid(), 0)), descriptor, 0);
  if (taken < 0) return -errno;
  io_uring_params parameters{};
  must(read(STDIN_FILENO, &parameters, sizeof parameters));
  return io_uring_queue_mmap(static_cast<int>(taken), &parameters, &ring);
}

void make_ring_without_descriptor(io_uring& ring, unsigned flags) {
  must(io_uring_queue_init(4, &ring, flags));
  must(io_uring_register_ring_fd(&ring));
  must(close(ring.ring_fd));
}

long discard(io_uring& ring, Bytes bytes) {
  io_uring_prep_madvise(io_uring_get_sqe(&ring), bytes.data(), static_cast<off_t>(bytes.size()),
                        MADV_DONTNEED);
  if (const int result = io_uring_submit(&ring); result < 0) return result;
  io_uring_cqe* completion = nullptr;
  must(io_uring_wait_cqe(&ring, &completion));
  return completion->res;
}

const char* outcome(char** arguments) {
  const std::string_view origin = arguments[0];
  io_uring ring{};
  if (origin != "taken") make_ring_without_descriptor(ring, origin == "polled" ? IORING_SETUP_SQPOLL : 0);
  const farfence_options options{.limit_bytes = 8 * kMiB};
  if (farfence_attach(&options) != FARFENCE_OK) return farfence_attach_failure();
  void* address = nullptr;
  must(-static_cast<long>(farfence_allocate(32 * kMiB, &address)));
  const Bytes bytes = bytes_at(address, 32 * kMiB);
  fill(bytes, 1);

  long result = origin == "taken" ? take_parents_ring(ring, std::stoi(arguments[1])) : 0;
  if (result == 0) result = discard(ring, bytes);
  if (!mismatch(bytes, result == 0 ? kZeros : 1).empty()) return "wrong bytes";
  return strerror(static_cast<int>(-result));
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) { puts(behaviour::outcome(argv + 1)); }
