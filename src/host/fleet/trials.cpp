#include "host/fleet/trials.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace farfence::host {
namespace {

constexpr Duration kSlowPage = 1ms;
constexpr unsigned kFewLaps = 3;
constexpr unsigned kMostLaps = 16;  // In a round. Far more than a shaper lets through in a burst.

constexpr Duration kRound = 250ms;
constexpr Duration kLateAfter = 125ms;
// A heartbeat that left this long after a lap, and is answered first, has not merely passed it in a queue.
constexpr Duration kOvertakenAfter = 100ms;
// A link that our writes overfill makes its donor silent, and is clear again once they have gone elsewhere.
constexpr int kCutShortToBeLate = 3;

// In rounds.
constexpr int kFailuresToAil = 2;
constexpr int kFailuresToBeSlow = 8;     // It has been late since the second, and so relieved of our load.
constexpr int kFailuresOfMany = 24;      // Six seconds.
constexpr int kFailuresOfStarved = 120;  // After half a minute it is more likely stuck.
constexpr int kRoundsForEachBehind = 4;
// While no donor does any work, the fault is more likely a passing one of this host's, and worth waiting for.
constexpr Duration kLongestSpell = 30s;

constexpr Duration kLeastRest = 100ms;
constexpr Duration kRestWhenSound = 4s;  // Up to twice this, so that trials do not coincide.
constexpr Duration kRestWhenAiling = 500ms;
constexpr int kMostDoublings = 3;
constexpr int kMostTrialsAtOnce = 4;  // When everything is slow, trying every donor at once would keep it so.
constexpr Duration kWaitForTrial = 50ms;
constexpr size_t kUnwatchedTried =
    4;  // In each rest, by lot. Status names a bad donor even if no host uses it.

constexpr SendLimit::Gaps kEarlyTrials{.each = 500ms, .all = 100ms};
constexpr SendLimit::Burst kIfItWorks{.each = 4, .all = 16};
constexpr SendLimit::Burst kIfWorkWaits{.each = 16, .all = 128};
// Trials tell nothing while every donor is behind. So beyond this, only laps that are prompt pay for them.
constexpr Duration kMessageGap = 50ms;
constexpr int kMessageBurst = 512;
constexpr int kPaidByPromptLap = 12;
// So many may pay: enough to judge thirty donors at once. A prompt lap that needs no witness always pays for
// itself.
constexpr Duration kPaymentGap = 500ms;
constexpr int kPaymentBurst = 8192;

constexpr unsigned kSendingsForLapse = 3;
constexpr Duration kLossIsRecent = 500ms;
constexpr Duration kLapseIsRecent = 1min;
constexpr int kLapsesToAil = 3;
constexpr int kMostLapses = 6;  // Each doubles the time for which it is avoided, up to 16 s.

}  // namespace

Trials::Trials(Surroundings& fleet, const FleetView& view, Outgoing& outgoing, std::mt19937_64& random)
    : fleet_(fleet),
      view_(view),
      outgoing_(outgoing),
      random_(random),
      donors_(view.size()),
      early_trials_(kEarlyTrials) {}

void Trials::reset(DonorIndex donor) {
  if (donor == donors_.size()) donors_.emplace_back();
  donors_[donor] = {};
}

void Trials::note_unanswered(DonorIndex donor, Sendings& sendings) {
  Signals& signals = signals_[donor];
  if (sendings.count > 1) signals.lost_repeat = true;
  const Instant trial_began = signals.passed_from;
  if (trial_began <= sendings.first) return;
  sendings.overtaken_at = std::min(sendings.overtaken_at, trial_began);
  if (sendings.count >= kSendingsForLapse && sendings.overtaken_at < sendings.last) signals.belied = true;
}

