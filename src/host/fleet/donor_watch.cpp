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

}  // namespace

void DonorWatch::suspect(DonorIndex donor) {
  if (!signals_[donor].suspected.exchange(true)) state_.wake();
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

Instant DonorWatch::tick(DonorIndex index, Instant now, absl::FunctionRef<void(uint64_t)> send_heartbeat) {
  const Instant next_trial = trials_.tick(index, now);
  Pulse& pulse = donors_[index].pulse;
  if (suspected(index)) pulse.hurry(now);
  if (now >= pulse.due()) {
    pulse.on_sent(++state_.last_request, now);
    send_heartbeat(state_.last_request);
  }
  judge_silence(index, now);
  return std::min({pulse.due(), next_trial,
                   pulse.awaits_answer() && state_.view[index].up() ? now + kLookWhileWaiting : kNever});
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
  for (size_t other = 0; view.up() && other < donors_.size(); ++other) {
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
  const Duration rest = round_trip(donor) < kDistant ? kRestWithCopies : kRestWhenDistant;
  return donors_[donor].pulse.on_answer(request, now, has_copies ? rest : kRestWithout);
}

void DonorWatch::on_heartbeat(DonorIndex index, const wire::DonorInfo& info, uint64_t generation,
                              Instant now) {
  note_if_cut_off(now);
  trials_.set_busy(index, info.busy != 0);
  DonorView view = state_.view[index];
  view.forged = generation != 0 && state_.record.donors[index].forged_in == generation;
  view.generation = generation;
  view.losses = info.losses;
  view.expected = false;
  if (trials_.silent_from(index) > now) view.health = Health::up;
  state_.update(index, view);

  Donor& donor = donors_[index];
  signals_[index].round_trip = donor.pulse.round_trip();
  signals_[index].least_round_trip = donor.pulse.least_round_trip();
  signals_[index].suspected = false;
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
