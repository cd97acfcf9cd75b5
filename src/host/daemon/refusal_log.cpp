#include "host/daemon/refusal_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

const char* name_of(Refusal cause) {
  constexpr std::array kNames{"none",        "capacity", "replicas", "limit",
                              "reservation", "invalid",  "host",     "exec"};
  static_assert(kNames.size() == static_cast<size_t>(Refusal::exec) + 1);
  return kNames[static_cast<size_t>(cause)];
}

void RefusalLog::note(std::string_view run, Refusal cause, std::string_view reason, Instant now) {
  std::unique_lock lock(mutex_);
  ++counts_[static_cast<size_t>(cause)];
  Entry& entry = bring_forward(run, cause, now);
  const bool logged = may_log(entry, now);
  if (logged || entry.count == 0 || now - entry.latest > kRetriesWithin) entry.reason = reason;
  entry.latest = now;
  const uint64_t count = ++entry.count;
  if (!logged) return;
  lock.unlock();
  spdlog::warn("refused the run {:?}{}: {}", run, count == 1 ? "" : fmt::format(", {} times so far", count),
               reason);
}

RefusalLog::Entry& RefusalLog::bring_forward(std::string_view run, Refusal cause, Instant now) {
  std::erase_if(entries_, [&](const Entry& entry) { return now - entry.latest > kMemory; });
  auto found = std::ranges::find_if(
      entries_, [&](const Entry& entry) { return entry.run == run && entry.cause == cause; });
  if (found == entries_.end()) {
    if (entries_.size() == kMostEntries) entries_.pop_back();
    found = entries_.insert(entries_.end(), {.run = std::string(run), .cause = cause});
  }
  std::rotate(entries_.begin(), found, found + 1);
  return entries_.front();
}

bool RefusalLog::may_log(Entry& entry, Instant now) {
  if (now >= period_end_) {
    period_end_ = now + kLogPeriod;
    lines_in_period_ = 0;
  }
  if (now < entry.quiet_until || lines_in_period_ == kMostEntries) return false;
  entry.quiet_until = now + kLogPeriod;
  ++lines_in_period_;
  return true;
}

uint64_t RefusalLog::count(Refusal cause) const {
  const std::lock_guard lock(mutex_);
  return counts_[static_cast<size_t>(cause)];
}

std::vector<RefusalLog::Entry> RefusalLog::recent(Instant now) const {
  const std::lock_guard lock(mutex_);
  return {entries_.begin(),
          std::ranges::find_if(entries_, [&](const Entry& entry) { return now - entry.latest > kMemory; })};
}

}  // namespace farfence::host
