#include "host/daemon/door/room_line.h"

#include <algorithm>

#include "base/units.h"

namespace farfence::host {
namespace {

// A launcher asks ten times a second.
constexpr Duration kLongestSilenceInLine = 2s;
constexpr Duration kTimeToReturnToLine = 1s;
// A try asks every donor. In between, the host goes by what it has last heard.
constexpr Duration kTryForRoomEvery = 5s;

bool lacks_room(const RoomLine::Outcome& outcome) {
  return !outcome && (outcome.error().refusal == channel::Refusal::capacity ||
                      outcome.error().refusal == channel::Refusal::replicas);
}

}  // namespace

void RoomLine::reopen(Instant now) {
  const std::lock_guard lock(mutex_);
  opens_at_ = now + kTimeToReturnToLine;
}

RoomLine::Outcome RoomLine::join(const channel::Hello& hello, int pid, Instant now,
                                 absl::FunctionRef<Outcome()> admit) {
  using enum Reservations::Outlook;
  const Duration longest = 1ms * hello.spec.room_wait_ms;
  if (longest == 0ms || hello.purpose != channel::Purpose::open_run) return admit();
  const Duration waited = 1ms * std::min<uint64_t>(hello.waited_ms, hello.spec.room_wait_ms);
  const Reservations::Size size{hello.spec.reserve_room_bytes, hello.spec.copies_wanted()};
  const Reservations::Outlook outlook = outlook_(size);
  const bool is_over = waited == longest;
  const Place place =
      stand({hello.token, hello.spec.name, pid, size.bytes, now - waited, now}, outlook == fits);

  std::string cause = place.ahead == 0   ? "it is first in line"
                      : place.ahead == 1 ? "1 run is ahead of it"
                                         : fmt::format("{} runs are ahead of it", place.ahead);
  if (place.is_to_try || (is_over && place.ahead == 0) || outlook == never) {
    Outcome outcome = admit();
    const bool is_too_large = lacks_room(outcome) && outlook_(size) == never;
    if (is_too_large) outcome.error().reason.insert(0, "the fleet is too small, so no wait would help: ");
    if (!lacks_room(outcome) || is_too_large) {
      leave(hello.token);
      return outcome;
    }
    if (is_over) cause = outcome.error().reason;
  }
  if (!is_over) return tl::unexpected(Refused{channel::Refusal::in_line, cause});
  leave(hello.token);
  return tl::unexpected(
      Refused{channel::Refusal::capacity,
              fmt::format("the run has waited {} for room in vain: {}", format_duration(longest), cause)});
}

RoomLine::Place RoomLine::stand(const Waiter& caller, bool seems_to_fit) {
  const Instant now = caller.heard;
  const std::lock_guard lock(mutex_);
  drop_the_silent(now);
  auto own = std::ranges::find(waiters_, caller.token, &Waiter::token);
  if (own == waiters_.end()) own = waiters_.insert(own, caller);
  own->heard = now;
  own->since = std::min(own->since, caller.since);  // A request that lay unread understates the wait.
  std::ranges::stable_sort(waiters_, {}, &Waiter::since);
  own = std::ranges::find(waiters_, caller.token, &Waiter::token);
  const auto ahead = static_cast<size_t>(own - waiters_.begin());
  if (ahead != 0 || now < opens_at_ || (!seems_to_fit && now < own->next_try)) return {ahead};
  own->next_try = now + kTryForRoomEvery;
  return {.is_to_try = true};
}

void RoomLine::leave(const channel::RunToken& token) {
  const std::lock_guard lock(mutex_);
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.token == token; });
}

std::vector<RoomLine::Waiter> RoomLine::waiters(Instant now) {
  const std::lock_guard lock(mutex_);
  drop_the_silent(now);
  return waiters_;
}

// If all are silent, this daemon may have been paused, and the first to return must not pass the others.
void RoomLine::drop_the_silent(Instant now) {
  const auto is_silent = [&](const Waiter& waiter) { return now - waiter.heard > kLongestSilenceInLine; };
  if (std::erase_if(waiters_, is_silent) != 0 && waiters_.empty()) opens_at_ = now + kTimeToReturnToLine;
}

}  // namespace farfence::host
