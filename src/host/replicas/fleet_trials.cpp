// Judges donors by the work that they finish. docs/architecture.md, "Ailing donors".
//
// A shaper may pass a whole message at once and make the next one pay, so one quick answer proves nothing.
// A donor counts as *outrun* only by a witness that carried more than a slow link could have.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/replicas/fleet.h"

namespace farfence::host {
namespace {

constexpr Duration kSlowPage = 1ms;
constexpr int kTimesItsWitness = 4;
constexpr int kTimesItsPeers = 8;
constexpr size_t kShortAnswers = 2;
constexpr size_t kFewAnswers = 3;
constexpr size_t kManyAnswers = 12;  // More than a link of 20 Mbit/s carries in one trial.
constexpr size_t kFewPages = 4;      // At first, since demand reads wait behind them, and in repeats.

constexpr Duration kLongestTrial = 250ms;
// Messages are counted as well as time, so that a host that was itself paused blames nobody.
constexpr Duration kLateAfter = 125ms;
constexpr unsigned kSentForLate = 5;
constexpr unsigned kSentForMute = 6;

// In trials, which follow each other at once while they fail.
constexpr int kFailuresToAil = 2;
constexpr int kFailuresToBeSlow = 8;  // It has been late since the second, and so relieved of our load.
constexpr int kFailuresOfMany = 24;   // Six seconds.
// While no donor does any work, the fault is more likely a passing one of this host's, and worth waiting for.
constexpr Duration kLongestSpell = 30s;

constexpr Duration kLeastRest = 100ms;
constexpr Duration kRestWhenSound = 4s;  // Up to twice this, so that trials do not coincide.
constexpr Duration kRestWhenAiling = 500ms;
constexpr int kRetrials = 8;
constexpr int kMostDoublings = 3;
constexpr int kMostTrialsAtOnce = 4;  // When everything is slow, trying every donor at once would keep it so.
constexpr Duration kWaitForTrial = 50ms;

// Once a donor has failed, its witness does a whole trial's work, so that it cannot live on a shaper's burst.
size_t answers_asked_of_witness(int failures) { return failures != 0 ? Laps::kMost : kFewAnswers; }

Duration pace_of_witness(const DonorTrial& trial, int failures) {
  return trial.of_witness.best(answers_asked_of_witness(failures) / 2 + 1);
}

bool witness_is_quick(const DonorTrial& trial, int failures) {
  return trial.of_witness.best(failures != 0 ? kManyAnswers : kFewAnswers) < kSlowPage;
}

}  // namespace

void Fleet::note_out_of_memory(DonorIndex donor, Instant now) {
  const std::lock_guard lock(mutex_);
  if (view_[donor].ailment == Ailment::out_of_memory || !view_[donor].up()) return;
  convict(donor, Ailment::out_of_memory, now);
  options_.wake();
}

Instant Fleet::try_out(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (!donor.trial) {
    if (const Instant due = trial_due(index, now); now < due) return due;
    const Duration baseline = donor.pulse.least_round_trip();
    donor.trial = {
        .began = now, .ends = now + kLongestTrial + Laps::kMost * baseline, .own = {now, baseline}};
    signals_[index].worked = false;
  }
  DonorTrial& trial = *donor.trial;
  // Trials are not paced, so a sound donor's must end early. Nearly all end at the second answer.
  const bool quick =
      !donor.in_doubt() && !view_[index].avoided() && !trial.out_of_memory && keeps_pace(index, trial);
  if (quick) {
    acquit(index, now);
  } else if (trial.own.answers() >= Laps::kMost || now >= trial.ends) {
    judge(index, trial, now);
  } else {
    if (falls_behind(index, trial, now)) call_late(index);
    return std::min(send_trial(index, trial, now), trial.ends);
  }
  return donor.next_trial;
}

// It is quick, or its peers were all slow too in the last trials that they passed.
bool Fleet::keeps_pace(DonorIndex index, const DonorTrial& trial) const {
  const Duration time = trial.own.best(trial.witness ? kFewAnswers : kShortAnswers);
  if (time == Duration::max() || trial.own.timed() > kFewAnswers + 1) return false;
  if (time < kSlowPage) return true;
  const Duration as_slow = std::max(kSlowPage, time / kTimesItsPeers);
  for (size_t other = 0; other < view_.size(); ++other) {
    if (other != index && view_[other].sound() && donors_[other].pace < as_slow) return false;
  }
  return true;
}

Instant Fleet::trial_due(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (!view_[index].up() && (view_[index].ailment != Ailment::mute || donor.pulse.silent(now))) return kNever;
  if (donor.next_trial == kNever) acquit(index, now);
  if (suspected(index) && !view_[index].ailing()) donor.hurry_trial();
  if (now < donor.next_trial) return donor.next_trial;
  const auto on_trial = [](const Donor& other) { return other.trial.has_value(); };
  return std::ranges::count_if(donors_, on_trial) < kMostTrialsAtOnce ? now : now + kWaitForTrial;
}

// Returns when the next message is due.
Instant Fleet::send_trial(DonorIndex accused, DonorTrial& trial, Instant now) {
  Donor& donor = donors_[accused];
  const auto send = [&](DonorIndex to, Laps& laps) {
    const bool full = trial.witness && !laps.awaits_answer();
    laps.on_sent(now);
    outgoing_.add(view_[to].address, Traffic::bulk,
                  {.kind = wire::Kind::trial, .id = DonorTrial::id_of(accused, now)},
                  Bytes(wire::kTrialLoad).first(full ? wire::kTrialLoad.size() : kFewPages * kPageBytes));
  };
  if (now >= trial.own.due()) {
    const bool alive =
        trial.own.answers() != 0 || signals_[accused].worked || donor.pulse.confirmed_at() > trial.began;
    const bool lags = trial.own.awaits_answer() || trial.own.answers() >= kShortAnswers;
    if (!trial.witness && (donor.in_doubt() || (lags && alive))) call_witness(accused, trial, now);
    if (trial.own.sent() != 0 && trial.own.answers() == 0) donor.pulse.hurry(now);
    send(accused, trial.own);
  }
  if (!trial.witness || trial.of_witness.answers() >= answers_asked_of_witness(donor.failures))
    return trial.own.due();
  if (now >= trial.of_witness.due()) send(*trial.witness, trial.of_witness);
  return std::min(trial.own.due(), trial.of_witness.due());
}

void Fleet::call_witness(DonorIndex accused, DonorTrial& trial, Instant now) {
  const size_t first = random_() % view_.size();
  for (size_t step = 0; step < view_.size(); ++step) {
    const auto witness = static_cast<DonorIndex>((first + step) % view_.size());
    if (witness == accused || !view_[witness].sound()) continue;
    trial.witness = witness;
    trial.own.forget_times();
    trial.of_witness = {now, donors_[witness].pulse.least_round_trip()};
    return;
  }
}

void Fleet::on_trial_answer(DonorIndex from, const wire::Header& header, size_t pages, Instant now) {
  if (view_[from].ailment == Ailment::mute) donors_[from].hurry_trial();  // However late it is.
  const DonorIndex accused = DonorTrial::accused_in(header.id);
  const Instant sent_at = DonorTrial::sent_at(header.id);
  if (accused >= donors_.size()) return;
  std::optional<DonorTrial>& trial = donors_[accused].trial;
  if (!trial || sent_at < trial->began - kLongestTrial) return;
  if (from == accused) {
    trial->out_of_memory = header.status == wire::Status::no_room;
  } else if (from != trial->witness || pages == 0) {
    return;
  }
  Laps& laps = from == accused ? trial->own : trial->of_witness;
  laps.on_answer(sent_at, now);
  // A shaper lets a few pages through in one burst, so they prove nothing against a doubt.
  if (pages > kFewPages || !trial->witness) laps.add_time(now - sent_at, pages);
}

// Whether writes and grants should go around it at once, whatever the verdict will be.
bool Fleet::falls_behind(DonorIndex index, const DonorTrial& trial, Instant now) const {
  if (now - trial.began < kLateAfter + kFewAnswers * donors_[index].pulse.least_round_trip() ||
      trial.own.sent() < kSentForLate || trial.of_witness.answers() < kFewAnswers) {
    return false;
  }
  if (trial.own.answers() == 0 && !signals_[index].worked) return true;
  return trial.own.answers() < kFewAnswers && trial.own.best(1) >= kSlowPage && witness_is_quick(trial, 0);
}

void Fleet::call_late(DonorIndex index) {
  DonorView view = view_[index];
  // A busy donor gets its work, and will soon do it. Going around it would only add copying to the load.
  if (!view.sound() || donors_[index].busy) return;
  spdlog::info("donor {} is late", record_.donors[index].name.view());
  view.late = true;
  update(index, view);
}

void Fleet::judge(DonorIndex index, const DonorTrial& trial, Instant now) {
  Donor& donor = donors_[index];
  if (trial.own.answers() == 0 && !signals_[index].worked) return judge_silence(index, trial, now);
  if (trial.out_of_memory) return convict(index, Ailment::out_of_memory, now);

  const bool was_slow = view_[index].ailment == Ailment::slow;
  const Duration time = trial.own.typical();
  const bool quick = trial.own.best(kManyAnswers) < (was_slow ? kSlowPage / 2 : kSlowPage);
  // If most are slow, that is the fleet's pace, and the rest could not take their work.
  const auto slow = std::ranges::count_if(
      view_, [](const DonorView& other) { return other.up() && other.ailment == Ailment::slow; });
  if (quick || 2 * (slow + int{!was_slow}) > std::ranges::count_if(view_, &DonorView::up))
    return acquit(index, now);

  const Duration peer = pace_of_witness(trial, donor.failures);
  const bool outrun =
      witness_is_quick(trial, donor.failures) && time >= std::max(kSlowPage, kTimesItsWitness * peer);
  const bool no_worse = peer != Duration::max() && time / 2 < peer;
  if (was_slow && !no_worse) return convict(index, Ailment::slow, now);
  // Step by step, since a witness that is held up for a moment must not clear it.
  donor.outrun += int{outrun} - int{no_worse};
  const int cleared_at = view_[index].late ? -kFailuresToAil : 0;
  if (donor.outrun <= cleared_at || (++donor.failures >= kFailuresOfMany && !was_slow && !outrun))
    return acquit(index, now);
  if (donor.outrun >= kFailuresToBeSlow) return convict(index, Ailment::slow, now);
  if (donor.outrun >= kFailuresToAil) call_late(index);
  donor.rest(now, {});
}

// A mute donor counts as silent, so allocations may be refused for want of it. That must not come soon if its
// peers do no better, or are too few to do without it.
void Fleet::judge_silence(DonorIndex index, const DonorTrial& trial, Instant now) {
  Donor& donor = donors_[index];
  const bool answers_heartbeats = donor.pulse.confirmed_at() > trial.began + 100ms;
  if (!answers_heartbeats || trial.own.sent() < kSentForMute) return donor.rest(now, {});

  const bool alone = trial.of_witness.answers() >= kFewAnswers;
  donor.outrun += int{witness_is_quick(trial, donor.failures)};
  const auto others = std::ranges::count_if(view_, &DonorView::sound) - int{view_[index].sound()};
  const bool stands_out = donor.outrun >= kFailuresToAil && others >= 2 &&
                          others > std::ranges::count(view_, Ailment::mute, &DonorView::ailment);
  if (++donor.failures < kFailuresOfMany && !stands_out && view_[index].ailment != Ailment::mute)
    return donor.rest(now, {});
  donor.silent_from = std::min(donor.silent_from, alone ? now : now + kLongestSpell);
  convict(index, Ailment::mute, now);
}

bool Fleet::cut_off() const {
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    const bool mute = view_[donor].ailment == Ailment::mute ||
                      (!view_[donor].ailing() && donors_[donor].failures >= kFailuresToAil);
    if (view_[donor].up() && !mute) return false;
  }
  return true;
}