Instant Trials::tick(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  const DonorView& view = view_[index];
  judge_work(index, now);
  donor.restarts.note(view.generation, view.up(), fleet_.all_extents_safe(), now);
  if (donor.restarts.too_frequent(now) && !view.ailing()) convict(index, Ailment::restarting, now);
  if (!view.up() && (view.ailment != Ailment::mute || fleet_.pulse_of(index).silent(now))) {
    donor.cut_short += int{donor.trial.has_value()};
    donor.trial.reset();
    return kNever;
  }
  if (!donor.trial) {
    if (const Instant due = trial_due(index, now); now < due) return due;
    const Laps own(view.ailment == Ailment::slow ? kSlowPage / 2 : kSlowPage);
    donor.trial = {.began = now, .own = own, .of_witness = Laps(kSlowPage)};
    begin_round(index, now);
    if (donor.cut_short >= kCutShortToBeLate && !donor.busy) call_late(index, now);
  }
  DonorTrial& trial = *donor.trial;
  const Laps::Tally& tally = trial.own.tally();
  const bool is_still_slow = view.ailment == Ailment::slow && tally.failed > tally.quick + 1;
  // Trials are not paced, so a sound donor's must end early. Nearly all end with the first lap.
  if (tally.quick != 0 && trial.failures == 0 && !view.avoided()) {
    signals_[index].passed_from = trial.began;
    acquit(index, now);
  } else if (tally.laps() >= kMostLaps || now >= trial.round_began + kRound || is_still_slow) {
    judge(index, trial, now);
  } else if (falls_behind(index, trial, now)) {
    call_late(index, now);
  }
  if (!donor.trial) return donor.next_trial;
  return std::min(send_trial(index, trial, now), trial.round_began + kRound);
}

// A trial has its own socket and short messages, so it may pass where real work does not. A donor that is
// merely behind answers in order, so work that was sent before a trial that it passed is lost, not queued.
// Only more work can show that the fault has ended, so the donor is avoided for a time and then given some.
void Trials::judge_work(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (signals_[index].lost_repeat.exchange(false)) donor.lost_repeat_at = now;
  if (!signals_[index].belied.exchange(false) || !view_[index].sound() || donor.busy) return;
  const auto loses_work = [&](size_t other) {
    return signals_[other].lost_repeat || now - donors_[other].lost_repeat_at < kLossIsRecent ||
           view_[other].avoided();
  };
  if (!can_do_without(loses_work)) return;

  if (now - std::exchange(donor.lapsed_at, now) > kLapseIsRecent) donor.lapses = 0;
  donor.lapses = std::min(donor.lapses + 1, kMostLapses);
  donor.rest(now, kRestWhenAiling * (1 << (donor.lapses - 1)));
  donor.earliest_trial = donor.next_trial;
  if (donor.lapses < kLapsesToAil) return call_late(index, now);
  announce(index, Ailment::lossy, now);
}

// A fault that most donors share may be overload, or this host's own. It counts against them only if the rest
// could take their work.
bool Trials::can_do_without(absl::FunctionRef<bool(size_t)> is_faulty) const {
  ptrdiff_t faulty = 0;
  std::set<uint32_t> domains_with_room;
  for (size_t index = 0; index < view_.size(); ++index) {
    const DonorView& donor = view_[index];
    if (!donor.up()) continue;
    if (is_faulty(index)) {
      ++faulty;
    } else if (donor.sound() && !donor.draining && donor.committed_extents < donor.capacity_extents) {
      domains_with_room.insert(donor.domain);
    }
  }
  return 2 * faulty <= std::ranges::count_if(view_, &DonorView::up) ||
         domains_with_room.size() >= kLeastCopies;
}

Instant Trials::trial_due(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (donor.next_trial == kNever) acquit(index, now);
  donor.holds_up_work |= signals_[index].overdue.exchange(false);
  // While most donors are late, a trial would find only that. So none is made unless work waits for it.
  if (fleet_.usual_delay() >= kLateAfter && !donor.holds_up_work && !view_[index].avoided()) return kNever;
  if (view_[index].ailing() && fleet_.pulse_of(index).delay() >= kLongestWaitForDonor)
    return kNever;  // It would fail.
  const bool is_late = fleet_.is_watched(index) && fleet_.pulse_of(index).waited(now) > kRound;
  if ((donor.holds_up_work || is_late) && !view_[index].ailing()) donor.hurry_trial();
  if (donor.only_if_watched && !fleet_.is_watched(index)) {
    if (now >= donor.next_trial) rest_when_sound(index, now);
    if (donor.only_if_watched) return kNever;
  }
  if (now < donor.next_trial) return donor.next_trial;
  if (std::exchange(donor.summoned, false) && early_trials_.take(index, kIfWorkWaits, now)) return now;
  // Accesses may be waiting for a sound donor's trial, so that waits for no avoided donor's.
  int ahead = 0;
  for (size_t other = 0; other < view_.size(); ++other)
    ahead += int{donors_[other].trial && view_[other].avoided() == view_[index].avoided()};
  const bool may_begin = ahead < kMostTrialsAtOnce && (now >= donor.rest_ends || may_try_early(index, now));
  return may_begin ? now : now + kWaitForTrial;
}

