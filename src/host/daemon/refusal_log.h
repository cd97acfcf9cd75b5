#pragma once

#include <array>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"
#include "channel/channel.h"

namespace farfence::host {

// How operators know a kind of refusal: "capacity", "replicas" and so on.
const char* name_of(channel::Refusal cause);

// What this host has refused its programs, for its status and its log. A program may be refused thousands of
// times a second, so both stay short whatever it does. Safe for any thread.
class RefusalLog {
 public:
  static constexpr size_t kMostEntries = 20;
  static constexpr Duration kMemory = 1h;
  // In this time an entry gets one line in the log, and all of them together kMostEntries.
  static constexpr Duration kLogPeriod = 1min;
  // An allocator that is refused asks again at once, for other sizes. Only the first size is the program's
  // own.
  static constexpr Duration kRetriesWithin = 1s;

  // The refusals of one kind to the runs of one name.
  struct Entry {
    std::string run;
    channel::Refusal cause{};
    std::string reason;  // Of the latest that was no retry.
    uint64_t count = 0;
    Instant latest;
    Instant quiet_until;
  };

  void note(std::string_view run, channel::Refusal cause, std::string_view reason, Instant now);

  // Since the daemon started.
  [[nodiscard]] uint64_t count(channel::Refusal cause) const;
  // The latest first.
  [[nodiscard]] std::vector<Entry> recent(Instant now) const;

 private:
  Entry& bring_forward(std::string_view run, channel::Refusal cause, Instant now);
  bool may_log(Entry& entry, Instant now);

  mutable std::mutex mutex_;
  std::array<uint64_t, static_cast<size_t>(channel::Refusal::exec) + 1> counts_{};
  std::vector<Entry> entries_;
  Instant period_end_;
  size_t lines_in_period_ = 0;
};

}  // namespace farfence::host
