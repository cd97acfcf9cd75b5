#include "host/paging/fetching/zero_pages.h"

#include <absl/functional/function_ref.h>

#include <utility>

#include "host/paging/fetching/may_load.h"

namespace farfence::host {
namespace {

constexpr uint32_t kTablePages = 512;  // One page table's, which the first of them costs anyway.

bool may_show(const Context& context, Page page) {
  return context.table.state(page) == PageState::absent && context.table.version(page) == 0 &&
         may_load(context, page) && !context.channel.holds.stop(page, /*write=*/true);
}

// Whether `other` holds nothing, and is likely to be in the mapping of the page that was read.
bool is_empty_beside(const Context& context, Page read, Page other) {
  const channel::Channel& channel = context.channel;
  return may_show(context, other) && channel.writable.test(other) == channel.writable.test(read);
}

PageRange empty_run_around(const Context& context, Page page) {
  const auto joins = [&](Page other) { return is_empty_beside(context, page, other); };
  Page first = page;
  Page end = page + 1;
  while (first % kTablePages != 0 && joins(first - 1)) --first;
  while (end % kTablePages != 0 && joins(end)) ++end;
  return {first, end - first};
}

// Returns whether all that are not zeros have lost their protection again.
bool enter_written_pages(Context& context, PageRange pages, std::span<const ResidentRun> found) {
  bool all_lifted = true;
  Page next = pages.first;
  const auto enter_up_to = [&](Page end) {
    for (Page page = next; page < end; ++page) context.admit(page, /*dirty=*/true, Arrival::fresh);
    if (next < end) all_lifted &= context.space.unprotect({next, end - next});
  };
  for (const auto& [run, is_unprotected, is_zeros] : found) {
    if (is_unprotected || !is_zeros) continue;
    enter_up_to(run.first);
    context.channel.resident.set(run, true);
    next = run.end();
  }
  enter_up_to(pages.end());
  return all_lifted;
}

// Enters the first pages as zeros, as many as `map` says have the kernel's page, and returns those. Meanwhile
// they are guarded, so that a daemon that took over would take none for clean.
PageRange enter_zeros(Context& context, PageRange pages, absl::FunctionRef<uint32_t(PageRange)> map) {
  channel::Channel& channel = context.channel;
  pages.count = context.table.take_for_zeros(pages);
  if (pages.count == 0) return pages;
  channel.guarded.set(pages, true);
  const bool had_guards = channel.guarded_as_parent.exchange(true);
  channel.getting_zeros = pages;

  const PageRange mapped{pages.first, map(pages)};
  const bool is_protected = mapped.count != 0 && context.space.protect(mapped);
  const auto found = is_protected ? context.surroundings.resident(mapped) : std::nullopt;
  if (enter_written_pages(context, mapped, found.value_or(std::vector<ResidentRun>()))) {
    channel.guarded_as_parent = had_guards;
    channel.guarded.set(pages, false);
  }
  channel.getting_zeros = PageRange{};
  for (Page page = mapped.end(); page < pages.end(); ++page) context.table.set_state(page, PageState::absent);
  if (mapped.count != 0) context.space.wake(mapped);
  return mapped;
}

PageRange show(Context& context, PageRange pages) {
  return enter_zeros(context, pages, [&](PageRange taken) { return context.space.map_zero_page(taken); });
}

}  // namespace

bool wants_zero_page(const PlainContext& context, const Fault& fault) {
  return context.zero_readers.may_be_read(fault) && context.committed(fault.page) &&
         context.in_use(fault.page) && context.channel.ends.both_have(channel::kZeroPages);
}

bool show_zero_pages(Context& context, const Fault& fault) {
  const Page page = fault.page;
  if (context.fork != ForkStage::none || !may_show(context, page)) return false;
  bool is_shown = false;
  context.drops.while_still([&] {
    const PageRange run =
        context.zero_readers.note_zeros_for(fault) ? empty_run_around(context, page) : PageRange{page, 1};
    is_shown = show(context, run).contains(page) || show(context, {page, run.end() - page}).contains(page);
  });
  return is_shown;
}

void show_zero_pages_in_extent_of(Context& context, Page read) {
  if (context.fork != ForkStage::none) return;
  for (Page page = first_page_of(extent_of(read)); extent_of(page) == extent_of(read); ++page) {
    if (!is_empty_beside(context, read, page)) continue;
    const PageRange run = empty_run_around(context, page);
    show(context, run);
    page = run.end() - 1;
  }
}

void take_in_zero_pages(Context& context, PageRange pages) {
  if (context.fork != ForkStage::none || !context.channel.ends.both_have(channel::kZeroPages)) return;
  for (const ResidentRun& run : context.surroundings.resident(pages).value_or(std::vector<ResidentRun>())) {
    if (run.zeros && context.committed(run.pages.first) && context.channel.used.all(false, run.pages))
      enter_zeros(context, run.pages, [](PageRange taken) { return taken.count; });
  }
}

bool mend_zero_page(Context& context, Page page) {
  const auto runs = context.surroundings.resident({page, 1});
  const bool is_gone = runs && runs->empty();
  const auto forget = [&] {
    if (context.table.state(page) == PageState::zeros) context.table.set_state(page, PageState::absent);
  };
  if (is_gone && !context.drops.while_still(forget)) return false;
  context.space.wake({page, 1});
  return true;
}

void lift_zero_pages(Context& context, PageRange pages, uint64_t spare_frames) {
  const auto may_lift = [&](Page page) {
    return context.table.state(page) == PageState::zeros && context.may_dirty(page) &&
           !context.discarding.contains(page) && context.free_frames() > spare_frames;
  };
  for (Page first = pages.first, end = first; first < pages.end(); first = ++end) {
    for (; end < pages.end() && may_lift(end); ++end) context.admit(end, /*dirty=*/true, Arrival::fresh);
    if (end != first) std::ignore = context.space.unprotect({first, end - first});  // Or a write will.
  }
}

}  // namespace farfence::host
