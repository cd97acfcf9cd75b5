#include "host/fleet/fleet.h"

#include <algorithm>

#include "host/fleet/balancer.h"
#include "host/fleet/discovery.h"
#include "host/fleet/placer.h"
#include "host/fleet/process_groups.h"
#include "host/fleet/reservations.h"
#include "host/fleet/wants.h"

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

// Its functions need the lock.
struct Fleet::Parts {
  // What this host said in its last heartbeat to a donor.
  struct Told {
    uint64_t extents = 0;
    wire::Reserved reserved;
  };

  Parts(HostRecord& record, FleetOptions options) : state(record, std::move(options)) {}

  Instant tick(Instant now);
  Instant tend(DonorIndex donor, const wire::Reserved& reserved, Instant now);
  void send_heartbeat(DonorIndex donor, const wire::Reserved& reserved, uint64_t request);
  void on_reply(Address from, Bytes message, Instant now);
  void on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader, Instant now);
  [[nodiscard]] bool has_heard_since(Instant since, Health worst, Instant now,
                                     const std::set<DonorIndex>& except = {});
  [[nodiscard]] uint32_t unsafe_extents() const;

  FleetState state;
  DonorWatch watch{state};
  RepairThrottle repairs;
  HostCopies copies{state, watch};
  HostRoom room{state};
  Reservations reservations{state, room};
  Placer placer{state, watch, copies};
  Wants wants{state, watch};
  Balancer balancer{state, copies, repairs};
  Discovery discovery{state, watch, copies, room};

  std::atomic<bool> leaving = false;
  Address own_address;
  std::atomic<bool> restoring = state.options.restoring;
  std::vector<Told> told;
  uint64_t ticks = 0;
};

Fleet::Fleet(HostRecord& record, FleetOptions options)
    : parts_(std::make_unique<Parts>(record, std::move(options))),
      watch(parts_->watch),
      repairs(parts_->repairs),
      copies(parts_->copies),
      room(parts_->room),
      reservations(parts_->reservations),
      placer(parts_->placer),
      wants(parts_->wants),
      balancer(parts_->balancer),
      discovery(parts_->discovery) {}

Fleet::~Fleet() = default;

ProcessGroups Fleet::groups_for(const PartitionRecord& process) { return {parts_->state, process}; }

void Fleet::begin_leaving() { parts_->leaving = true; }
uint64_t Fleet::revision() const { return parts_->state.revision; }
const CallerId& Fleet::id() const { return parts_->state.options.id; }
uint64_t Fleet::incarnation() const { return parts_->state.options.incarnation; }
void Fleet::suspect(DonorIndex donor) { watch.suspect(donor); }
void Fleet::note_late(DonorIndex donor) { watch.note_late(donor); }
void Fleet::note_overdue(DonorIndex donor) { watch.note_overdue(donor); }
void Fleet::note_unanswered(DonorIndex donor, Sendings& sendings) { watch.note_unanswered(donor, sendings); }
void Fleet::note_work(DonorIndex donor) { watch.note_work(donor); }
void Fleet::note_page(DonorIndex donor, bool was_needed) { watch.note_page(donor, was_needed); }
void Fleet::time_read(DonorIndex donor, Instant asked, Instant arrived, bool asked_once) {
  watch.read_times(donor).add(asked, arrived, asked_once);
}
Duration Fleet::second_read_after(DonorIndex donor) const { return watch.read_times(donor).unusual(); }
void Fleet::note_slow(DonorIndex donor, Instant now) { watch.note_slow(donor, now); }
bool Fleet::has_overtaken(DonorIndex donor, Instant asked) const {
  return watch.read_times(donor).has_overtaken(asked);
}
bool Fleet::may_read_again(DonorIndex donor, Repeat repeat, Instant now) {
  return watch.may_read_again(donor, repeat, now);
}
int Fleet::reluctance_to_read(DonorIndex donor) const { return watch.reluctance_to_read(donor); }
double Fleet::part_to_shed(DonorIndex donor, DonorIndex other) const {
  return watch.part_to_shed(donor, other);
}
Duration Fleet::round_trip(DonorIndex donor) const { return watch.round_trip(donor); }
Duration Fleet::least_round_trip(DonorIndex donor) const { return watch.least_round_trip(donor); }
void Fleet::count_committed(int64_t change) {
  parts_->state.committed_extents += change;
  if (change < 0) parts_->state.wake();
}
void Fleet::count_single(int64_t change) { parts_->state.single_extents += change; }
void Fleet::count_unchecked(int64_t change) { parts_->state.unchecked_extents += change; }
ThirdCopies& Fleet::thirds() { return parts_->state.thirds; }
wire::Version Fleet::next_version() { return parts_->state.versions.next(); }
uint64_t Fleet::last_fork() const { return parts_->state.forks.last(); }
uint64_t Fleet::next_fork() { return parts_->state.forks.next(); }

