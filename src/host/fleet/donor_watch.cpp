#include "host/fleet/donor_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/dice.h"

namespace farfence::host {
namespace {

constexpr Duration kGrace = wire::kDonorDownAfter;
// Hosts add a part of this, each its own, or all their sync requests would reach the donors in one burst.
constexpr Duration kGraceSpread = 250ms;
// A distant donor gets no reads, and its writes time out late. So only heartbeats tell how it is doing.
constexpr Duration kRestWhenDistant = 200ms;
constexpr Duration kLookWhileWaiting = 100ms;  // Its heartbeats are a round trip apart.
constexpr Duration kLookForReply = 1ms;
constexpr Duration kRestsEndEvery = 250ms;  // So that an idle host wakes once for many heartbeats.

constexpr SendLimit::Gaps kChecks{.each = 200ms, .all = 20ms};
// Each of these leaves enough for those above it. So no lateness keeps a host from noticing the death of a
// rack.
constexpr SendLimit::Burst kForSilence{.each = 36, .all = 512};
constexpr SendLimit::Burst kForWaitingWork{.each = 28, .all = 256};
constexpr SendLimit::Burst kForReturn{.each = 24, .all = 192};

constexpr SendLimit::Gaps kSpares{.each = 500ms, .all = 100ms};
constexpr SendLimit::Burst kSpare{.each = 24, .all = 64};

constexpr Duration kLongestLull = 8ms;
constexpr Duration kWitnessGap = 500ms;
constexpr int kWitnessBurst = 16;  // A rack's worth.

constexpr Duration kNewsGap = 500us;
constexpr int kNewsBurst = 1024;

}  // namespace

DonorWatch::DonorWatch(FleetState& state)
    : state_(state), donors_(state.view.size()), checks_(kChecks), spares_(kSpares) {}

void DonorWatch::suspect(DonorIndex donor) {
  if (signals_[donor].suspicion.exchange(Suspicion::odd) != Suspicion::odd) state_.wake();
}

void DonorWatch::note_late(DonorIndex donor) {
  Suspicion before = Suspicion::none;
  if (!signals_[donor].suspicion.compare_exchange_strong(before, Suspicion::late)) return;
  signals_[donor].replied = false;
  state_.wake();
}

void DonorWatch::note_slow(DonorIndex donor, Instant now) {
  Instant since = kNever;
  if (!signals_[donor].slow_since.compare_exchange_strong(since, now) &&
      now - since >= hedge_after({}, round_trip(donor)))
    note_late(donor);
}

// In proportion to the difference, so that the fleet settles. With a steeper slope it would swing, and with
// this one a donor keeps a quarter of its excess: journal/no-hot-donor.md.
double DonorWatch::part_to_shed(DonorIndex donor, DonorIndex other) const {
  constexpr double kSlope = 6;
  constexpr double kSlightLoad = 0.1 * wire::kFullLoad;
  const double own = signals_[donor].read_load;
  const double others = signals_[other].read_load;
  return others == 0 || own <= others ? 0 : kSlope * (own - others) / (own + others + kSlightLoad);
}

void DonorWatch::note_forgery(DonorIndex donor) {
  const std::lock_guard lock(state_.mutex);
  if (std::exchange(state_.view[donor].forged, true)) return;
  state_.record.donors[donor].forged_in = state_.view[donor].generation;
  spdlog::error("donor {} has a forged page, so its copies count only once they have been read back",
                state_.name_of(donor));
  ++state_.revision;
  state_.wake();
}

void DonorWatch::ask_for_news(DonorIndex donor) {
  const std::lock_guard lock(state_.mutex);
  donors_[donor].pulse.hurry(state_.last_tick);
  state_.wake();
}

void DonorWatch::reset(DonorIndex donor) {
  donors_.resize(state_.view.size());
  donors_[donor] = {};
  trials_.reset(donor);
}

// The median of those that have lately answered, unless they are too few to tell overload from their own
// faults. While heartbeats are too scarce to keep that fresh, it is the longest.
void DonorWatch::find_usual_delay(Instant now) {
  constexpr Duration kInterval = 20ms;
  constexpr size_t kFewestDonors = 5;
  if (now < usual_delay_found_at_ + kInterval) return;
  usual_delay_found_at_ = now;
  std::vector<Duration> delays;
  for (const Donor& donor : donors_) {
    if (now - donor.pulse.answered_at() <= kRestWithCopies) delays.push_back(donor.pulse.delay());
  }
  usual_delay_ = {};
  if (delays.size() < kFewestDonors) return;
  std::ranges::sort(delays);
  usual_delay_ = checks_.is_spent_in_all(kForReturn, now) ? delays.back() : delays[(delays.size() - 1) / 2];
}

Instant DonorWatch::tick(DonorIndex index, bool has_copies, Instant now,
                         absl::FunctionRef<void(uint64_t)> send_heartbeat) {
  Donor& donor = donors_[index];
  Pulse& pulse = donor.pulse;
  donor.has_copies = has_copies;
  pulse.set_usual_delay(usual_delay_);
  const Instant next_trial = trials_.tick(index, now);
  if (signals_[index].suspicion == Suspicion::odd) pulse.hurry(now);
  if (suspected(index) && pulse.awaits_answer()) pulse.press(now);
  Instant next = turn_of_heartbeat(index, now);
  if (next <= now) {
    signals_[index].replied = false;
    pulse.on_sent(++state_.last_request, now, dice_.fraction());
    if (suspected(index)) pulse.press(now, std::exchange(donor.late_since, kNever));
    donor.rest_ends = end_of_rest(has_copies, now);
    send_heartbeat(state_.last_request);
    next = turn_of_heartbeat(index, now);
  }
  judge_silence(index, now);
  next = std::min(next, judge_lull(index, now));
  const bool is_awaited = pulse.awaits_answer() && state_.view[index].up() && is_watched(index);
  return std::min({next, next_trial, is_awaited ? now + kLookWhileWaiting : kNever});
}

Instant DonorWatch::turn_of_heartbeat(DonorIndex index, Instant now) {
  const Donor& donor = donors_[index];
  const Pulse& pulse = donor.pulse;
  if (now >= donor.rest_ends) return now;
  if (pulse.is_far_behind() && now < pulse.sent_at() + Pulse::kLongestRetry)
    return pulse.sent_at() + Pulse::kLongestRetry;
  if (now >= pulse.asked_at())
    return news_.take(kNewsGap, kNewsBurst, now) ? now : news_.ready_at(kNewsGap, kNewsBurst);
  Instant turn = kNever;
  if (pulse.awaits_answer()) {
    turn = turn_of_repeat(index, now);
  } else if (signals_[index].suspicion == Suspicion::late) {
    turn = turn_after_late_reply(index, now);
  }
  if (turn == kNever && is_watched(index))
    turn = now < pulse.due() ? pulse.due() : spares_.take_turn(index, kSpare, now);
  return std::min({turn, pulse.asked_at(), donor.rest_ends});
}

// If no heartbeat can be spared, any other reply does as well. Only a donor that sends none is asked.
Instant DonorWatch::turn_after_late_reply(DonorIndex index, Instant now) {
  Instant& since = donors_[index].late_since;
  if (since == kNever && spares_.take(index, kSpare, now)) return now;
  since = std::min(since, now);
  if (signals_[index].replied) {
    Suspicion before = Suspicion::late;
    signals_[index].suspicion.compare_exchange_strong(before, Suspicion::none);
    since = kNever;
    return kNever;
  }
  if (now < since + Pulse::kRetry)
    return since + (now < since + kLookForReply ? kLookForReply : Pulse::kRetry);
  return checks_.take_turn(index, kForWaitingWork, now);
}

Instant DonorWatch::turn_of_repeat(DonorIndex index, Instant now) {
  Pulse& pulse = donors_[index].pulse;
  const DonorView& view = state_.view[index];
  const Instant due =
      std::max(pulse.due(), is_watched(index) ? Instant{} : pulse.sent_at() + Pulse::kLongestRetry);
  if (now < due) return due;
  if (!is_watched(index)) return spares_.take_turn(index, kSpare, now);
  if (!view.up())
    return donors_[index].has_copies ? checks_.take_turn(index, kForReturn, now)
                                     : spares_.take_turn(index, kSpare, now);
  if (signals_[index].replied.exchange(false) && pulse.take_other_reply(now))
    return pulse.may_be_lost(now) && spares_.take(index, kSpare, now) ? now : pulse.due();
  return checks_.take_turn(index, kForSilence, now);
}

// A little early, by lot, or hosts that started together would stay in step.
Instant DonorWatch::end_of_rest(bool has_copies, Instant now) {
  const Duration rest = has_copies ? kRestWithCopies : kRestWithout;
  const Instant end = now + rest - Duration(dice_.next() % (rest / 16).count());
  const Duration own_phase(scramble(state_.options.random_seed) % kRestsEndEvery.count());
  return end - (end.time_since_epoch() + own_phase) % kRestsEndEvery;
}

// Silence takes long to prove, and writes wait meanwhile. So they go around a busy donor that has stopped
// answering altogether, once another has answered a later heartbeat. Returns when to look again.
Instant DonorWatch::judge_lull(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  const bool is_awaited = state_.view[index].up() && suspected(index) && donor.pulse.awaits_answer();
  donor.lull.look(signals_[index].answers, is_awaited, now);
  const Instant since = donor.lull.since();
  if (since >= now) {
    donor.witness.reset();
    set_stopped(index, false);
  }
  if (since == kNever || !state_.view[index].sound()) return kNever;
  const Instant due = since + kLongestLull + donor.pulse.patience(now) + 2 * donor.pulse.round_trip();
  const Instant witnessed_from = due - kLookForReply;
  if (now < witnessed_from) return since == now ? now + kLookForReply : witnessed_from;
  if (!donor.witness) donor.witness = call_witness(index, now);
  if (now < due) return due;
  if (donor.witness && last_heard(*donor.witness) > since + kLongestLull / 2) set_stopped(index, true);
  return kNever;
}

// One of another domain, whose heartbeat can be spared.
std::optional<DonorIndex> DonorWatch::call_witness(DonorIndex index, Instant now) {
  for (size_t step = 1; step < donors_.size(); ++step) {
    const auto other = static_cast<DonorIndex>((index + step) % donors_.size());
    const DonorView& view = state_.view[other];
    if (!view.sound() || view.domain == state_.view[index].domain || donors_[other].pulse.awaits_answer())
      continue;
    if (!witnesses_.take(kWitnessGap, kWitnessBurst, now)) break;
    donors_[other].pulse.hurry(now);
    state_.wake();
    return other;
  }
  return std::nullopt;
}

void DonorWatch::set_stopped(DonorIndex index, bool has_stopped) {
  if (std::exchange(donors_[index].has_stopped, has_stopped) == has_stopped) return;
  if (has_stopped) spdlog::info("donor {} is late: it has stopped answering", state_.name_of(index));
  DonorView view = state_.view[index];
  view.late = has_stopped;
  state_.update(index, view);
}

void DonorWatch::judge_silence(DonorIndex index, Instant now) {
  Donor& donor = donors_[index];
  const Instant silent_since =
      std::min(donor.pulse.silent(now) ? donor.pulse.unanswered_since() : kNever, trials_.silent_from(index));
  if (silent_since > now) return;
  const Duration grace = kGrace + kGraceSpread * Dice(state_.options.random_seed).below(1000) / 1000;
  // The grace starts again when a host that was cut off gets back in touch, or it would repair everything.
  const bool past_grace = donor.absences.on_silence(std::max(silent_since, cut_off_at_), now) > grace;
  DonorView view = state_.view[index];
  // Otherwise writes would find the dead donors of a rack one after another, and wait for each.
  for (size_t other = 0; view.up() && is_watched(index) && other < donors_.size(); ++other) {
    if (state_.view[other].domain == view.domain) donors_[other].pulse.hurry(now);
  }
  view.health = past_grace ? Health::down : Health::silent;
  view.expected = now < donor.expected_until && !donor.absences.are_a_habit();
  // One that died short of memory would otherwise hold the whole fleet's ceiling down until it returned.
  if (past_grace && donor.pulse.silent(now) && state_.record.donors[index].identity != 0) {
    view.capacity_extents = state_.record.donors[index].capacity_extents;
    view.coming_extents = 0;
  }
  state_.update(index, view);
}

bool DonorWatch::take_answer(DonorIndex donor, uint64_t request, bool has_copies, Instant now) {
  const bool follows_delay = has_copies && round_trip(donor) >= kDistant;
  if (!donors_[donor].pulse.on_answer(request, now, follows_delay ? kRestWhenDistant : kRestWithout))
    return false;
  donors_[donor].rest_ends = end_of_rest(has_copies, now);
  return true;
}

void DonorWatch::on_heartbeat(DonorIndex index, const wire::DonorInfo& info, uint64_t generation,
                              Instant now) {
  note_if_cut_off(now);
  if (cut_off() && !state_.view[index].up() && !state_.view[index].ailing()) {
    for (Donor& other : donors_) {  // The fault may have been this host's.
      if (other.pulse.awaits_answer()) other.pulse.ask_again();
    }
  }
  trials_.set_busy(index, info.busy != 0);
  DonorView view = state_.view[index];
  view.forged = generation != 0 && state_.record.donors[index].forged_in == generation;
  view.generation = generation;
  view.losses = info.losses;
  view.expected = false;
  if (trials_.silent_from(index) > now) view.health = Health::up;
  state_.update(index, view);

  Donor& donor = donors_[index];
  signals_[index].read_load = std::min<uint64_t>(info.read_load, wire::kFullLoad);
  signals_[index].round_trip = donor.pulse.round_trip();
  signals_[index].least_round_trip = donor.pulse.least_round_trip();
  signals_[index].suspicion = Suspicion::none;
  donor.late_since = kNever;
  if (view.up()) donor.absences.on_return(now);
  donor.refuses = false;
  donor.expected_until = {};
}

void DonorWatch::on_trial(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now) {
  trials_.on_answer(donor, header, reader.rest().size() / kPageBytes, now);
}

void DonorWatch::on_farewell(DonorIndex donor, wire::Reader reader, Instant now) {
  spdlog::info("donor {} is stopping", state_.name_of(donor));
  donors_[donor].pulse.on_farewell(now);
  suspect(donor);  // Reads avoid it even before their partitions have looked at the view.
  if (const auto* farewell = reader.take<wire::Farewell>())
    donors_[donor].expected_until = now + std::clamp(farewell->back_within, {}, wire::kLongestRestart);
}

void DonorWatch::on_refusal(DonorIndex donor, wire::Status status) {
  if (!std::exchange(donors_[donor].refuses, true))
    spdlog::error("a donor refuses this host: {}; see `farfence status`", wire::why_host_is_refused(status));
}

void DonorWatch::note_if_cut_off(Instant now) {
  if (trials_.cut_off()) cut_off_at_ = now;
}

}  // namespace farfence::host
