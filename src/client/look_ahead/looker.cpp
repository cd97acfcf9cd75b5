#include "client/look_ahead/looker.h"

#include "client/preload/nudges.h"

namespace farfence::client::look {
namespace {

// The journal has the measurements behind these: look-ahead.md.
constexpr uint64_t kFaultTicks = 20 * kTicksPerMicrosecond;  // Into the handler, and out again.
constexpr uint64_t kLongestTicks = 300 * kTicksPerMicrosecond;
constexpr uint32_t kFindsWorthKeeping = 2;
constexpr int kJumpsBetweenChecks = 24;
constexpr uint32_t kLooksBetweenClearings = 1 << 17;
constexpr uint32_t kVisitsBetweenTrials = 32;

uintptr_t thread_base() { return reinterpret_cast<uintptr_t>(__builtin_thread_pointer()); }

}  // namespace

void Looker::look(const Attachment& attachment, const ucontext_t& interrupted) {
  const greg_t* const registers = interrupted.uc_mcontext.gregs;
  channel::Looks& counts = attachment.host.evictor.channel().looks;
  Place& place = places_[static_cast<uint64_t>(registers[REG_RIP]) % places_.size()];
  if (place.gain < 0 && ++place.visits % kVisitsBetweenTrials != 0) {
    ++counts.skipped;
    return;
  }
  if (code_.is_full() || ++looks_ % kLooksBetweenClearings == 0) code_.clear();
  const uint64_t began = __rdtsc();
  pages_.begin_look(attachment, registers[REG_RSP]);
  const uint64_t came_at = run(interrupted, began);
  pages_.let_go();
  await_pages();

  const ProgramsPages::Arrivals arrivals = pages_.arrivals();
  judge(place, began, came_at, arrivals);
  ++counts.made;
  counts.pages_found += arrivals.further;
  counts.pages_guessed += arrivals.guessed;
}

// Unless it is doing well, it starts afresh once its own page has come, since that makes more known. From
// then on it goes on while it waits for a page anyway, or finds them sooner than the thread would by missing.
uint64_t Looker::run(const ucontext_t& interrupted, uint64_t began) {
  uint64_t came_at = 0;
  uint64_t found_at = 0;
  machine_.start_at(interrupted, thread_base());
  const uint32_t finds_before = machine_.finds;
  for (;;) {
    const uint32_t finds = machine_.finds;
    const bool goes_on = machine_.run(kJumpsBetweenChecks) && !pages_.has_hinted_enough();
    const uint64_t now = __rdtsc();
    if (machine_.finds != finds) found_at = now;
    if (now - began > kLongestTicks) return came_at != 0 ? came_at : now;
    if (came_at != 0) {
      if (!goes_on || (now - found_at > ticks_for_miss() * 2 / 3 && pages_.arrivals().awaited == 0))
        return came_at;
    } else if (nudged_page_has_come()) {
      came_at = found_at = now;
      if (goes_on && machine_.finds - finds_before > kFindsWorthKeeping) continue;
      pages_.let_go();
      machine_.start_at(interrupted, thread_base());
    } else if (!goes_on) {
      machine_.next = nullptr;
      pages_.let_go();
    }
  }
}

// For as long as they keep coming. The daemon may have dropped a guess.
void Looker::await_pages() const {
  uint32_t awaited = UINT32_MAX;
  for (uint64_t came_at = 0; awaited != 0; _mm_pause()) {
    if (const uint32_t left = pages_.arrivals().awaited; left < awaited) {
      awaited = left;
      came_at = __rdtsc();
    } else if (__rdtsc() - came_at > ticks_for_miss()) {
      return;
    }
  }
}

// Each page saves a miss, and all the time since its own came is lost. No one look counts for much, since its
// thread may have been preempted. A page that has not come shows that frames or the link are short.
void Looker::judge(Place& place, uint64_t began, uint64_t came_at, const ProgramsPages::Arrivals& arrivals) {
  usual_wait_ = ((15 * usual_wait_) + std::min({came_at - began, 2 * usual_wait_, kLongestTicks / 2})) / 16;
  const uint64_t saved = (arrivals.further * ticks_for_miss()) + (arrivals.made_writable * kFaultTicks);
  const uint64_t lost = std::min<uint64_t>(__rdtsc() - came_at, saved + (2 * ticks_for_miss())) +
                        (arrivals.awaited * ticks_for_miss());
  place.gain += static_cast<int32_t>((static_cast<int64_t>(saved - lost) - place.gain) / 32);
}

uint64_t Looker::ticks_for_miss() const { return kFaultTicks + usual_wait_; }

}  // namespace farfence::client::look
