// Judges donors by the work that they finish. docs/architecture.md, "Ailing donors".
#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/replicas/fleet.h"

namespace farfence::host {
namespace {

// A donor is slow if a page takes it this long, and this many times as long as it takes its witness.
constexpr Duration kLeastSlowness = 1ms;
constexpr int kTimesItsWitness = 8;
constexpr unsigned kFailuresToAil = 2;
constexpr unsigned kFailuresOfMany = 24;  // Six seconds.
constexpr size_t kAnswersOfAWitness = 3;
constexpr size_t kAnswersToVouch = 8;
constexpr size_t kPagesAtFirst = 4;  // Demand reads wait behind them.
constexpr unsigned kLossesForMute = 6;
constexpr Duration kRestWhenSound = 4s;  // Up to twice this, so that trials do not coincide.
constexpr Duration kRestWhenAiling = 500ms;
constexpr unsigned kMostDoublings = 3;
// Witnesses aside. When everything is slow, trying every donor at once would keep it so.
constexpr int kMostTrialsAtOnce = 4;
constexpr Duration kWaitForTrial = 50ms;

Duration slow_beside(Duration peer) { return std::max(kLeastSlowness, kTimesItsWitness * peer); }

}  // namespace

void Fleet::note_out_of_memory(DonorIndex donor, Instant now) {
  const std::lock_guard lock(mutex_);
  if (view_[donor].ailment == Ailment::out_of_memory || !view_[donor].up()) return;
  donors_[donor].failed_trials = kFailuresToAil - 1;
  end_trial(donor, Ailment::out_of_memory, now);
  options_.wake();
}

Instant Fleet::try_out(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  DonorTrial& trial = donor.trial;
  if (!trial.running()) {
    if (!view_[index].up() && (view_[index].ailment != Ailment::mute || donor.pulse.silent(now)))
      return kNever;
    if (trial.due() == kNever) end_trial(index, Ailment::none, now);
    if (suspected(index) && donor.failed_trials == 0) trial.hurry();
    if (now < trial.due()) return trial.due();
    const auto on_trial = [](const Donor& other) { return other.trial.running(); };
    if (std::ranges::count_if(donors_.begin(), donors_.begin() + std::ssize(view_), on_trial) >=
        kMostTrialsAtOnce)
      return now + kWaitForTrial;
    begin_trial(index, now);
  }
  // Trials are not paced, so a sound donor's must end early. Nearly all end at the first answer.
  const bool quick = donor.failed_trials == 0 && !trial.out_of_memory() &&
                     trial.answers() >= (donor.witness ? kAnswersOfAWitness : 1) &&
                     trial.typical() < slow_beside(par_);
  if (quick || trial.over(now)) {
    end_trial(index, quick ? Ailment::none : verdict_on(index), now);
    return trial.due();
  }
  if (now < trial.due()) return trial.due();
  const bool alive = signals_[index].worked || donor.pulse.confirmed_at() > trial.began();
  const bool needs_witness = !donor.witness && trial.sent() != 0 && (trial.typical() || alive);
  if (needs_witness) call_witness(index, now);
  if (trial.sent() != 0 && !trial.typical()) donor.pulse.hurry(now);
  const uint64_t id = trial.on_sent(now, donor.pulse.least_round_trip());
  outgoing_.add(
      view_[index].address, Traffic::bulk, {.kind = wire::Kind::trial, .id = id},
      Bytes(wire::kTrialLoad).first(donor.witness ? wire::kTrialLoad.size() : kPagesAtFirst * kPageBytes));
  return needs_witness && donor.witness ? now : trial.due();  // The witness may have had its tick already.
}

void Fleet::begin_trial(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  donor.trial.begin(now, donor.pulse.least_round_trip());
  donor.witness.reset();
  signals_[index].worked = false;
}

// A sound donor does the same work at the same time. If the fault is this host's, it does no better.
void Fleet::call_witness(DonorIndex accused, Instant now) {
  const size_t first = random_();
  for (size_t step = 0; step < view_.size(); ++step) {
    const auto witness = static_cast<DonorIndex>((first % view_.size() + step) % view_.size());
    if (witness == accused || !view_[witness].sound()) continue;
    if (!donors_[witness].trial.running()) begin_trial(witness, now);
    donors_[accused].witness = witness;
    if (!donors_[witness].witness) donors_[witness].witness = accused;
    return;
  }
}

// Nothing if the trial proves nothing.
std::optional<Ailment> Fleet::verdict_on(DonorIndex index) const {
  const Donor& donor = donors_[index];
  const std::optional<Duration> typical = donor.trial.typical();
  if (!typical && !signals_[index].worked) {
    const bool answers_heartbeats = donor.pulse.confirmed_at() > donor.trial.began() + 100ms;
    return answers_heartbeats && donor.trial.sent() >= kLossesForMute ? std::optional(Ailment::mute)
                                                                      : std::nullopt;
  }
  if (donor.trial.out_of_memory()) return Ailment::out_of_memory;

  const std::optional<Duration> peer = donor.witness ? donors_[*donor.witness].trial.typical() : std::nullopt;
  const bool was_slow = view_[index].ailment == Ailment::slow;
  const Duration time = typical.value_or(Duration::max());
  if (was_slow) {  // A witness that is held up for a moment must not speak for it.
    const bool vouched = donor.witness && donors_[*donor.witness].trial.answers() >= kAnswersToVouch;
    const bool no_worse = vouched && time < 2 * peer.value_or(Duration{});
    if (time < kLeastSlowness / 2 || no_worse) return Ailment::none;
  } else if (!peer || *peer >= kLeastSlowness || time < slow_beside(*peer)) {
    return Ailment::none;  // Beside a witness that is slow itself, it may merely be the busier.
  }
  // If most are slow, that is the fleet's pace, and the rest could not take their work.
  const auto slow = std::ranges::count_if(
      view_, [](const DonorView& other) { return other.up() && other.ailment == Ailment::slow; });
  return 2 * (slow + int{!was_slow}) <= std::ranges::count_if(view_, &DonorView::up) ? Ailment::slow
                                                                                     : Ailment::none;
}

// A mute donor counts as silent, so allocations may be refused for want of it. If its peers do no better,
// they are more likely all short of processor time, and worth waiting for.
unsigned Fleet::failures_needed(DonorIndex index, Ailment ailment) const {
  if (ailment != Ailment::mute || view_[index].ailment == Ailment::mute) return kFailuresToAil;
  const std::optional<DonorIndex> witness = donors_[index].witness;
  const auto others = std::ranges::count_if(view_, &DonorView::sound) - int{view_[index].sound()};
  const bool peer_is_quick = witness && donors_[*witness].trial.answers() >= kAnswersOfAWitness &&
                             donors_[*witness].trial.typical() < kLeastSlowness;
  const bool stands_out =
      peer_is_quick && others >= 2 && others > std::ranges::count(view_, Ailment::mute, &DonorView::ailment);
  return stands_out ? kFailuresToAil : kFailuresOfMany;
}

bool Fleet::cut_off() const {
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    const bool about_to_be_mute = !view_[donor].ailing() && donors_[donor].failed_trials >= kFailuresToAil;
    if (view_[donor].up() && !about_to_be_mute) return false;
  }
  return true;
}