// Donors that are only behind must not use up the trials that one which does no work is to get.
bool Trials::may_try_early(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (signals_[index].worked.exchange(false)) donor.worked_at = now;
  const bool work_waits = donor.holds_up_work && now - donor.worked_at >= kWaitForTrial;
  return early_trials_.take(index, work_waits ? kIfWorkWaits : kIfItWorks, now);
}

void Trials::rest_when_sound(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  donor.next_trial = donor.rest_ends = now + kRestWhenSound + Duration(random_() % kRestWhenSound.count());
  donor.only_if_watched =
      scramble(donor.next_trial.time_since_epoch().count()) % view_.size() >= kUnwatchedTried;
}

void Trials::begin_round(DonorIndex index, Instant now) {
  DonorTrial& trial = *donors_[index].trial;
  trial.round_began = now;
  trial.own.begin_round();
  trial.witness.reset();
  trial.of_witness = Laps(kSlowPage);
  signals_[index].worked = false;
}

// Returns when the next message is due.
Instant Trials::send_trial(DonorIndex accused, DonorTrial& trial, Instant now) {
  Pulse& pulse = fleet_.pulse_of(accused);
  const bool is_under_way = trial.own.id() != 0;
  const unsigned sendings = trial.own.tally().sendings;
  const Instant own_due = send_lap(accused, trial.own, now);
  if (is_under_way && trial.own.tally().sendings != sendings && !signals_[accused].worked) pulse.hurry(now);
  const bool only_answers_heartbeats =
      !signals_[accused].worked && pulse.confirmed_at() > trial.round_began && trial.own.tally().sendings > 1;
  if (!trial.witness && view_[accused].up() &&
      (trial.failures != 0 || trial.own.failed_in_a_row() > 1 || only_answers_heartbeats ||
       keeps_us_waiting(accused, trial, now))) {
    trial.witness = choose_witness(accused, now);
  }
  // It need only stay ahead.
  const Laps::Tally& witness = trial.of_witness.tally();
  if (!trial.witness || witness.laps() >= kMostLaps || witness.quick >= kFewLaps + trial.own.tally().laps())
    return own_due;
  return std::min(own_due, send_lap(*trial.witness, trial.of_witness, now));
}

// If it is due. Returns when the next is.
Instant Trials::send_lap(DonorIndex to, Laps& laps, Instant now) {
  Instant due = std::max(laps.due(), messages_.ready_at(kMessageGap, kMessageBurst));
  // If heartbeats wait too, the lap is more likely queued than lost.
  if (const Pulse& pulse = fleet_.pulse_of(to);
      laps.id() != 0 && (pulse.waited(now) > kLateAfter || pulse.is_far_behind()))
    due = std::max(due, laps.sent_at() + kLongestWaitForDonor);
  if (now < due) return due;
  const bool is_new = laps.id() == 0;
  laps.on_sent(is_new ? fleet_.next_request() : laps.id(), now);
  for (size_t left = is_new ? Laps::kMessages : 1; left > 0; --left) {
    messages_.spend(kMessageGap, now);
    outgoing_.add(view_[to].address, Traffic::bulk, {.kind = wire::Kind::trial, .id = laps.id()},
                  Bytes(wire::kTrialLoad).first(is_new ? Laps::kPagesEach * kPageBytes : 0));
  }
  return laps.due();
}