ExtentSums Fleet::sums() const {
  return {parts_->state.committed_extents, parts_->state.single_extents, parts_->state.unchecked_extents,
          parts_->state.thirds.wanted,     parts_->state.thirds.missing, parts_->state.thirds.out_of_reach};
}

void Fleet::set_own_address(Address address) {
  const std::lock_guard lock(parts_->state.mutex);
  parts_->own_address = address;
}

void Fleet::finish_restoring() {
  const std::lock_guard lock(parts_->state.mutex);
  parts_->restoring = false;
  for (size_t donor = 0; donor < parts_->state.view.size(); ++donor)
    watch.pulse_of(static_cast<DonorIndex>(donor)).hurry({});
  parts_->state.wake();
}

bool Fleet::is_restoring() const { return parts_->restoring; }

Instant Fleet::tick(Sender& sender, Instant now) {
  std::unique_lock lock(parts_->state.mutex);
  const Instant next = parts_->tick(now);
  lock.unlock();
  parts_->state.outgoing.flush(sender);
  return next;
}

Instant Fleet::Parts::tick(Instant now) {
  Instant next = now + DonorWatch::kRestWithout;
  state.mend_record();
  state.last_tick = now;
  state.watching = !restoring;
  watch.note_if_cut_off(now);
  watch.find_usual_delay(now);
  next = std::min(next, discovery.tick(now));
  copies.tick(unsafe_extents() == 0, now);
  const auto has_heard = [&](Instant since) { return has_heard_since(since, Health::down, now); };
  next = std::min(next, reservations.tick(now, has_heard));
  const wire::Reserved reserved = state.reserved();
  wants.tick(now);
  told.resize(state.view.size());
  // From any donor on, since the first get the messages that the limits allow.
  for (size_t step = 0, first = scramble(++ticks) >> 32; step < state.view.size(); ++step) {
    const size_t donor = (first + step) % state.view.size();
    if (!state.view[donor].gone()) next = std::min(next, tend(static_cast<DonorIndex>(donor), reserved, now));
  }
  return std::min(next, balancer.tick(now));
}

Instant Fleet::Parts::tend(DonorIndex donor, const wire::Reserved& reserved, Instant now) {
  constexpr Duration kRestAfterFrees = 100ms;
  // Others keep room for the extents that this host last told of, even after it has stopped.
  const Told said = told[donor];
  const wire::Reserved heard = state.words[donor].own_reserved;
  Pulse& pulse = watch.pulse_of(donor);
  if (std::cmp_less(state.committed_extents.load(), said.extents - said.extents / 8) ||
      (reserved != said.reserved && !restoring))
    pulse.hurry(pulse.confirmed_at() + kRestAfterFrees);
  // The room of a reserved run's copies must be reserved again before they go.
  const bool may_free = reserved.copies() <= std::min(heard.copies(), said.reserved.copies());
  if (!may_free && !restoring && copies.freed_by(donor) == kNever) pulse.hurry(now);
  const Instant next = watch.tick(donor, copies.count_on(donor) != 0, now,
                                  [&](uint64_t request) { send_heartbeat(donor, reserved, request); });
  return may_free ? std::min(next, copies.send_to(donor, now)) : next;
}

void Fleet::Parts::send_heartbeat(DonorIndex donor, const wire::Reserved& reserved, uint64_t request) {
  const uint64_t extents = state.committed_extents;
  told[donor] = {extents, reserved};
  const Address address = state.view[donor].address;
  if (address == Address{}) return;
  const std::vector<wire::Holder> holders = reservations.holders();
  state.outgoing.add(address, Traffic::control, {.kind = wire::Kind::heartbeat, .id = request})
      .put(wire::Heartbeat{
          .name = state.options.host_name,
          .listens_at = own_address,
          .role = wire::Role::host,
          .leaving = leaving ? 1U : 0U,
          .home = state.record.boot.home,
          .unsafe_extents = unsafe_extents(),
          .extents = restoring ? wire::kNotCounted : extents,
          .copies_repaired = repairs.copies_repaired(),
          .directory_digest = state.words[donor].directory_digest,
          .other_donor = discovery.next_introduction(donor),
          .awaits_donor = std::ranges::any_of(state.view, &DonorView::expected) ? 1U : 0U,
          .thirds = static_cast<uint64_t>(state.thirds.wanted),
          .missing_thirds = static_cast<uint64_t>(state.thirds.missing),
          .reserved = reserved,
          .largest = holders.empty() ? wire::Holder() : std::ranges::max(holders, {}, &wire::Holder::extents),
          .wanted = wants.tell(donor),
          .partners = placer.partners_of(donor)});
}