void Fleet::end_trial(DonorIndex index, std::optional<Ailment> verdict, Instant now) {
  Donor& donor = donors_[index];
  DonorView view = view_[index];
  if (!verdict) return donor.trial.end(now, {});
  if (verdict == Ailment::none) {
    if (std::exchange(donor.failed_trials, 0) != 0) {  // The fault may have been this host's.
      for (size_t other = 0; other < view_.size(); ++other) {
        if (view_[other].ailment == Ailment::mute) donors_[other].trial.hurry();
      }
      options_.wake();
    }
    // It rises by steps, or one donor that passes by luck would set the mark for itself.
    par_ = std::min(donor.trial.typical().value_or(par_), par_ * 3 / 2 + kLeastSlowness / 32);
    donor.trial.end(now, kRestWhenSound + Duration(random_() % kRestWhenSound.count()));
  } else if (++donor.failed_trials < failures_needed(index, *verdict)) {
    return donor.trial.end(now, {});
  } else {
    const unsigned doublings = std::min(donor.failed_trials - kFailuresToAil, kMostDoublings);
    donor.trial.end(now, kRestWhenAiling * (1 << doublings));
  }
  if (verdict == view.ailment) return;

  spdlog::info("donor {} is {}", record_.donors[index].name.view(), describe(*verdict));
  if (verdict == Ailment::mute) donor.mute_since = now;
  if (view.ailment == Ailment::mute) donor.pulse.hurry(now);
  view.ailment = *verdict;
  update(index, view);
}

}  // namespace farfence::host
