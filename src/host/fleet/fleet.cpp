#include "host/fleet/fleet.h"

#include <algorithm>

namespace farfence::host {

ExtentSums& ExtentSums::operator+=(const ExtentSums& more) {
  committed += more.committed;
  single += more.single;
  unchecked += more.unchecked;
  thirds += more.thirds;
  missing_thirds += more.missing_thirds;
  out_of_reach += more.out_of_reach;
  return *this;
}

ExtentSums Fleet::sums() const {
  return {state_.committed_extents, state_.single_extents, state_.unchecked_extents,
          state_.thirds.wanted,     state_.thirds.missing, state_.thirds.out_of_reach};
}

void Fleet::set_own_address(Address address) {
  const std::lock_guard lock(state_.mutex);
  own_address_ = address;
}

void Fleet::finish_restoring() {
  const std::lock_guard lock(state_.mutex);
  restoring_ = false;
  for (size_t donor = 0; donor < state_.view.size(); ++donor)
    watch.pulse_of(static_cast<DonorIndex>(donor)).hurry({});
  state_.wake();
}

Instant Fleet::tick(Sender& sender, Instant now) {
  Instant next = now + DonorWatch::kRestWithout;
  {
    const std::lock_guard lock(state_.mutex);
    state_.mend_record();
    state_.last_tick = now;
    state_.watching = !restoring_;
    watch.note_if_cut_off(now);
    next = std::min(next, discovery.tick(now));
    copies.tick(unsafe_extents() == 0, now);
    const auto has_heard = [&](Instant since) { return has_heard_since(since, Health::down, now); };
    next = std::min(next, reservations.tick(now, has_heard));
    const wire::Reserved reserved = state_.reserved();
    wants.tick(now);
    told_.resize(state_.view.size());
    for (size_t donor = 0; donor < state_.view.size(); ++donor) {
      if (state_.view[donor].health != Health::gone)
        next = std::min(next, tend(static_cast<DonorIndex>(donor), reserved, now));
    }
    next = std::min(next, balancer.tick(now));
  }
  state_.outgoing.flush(sender);
  return next;
}

Instant Fleet::tend(DonorIndex donor, const wire::Reserved& reserved, Instant now) {
  constexpr Duration kRestAfterFrees = 100ms;
  // Others keep room for the extents that this host last told of, even after it has stopped.
  const Told told = told_[donor];
  const wire::Reserved heard = state_.words[donor].own_reserved;
  Pulse& pulse = watch.pulse_of(donor);
  if (std::cmp_less(state_.committed_extents.load(), told.extents - told.extents / 8) ||
      (reserved != told.reserved && !restoring_))
    pulse.hurry(pulse.confirmed_at() + kRestAfterFrees);
  // The room of a reserved run's copies must be reserved again before they go.
  const bool may_free = reserved.copies() <= std::min(heard.copies(), told.reserved.copies());
  if (!may_free && !restoring_ && copies.freed_by(donor) == kNever) pulse.hurry(now);
  const Instant next =
      watch.tick(donor, now, [&](uint64_t request) { send_heartbeat(donor, reserved, request); });
  return may_free ? std::min(next, copies.send_to(donor, now)) : next;
}

void Fleet::send_heartbeat(DonorIndex donor, const wire::Reserved& reserved, uint64_t request) {
  const uint64_t extents = state_.committed_extents;
  told_[donor] = {extents, reserved};
  const Address address = state_.view[donor].address;
  if (address == Address{}) return;
  const std::vector<wire::Holder> holders = reservations.holders();
  state_.outgoing.add(address, Traffic::control, {.kind = wire::Kind::heartbeat, .id = request})
      .put(wire::Heartbeat{
          .name = state_.options.host_name,
          .listens_at = own_address_,
          .role = wire::Role::host,
          .leaving = leaving_ ? 1U : 0U,
          .home = state_.record.boot.home,
          .unsafe_extents = unsafe_extents(),
          .extents = restoring_ ? wire::kNotCounted : extents,
          .copies_repaired = repairs.copies_repaired(),
          .directory_digest = state_.words[donor].directory_digest,
          .other_donor = discovery.next_introduction(donor),
          .awaits_donor = std::ranges::any_of(state_.view, &DonorView::expected) ? 1U : 0U,
          .thirds = static_cast<uint64_t>(state_.thirds.wanted),
          .missing_thirds = static_cast<uint64_t>(state_.thirds.missing),
          .reserved = reserved,
          .largest = holders.empty() ? wire::Holder() : std::ranges::max(holders, {}, &wire::Holder::extents),
          .wanted = wants.tell(donor)});
}

void Fleet::on_reply(Address from, Bytes message, Instant now) {
  const std::lock_guard lock(state_.mutex);
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  const auto donor = discovery.find(from);
  if (header == nullptr) return;
  if (!donor) {
    if (header->kind == wire::Kind::trial) discovery.on_call_answered(from);
    return;
  }
  if (header->kind == wire::Kind::trial) watch.on_trial(*donor, *header, reader, now);
  if (header->status != wire::Status::ok) {
    if (header->kind == wire::Kind::heartbeat) watch.on_refusal(*donor, header->status);
    return;
  }
  const bool is_current = header->stamp == state_.view[*donor].generation;
  if (header->kind == wire::Kind::heartbeat) {
    on_heartbeat(*donor, *header, reader, now);
  } else if (header->kind == wire::Kind::list && is_current) {
    copies.on_list(*donor, *header, reader, now);
  } else if (header->kind == wire::Kind::free) {
    copies.on_freed(*donor, now);
  } else if (header->kind == wire::Kind::farewell && is_current) {
    watch.on_farewell(*donor, reader, now);
  }
}

void Fleet::on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader, Instant now) {
  const auto* info = reader.take<wire::DonorInfo>();
  if (info == nullptr || info->identity == 0) return;
  if (!watch.take_answer(asked, header.id, copies.count_on(asked) != 0, now)) return;
  if (discovery.identify(asked, *info, header.stamp) != asked) return;

  discovery.remember_size(asked, *info);
  DonorView view = state_.view[asked];
  view.draining = info->draining != 0;
  view.coming_extents = info->coming_extents;
  state_.update(asked, view);
  watch.on_heartbeat(asked, *info, header.stamp, now);
  copies.on_heartbeat(asked, *info, header.stamp, now);
  // The heartbeat may have overtaken some grants.
  const uint32_t unseen =
      std::max<uint32_t>(copies.count_on(asked), info->callers_copies) - info->callers_copies;
  uint32_t& load = state_.view[asked].committed_extents;
  load = std::max(info->committed_extents, std::min(load, info->committed_extents + unseen));
  state_.words[asked] = {
      .heartbeat = header.id,
      .directory_digest = info->directory_digest,
      .lists_more = info->lists_more != 0,
      .listens_at = info->listens_at,
      .others_extents = info->others_extents,
      .others_thirds = info->others_thirds,
      .others_reserved = info->others_reserved,
      .own_reserved = info->callers_reserved,
      .others_largest = info->others_largest,
      .others_wanted = info->others_wanted,
      .repairs_due = info->repairs_due != 0,
      .others_repair = info->others_unsafe_extents != 0,
      .own_copies = info->callers_copies + unseen,
      .others_copies = info->committed_extents - std::min(info->callers_copies, info->committed_extents),
      .keeps_ended_boots = info->ended_extents != 0,
      .drains = info->drains,
      .row_version = info->row_version,
      .has_copies_to_move = info->draining != 0 && info->committed_extents != 0};
  if (info->lists_more != 0) watch.pulse_of(asked).hurry(now);
  discovery.on_directory(asked, header.count, reader, now);
}

