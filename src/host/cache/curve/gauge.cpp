#include "host/cache/curve/gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farfence::host {
namespace {

constexpr uint64_t kRecentPages = 2048;  // How much traffic decides whether a process scans.
constexpr uint64_t kTrialPages = 512;
constexpr uint64_t kScannedPerStart = 64;  // Finding a scan's streams costs some misses that no quota saves.
constexpr Duration kFillMemory = 500ms;
constexpr uint64_t kMissesToEndFilling = 64;  // Between two looks.
constexpr Duration kPassingMemory = 2s;
constexpr Duration kPeakMemory = 10s;
constexpr Duration kTrialInterval = 1min;
constexpr Duration kIdleTime = 10s;
constexpr uint64_t kIdleProbes = 32;
constexpr Duration kTimingInterval = 2s;
// A service that still runs may only be quiet. It counts as idle once one touch a second would have found
// this many of its probes.
constexpr double kIdleExposure = 5;
constexpr double kShareProbedPerSecond = 0.00025;

// A probe costs its process at most one miss.
constexpr double kFirstProbes = 64;
constexpr double kFewestProbesPerSecond = 4;
constexpr double kMostProbesPerSecond = 100;  // Half a percent of a thread, at 50 µs each.
constexpr double kProbesPerTouch = 0.002;     // Too few to turn a p99 that was a hit into a miss.
constexpr double kProbesPerMiss = 0.01;
constexpr double kProbePatienceSeconds = 4;

// Of a quiet service. Its p99 stays a hit, unless it is tiny.
double most_probes_out(double pages) { return std::max(pages / 128, kFirstProbes); }

}  // namespace

void Gauge::set_sizes(uint64_t reusable, uint64_t spent) {
  reusable_.store(reusable, std::memory_order_relaxed);
  spent_.store(spent, std::memory_order_relaxed);
}

void Gauge::watch_victim(Page page) {
  const std::scoped_lock lock(mutex_);
  victims_.watch(page, victim_clock(), static_cast<double>(reusable_ + spent_) / Evidence::kMisses, dice_);
}

void Gauge::watch_probe(Page page, Instant now) {
  const std::scoped_lock lock(mutex_);
  probes_.watch(page, probe_clock(now), kProbePatienceSeconds / Evidence::kSeconds, dice_);
  ++probes_unanswered_;
  ++probes_out_;
  lack_of_answers_ = std::min(lack_of_answers_ + 1, 4 * kIdleProbes);
}

void Gauge::on_return(Page page, Instant now) {
  const std::scoped_lock lock(mutex_);
  victims_.end(page, victim_clock(), true);
  if (probes_.end(page, probe_clock(now), true))
    lack_of_answers_ -= std::min(lack_of_answers_, kIdleProbes / 2);
  probes_out_ = lack_of_answers_ == 0 ? 0 : std::max(probes_out_ - 1, 0.0);
  last_return_ = now;
  probes_unanswered_ = 0;
  exposure_ = 0;
}

void Gauge::stop_watching(Page page, Instant now) {
  const std::scoped_lock lock(mutex_);
  victims_.end(page, victim_clock(), false);
  probes_.end(page, probe_clock(now), false);
}

// Further evictors may use its processor time, so only a fault ends its sleep.
void Gauge::note_processor_time(Duration total, Instant now) {
  next_timing_ = now + kTimingInterval;
  const bool is_spoilt = spoilt_readings_ > 0 && processor_time_ != Duration();
  if (is_spoilt) --spoilt_readings_;
  if (std::exchange(processor_time_, total) != total && !is_spoilt) last_ran_ = now;
  if (total != Duration() && now - last_ran_ > kIdleTime) is_asleep_ = true;
}

void Gauge::classify(Instant now, const Trust& trust) {
  is_trusted_ = trust.buffers > 0;
  const Traffic before = std::exchange(total_, {misses_, scanned_, filled_});
  const uint64_t filled = total_.filled - before.filled;
  const uint64_t freed = freed_ - total_freed_;
  total_freed_ += freed;
  if (freed > 0) freeing_until_ = now + kPassingMemory;
  refillable_ += freed;
  if (filled > (is_trusted_ ? refillable_ : 0)) filling_until_ = now + kFillMemory;
  if (filled == 0 && total_.misses - before.misses >= kMissesToEndFilling)
    filling_until_ = std::min(filling_until_, now);
  refillable_ = std::min(refillable_ - std::min(refillable_, filled), trust.buffers);
  if (total_ != before) last_traffic_ = now;
  recent_.misses += total_.misses - before.misses;
  recent_.scanned += total_.scanned - before.scanned;
  recent_.filled += total_.filled - before.filled;
  while (recent_.misses + recent_.scanned + recent_.filled > kRecentPages)
    recent_ = {recent_.misses / 2, recent_.scanned / 2, recent_.filled / 2};

  std::unique_lock lock(mutex_);
  const bool is_silent = now - std::max(last_return_, last_traffic_) > kIdleTime;
  is_asleep_ &= is_silent;
  is_too_quiet_ = is_trusted_ && lack_of_answers_ >= kIdleProbes && exposure_ < kIdleExposure &&
                  processor_time_ != Duration() && !is_asleep_;
  const bool idle = is_silent && probes_unanswered_ >= kIdleProbes && !is_too_quiet_;
  lock.unlock();
  if (recent_.scanned >= kTrialPages / 4 + 8 * recent_.misses) {
    behaviour_ = Behaviour::scanning;
    valued_spent_ = std::min<uint64_t>(trust.scanned, spent_);
  } else if (now < filling_until_) {
    // It may be a scan's first pass, so its new pages count only on trust.
    behaviour_ = Behaviour::filling;
    valued_spent_ = std::min<uint64_t>(std::max(valued_spent_, trust.filled), spent_);
  } else {
    behaviour_ = idle ? Behaviour::idle : Behaviour::reusing;
    valued_spent_ = spent_;
  }
  values_spent_ = valued_spent_ > 0;
  valued_pages_ = reusable_ + valued_spent_;

  const uint64_t pages = reusable_ + spent_;
  if (pages >= peak_pages_ * 7 / 8 || now >= peak_until_) {
    peak_pages_ = now < peak_until_ ? std::max(peak_pages_, pages) : pages;
    peak_until_ = now + kPeakMemory;
  }
  peak_pages_ = std::min(peak_pages_, trust.peak);
  const uint64_t passing = std::max(need_.exchange(0), pages) - pages;
  if (passing >= most_passing_ || now >= passing_until_) {
    most_passing_ = passing;
    passing_until_ = now + kPassingMemory;
  }
  const uint64_t may_pass = now < freeing_until_ ? trust.buffers : trust.filled;
  passing_frames_ = std::min(most_passing_, behaviour_ == Behaviour::scanning ? trust.scanned : may_pass);
}

