#pragma once

#include <cmath>

#include "base/time.h"

namespace farfence::net {

// Finds the rate of a link that drops what exceeds it, instead of queueing it. Rates are in bytes a second.
//
// Losses alone prove nothing, since a bad cable loses as large a part of less traffic. So lasting losses
// start an experiment: the limit is lowered to what passes, and a few times more. If they stop, it is held,
// and then raised until they return. If they go on, they are the link's usual ones, and the limit is lifted.
// journal/link-rate.md has the figures.
class LossLimit {
 public:
  struct Tally {
    double bytes = 0;  // That passed.
    double messages = 0;
    double lost = 0;

    void operator+=(const Tally& more) {
      *this = {bytes + more.bytes, messages + more.messages, lost + more.lost};
    }
    [[nodiscard]] double loss() const { return lost > 0 ? lost / (messages + lost) : 0; }
  };

  explicit LossLimit(double least) : least_(least) {}

  [[nodiscard]] double limit() const { return limit_; }
  // What has happened since the last call. A limit above `needless_above` is lifted.
  void add(const Tally& tally, double needless_above, Instant now);

 private:
  void judge(const Tally& window, double passed, Instant now);
  void lower(double passed, Instant now);
  void lift();

  const double least_;
  double limit_ = INFINITY;
  double usual_loss_ = 0;

  Tally window_;
  Instant window_began_{};
  bool was_lossy_ = false;  // The last window.
  bool settling_ = false;   // This window has the losses of an earlier limit.

  Tally since_lowered_;
  Instant lowered_at_{};
  double lowered_to_ = 0;
  unsigned tries_ = 0;  // In this experiment. Zero once the losses have stopped.
  Duration hold_{};
};

}  // namespace farfence::net
