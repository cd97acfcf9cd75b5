#include "host/daemon/processes/namesakes.h"

#include "host/cache/ledger/books.h"

namespace farfence::host {
namespace {

// What a shell holds at most, and what it commits.
constexpr uint64_t kFewFrames = frames_in(2 << 20);
constexpr uint64_t kLittleRoom = frames_in(16 << 20);

// Without the reservation, neighbours may keep it from holding much.
bool is_large(const Namesake& run, uint64_t reservation) {
  return std::max(run.held, minus_or_zero(run.committed, kLittleRoom)) >= enough_to_own(reservation);
}

// By a margin, so that two do not trade it back and forth.
bool outweighs(const Namesake& run, const Namesake& other) {
  if (!other.is_detached && run.held < kFewFrames) return false;
  return run.has_it ? 2 * run.held >= other.held : run.held > 2 * other.held;
}

}  // namespace

bool may_be_leftover(const Namesake& run, uint64_t reservation) {
  return run.is_detached && !is_large(run, reservation);
}

std::optional<size_t> rightful_holder(std::span<const Namesake> oldest_first, uint64_t reservation) {
  const auto holder = std::ranges::find_if(oldest_first, &Namesake::has_it);
  const bool is_vacant = holder == oldest_first.end();
  if (!is_vacant &&
      (is_large(*holder, reservation) || (!holder->is_detached && holder->own_reservation != 0)))
    return holder - oldest_first.begin();
  const Namesake* best = nullptr;
  for (const Namesake& run : oldest_first) {
    const bool is_doubtful = may_be_leftover(run, reservation);
    // It gives its own up neither for less, nor for one that it may have to hand back.
    if (!run.has_it && run.own_reservation > (is_doubtful && !is_vacant ? 0 : reservation)) continue;
    if (best == nullptr || is_large(run, reservation) ||
        (is_doubtful ? outweighs(run, *best) : !outweighs(*best, run)))
      best = &run;
    if (!is_doubtful) break;
  }
  return best == nullptr ? std::nullopt : std::optional<size_t>(best - oldest_first.data());
}

}  // namespace farfence::host
