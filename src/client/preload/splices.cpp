#include "client/preload/splices.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "client/evictor/staying_pages.h"
#include "client/os/fatal_calls.h"
#include "client/os/pages.h"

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

}  // namespace

std::optional<long> handle_vmsplice(const Attachment& attachment, const Arguments& arguments) {
  const Arena& arena = attachment.arena;
  const channel::Channel& channel = attachment.host.evictor.channel();
  const std::span ranges(reinterpret_cast<const iovec*>(arguments[1]), arguments[2]);
  if (ranges.size() > UIO_MAXIOV ||
      !are_readable({reinterpret_cast<const uint8_t*>(ranges.data()), ranges.size_bytes()}))
    return std::nullopt;
  const size_t slots = slots_of(arguments[0]);
  bool sends_any = false;
  for_each_far_page(arena, ranges, slots, [&](Page page) {
    sends_any = true;
    make_page_stay(page);
    // In place of an empty page, Linux too gives the pipe zeros of its own.
    if (channel.used.test(page) && !channel.unprotected.test(page))
      arena.on_pages(SYS_madvise, {page, 1}, MADV_POPULATE_WRITE);
  });
  if (!sends_any) return std::nullopt;
  const long result = own_system_call(SYS_vmsplice, arguments);
  for_each_far_page(arena, ranges, slots, let_page_go);
  return result;
}

}  // namespace farfence::client
