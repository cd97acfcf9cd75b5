#include "client/evictor/memory_tie.h"

#include <linux/io_uring.h>

#include <utility>

#include "base/geometry.h"
#include "base/linux.h"
#include "client/evictor/later_calls.h"
#include "client/os/kernel_files.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

// The least that the kernel makes: eight events for each possible processor, two more, and a header.
size_t bytes_of_aio_ring() {
  const long file = open_in(AT_FDCWD, "/sys/devices/system/cpu/possible");
  Text possible(file);
  const uint64_t processors = 1 + (possible.skip("0-") ? possible.number().value_or(0) : 0);
  sys(SYS_close, file);
  return bytes_of(pages_for(((8 * processors) + 3) * sizeof(io_event)));
}

constinit long place_for_aio_ring = -1;
constinit size_t aio_ring_bytes = 0;  // Zero with the library alone.

void keep_place_for_aio_ring() {
  if (place_for_aio_ring < 0 && aio_ring_bytes != 0)
    place_for_aio_ring = sys_mmap(0, aio_ring_bytes, PROT_NONE, kAnonymous);
}

// The end of the address space then takes two RCU grace periods.
bool make_room_for_polls(aio_context_t& context) {
  if (context != 0) return true;
  const long place = std::exchange(place_for_aio_ring, -1);
  if (place >= 0) sys(SYS_munmap, place, aio_ring_bytes);
  if (sys(SYS_io_setup, 1, &context) != 0) return false;  // The kernel rounds that up to a page of them.
  // So a child of fork finds the same gap for its own, whether or not this kernel would pass the ring on.
  if (static_cast<long>(context) == place) sys(SYS_madvise, place, aio_ring_bytes, MADV_DONTFORK);
  return true;
}

// The address space owns a request that waits for no event.
bool tie_by_poll(int file, aio_context_t& context) {
  const iocb request{.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = static_cast<uint32_t>(file)};
  const iocb* const requests = &request;
  return make_room_for_polls(context) && sys(SYS_io_submit, context, 1, &requests) == 1;
}

// Until the daemon has done that, a poll would end at once. No page can be on the userfaultfd either.
bool is_enabled(int userfaultfd) { return sys(SYS_ioctl, userfaultfd, UFFDIO_WAKE, nullptr) != -EINVAL; }

// The process that attached. Its children of fork inherit this.
constinit long founder = 0;
constinit long place_for_ring = -1;

}  // namespace

void keep_place_for_ring() {
  place_for_ring = sys_mmap(0, kPageBytes, PROT_NONE, kAnonymous);
  aio_ring_bytes = bytes_of_aio_ring();
  keep_place_for_aio_ring();
}

void MemoryTie::start_with(std::span<const int> userfaultfds) {
  count_ = userfaultfds.size();
  for (size_t i = 0; i < files_.size(); ++i) files_[i] = i < count_ ? userfaultfds[i] : -1;
  untied_ = (uint64_t{1} << count_) - 1;
  tying_ = false;
  ring_ = -1;
  ring_page_ = context_ = 0;
}

// Many machines forbid io_uring, and a foreign filter may kill a program that tries it. Any user can use up
// the machine's AIO requests, so their room is taken now. But that slows the process's end, so a child of
// fork waits until it has lived a while, or data is about to leave.
MaybeFailure MemoryTie::open(uint32_t own_filters, bool more_to_come) {
  if (own_status_number("\nSeccomp_filters:") == own_filters) tie_by_ring(more_to_come);
  if (founder == 0) founder = sys(SYS_getpid);
  if (is_by_ring()) return std::nullopt;
  keep_place_for_aio_ring();
  const bool is_child = founder != sys(SYS_getpid);
  if (needed_ ? holds() : !try_calls_of_aio() && (is_child || make_room_for_polls(context_)))
    return std::nullopt;
  return Failure{FARFENCE_ERROR_SYSTEM,
                 Message({"without io_uring, or under a seccomp filter, paging needs io_setup and io_submit, "
                          "which are refused: allow them, or raise fs.aio-max-nr if that is used up"})};
}

// A mapping holds a ring that is never enabled, and the ring holds the files.
void MemoryTie::tie_by_ring(bool more_to_come) {
  io_uring_params parameters{.flags = IORING_SETUP_R_DISABLED};
  const long ring = sys(SYS_io_uring_setup, 1, &parameters);
  if (ring < 0) return;
  long page =
      sys(SYS_io_uring_register, ring, IORING_REGISTER_FILES, &files_, more_to_come ? files_.size() : count_);
  if (place_for_ring >= 0) sys(SYS_munmap, std::exchange(place_for_ring, -1), kPageBytes);
  if (page == 0)
    page = sys_mmap(0, kPageBytes, PROT_NONE, MAP_SHARED, static_cast<int>(ring), IORING_OFF_SQES);
  if (page > 0 && sys(SYS_madvise, page, kPageBytes, MADV_DONTFORK) == 0) {
    ring_page_ = page;
    untied_ = 0;
  }
  if (ring_page_ != 0 && more_to_come) {
    ring_ = ring;
  } else {
    sys(SYS_close, ring);
  }
}

bool MemoryTie::add(int userfaultfd) {
  if (ring_page_ != 0) {
    const io_uring_files_update update{.offset = count_, .fds = reinterpret_cast<uintptr_t>(&userfaultfd)};
    if (sys(SYS_io_uring_register, ring_, IORING_REGISTER_FILES_UPDATE, &update, 1) != 1) return false;
  }
  files_[count_] = userfaultfd;
  if (ring_page_ == 0) untied_ |= channel::only(count_);
  ++count_;
  return true;
}

void MemoryTie::take_room() {
  if (is_by_ring() || tying_.exchange(true)) return;
  make_room_for_polls(context_);
  tying_ = false;
}

bool MemoryTie::holds() {
  if (!needed_) needed_ = true;
  if (untied_ == 0) return true;
  while (tying_.exchange(true)) sys(SYS_sched_yield);
  bool all_hold = true;
  channel::for_each_stripe(untied_, [&](uint8_t index) {
    if (!is_enabled(files_[index])) return;
    all_hold = all_hold && tie_by_poll(files_[index], context_);
    if (all_hold) untied_ &= ~channel::only(index);
  });
  tying_ = false;
  return all_hold;
}

void MemoryTie::close() const {
  if (ring_page_ != 0) sys(SYS_munmap, ring_page_, kPageBytes);
  if (context_ != 0) sys(SYS_io_destroy, context_);
}

}  // namespace farfence::client