void Fleet::on_reply(Address from, Bytes message, Instant now) {
  const std::lock_guard lock(parts_->state.mutex);
  parts_->on_reply(from, message, now);
}

void Fleet::Parts::on_reply(Address from, Bytes message, Instant now) {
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
  const bool is_current = header->stamp == state.view[*donor].generation;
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

void Fleet::Parts::on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader,
                                Instant now) {
  const auto* info = reader.take<wire::DonorInfo>();
  if (info == nullptr || info->identity == 0) return;
  if (!watch.take_answer(asked, header.id, copies.count_on(asked) != 0, now)) return;
  if (discovery.identify(asked, *info, header.stamp) != asked) return;

  discovery.remember_size(asked, *info);
  DonorView view = state.view[asked];
  view.draining = info->draining != 0;
  view.coming_extents = info->coming_extents;
  state.update(asked, view);
  watch.on_heartbeat(asked, *info, header.stamp, now);
  copies.on_heartbeat(asked, *info, header.stamp, now);
  // The heartbeat may have overtaken some grants.
  const uint32_t unseen =
      std::max<uint32_t>(copies.count_on(asked), info->callers_copies) - info->callers_copies;
  uint32_t& load = state.view[asked].committed_extents;
  load = std::max(info->committed_extents, std::min(load, info->committed_extents + unseen));
  state.words[asked] = {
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
      .closest_partners = info->closest_partners,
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
  const std::lock_guard lock(parts_->state.mutex);
  return parts_->state.view;
}

std::vector<DonorReport> Fleet::report() const {
  const std::lock_guard lock(parts_->state.mutex);
  std::vector<DonorReport> reports;
  for (size_t donor = 0; donor < parts_->state.view.size(); ++donor) {
    reports.push_back({.name = std::string(parts_->state.record.donors[donor].name.view()),
                       .identity = parts_->state.record.donors[donor].identity,
                       .view = parts_->state.view[donor],
                       .copies = copies.count_on(static_cast<DonorIndex>(donor)),
                       .round_trip = round_trip(static_cast<DonorIndex>(donor)),
                       .heard = watch.last_heard(static_cast<DonorIndex>(donor))});
  }
  return reports;
}

bool Fleet::hear_afresh(Instant since, Health worst, Instant now, const std::set<DonorIndex>& except) {
  const std::lock_guard lock(parts_->state.mutex);
  const bool heard = parts_->has_heard_since(since, worst, now, except);
  if (!heard) parts_->state.wake();
  return heard;
}

bool Fleet::Parts::has_heard_since(Instant since, Health worst, Instant now,
                                   const std::set<DonorIndex>& except) {
  constexpr Duration kLongestWaitForFrees = 500ms;
  bool heard = true;
  for (size_t index = 0; index < state.view.size(); ++index) {
    const auto donor = static_cast<DonorIndex>(index);
    if (except.contains(donor)) continue;
    Pulse& pulse = watch.pulse_of(donor);
    const Instant freed = std::min(copies.freed_by(donor), since + kLongestWaitForFrees);
    if (state.view[index].health > worst || pulse.confirmed_at() >= std::max(since, freed)) continue;
    if (state.view[index].health == Health::down && pulse.stays_silent(since, now)) continue;
    heard = false;
    if (now >= freed) pulse.hurry(now);
  }
  return heard;
}

Duration Fleet::waited_for_donors(Instant since, Instant now) const {
  const std::lock_guard lock(parts_->state.mutex);
  return now - std::max(since, parts_->state.last_departure);
}

uint32_t Fleet::Parts::unsafe_extents() const {
  if (restoring) return UINT32_MAX;
  int64_t out_of_reach = -state.thirds.out_of_reach;
  for (size_t donor = 0; donor < state.view.size(); ++donor)
    out_of_reach +=
        state.view[donor].up() ? 0 : static_cast<int64_t>(copies.count_on(static_cast<DonorIndex>(donor)));
  return static_cast<uint32_t>(std::max<int64_t>(state.single_extents, out_of_reach));
}

}  // namespace farfence::host
