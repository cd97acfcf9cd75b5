#include "host/paging/fetching/plain_faults.h"

#include <algorithm>

#include "host/paging/fetching/zero_pages.h"

namespace farfence::host {

void PlainFaults::serve(FaultList& faults, Errands& errands, Instant now) {
  const auto served = [&](const Fault& report) {
    if (report.guessed) return serve_guess(report, errands, now), true;
    const std::optional<Fault> fault = make_sense_of(report);
    return !fault || count_if_served(*fault, {}, now, [&] { return try_plain(*fault, errands, now); });
  };
  faults.erase(std::ranges::remove_if(faults, served).begin(), faults.end());
}

// A guess is served only if a frame and the link are free for it now. The policy hears only of its page's
// arrival, so it counts as no miss in the curves, and starts no read-ahead.
void PlainFaults::serve_guess(const Fault& guess, Errands& errands, Instant now) {
  const std::optional<Fault> fault = make_sense_of(guess);
  if (fault && context_.table.version(guess.page) != 0 && !context_.giving_way() &&
      context_.run.fetch_cap.paid_at() <= now)
    try_plain(*fault, errands, now);
}

bool PlainFaults::try_plain(const Fault& fault, Errands& errands, Instant now) {
  const Page page = fault.page;
  const bool write = fault.write || fault.protection;
  // A hold outlasts the change of a `foreign` bit, so it is looked at first.
  if (context_.channel.holds.stop(page, write) || context_.channel.foreign.test(page) ||
      context_.discarding.contains(page) || is_dubious(fault) ||
      (write && (context_.short_of_replicas || !context_.committed(page)))) {
    return false;
  }
  const PageWord word = context_.table.word(page);
  if (word.state == PageState::unprotecting) return fault.protection;
  if (word.state == PageState::clean)
    return fault.protection && !context_.rations_copies && errands.writes.claim(fault, /*look_ahead=*/true);
  if (word.state == PageState::loading) return word.awaited && loader_.join(fault, now);
  if (word.state != PageState::absent || any_starved) return false;
  const bool is_fresh = context_.table.version(page) == 0;
  if (is_fresh ? context_.short_of_replicas || wants_zero_page(context_, fault) : bool{context_.scanning})
    return false;
  return loader_.demand(fault, {.most_held = context_.most_held_by_plain_faults(), .studied = fault.guessed},
                        errands, now);
}

// Enough for one message to each donor. Other workers ask for the rest of a larger batch meanwhile.
void PlainFaults::take_hints(FaultList& faults) {
  constexpr uint32_t kMostAtOnce = 24;
  channel::Hints& hints = context_.channel.hints;
  uint32_t read = hints_read_;
  const uint32_t claimed = hints.claimed.load(std::memory_order_acquire);
  const uint32_t first = claimed - std::min(claimed - read, channel::kHintSlots);
  const uint32_t end = first + std::min(claimed - first, kMostAtOnce);
  if (first == end || !hints_read_.compare_exchange_strong(read, end)) return;
  // A writer fills its slot just after claiming it, unless it is preempted; then the hint is lost.
  int patience = 64;
  for (uint32_t number = first; number != end; ++number) {
    auto& slot = hints.slots[number % channel::kHintSlots];
    for (; patience != 0 && slot.load(std::memory_order_relaxed) == 0; --patience) __builtin_ia32_pause();
    const uint32_t hint = slot.exchange(0, std::memory_order_acquire);
    const Page page = (hint & ~(channel::kHintForWrite | channel::kHintGuessed)) - 1;
    if (page >= kArenaPages) continue;
    faults.push_back({.page = page,
                      .write = (hint & channel::kHintForWrite) != 0,
                      .hinted = true,
                      .guessed = (hint & channel::kHintGuessed) != 0});
  }
}

// A hint or a nudge is a guess. If it makes no sense, the thread will fault in earnest.
std::optional<Fault> PlainFaults::make_sense_of(Fault fault) const {
  if (!fault.hinted && !fault.nudged) return fault;
  const Page page = fault.page;
  if (!context_.in_use(page) || context_.channel.holds.stop(page, /*write=*/false)) return std::nullopt;
  const PageState state = context_.table.state(page);
  const wire::Version version = context_.table.version(page);
  // Only the `writable` bit tells that an empty page is neither free nor foreign.
  const bool empty = version == 0 && state == PageState::absent;
  if (version == kLostVersion || (empty && !context_.channel.writable.test(page))) return std::nullopt;
  fault.write = fault.write && context_.is_writable(page);
  fault.protection = is_readable(state);
  return fault.protection && !fault.write ? std::nullopt : std::optional(fault);
}

bool PlainFaults::is_dubious(const Fault& fault) const {
  return !context_.in_use(fault.page) || (fault.write && !context_.channel.writable.test(fault.page));
}

}  // namespace farfence::host
