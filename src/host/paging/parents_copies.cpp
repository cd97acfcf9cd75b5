#include "host/paging/parents_copies.h"

namespace farfence::host {
namespace {

void lift_guards_around(Context& context, Page written) {
  constexpr uint32_t kBlock = 128;
  InheritedPages& inherited = context.table.inherited;
  std::vector<ResidentRun> runs;
  const PageRange block{written - written % kBlock, kBlock};
  for (Page page = block.first; page < block.end(); ++page) {
    const PageState state = context.table.state(page);
    if (inherited.is_guarded(page) && is_mapped_dirty(state) && state != PageState::shared_dirty)
      append_resident(runs, page, /*dirty=*/true);
  }
  for (const ResidentRun& run : runs) {
    if (!context.space.unprotect(run.pages)) continue;
    for (Page page = run.pages.first; page < run.pages.end(); ++page) inherited.on_lift(page);
  }
}

// The cgroup's account goes on keeping room for a child's copies that it has not seen, beside the memory
// that they take. So there must be enough for both.
bool may_copy_unseen(Context& context) {
  const channel::Channel& channel = context.channel;
  context.table.inherited.review(context.table, context.frames);
  if (context.table.inherited.is_counting() || channel.mailbox.fork_edges % 2 != 0) return false;
  return channel.guarded_as_parent || (channel.ends.both_have(channel::kZeroPages) &&
                                       context.frames.has_memory_to_spare(context.table.held()));
}

std::vector<Page> still_shared(const Context& context, std::span<const Page> pages) {
  const std::vector<PhysicalPage> memory = context.surroundings.memory_of(pages);
  std::vector<Page> shared;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (memory[index].is_shared && is_mapped_dirty(context.table.state(pages[index])))
      shared.push_back(pages[index]);
  }
  return shared;
}

// A page may be written just before it is protected, and is then no longer shared. So from before the first
// look, the channel must say what it does while zeros are shown, for the same reasons: see zero_pages.cpp.
void guard_if_shared(Context& context, std::span<const Page> lifted, Budget& budget) {
  channel::Channel& channel = context.channel;
  const std::vector<Page> pages = still_shared(context, lifted);
  if (pages.empty()) return;
  InheritedPages& inherited = context.table.inherited;
  std::vector<ResidentRun> runs;
  for (const Page page : pages) append_resident(runs, page, /*dirty=*/true);
  const bool had_guards = channel.guarded_as_parent.exchange(true);
  InheritedPages::mark_guarded(channel.guarded, runs);
  bool is_sure = true;
  for (const ResidentRun& run : runs) is_sure &= context.space.protect(run.pages);
  const std::vector<Page> unwritten = is_sure ? still_shared(context, pages) : std::vector<Page>();
  bool all_lifted = true;
  for (const Page page : pages) {
    if (std::ranges::binary_search(unwritten, page)) {
      inherited.note_untouched(page);
    } else if (context.space.unprotect({page, 1})) {
      inherited.on_write(page);
    } else {
      all_lifted = false;
    }
  }
  if (all_lifted) channel.guarded_as_parent = had_guards;
  std::ignore = budget.spend(static_cast<int>(runs.size()));
}

}  // namespace

bool guard_unwritten_pages(Context& context, Budget& budget) {
  constexpr int kForEachExtent = 32;
  InheritedPages& inherited = context.table.inherited;
  while (inherited.has_lifted() && budget.spend(kForEachExtent)) {
    const std::vector<Page> lifted = inherited.take_some_lifted();
    if (lifted.empty()) continue;
    context.channel.getting_zeros = PageRange{lifted.front(), lifted.back() + 1 - lifted.front()};
    guard_if_shared(context, lifted, budget);
    context.channel.getting_zeros = PageRange{};
  }
  return !inherited.has_lifted();
}

void ration_copies(Context& context) {
  PageTable& table = context.table;
  if (table.mapped() <= context.frames.loose_copies()) return;
  const bool has_room = context.frames.has_room_to_copy(table.mapped());
  if (has_room && !context.frames.must_ration_copies()) return;
  context.rations_copies.set(true);
  // One call protects many runs, and what lies between them. So no page there may be on its way in or out, or
  // have to stay writable.
  std::vector<ResidentRun> runs;
  const auto guard = [&] {
    table.inherited.guard_parent(context.channel, std::exchange(runs, {}), context.space);
  };
  for (const Extent extent : context.map.open_extents()) {
    if (!table.holds_any(extent)) continue;
    SparsePages::Bits mapped;
    for (Page page = first_page_of(extent); page < first_page_of(extent + 1); ++page) {
      const PageState state = table.state(page);
      mapped[page % kExtentPages] = is_mapped(state) && state != PageState::shared_dirty;
      const bool stays = context.channel.staying_at_fork.test(page);
      if (is_mapped_dirty(state) && !stays) append_resident(runs, page, /*dirty=*/true);
      if (stays || is_in_call(state) || state == PageState::moving) guard();
    }
    table.inherited.lent.lend_only(extent, mapped);
  }
  guard();
}

void review_rationing(Context& context) {
  LentPages& lent = context.table.inherited.lent;
  if (context.rations_copies && !context.usage.is_rebuilding && !context.frames.must_ration_copies()) {
    context.rations_copies.set(false);
    context.copy_waits_since = kNever;
    lent.forget_all();
  }
  lent.return_spent_frames(context.frames, context.table.held());
}

bool parent_may_copy(Context& context, Page page, Instant now) {
  // A write goes ahead after this long, since whatever keeps the child's pages may be waiting for the writer.
  constexpr Duration kLongestWait = 500ms;
  if (context.fork != ForkStage::none) return true;
  if (!context.rations_copies) {
    const bool is_guarded = context.channel.guarded_as_parent || context.table.inherited.is_guarded(page);
    if (is_guarded && may_copy_unseen(context)) lift_guards_around(context, page);
    return true;
  }
  LentPages& lent = context.table.inherited.lent;
  if (!lent.contains(page)) return true;
  context.copy_waits_since = std::min(context.copy_waits_since, now);
  // A page that the children have let go of is not copied.
  const auto is_alone = [&] { return !context.surroundings.memory_of({&page, 1})[0].is_shared; };
  if (!context.frames.may_replace_page() && now - context.copy_waits_since < kLongestWait && !is_alone())
    return false;
  lent.forget(page);
  context.copy_waits_since = kNever;
  return true;
}

}  // namespace farfence::host