bool Gauge::schedule_probes(Duration elapsed, bool frames_contested) {
  // More probes would only drain an idle process. Those that are out will show when it wakes.
  if (behaviour_ == Behaviour::idle) return false;
  const auto pages = static_cast<double>(valued_pages_);
  if (const std::scoped_lock lock(mutex_); is_too_quiet_ && probes_out_ >= most_probes_out(pages))
    return false;
  double affordable = kMostProbesPerSecond * to_seconds(elapsed);
  double rate = std::min(kProbesPerMiss * miss_rate_, kMostProbesPerSecond);
  if (frames_contested && valued_pages_ > kTrialPages) {
    if (is_too_quiet_) rate = std::min(kShareProbedPerSecond * pages, kMostProbesPerSecond);
    rate = std::clamp(kProbesPerTouch * touch_rate_, std::max(rate, kFewestProbesPerSecond),
                      kMostProbesPerSecond);
    if (!std::exchange(ever_contested_, true)) probe_credit_ += kFirstProbes;
    const bool untried = last_trial_ <= filling_until_ && last_read_ > last_trial_ + kTrialInterval;
    if (untried && !is_trusted_ && behaviour_ == Behaviour::reusing && valued_spent_ >= 2 * kTrialPages) {
      trial_pages_due_ = kTrialPages;
      last_trial_ = last_read_;
      affordable = std::max(affordable - kMissesPerTrial, 0.0);
    }
  }
  probe_credit_ = std::min(probe_credit_ + rate * to_seconds(elapsed), kMostProbesPerSecond);
  const auto probes = static_cast<uint64_t>(std::min(probe_credit_, affordable));
  probe_credit_ -= static_cast<double>(probes);
  if (probes_due_ == 0) probes_due_ = probes;  // A stopped process runs up no debt.
  return probes_due_ + trial_pages_due_ > 0;
}

Gauge::Reading Gauge::read(Instant now, Duration memory) {
  const double elapsed = to_seconds(now - std::exchange(last_read_, now));
  const Traffic before = std::exchange(at_last_read_, total_);
  const uint64_t misses = total_.misses - before.misses;
  const uint64_t scanned = total_.scanned - before.scanned;
  const uint64_t stream_starts = std::min(misses, scanned / kScannedPerStart);
  miss_rate_ = elapsed > 0 ? static_cast<double>(misses - stream_starts) / elapsed : 0;

  // Evidence gathered at another size describes other pages.
  const auto pages = static_cast<double>(valued_pages_ + 1);
  const double resized = pages / std::exchange(pages_at_last_read_, pages);
  const double fade = std::exp(-elapsed / to_seconds(memory)) * std::min(resized, 1 / resized);

  std::unique_lock lock(mutex_);
  exposure_ += elapsed * std::min(probes_out_, most_probes_out(pages)) / pages;
  victims_.advance(victim_clock(), misses > 0 ? fade : 1);
  probes_.advance(probe_clock(now), probes_.watched() > 0 || last_return_ > now - memory ? fade : 1);
  Evidence evidence{pages, miss_rate_, victims_.survival(0), probes_.survival(1)};
  const Survival answered = probes_.survival(0);
  lock.unlock();

  if (behaviour_ == Behaviour::idle || (misses == 0 && valued_pages_ <= kTrialPages)) return {};
  Reading reading{.presumed = estimate_misses(evidence)};
  touch_rate_ = reading.presumed.at(0);
  evidence.probes = answered;
  const Curve witnessed = estimate_misses(evidence);
  const double scan_rate = elapsed > 0 ? static_cast<double>(scanned) / elapsed : 0;
  for (const auto [size, rate] : witnessed.points()) reading.witnessed.add(size, rate + scan_rate);
  return reading;
}

}  // namespace farfence::host
