#pragma once

#include "client/attachment.h"

namespace farfence::client {

// A child gets no page of memory that has MADV_DONTFORK or MADV_WIPEONFORK. If it shared one even for a
// moment, the parent's next write would part that page from its holder. So for as long as this lives, the
// kernel passes over those regions. The child keeps their addresses: see Arena::settle_in_child.
//
// Make it after ColdRanges, to whose list it adds.
class WithheldRanges {
 public:
  WithheldRanges(const Arena& arena, channel::Channel& channel) : arena_(arena) {
    auto ranges = channel.left_out_of_fork;
    auto* end = std::ranges::find(ranges, 0U, &PageRange::count);
    for_each_in(arena, [&](PageRange pages) {
      is_refused_ |= arena.on_pages(SYS_madvise, pages, MADV_WIPEONFORK) < 0;
      if (end != ranges.end()) *end++ = pages;
    });
    std::ranges::sort(ranges.begin(), end, {}, &PageRange::first);
    channel.left_out_of_fork = ranges;
  }
  WithheldRanges(const WithheldRanges&) = delete;
  // In the child too.
  ~WithheldRanges() {
    for_each_in(arena_, [&](PageRange pages) {
      if (const long result = arena_.on_pages(SYS_madvise, pages, MADV_KEEPONFORK); result < 0)
        stop_program({"cannot let children inherit far memory: ", cause_of(result)});
    });
  }

  // At the limit on mappings. The fork must then fail.
  [[nodiscard]] bool is_refused() const { return is_refused_; }

  // In the child, before its evictor starts. The list is short, so the daemon may take such a page for mapped
  // until it is discarded. The evictor would wait for ever if it read one.
  static void forbid_copies(Attachment& attachment) {
    PageMarks& marks = attachment.host.evictor.read_only_pages();
    marks.forget_work();
    for_each_in(attachment.arena, [&](PageRange pages) { marks.unmark(pages); });
  }

 private:
  static void for_each_in(const Arena& arena, auto visit) {
    arena.regions().for_each({0, kArenaPages}, [&](const Region& region) {
      if (region.usage.backed && (region.usage.kept_from_child || region.usage.wiped_in_child))
        visit(region.pages);
    });
  }

  const Arena& arena_;
  bool is_refused_ = false;
};

}  // namespace farfence::client