// The one that is least likely to share a fault that is not this host's.
std::optional<DonorIndex> Trials::choose_witness(DonorIndex accused, Instant now) {
  const auto doubts = [&](DonorIndex donor) {
    return std::pair(view_[donor].domain == view_[accused].domain, donors_[donor].has_trial_due(now));
  };
  std::optional<DonorIndex> best;
  const size_t first = random_() % view_.size();
  for (size_t step = 0; step < view_.size(); ++step) {
    const auto witness = static_cast<DonorIndex>((first + step) % view_.size());
    if (witness != accused && view_[witness].sound() && (!best || doubts(witness) < doubts(*best)))
      best = witness;
  }
  return best;
}

void Trials::on_answer(DonorIndex from, const wire::Header& header, size_t pages, Instant now) {
  note_work(from);
  if (view_[from].ailment == Ailment::mute) donors_[from].hurry_trial();  // However late it is.
  for (Donor& donor : donors_) {
    if (!donor.trial) continue;
    for (Laps* laps : {&donor.trial->own, &donor.trial->of_witness}) {
      if (laps->id() != header.id) continue;
      if (!laps->on_answer(pages, now)) return;
      if (!donor.trial->witness) {
        messages_.refund(Duration::rep{Laps::kMessages} * kMessageGap);
      } else if (payments_.take(kPaymentGap, kPaymentBurst, now)) {
        messages_.refund(kPaidByPromptLap * kMessageGap);
      }
      return;
    }
  }
}

// Its bulk port has answered nothing in this round, and its urgent port has.
bool Trials::seems_mute(DonorIndex index, const DonorTrial& trial) const {
  return !signals_[index].worked && trial.own.goes_unanswered() &&
         fleet_.pulse_of(index).confirmed_at() >=
             std::min(trial.round_began, trial.own.left_at()) + kOvertakenAfter;
}

// Whether writes and grants should go around it at once, whatever the verdict will be.
bool Trials::falls_behind(DonorIndex index, const DonorTrial& trial, Instant now) const {
  const Laps::Tally& witness = trial.of_witness.tally();
  if (now - trial.began < kLateAfter || witness.laps() < kFewLaps) return false;
  if (keeps_us_waiting(index, trial, now)) return true;
  // A busy donor gets its work, and will soon do it. Going around it would only add copying to the load.
  if (donors_[index].busy) return false;
  return seems_mute(index, trial) || (trial.own.failed_in_a_row() >= kFewLaps && witness.good());
}

bool Trials::keeps_us_waiting(DonorIndex index, const DonorTrial& trial, Instant now) const {
  return trial.own.left_at() <= now - kLongestWaitForDonor ||
         fleet_.pulse_of(index).waited(now) >= kLongestWaitForDonor;
}

void Trials::call_late(DonorIndex index, Instant now) {
  DonorView view = view_[index];
  if (!view.sound()) return;
  spdlog::info("donor {} is late", fleet_.name_of(index));
  view.late = true;
  fleet_.update(index, view);
  summon_suspects(view.domain, now);
}

// All of that domain, and all that wait for a trial. Otherwise writes would find bad donors one after
// another, and wait for each.
void Trials::summon_suspects(uint32_t domain, Instant now) {
  for (size_t other = 0; other < view_.size(); ++other) {
    const bool suspect = view_[other].domain == domain || donors_[other].has_trial_due(now);
    if (!suspect || !view_[other].sound() || donors_[other].trial) continue;
    donors_[other].summoned = true;
    donors_[other].hurry_trial();
  }
  fleet_.wake();
}

void Trials::judge(DonorIndex index, DonorTrial& trial, Instant now) {
  const bool far_behind =
      view_[index].late && keeps_us_waiting(index, trial, now) && !seems_mute(index, trial);
  if (!signals_[index].worked && !far_behind) return judge_silence(index, trial, now);
  trial.silences = 0;
  const bool was_slow = view_[index].ailment == Ailment::slow;
  const auto is_slow = [&](size_t other) { return other == index || view_[other].ailment == Ailment::slow; };
  if (trial.own.tally().good() || view_[index].ailment == Ailment::mute || !can_do_without(is_slow)) {
    return acquit(index, now);
  }
  const Laps::Tally& witness = trial.of_witness.tally();
  // A witness that carried less than the donor was offered may have lived on a shaper's burst.
  trial.outrun += witness.good() ? int{witness.quick > trial.own.tally().laps()} : -int{witness.laps() != 0};
  // One that has too much work gets less while it is late. Moving its copies would only add to that work.
  trial.behind += int{donors_[index].busy};
  const bool is_overloaded = kRoundsForEachBehind * trial.behind > trial.failures;
  if (was_slow || trial.outrun >= (is_overloaded ? kFailuresOfStarved : kFailuresToBeSlow))
    return convict(index, Ailment::slow, now);
  const int most_failures = kFailuresOfMany + (is_overloaded && view_[index].late ? kFailuresOfStarved : 0);
  if (++trial.failures >= most_failures || trial.outrun <= -kFailuresToAil) return acquit(index, now);
  if (trial.outrun >= kFailuresToAil && !donors_[index].busy) call_late(index, now);
  begin_round(index, now);
}

