#include "net/loss_limit.h"

#include <algorithm>
#include <utility>

namespace farfence::net {
namespace {

constexpr double kMessagesPerWindow = 100;
constexpr Duration kShortestWindow = 50ms;  // A policer lets bursts through.
constexpr Duration kLongestWindow = 1s;     // Less traffic than that fills no link.

constexpr double kHeavyLoss = 0.03;  // Beyond the usual.
constexpr double kLightLoss = 0.005;
constexpr double kUsualVaries = 1.5;
constexpr double kWindowsRemembered = 50;
constexpr double kMessagesForProof = 400;
constexpr unsigned kMostTries = 3;

constexpr double kDeepestLimitCut = 0.6;
constexpr double kLeastCut = 0.9;
constexpr Duration kShortestLimitHold = 250ms;
constexpr Duration kLongestLimitHold = 8s;
constexpr Duration kForgetAfter = 10s;  // Beyond the hold.
constexpr double kNearTheLimit = 0.4;   // Of the limit. Less traffic proves nothing of a higher one.
constexpr double kLimitRiseNearKnownRate = 1.08;
constexpr double kLimitRise = 1.5;

}  // namespace

void LossLimit::add(const Tally& tally, double needless_above, Instant now) {
  if (now - lowered_at_ > hold_ + kForgetAfter || (tries_ == 0 && limit_ > needless_above)) lift();
  window_ += tally;
  const Duration length = now - window_began_;
  if (length < kShortestWindow ||
      (window_.messages + window_.lost < kMessagesPerWindow && length < kLongestWindow))
    return;
  window_began_ = now;
  const Tally window = std::exchange(window_, {});
  if (!std::exchange(settling_, false) && length < kLongestWindow)
    judge(window, window.bytes / to_seconds(length), now);
}

void LossLimit::judge(const Tally& window, double passed, Instant now) {
  since_lowered_ += window;
  const bool lossy = window.loss() > kUsualVaries * usual_loss_ + kHeavyLoss;
  const bool lasts = std::exchange(was_lossy_, lossy) || limit_ != INFINITY;
  if (lossy) {
    if (lasts) lower(passed, now);
  } else if (tries_ != 0) {
    if (since_lowered_.messages < kMessagesForProof) return;
    if (since_lowered_.loss() > kUsualVaries * usual_loss_ + kLightLoss) return lower(passed, now);
    tries_ = 0;
    hold_ = std::clamp<Duration>(4 * hold_, kShortestLimitHold, kLongestLimitHold);
  } else {
    if (usual_loss_ != 0) usual_loss_ += (window.loss() - usual_loss_) / kWindowsRemembered;
    if (now - lowered_at_ > hold_ && passed > kNearTheLimit * limit_)
      limit_ *= limit_ < 2 * lowered_to_ ? kLimitRiseNearKnownRate : kLimitRise;
  }
}

void LossLimit::lower(double passed, Instant now) {
  if (tries_ == kMostTries || (tries_ != 0 && limit_ == least_)) {
    usual_loss_ = since_lowered_.loss();
    return lift();
  }
  const double wanted = kLeastCut * std::min(passed, limit_);
  lowered_to_ = limit_ = std::max({wanted, tries_ == 0 ? 0 : kDeepestLimitCut * limit_, least_});
  lowered_at_ = now;
  since_lowered_ = {};
  settling_ = true;
  ++tries_;
}

void LossLimit::lift() {
  limit_ = INFINITY;
  tries_ = 0;
  hold_ = {};
}

}  // namespace farfence::net
