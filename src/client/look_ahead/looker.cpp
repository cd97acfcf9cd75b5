#include "client/look_ahead/looker.h"

#include "client/preload/nudges.h"

namespace farfence::client::look {
namespace {

// The journal has the measurements behind these: look-ahead.md.
constexpr uint64_t kMissTicks = 30 * kTicksPerMicrosecond;      // What a page that is found saves.
constexpr uint64_t kPatienceTicks = 25 * kTicksPerMicrosecond;  // From one such page to the next.
constexpr uint64_t kLongestTicks = 300 * kTicksPerMicrosecond;
constexpr uint64_t kMicrosecondsBetweenArrivals = 60;
constexpr int kJumpsBetweenChecks = 24;
constexpr uint32_t kLooksBetweenClearings = 1 << 17;
constexpr uint32_t kVisitsBetweenTrials = 16;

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
  pages_.begin_look(attachment, BusyMemory(registers[REG_RSP], thread_base()));
  uint64_t lost = run(interrupted);
  pages_.let_go();
  lost += await_pages();

  const size_t found = std::max<size_t>(pages_.count_come(), 1) - 1;  // The first is its own.
  const auto gain = static_cast<int64_t>((found * kMissTicks) - std::min(lost, 2 * kMissTicks));
  place.gain += static_cast<int32_t>((gain - place.gain) / 32);
  ++counts.made;
  counts.pages_found += found;
  counts.pages_guessed += pages_.count_come(channel::kHintGuessed);
}

// It starts afresh once its own page has come, since that makes more known.
uint64_t Looker::run(const ucontext_t& interrupted) {
  const uint64_t began = __rdtsc();
  uint64_t waited_until = began;
  uint64_t found_at = began;
  bool has_own_page = false;
  machine_.start_at(interrupted, thread_base());
  for (;;) {
    const int32_t finds = machine_.finds;
    const bool goes_on = machine_.run(kJumpsBetweenChecks) && !pages_.has_hinted_enough();
    const uint64_t now = __rdtsc();
    if (machine_.finds != finds) found_at = now;
    if (!has_own_page || !pages_.have_all_come()) waited_until = now;
    const bool is_over = !goes_on || (waited_until != now && now - found_at > kPatienceTicks);
    if ((has_own_page && is_over) || now - began > kLongestTicks) return now - waited_until;
    if (!has_own_page && nudged_page_has_come()) {
      has_own_page = true;
      found_at = now;
      pages_.let_go();
      machine_.start_at(interrupted, thread_base());
    } else if (!goes_on) {
      machine_.next = nullptr;
      pages_.let_go();
    }
  }
}

uint64_t Looker::await_pages() const {
  for (size_t come = pages_.count_come(); !pages_.have_all_come(); come = pages_.count_come()) {
    for (const SpinBudget spin(kMicrosecondsBetweenArrivals);
         pages_.count_come() == come && !pages_.have_all_come();) {
      if (!spin.pause()) return kMicrosecondsBetweenArrivals * kTicksPerMicrosecond;
    }
  }
  return 0;
}

}  // namespace farfence::client::look