// A mute donor counts as silent, so allocations may be refused for want of it. That must not come soon if its
// peers do no better, or are too few to do without it.
void Trials::judge_silence(DonorIndex index, DonorTrial& trial, Instant now) {
  if (!seems_mute(index, trial)) return begin_round(index, now);
  trial.outrun += int{trial.of_witness.tally().good()};
  const auto others = std::ranges::count_if(view_, &DonorView::sound) - int{view_[index].sound()};
  const bool stands_out = std::min(++trial.silences, trial.outrun) >= kFailuresToAil && others >= 2 &&
                          others > std::ranges::count(view_, Ailment::mute, &DonorView::ailment);
  // If its requests wait unread and its witness does no better, nothing is in the way: the fleet lacks cores.
  const int patience =
      donors_[index].busy && trial.outrun < kFailuresToAil ? kFailuresOfStarved : kFailuresOfMany;
  if (++trial.failures < patience && !stands_out && view_[index].ailment != Ailment::mute)
    return begin_round(index, now);
  const bool alone = trial.of_witness.tally().laps() >= kFewLaps;
  Instant& silent_from = donors_[index].silent_from;
  silent_from = std::min(silent_from, alone ? now : now + kLongestSpell);
  convict(index, Ailment::mute, now);
}

bool Trials::cut_off() const {
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    const std::optional<DonorTrial>& trial = donors_[donor].trial;
    const bool mute = view_[donor].ailment == Ailment::mute || (trial && trial->failures >= kFailuresToAil);
    if (view_[donor].up() && !mute) return false;
  }
  return true;
}

void Trials::acquit(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  if (view_[index].avoided() || (donor.trial && donor.trial->failures != 0)) {
    for (size_t other = 0; other < view_.size(); ++other) {  // The fault may have been this host's.
      if (view_[other].ailment == Ailment::mute) donors_[other].hurry_trial();
    }
    fleet_.wake();
  }
  donor.convictions = 0;
  // No work may be left on a donor that was avoided, to show it up again.
  donor.rest(now, kRestWhenAiling);
  if (!view_[index].avoided()) rest_when_sound(index, now);
  announce(index, donor.restarts.too_frequent(now) ? Ailment::restarting : Ailment::none, now);
}

void Trials::convict(DonorIndex index, Ailment ailment, Instant now) {
  Donor& donor = donors_[index];
  donor.rest(now, kRestWhenAiling * (1 << std::min(donor.convictions++, kMostDoublings)));
  announce(index, ailment, now);
}

void Trials::announce(DonorIndex index, Ailment ailment, Instant now) {
  DonorView view = view_[index];
  if (view.ailment == Ailment::mute && ailment != Ailment::mute) {
    donors_[index].silent_from = kNever;
    fleet_.pulse_of(index).hurry(now);
  }
  view.ailment = ailment;
  view.starved = ailment == Ailment::mute && donors_[index].busy;
  view.late = false;
  if (describe_ailment(view) != describe_ailment(view_[index]))
    spdlog::info("donor {} is {}", fleet_.name_of(index), describe_ailment(view));
  fleet_.update(index, view);
}

// However it is hurried, trials take up at most half of the time.
void Trials::Donor::rest(Instant now, Duration time) {
  earliest_trial = now + std::max(kLeastRest, trial ? now - trial->round_began : Duration{});
  next_trial = rest_ends = now + time;
  only_if_watched = holds_up_work = false;
  cut_short = 0;
  trial.reset();
}

}  // namespace farfence::host
