#include "host/paging/calls/drops.h"

namespace farfence::host {

bool Drops::take_turn() {
  Turn turn = Turn::nobody;
  // A daemon that was killed may have left its turn to this one.
  return shared_.turn.compare_exchange_strong(turn, Turn::daemon) || turn != Turn::process;
}

// Repeating this is harmless, as long as nothing was installed in between.
void Drops::forget_listed() {
  const uint32_t listed = shared_.listed;
  const uint32_t count = std::min(listed - shared_.forgotten, channel::kDropSlots);
  if (count != 0) gate_.close();
  for (uint32_t left = count; left != 0; --left) {
    const PageRange pages = shared_.ranges[(listed - left) % channel::kDropSlots];
    if (!pages.within_arena() || pages.count > channel::kDropPages) continue;
    for (Page page = pages.first; page < pages.end(); ++page) forget(page);
  }
  shared_.forgotten.store(listed, std::memory_order_release);
}

bool Drops::account_for(Page page) {
  if (!resident_.test(page) || table_.state(page) != PageState::absent) return true;
  // If the whole list lacks it, the bit was merely left over.
  return while_still([&] {
    if (table_.state(page) == PageState::absent) table_.mark_unmapped({page, 1});
  });
}

void Drops::forget(Page page) {
  table_.restore_copies_of(page);
  const PageState state = table_.state(page);
  if (!is_readable(state) && state != PageState::absent) return;  // The list is rubbish.
  if (is_queued(state)) policy_.forget(page);
  table_.set_version(page, 0);
  table_.set_state(page, state == PageState::unprotecting ? PageState::installing : PageState::absent);
  table_.mark_empty({page, 1});
}

}  // namespace farfence::host
