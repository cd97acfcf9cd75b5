#include "client/preload/splices.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/uio.h>

#include "client/evictor/staying_pages.h"
#include "client/os/fatal_calls.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/traps/discarded_signals.h"

namespace farfence::client {
namespace {

// A pipe has a slot for each piece of a page. Zero if the call would send it nothing.
size_t slots_of(uint64_t pipe) {
  constexpr size_t kMostForUsers = 256;
  if (fatal_calls[SYS_fcntl]) return kMostForUsers;
  const long mode = sys(SYS_fcntl, pipe, F_GETFL);
  if (mode >= 0 && (mode & O_ACCMODE) == O_RDONLY) return 0;
  const long bytes = sys(SYS_fcntl, pipe, F_GETPIPE_SZ);
  return bytes > 0 ? pages_for(bytes) : bytes == -EBADF ? 0 : kMostForUsers;
}

void for_each_far_page(const Arena& arena, std::span<const iovec> ranges, size_t slots, auto visit) {
  for (const iovec& range : ranges) {
    const auto first = reinterpret_cast<uintptr_t>(range.iov_base);
    for (uintptr_t at = first; at - first < range.iov_len; at = page_start(at) + kPageBytes) {
      if (slots-- == 0) return;
      if (arena.holds(at)) visit(static_cast<Page>(arena.page_of(at)));
    }
  }
}

// Returns the mask as it was. A thread that waits for a page can still be ended.
uint64_t keep_handlers_out() {
  const uint64_t admitted = harmless_signals() | (may_ask_for_actions() ? unhandled_requests_to_end() : 0);
  return change_signal_mask(SIG_BLOCK, ~admitted);
}

// Returns nothing if the call sends no far page.
std::optional<long> send_far_pages(Attachment& attachment, const Arguments& arguments) {
  Arena& arena = attachment.arena;
  const channel::Channel& channel = attachment.host.evictor.channel();
  const std::span ranges(reinterpret_cast<const iovec*>(arguments[1]), arguments[2]);
  if (ranges.size() > UIO_MAXIOV ||
      !are_readable({reinterpret_cast<const uint8_t*>(ranges.data()), ranges.size_bytes()}))
    return std::nullopt;
  const size_t slots = slots_of(arguments[0]);
  std::optional<uint64_t> programs_mask;
  for_each_far_page(arena, ranges, slots, [&](Page page) {
    if (!programs_mask) programs_mask = keep_handlers_out();
    make_page_stay(page);
    // In place of an empty page, Linux too gives the pipe zeros of its own.
    if (!channel.used.test(page) || channel.unprotected.test(page) ||
        arena.on_pages(SYS_madvise, {page, 1}, MADV_POPULATE_WRITE) != -EINVAL)
      return;
    const std::lock_guard lock(arena.mutex());
    arena.rewrite_read_only(page);
  });
  if (!programs_mask) return std::nullopt;
  const long result = own_system_call(SYS_vmsplice, arguments);
  for_each_far_page(arena, ranges, slots, let_page_go);
  change_signal_mask(SIG_SETMASK, *programs_mask);
  return result;
}

long attempt(Attachment& attachment, Arguments arguments) {
  arguments[3] |= SPLICE_F_NONBLOCK;
  const auto sent = current_attachment() != nullptr ? send_far_pages(attachment, arguments) : std::nullopt;
  return sent ? *sent : own_system_call(SYS_vmsplice, arguments);
}

// Returns its address, or a negative errno.
long inaccessible_page() {
  static constinit std::atomic<long> page = -1;
  if (page < 0) page = map_own(kPageBytes, PROT_NONE, kAnonymous);
  return page;
}

// Returns an error that ends the call, or zero. The kernel waits for the pipe before it looks at the buffer.
// So unlike poll, this is restarted, interrupted and signalled just as the program's own call would be.
long await_pipe(const Arguments& arguments) {
  const long page = inaccessible_page();
  if (page < 0) return page;
  const iovec byte{.iov_base = reinterpret_cast<void*>(page), .iov_len = 1};
  const long result = sys(SYS_vmsplice, arguments[0], &byte, 1, arguments[3]);
  return result == -EFAULT ? 0 : result;
}

bool must_wait(long result, const Arguments& arguments) {
  return result == -EAGAIN && (arguments[3] & SPLICE_F_NONBLOCK) == 0;
}

}  // namespace

// From 2.41, glibc acts on a deferred cancellation only if that interrupts an instruction of its own.
long handle_libcs_vmsplice(Attachment& attachment, const Arguments& arguments) {
  const auto set_cancel_type = libcs_own<decltype(pthread_setcanceltype)>("pthread_setcanceltype");
  for (;;) {
    libcs_own<decltype(pthread_testcancel)>("pthread_testcancel")();
    if (const long result = attempt(attachment, arguments); !must_wait(result, arguments)) return result;
    int type = 0;
    set_cancel_type(PTHREAD_CANCEL_ASYNCHRONOUS, &type);
    const long error = await_pipe(arguments);
    set_cancel_type(type, &type);
    if (error != 0) return error;
  }
}

long handle_vmsplice(Attachment& attachment, const Arguments& arguments) {
  for (;;) {
    if (const long result = attempt(attachment, arguments); !must_wait(result, arguments)) return result;
    if (const long error = await_pipe(arguments); error != 0) return error;
  }
}

}  // namespace farfence::client
