#include "client/look_ahead/programs_pages.h"

#include <utility>

#include "client/evictor/order_steps.h"

namespace farfence::client::look {
namespace {

static_assert(Pages::kMost <= LookedAt::kMostPages);

constinit const std::array<std::byte, kPageBytes> kPageOfZeros{};

// The steps of an order that is settled meanwhile may be torn. The next one waits for this look.
bool is_under_order(const channel::Channel& channel, Page page) {
  return std::ranges::any_of(channel.orders, [&](const channel::Order& order) {
    return order.settled != order.issued &&
           std::ranges::any_of(steps_of(order),
                               [&](const channel::Step& step) { return step.pages.contains(page); });
  });
}

bool is_dropped(const channel::Drops& drops, Page page) {
  if (drops.turn == channel::Drops::Turn::process) return true;
  const uint32_t listed = drops.listed;
  const uint32_t count = listed - drops.forgotten;
  if (count > 64) return true;  // Too many to go through.
  for (uint32_t number = listed - count; number != listed; ++number) {
    if (drops.ranges[number % channel::kDropSlots].contains(page)) return true;
  }
  return false;
}

}  // namespace

void ProgramsPages::begin_look(const Attachment& attachment, uintptr_t stack) {
  arena_ = &attachment.arena;
  channel_ = &attachment.host.evictor.channel();
  own_page_ = kNotMetYet;
  hint_count_ = hints_before_pass_ = left_to_revisit_ = 0;
  copies_.begin_look(stack);
}

void ProgramsPages::begin_pass(uint64_t deadline) {
  own_page_ = kArenaPages;
  deadline_ = deadline;
  left_to_revisit_ = 0;
  for (size_t i = 0; i < hint_count_; ++i) {
    hints_[i].is_to_revisit = i >= hints_before_pass_ && hints_[i].was_absent;
    left_to_revisit_ += hints_[i].is_to_revisit ? 1 : 0;
  }
  hints_before_pass_ = hint_count_;
}

void ProgramsPages::let_go() {
  machine_.next = 0;
  machine_.memory.forget_pages();
  listed_.count.store(0, std::memory_order_release);
}

const std::byte* ProgramsPages::find(uintptr_t address) {
  const uint64_t page = arena_->page_of(address);
  if (page >= kArenaPages || channel_->foreign.test(page)) return copies_.find(address);
  if (left_to_revisit_ != 0) revisit(page);
  if (!channel_->resident.test(page)) {
    if (!channel_->used.test(page)) return arena_->is_far_and_writable(page) ? kPageOfZeros.data() : nullptr;
    hint(page, /*for_write=*/false);
    return nullptr;
  }
  const uint32_t place = listed_.count.load(std::memory_order_relaxed);
  listed_.pages[place].store(address, std::memory_order_relaxed);
  listed_.count = place + 1;
  const std::byte* const contents = find_resident(page);
  if (contents == nullptr) listed_.count.store(place, std::memory_order_release);
  return contents;
}

void ProgramsPages::revisit(Page page) {
  const auto earlier = std::span(hints_).first(hints_before_pass_);
  const auto hint = std::ranges::find(earlier, page, &Hint::page);
  if (hint == earlier.end() || !std::exchange(hint->is_to_revisit, false)) return;
  --left_to_revisit_;
  while (!channel_->resident.test(page) && (waited_until_ = __rdtsc()) < deadline_) _mm_pause();
}

// Pages that were filled ahead of a heap are marked as writable, but may still be closed.
const std::byte* ProgramsPages::find_resident(Page page) {
  if (!is_staying(page)) return nullptr;
  const uintptr_t address = arena_->address_of(page);
  return arena_->is_far_and_writable(page) && !arena_->is_filled_ahead({page, 1})
             ? reinterpret_cast<const std::byte*>(address)
             : copies_.find(address);
}

// See looked_at.h. Whatever has ended by the time that it is checked has cleared one of the page's bits, so
// those come last.
bool ProgramsPages::is_staying(Page page) const {
  return !channel_->holds.stop(page, /*write=*/false) && !is_dropped(channel_->drops, page) &&
         !is_under_order(*channel_, page) && channel_->resident.test(page);
}

// Any look may be wrong, since it reads old copies. A first write would take room, or keep it.
void ProgramsPages::note_write(uintptr_t address) {
  const uint64_t page = arena_->page_of(address);
  if (page >= kArenaPages || !arena_->is_far_and_writable(page) || channel_->unprotected.test(page)) return;
  if (channel_->used.test(page) || !channel_->on_touch.test(extent_of(page))) hint(page, /*for_write=*/true);
}

void ProgramsPages::hint(Page page, bool for_write) {
  if (own_page_ == kNotMetYet) own_page_ = page;
  if (page == own_page_) return;
  const auto earlier = std::span(hints_).first(hint_count_);
  if (const auto same = std::ranges::find(earlier, page, &Hint::page); same != earlier.end()) {
    if (!for_write || std::exchange(same->for_write, true)) return;
  } else {
    if (has_hinted_enough()) return;
    hints_[hint_count_++] = {page, for_write, !channel_->resident.test(page), machine_.has_guessed};
    ++machine_.finds;
  }
  const uint32_t word = (page + 1) | (for_write ? channel::kHintForWrite : 0) |
                        (machine_.has_guessed ? channel::kHintGuessed : 0);
  channel::Hints& ring = channel_->hints;
  ring.slots[ring.claimed++ % channel::kHintSlots].store(word, std::memory_order_release);
}

ProgramsPages::Arrivals ProgramsPages::arrivals(size_t first) const {
  Arrivals count;
  for (const Hint& hint : std::span(hints_).first(hint_count_).subspan(first)) {
    if (!(hint.was_absent ? channel_->resident : channel_->unprotected).test(hint.page)) {
      ++count.awaited;
    } else {
      ++(hint.was_absent ? count.fetched : count.made_writable);
      count.guessed += hint.was_absent && hint.is_guessed ? 1 : 0;
    }
  }
  return count;
}

}  // namespace farfence::client::look
