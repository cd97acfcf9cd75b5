// The runs that wait for room on donors, in the order in which they came.
//
// A waiting launcher has no thread here. It asks again and again, and says how long it has waited. So one
// that is killed or stopped soon holds nobody up, and a new daemon gets the same line without any record of
// it.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <vector>

#include "host/daemon/processes/admission.h"

namespace farfence::host {

// Safe for any thread.
class RoomLine {
 public:
  struct Waiter {
    channel::RunToken token{};
    Name name;
    int pid = 0;
    uint64_t bytes = 0;
    Instant since;
    Instant heard;
    Instant next_try;  // At the latest, even if the room does not seem to be there.
  };
  using Outcome = tl::expected<std::shared_ptr<Run>, Refused>;
  using Outlook = std::function<Reservations::Outlook(Reservations::Size)>;

  explicit RoomLine(Outlook outlook) : outlook_(std::move(outlook)) {}

  // Nobody has a turn just after this, while those of the last daemon's line come back.
  void reopen(Instant now);
  // Calls `admit` if it is this run's turn. The refusal is `in_line` for as long as the run is to ask again.
  Outcome join(const channel::Hello& hello, int pid, Instant now, absl::FunctionRef<Outcome()> admit);
  [[nodiscard]] std::vector<Waiter> waiters(Instant now);

 private:
  struct Place {
    size_t ahead = 0;
    bool is_to_try = false;
  };

  Place stand(const Waiter& caller, bool seems_to_fit);
  void leave(const channel::RunToken& token);
  void drop_the_silent(Instant now);  // Under the lock.

  const Outlook outlook_;
  std::mutex mutex_;
  std::vector<Waiter> waiters_;
  Instant opens_at_;
};

}  // namespace farfence::host