void Fleet::acquit(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (donor.failures != 0) {  // The fault may have been this host's.
    for (size_t other = 0; other < view_.size(); ++other) {
      if (view_[other].ailment == Ailment::mute) donors_[other].hurry_trial();
    }
    options_.wake();
  }
  if (donor.trial) donor.pace = donor.trial->own.typical();
  donor.failures = donor.outrun = donor.convictions = 0;
  // If it is cleared only because its witnesses did badly, no work may be left there to show it up again.
  const bool was_avoided = view_[index].avoided();
  donor.retrials = donor.pace < kSlowPage / 4 ? 0 : was_avoided ? kRetrials : std::max(donor.retrials - 1, 0);
  const Duration rest = kRestWhenSound + Duration(random_() % kRestWhenSound.count());
  donor.rest(now, donor.retrials != 0 ? kRestWhenAiling : rest);
  announce(index, Ailment::none, now);
}

void Fleet::convict(DonorIndex index, Ailment ailment, Instant now) {
  Donor& donor = donors_[index];
  ++donor.failures;
  donor.outrun = ailment == Ailment::slow ? kFailuresToBeSlow / 2 : 0;
  // Memory comes back as soon as copies leave, so that verdict must last long enough for status to show it.
  const int doublings = ailment == Ailment::out_of_memory ? kMostDoublings : donor.convictions++;
  donor.rest(now, kRestWhenAiling * (1 << std::min(doublings, kMostDoublings)));
  announce(index, ailment, now);
}

void Fleet::announce(DonorIndex index, Ailment ailment, Instant now) {
  DonorView view = view_[index];
  if (ailment != view.ailment) {
    spdlog::info("donor {} is {}", record_.donors[index].name.view(), describe(ailment));
    if (view.ailment == Ailment::mute) {
      donors_[index].silent_from = kNever;
      donors_[index].pulse.hurry(now);
    }
  }
  view.ailment = ailment;
  view.late = false;
  update(index, view);
}

// However it is hurried, trials take up at most half of the time.
void Fleet::Donor::rest(Instant now, Duration time) {
  earliest_trial = now + std::max(kLeastRest, trial ? now - trial->began : Duration{});
  next_trial = now + time;
  trial.reset();
}

}  // namespace farfence::host
