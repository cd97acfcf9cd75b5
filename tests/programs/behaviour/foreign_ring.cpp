// Discards far memory through a ring that farfence did not set up, and prints what came of it.
// The argument is its descriptor in the parent. Without one it makes its own, and with `guard` it
// also discards by a guard region that comes and goes. With `later` it first waits for a line.
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <iostream>
#include <string>

#include "base/linux.h"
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

long advise(io_uring& ring, Bytes bytes, int advice) {
  io_uring_prep_madvise(io_uring_get_sqe(&ring), bytes.data(), static_cast<off_t>(bytes.size()), advice);
  if (const int result = io_uring_submit(&ring); result < 0) return result;
  io_uring_cqe* completion = nullptr;
  must(io_uring_wait_cqe(&ring, &completion));
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

long discard_by_guard(io_uring& ring, Bytes bytes) {
  const long result = advise(ring, bytes, farfence::kernel::kMadvGuardInstall);
  return result < 0 ? result : advise(ring, bytes, farfence::kernel::kMadvGuardRemove);
}

const char* outcome(const std::string& way) {
  const bool by_guard = way == "guard";
  const bool of_one_page = by_guard || way == "later";
  constexpr farfence_options kOptions{.limit_bytes = 8 * kMiB};
  if (farfence_attach(&kOptions) != FARFENCE_OK) return farfence_attach_failure();
  void* address = nullptr;
  must(-static_cast<long>(farfence_allocate(32 * kMiB, &address)));
  const Bytes bytes = bytes_at(address, 32 * kMiB);
  fill(bytes, 1);

  io_uring ring{};
  long result = !way.empty() && !of_one_page ? take_parents_ring(ring, std::stoi(way))
                                             : io_uring_queue_init(4, &ring, 0);
  const Bytes discarded = of_one_page ? pages(bytes, 4096, 1) : bytes;
  while (of_one_page && resident_pages(discarded) != 0) fill(pages(bytes, 0, 4096), 1);
  if (way == "later") {
    std::cout << "ready\n";
    std::cin.get();
  }
  if (result == 0) result = by_guard ? discard_by_guard(ring, discarded) : advise(ring, bytes, MADV_DONTNEED);
  if (way == "later") std::cout << "discarded\n" << std::flush;
  if (!mismatch(discarded, result == 0 ? kZeros : 1).empty()) return "wrong bytes";
  return strerror(static_cast<int>(-result));
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) { puts(behaviour::outcome(argv[1] != nullptr ? argv[1] : "")); }
