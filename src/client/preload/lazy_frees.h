// MADV_FREE lets pages keep their contents, and in Linux they do until memory is short. Here they do if they
// have been used again since an earlier such call, and the process has lately had frames enough.
//
// Nobody learns whether a kept page is written again, so it counts as data, and is written back if it must
// leave. That is why pages that are freed for the first time are left to Arena::discard_unheld.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

class LazyFrees {
 public:
  // For madvise, on any thread. False if the call is still to be made.
  bool serve(const Attachment& attachment, const SystemCall& call) {
    if (static_cast<int>(call.arguments[2]) != MADV_FREE) return false;
    const std::optional<PageRange> pages = attachment.arena.plain_pages(call.arguments[0], call.arguments[1]);
    const channel::Channel& channel = attachment.host.evictor.channel();
    if (!pages || (channel.commits_on_touch && pages->count >= kExtentPages)) return false;  // It frees room.
    channel::PageBits* const freed = freed_before();
    if (freed == nullptr) return false;
    const bool is_reused = freed->all(true, *pages) && !attachment.arena.is_filled_ahead(*pages);
    if (!is_reused) freed->set(*pages, true);
    return !has_paged_lately(channel.statistics) && is_reused &&
           all_used_are_resident(attachment.arena, *pages);
  }

 private:
  static constexpr uint64_t kLatelyTicks = 1'000'000 * kTicksPerMicrosecond;

  static bool all_used_are_resident(const Arena& arena, PageRange pages) {
    for (PageRange run = arena.next_used(pages); run.count != 0;
         run = arena.next_used({run.end(), pages.end() - run.end()})) {
      if (!arena.is_resident(run)) return false;
    }
    return true;
  }

  bool has_paged_lately(const channel::Statistics& statistics) {
    const uint64_t paged = statistics.pages_read + statistics.pages_written;
    if (paged != paged_) {
      paged_ = paged;
      calm_at_ = __rdtsc() + kLatelyTicks;
    }
    return __rdtsc() < calm_at_;
  }

  channel::PageBits* freed_before() {
    if (!is_mapped_ && !is_mapped_.exchange(true)) freed_before_ = make_page_bits();
    return freed_before_;
  }

  std::atomic<bool> is_mapped_ = false;
  std::atomic<channel::PageBits*> freed_before_ = nullptr;
  std::atomic<uint64_t> paged_ = 0;
  std::atomic<uint64_t> calm_at_ = 0;
};

}  // namespace farfence::client
