#include "client/look_ahead/looker.h"

#include <new>

#include "client/look_ahead/own_memory.h"
#include "client/preload/nudges.h"

namespace farfence::client::look {
namespace {

// The journal has the measurements behind these: look-ahead.md.
constexpr uint64_t kFaultTicks = 22 * kTicksPerMicrosecond;  // Into the handler, and out again.
constexpr uint64_t kLongestWaitTicks = 150 * kTicksPerMicrosecond;
constexpr uint64_t kLongestTicks = 1000 * kTicksPerMicrosecond;
constexpr int kJumpsBetweenChecks = 32;
constexpr uint32_t kLooksBetweenClearings = 1 << 17;
constexpr int64_t kMostForTranslating = 100'000 * kTicksPerMicrosecond;

uintptr_t thread_base() { return reinterpret_cast<uintptr_t>(__builtin_thread_pointer()); }

}  // namespace

Looker* Looker::make(LookedAt& listed) {
  const auto map = [](size_t bytes, int protection) {
    const long address = map_local(bytes, {MADV_DONTFORK, MADV_DONTDUMP, MADV_NOHUGEPAGE}, protection);
    return address >= 0 ? reinterpret_cast<std::byte*>(address) : nullptr;
  };
  std::byte* const room = map(Code::kRoomBytes, kReadWrite | PROT_EXEC);
  std::byte* const own = room != nullptr ? map(sizeof(Looker), kReadWrite) : nullptr;
  if (own == nullptr) {
    if (room != nullptr) sys(SYS_munmap, room, Code::kRoomBytes);
    return nullptr;
  }
  take_memory({own, sizeof(Looker) - sizeof(Code)});
  return new (own) Looker(listed, std::span<std::byte, Code::kRoomBytes>(room, Code::kRoomBytes));
}

// A look that finds nothing takes about as long as a miss. So such looks cost a hundredth of a place's
// misses.
bool Looker::Account::allows(uint64_t ticks_for_miss) {
  if (saved_ >= 0) return true;
  saved_ += static_cast<int32_t>(ticks_for_miss / 100);
  return false;
}

// No one look counts for much, since its thread may have been preempted.
void Looker::Account::add(int64_t ticks, uint64_t ticks_for_miss) {
  const auto miss = static_cast<int64_t>(ticks_for_miss);
  saved_ = static_cast<int32_t>(std::clamp(saved_ + std::max(ticks, -6 * miss), -miss, 50 * miss));
}

// A pass goes on without the pages that it finds, so it cannot see what they lead to. The next one can.
void Looker::look(const Attachment& attachment, const ucontext_t& interrupted) {
  const greg_t* const registers = interrupted.uc_mcontext.gregs;
  channel::Looks& counts = attachment.host.evictor.channel().looks;
  Place& place = places_[static_cast<uint64_t>(registers[REG_RIP]) % places_.size()];
  for_translating_ = std::min<int64_t>(for_translating_ + (ticks_for_miss() / 100), kMostForTranslating);
  if (!place.looks.allows(ticks_for_miss())) {
    ++counts.skipped;
    return;
  }
  if (++looks_ % kLooksBetweenClearings == 0 || code_.is_full()) code_.clear();
  const uint64_t pieces_before = code_.pieces_made();
  pages_.begin_look(attachment, registers[REG_RSP]);
  const std::optional<uint64_t> came_at = run_until_own_page_comes(interrupted);
  deadline_ = __rdtsc() + kLongestTicks;
  const Pass first = came_at ? run_pass(interrupted, {}) : Pass{};
  const size_t first_hints = pages_.hinted();
  const bool goes_further = may_follow(first) && place.further_passes.allows(ticks_for_miss());
  Pass last = goes_further ? run_pass(interrupted, first) : Pass{};
  const uint64_t first_pages_came_at = std::max(end_of_waiting(first), pages_.waited_until());
  while (may_follow(last)) last = run_pass(interrupted, last);
  pages_.let_go();
  await_pages();

  const int64_t saved = came_at ? gain(0, *came_at) : 0;
  if (code_.pieces_made() != pieces_before && for_translating_ > 0) {
    for_translating_ += std::min<int64_t>(saved, 0);
  } else {
    for_translating_ += std::max<int64_t>(saved / 8, 0);
    place.looks.add(saved, ticks_for_miss());
    if (goes_further) place.further_passes.add(gain(first_hints, first_pages_came_at), ticks_for_miss());
  }
  const ProgramsPages::Arrivals arrivals = pages_.arrivals();
  ++counts.made;
  counts.pages_found += arrivals.fetched;
  counts.pages_guessed += arrivals.guessed;
  counts.microseconds_saved += saved / static_cast<int64_t>(kTicksPerMicrosecond);
}

std::optional<uint64_t> Looker::run_until_own_page_comes(const ucontext_t& interrupted) {
  const uint64_t began = __rdtsc();
  machine_.start_at(interrupted, thread_base());
  uint64_t absent_for = 0;
  while (!nudged_page_has_come()) {
    absent_for = __rdtsc() - began;
    if (absent_for > kLongestWaitTicks) return std::nullopt;
    if (!run_a_little()) _mm_pause();
  }
  // The last step may have waited long, as for the lock on the address space.
  const uint64_t waited = std::min<uint64_t>(std::max(usual_wait_ * 3 / 2, absent_for), __rdtsc() - began);
  usual_wait_ = ((15 * usual_wait_) + std::min(waited, 2 * usual_wait_)) / 16;
  return began + waited;
}

// It goes on while it finds pages sooner than the thread would by missing, or has some to wait for anyway.
Looker::Pass Looker::run_pass(const ucontext_t& interrupted, const Pass& last) {
  Pass pass{.began = __rdtsc()};
  const uint64_t revisited_by = pass.began + (last.ended - last.began) + ticks_for_miss();
  const uint64_t patience = last.is_whole ? ticks_for_miss() / 10 : ticks_for_miss();
  const size_t hints_before = pages_.hinted();
  if (machine_.memory.is_full()) pages_.let_go();
  pages_.begin_pass(revisited_by);
  machine_.start_at(interrupted, thread_base());
  for (uint64_t progressed_at = pass.began;;) {
    const size_t hinted = pages_.hinted();
    const size_t left = pages_.left_to_revisit();
    const uint64_t pieces = code_.pieces_made();
    const bool has_ended = !run_a_little();
    pass.is_whole = machine_.is_at_usual_end;
    const uint64_t now = pass.ended = __rdtsc();
    if (pages_.hinted() != hinted) pass.last_find = progressed_at = now;
    if (has_ended || now > deadline_) break;
    if ((left != 0 && now < revisited_by) ||
        (code_.pieces_made() != pieces && for_translating_ > 0 && now - pass.began < kLongestWaitTicks)) {
      progressed_at = now;
      continue;
    }
    if (now - progressed_at > patience && pages_.arrivals(hints_before).awaited == 0) break;
  }
  return pass;
}

bool Looker::may_follow(const Pass& pass) const {
  return pass.last_find != 0 && pass.ended < deadline_ && !pages_.has_hinted_enough();
}

// A hinted page takes a miss's time, but for the fault.
uint64_t Looker::end_of_waiting(const Pass& pass) const {
  return std::max(pass.ended, pass.last_find + (ticks_for_miss() * 3 / 4));
}

bool Looker::run_a_little() {
  return !pages_.has_hinted_enough() && code_.run(machine_, kJumpsBetweenChecks);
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

// Each page saves a miss. One that has not come shows that frames or the link are short.
int64_t Looker::gain(size_t first_hint, uint64_t since) const {
  const ProgramsPages::Arrivals arrivals = pages_.arrivals(first_hint);
  const uint64_t saved = (arrivals.fetched * ticks_for_miss()) + (arrivals.made_writable * kFaultTicks);
  return static_cast<int64_t>(saved - (std::max<uint64_t>(__rdtsc(), since) - since));
}

uint64_t Looker::ticks_for_miss() const { return kFaultTicks + usual_wait_; }

}  // namespace farfence::client::look
