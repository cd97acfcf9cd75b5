#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "host/state/records.h"

namespace farfence::host {

// Bounds one kind of message, for each donor and for the whole host. docs/architecture.md, "Staying calm".
// Safe for any thread.
class SendLimit {
 public:
  struct Gaps {
    Duration each;
    Duration all;
  };
  // See TokenBucket.
  struct Burst {
    int each;
    int all;
  };

  explicit SendLimit(Gaps gaps) : gaps_(gaps) {}

  // Returns when a message may be sent. If that is now, it has been counted.
  [[nodiscard]] Instant take_turn(DonorIndex donor, Burst burst, Instant now) {
    const Instant turn =
        std::max(each_[donor].ready_at(gaps_.each, burst.each), all_.ready_at(gaps_.all, burst.all));
    if (now < turn) return turn;
    each_[donor].spend(gaps_.each, now);
    all_.spend(gaps_.all, now);
    return now;
  }
  [[nodiscard]] bool take(DonorIndex donor, Burst burst, Instant now) {
    return take_turn(donor, burst, now) == now;
  }
  [[nodiscard]] bool is_spent_in_all(Burst burst, Instant now) const {
    return now < all_.ready_at(gaps_.all, burst.all);
  }

 private:
  Gaps gaps_;
  TokenBucket all_;
  std::vector<TokenBucket> each_{kMaxDonors};
};

}  // namespace farfence::host
