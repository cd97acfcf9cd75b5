#include "host/paging/parents_copies.h"

namespace farfence::host {
namespace {

constexpr uint32_t kMostLifted = 128;

void lift_guards(Context& context, PageRange pages) {
  InheritedPages& inherited = context.table.inherited;
  std::vector<ResidentRun> runs;
  for (Page page = pages.first; page < pages.end(); ++page) {
    const PageState state = context.table.state(page);
    if (inherited.is_guarded(page) && is_mapped_dirty(state) && state != PageState::shared_dirty)
      append_resident(runs, page, /*dirty=*/true);
  }
  for (const ResidentRun& run : runs) {
    if (!context.space.unprotect(run.pages)) continue;
    for (Page page = run.pages.first; page < run.pages.end(); ++page) inherited.on_write(page);
  }
}

// A child that writes in order gets half as many pages as it has written. Its cgroup's account goes on
// keeping room for their copies until it has come past them.
void lift_guards_after(Context& context, Page written) {
  const auto is_own = [&](Page page) {
    return context.table.state(page) == PageState::dirty && !context.table.inherited.is_guarded(page);
  };
  uint32_t behind = 0;
  while (behind < std::min(3 * kMostLifted, written) && is_own(written - behind - 1)) ++behind;
  context.copied_unseen += behind / 3;
  lift_guards(context, {written + 1, std::min({behind / 2, kMostLifted, kArenaPages - 1 - written})});
}

}  // namespace

void ration_copies(Context& context) {
  PageTable& table = context.table;
  if (table.mapped() <= context.frames.loose_copies() || context.frames.has_room_to_copy(table.mapped()))
    return;
  context.rations_copies.set(true);
  // One call protects many runs, and what lies between them. So no page there may be on its way in or out, or
  // have to stay writable.
  std::vector<ResidentRun> runs;
  const auto guard = [&] {
    table.inherited.guard_parent(context.channel, std::exchange(runs, {}), context.space);
  };
  for (const Extent extent : context.map.open_extents()) {
    for (Page page = first_page_of(extent); table.holds_any(extent) && page < first_page_of(extent + 1);
         ++page) {
      const PageState state = table.state(page);
      const bool stays = context.channel.staying_at_fork.test(page);
      if (is_mapped_dirty(state) && !stays) append_resident(runs, page, /*dirty=*/true);
      if (stays || is_in_call(state) || state == PageState::moving) guard();
    }
  }
  guard();
}

bool parent_may_copy(Context& context, Page page, Instant now) {
  // A write goes ahead after this long, since whatever keeps the child's pages may be waiting for the writer.
  constexpr Duration kLongestWait = 500ms;
  if (context.fork != ForkStage::none) return true;
  if (!context.rations_copies) {
    context.table.inherited.review(context.table, context.frames);
    if (context.table.inherited.is_counting()) return true;
    // Otherwise a parent that had only started a helper would fault once for each of its dirty pages.
    if (context.channel.guarded_as_parent) {
      lift_guards(context, {page - (page % kMostLifted), kMostLifted});
    } else if (context.table.inherited.is_guarded(page)) {
      lift_guards_after(context, page);
    }
    return true;
  }
  const Copying answer = context.frames.ask_to_copy();
  context.rations_copies.set(answer != Copying::has_no_child);
  context.copy_waits_since = std::min(context.copy_waits_since, now);
  if (answer == Copying::must_wait && now - context.copy_waits_since < kLongestWait) return false;
  context.copy_waits_since = kNever;
  return true;
}

}  // namespace farfence::host
