#include "net/link_gauge.h"

#include <algorithm>

namespace farfence::net {

// A delay that lasts for two periods is the path's own: its route has changed, or others keep its queue full.
// A period is long enough for the rate to be lowered several times, which takes longer with a longer queue.
Duration Transits::add(Duration transit, Instant now) {
  constexpr Duration kShortestPeriod = 2s;
  constexpr int kTransitsPerPeriod = 200;
  constexpr Duration kFreshFor = 5ms;
  if (now - period_began_ >= std::max(kShortestPeriod, kTransitsPerPeriod * transit)) {
    least_ = {Duration::max(), least_[0]};
    period_began_ = now;
  }
  least_[0] = std::min(least_[0], transit);
  // A long path also jitters more.
  const Duration queue = std::max(transit - 2 * std::ranges::min(least_), Duration{});
  latest_.store(queue, std::memory_order_relaxed);
  fresh_until_.store(now + kFreshFor + transit, std::memory_order_relaxed);
  return queue;
}

std::optional<Duration> Transits::take_latest(Instant now) {
  if (now > fresh_until_.exchange({}, std::memory_order_relaxed)) return std::nullopt;
  return latest_.load(std::memory_order_relaxed);
}

void Losses::on_message(uint64_t counter, uint64_t highest_before) {
  if (counter == highest_before + 1) return;
  const int lost = counter < highest_before
                       ? -1
                       : static_cast<int>(std::min<uint64_t>(counter - highest_before - 1, INT8_MAX));
  uncounted_ += lost;
  unechoed_ += lost;
}

int8_t Losses::take_for_echo() {
  return static_cast<int8_t>(unechoed_ == 0 ? 0 : std::clamp(unechoed_.exchange(0), INT8_MIN, INT8_MAX));
}

void LinkGauge::report_to(std::function<void(double)> follower) {
  const std::lock_guard lock(mutex_);
  follower_ = std::move(follower);
  if (follower_) follower_(rate());
}

QueueEcho LinkGauge::on_request_sent(Transits& path, size_t bytes, Instant now) {
  link_.count(0, bytes);
  const std::optional<Duration> queue = path.take_latest(now);
  const int8_t lost = path.losses.take_for_echo();
  if (!queue) return {.callers_link_drops = link_.drops(), .lost = lost};
  return {
      .queue = static_cast<uint16_t>(std::min<int64_t>(*queue / QueueEcho::kUnit, QueueEcho::kUnknown - 1)),
      .callers_link_is_full = link_.full(),
      .callers_link_drops = link_.drops(),
      .lost = lost};
}

Duration LinkGauge::on_reply_received(Transits& path, uint64_t peer, Duration transit, size_t bytes,
                                      Instant now, QueueEcho echo) {
  link_.count(bytes, 0);
  const std::lock_guard lock(mutex_);
  link_.count_lost(peer, path.losses.take_for_own_gauge() + echo.lost);
  const Duration queue = path.add(transit, now);
  observe(peer, queue, now);
  return queue;
}

void LinkGauge::on_request_received(PathRate& path, uint64_t peer, QueueEcho echo, size_t bytes,
                                    Instant now) {
  link_.count(bytes, 0);
  path.count(bytes, 0);
  const std::lock_guard lock(mutex_);
  const int lost = path.losses.take_for_own_gauge() + echo.lost;
  link_.count_lost(peer, lost);
  if (echo.callers_link_drops == 0 && !link_.drops()) path.count_lost(peer, lost);
  if (echo.queue == QueueEcho::kUnknown) return;
  const Duration queue = echo.queue * QueueEcho::kUnit;
  observe(peer, queue, now);
  path.observe(peer, echo.callers_link_is_full != 0 || link_.full() ? Duration{} : queue, now);
}

QueueEcho LinkGauge::on_reply_sent(PathRate& path, size_t bytes) {
  link_.count_reply(bytes);
  path.count_reply(bytes);
  return {.lost = path.losses.take_for_echo()};
}

void LinkGauge::observe(uint64_t peer, Duration queue, Instant now) {
  const double before = rate();
  link_.observe(peer, queue, now);
  if (rate() != before && follower_) follower_(rate());
}

}  // namespace farfence::net