FleetView Fleet::view() const {
  const std::lock_guard lock(state_.mutex);
  return state_.view;
}

std::vector<DonorReport> Fleet::report() const {
  const std::lock_guard lock(state_.mutex);
  std::vector<DonorReport> reports;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    reports.push_back({.name = std::string(state_.record.donors[donor].name.view()),
                       .identity = state_.record.donors[donor].identity,
                       .view = state_.view[donor],
                       .copies = copies.count_on(static_cast<DonorIndex>(donor)),
                       .round_trip = round_trip(static_cast<DonorIndex>(donor)),
                       .heard = watch.last_heard(static_cast<DonorIndex>(donor))});
  }
  return reports;
}

bool Fleet::hear_afresh(Instant since, Health worst, Instant now, const std::set<DonorIndex>& except) {
  const std::lock_guard lock(state_.mutex);
  const bool heard = has_heard_since(since, worst, now, except);
  if (!heard) state_.wake();
  return heard;
}

bool Fleet::has_heard_since(Instant since, Health worst, Instant now, const std::set<DonorIndex>& except) {
  constexpr Duration kLongestWaitForFrees = 500ms;
  bool heard = true;
  for (size_t index = 0; index < state_.view.size(); ++index) {
    const auto donor = static_cast<DonorIndex>(index);
    if (except.contains(donor)) continue;
    Pulse& pulse = watch.pulse_of(donor);
    const Instant freed = std::min(copies.freed_by(donor), since + kLongestWaitForFrees);
    if (state_.view[index].health > worst || pulse.confirmed_at() >= std::max(since, freed)) continue;
    if (state_.view[index].health == Health::down && pulse.stays_silent(since, now)) continue;
    heard = false;
    if (now >= freed) pulse.hurry(now);
  }
  return heard;
}

Duration Fleet::waited_for_donors(Instant since, Instant now) const {
  const std::lock_guard lock(state_.mutex);
  return now - std::max(since, state_.last_departure);
}

uint32_t Fleet::unsafe_extents() const {
  if (restoring_) return UINT32_MAX;
  int64_t out_of_reach = -state_.thirds.out_of_reach;
  for (size_t donor = 0; donor < state_.view.size(); ++donor)
    out_of_reach +=
        state_.view[donor].up() ? 0 : static_cast<int64_t>(copies.count_on(static_cast<DonorIndex>(donor)));
  return static_cast<uint32_t>(std::max<int64_t>(state_.single_extents, out_of_reach));
}

}  // namespace farfence::host
