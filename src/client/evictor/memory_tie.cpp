#include "client/evictor/memory_tie.h"

#include <linux/io_uring.h>

#include "base/geometry.h"
#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

// A mapping holds a ring that is never enabled, and the ring holds the file. Returns its address, or zero.
uintptr_t tie_by_ring(int file) {
  io_uring_params parameters{.flags = IORING_SETUP_R_DISABLED};
  const long ring = sys(SYS_io_uring_setup, 1, &parameters);
  if (ring < 0) return 0;
  long page = sys(SYS_io_uring_register, ring, IORING_REGISTER_FILES, &file, 1);
  if (page == 0)
    page = sys_mmap(0, kPageBytes, PROT_NONE, MAP_SHARED, static_cast<int>(ring), IORING_OFF_SQES);
  sys(SYS_close, ring);
  return page > 0 && sys(SYS_madvise, page, kPageBytes, MADV_DONTFORK) == 0 ? page : 0;
}

// The address space owns a request that waits for no event. Its end then takes two RCU grace periods.
bool tie_by_poll(int file, aio_context_t& context) {
  const iocb request{.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = static_cast<uint32_t>(file)};
  const iocb* const requests = &request;
  if (context == 0) sys(SYS_io_setup, 1, &context);
  return sys(SYS_io_submit, context, 1, &requests) == 1;
}

bool may_poll() {
  return sys(SYS_io_setup, 1, nullptr) == -EFAULT && sys(SYS_io_submit, 0, 0, nullptr) == -EINVAL;
}

}  // namespace

// Many machines forbid io_uring, and a foreign filter may kill a program that tries it. The tie by poll slows
// the process's end, so it is made only once data is about to leave.
MaybeFailure MemoryTie::open(int userfaultfd, uint32_t own_filters) {
  userfaultfd_ = userfaultfd;
  context_ = 0;
  ring_page_ = own_status_number("\nSeccomp_filters:") == own_filters ? tie_by_ring(userfaultfd) : 0;
  made_ = ring_page_ != 0;
  if (made_ || (needed_ ? holds() : may_poll())) return std::nullopt;
  return Failure{FARFENCE_ERROR_SYSTEM, Message({"without io_uring, or under a seccomp filter, paging needs "
                                                 "io_setup and io_submit, which are refused"})};
}

bool MemoryTie::holds() {
  needed_ = true;
  if (!made_) made_ = tie_by_poll(userfaultfd_, context_);
  return made_;
}

void MemoryTie::close() const {
  if (ring_page_ != 0) sys(SYS_munmap, ring_page_, kPageBytes);
  if (context_ != 0) sys(SYS_io_destroy, context_);
}

}  // namespace farfence::client
