#include "client/evictor/leaving_pages.h"

#include <bit>

namespace farfence::client {

void LeavingPages::add_moved(Page page, uintptr_t staged, channel::OrderedPage& ordered) {
  Leaving& leaving = by_slot_[ordered.slot];
  leaving.page = page;
  leaving.staged = staged;
  leaving.ordered = &ordered;
  ordered.outcome = channel::Outcome::gone;
  leaving.stage = staged != 0 ? moved : copied;
}

void LeavingPages::add_copied(Page page, channel::OrderedPage& ordered) { add_moved(page, 0, ordered); }

bool LeavingPages::advance(Leaving& leaving, Stage to) {
  for (uint32_t stage = 0; (stage = leaving.stage) != absent;) {
    if (stage == returning) {
      sleep_while(leaving.stage, returning);
    } else if (leaving.stage.compare_exchange_strong(stage, to)) {
      return true;
    }
  }
  return false;
}

void LeavingPages::note_copied(uint32_t slot) { advance(by_slot_[slot], copied); }

// A return may yet fail.
bool LeavingPages::is_staged(uint32_t slot) const {
  const Leaving& leaving = by_slot_[slot];
  return leaving.stage != absent && leaving.staged != 0;
}

bool LeavingPages::keep(uint32_t slot) {
  Leaving& leaving = by_slot_[slot];
  if (!advance(leaving, returning)) return true;
  const bool is_back = move_back(leaving.page, leaving.staged).pages == 1;
  if (is_back) leaving.ordered->outcome = channel::Outcome::stayed;
  leaving.stage = is_back ? absent : moved;
  return is_back;
}

void LeavingPages::let_go(channel::Channel& channel, uint32_t slot) {
  advance(by_slot_[slot], absent);
  channel.wanted.remove(slot);
}

void LeavingPages::return_wanted(channel::Channel& channel) {
  for (uint32_t first = 0; first < channel::kOutboxSlots; first += 64) {
    for (uint64_t bits = channel.wanted.slots[first / 64]; bits != 0; bits &= bits - 1)
      return_page(channel, first + std::countr_zero(bits));
  }
}

// Threads that spin watch the page's bits. The kernel wakes no sleeper after a move that it has not counted.
void LeavingPages::return_page(channel::Channel& channel, uint32_t slot) {
  Leaving& leaving = by_slot_[slot];
  uint32_t stage = leaving.stage;
  if (stage == absent || stage == returning || !leaving.stage.compare_exchange_strong(stage, returning))
    return;
  const bool is_back = stage == moved ? move_back(leaving.page, leaving.staged).pages == 1
                                      : copy_back(leaving.page, &channel.outbox[slot]);
  if (is_back) {
    leaving.ordered->outcome = channel::Outcome::returned;
    channel.unprotected.set(leaving.page, true);
    channel.resident.set(leaving.page, true);
    const uffdio_range range{arena_ + bytes_of(leaving.page), kPageBytes};
    sys(SYS_ioctl, userfaults_->of(leaving.page), UFFDIO_WAKE, &range);
  }
  publish(leaving.stage, is_back ? absent : stage);
}

// A move goes through the userfaultfd of its destination.
Moved LeavingPages::move_back(Page page, uintptr_t staged) const {
  return move_to_far_pages(arena_ + bytes_of(page), staged, 1, [&](kernel::UffdioMove& request) {
    return sys(SYS_ioctl, userfaults_->of(page), kernel::kUffdioMove, &request);
  });
}

bool LeavingPages::copy_back(Page page, const void* contents) const {
  uffdio_copy request{
      .dst = arena_ + bytes_of(page), .src = reinterpret_cast<uintptr_t>(contents), .len = kPageBytes};
  return sys(SYS_ioctl, userfaults_->of(page), UFFDIO_COPY, &request) == 0;
}

}  // namespace farfence::client
