// Discards far memory through a ring that farfence did not set up, and prints what came of it.
// The argument is its descriptor in the parent. Without one it makes its own.
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <string>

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

long discard(io_uring& ring, Bytes bytes) {
  io_uring_prep_madvise(io_uring_get_sqe(&ring), bytes.data(), static_cast<off_t>(bytes.size()),
                        MADV_DONTNEED);
  if (const int result = io_uring_submit(&ring); result < 0) return result;
  io_uring_cqe* completion = nullptr;
  must(io_uring_wait_cqe(&ring, &completion));
  return completion->res;
}

const char* outcome(const char* descriptor) {
  constexpr farfence_options kOptions{.limit_bytes = 8 * kMiB};
  if (farfence_attach(&kOptions) != FARFENCE_OK) return farfence_attach_failure();
  void* address = nullptr;
  must(-static_cast<long>(farfence_allocate(32 * kMiB, &address)));
  const Bytes bytes = bytes_at(address, 32 * kMiB);
  fill(bytes, 1);

  io_uring ring{};
  long result = descriptor != nullptr ? take_parents_ring(ring, std::stoi(descriptor))
                                      : io_uring_queue_init(4, &ring, 0);
  if (result == 0) result = discard(ring, bytes);
  if (!mismatch(bytes, result == 0 ? kZeros : 1).empty()) return "wrong bytes";
  return strerror(static_cast<int>(-result));
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) { puts(behaviour::outcome(argv[1])); }
