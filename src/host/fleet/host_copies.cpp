#include "host/fleet/host_copies.h"

#include <algorithm>

#include "host/fleet/placement.h"

namespace farfence::host {

CopyRef HostCopies::add_on(DonorIndex donor, uint32_t count) {
  const std::lock_guard lock(state_.mutex);
  return register_copy(donor, count);
}

uint32_t HostCopies::least_room(std::span<const DonorIndex> donors, Ceiling ceiling) const {
  const std::lock_guard lock(state_.mutex);
  uint32_t least = UINT32_MAX;
  for (const DonorIndex donor : donors) {
    const DonorView& view = state_.view[donor];
    least = std::min(least, view.wanted == wire::Wanted{} ? room_on(view, ceiling) : 0);
  }
  return least;
}

// Many threads do this at once, while processes that are served already need the lock too.
void HostCopies::restore(std::span<const CopyRef> copies) {
  constexpr size_t kCopiesPerHold = 1024;
  for (size_t first = 0; first < copies.size(); first += kCopiesPerHold) {
    const std::lock_guard lock(state_.mutex);
    for (const CopyRef copy : copies.subspan(first, std::min(kCopiesPerHold, copies.size() - first))) {
      registers_[copy.donor].add(copy.id);
      if (state_.view[copy.donor].generation == 0)
        ++state_.view[copy.donor].committed_extents;  // Or it has counted the copy.
    }
  }
}

CopyRef HostCopies::register_copy(DonorIndex donor, uint32_t count) {
  blind_spell_.on_new_copy(state_.last_tick);
  wire::CopyId first = state_.copy_ids.next(count);
  while (registers_[donor].knows_any(first, count)) first = state_.copy_ids.next(count);  // A stray's name.
  for (wire::CopyId id = first; id < first + count; ++id) registers_[donor].add(id);
  state_.words[donor].own_copies += count;
  state_.view[donor].committed_extents += count;
  return {.id = first, .donor = donor};
}

void HostCopies::release(std::span<const CopyRef> copies) {
  const std::lock_guard lock(state_.mutex);
  for (const CopyRef copy : copies) {
    registers_[copy.donor].free(copy.id);
    count_release(copy.donor);
  }
}

void HostCopies::part_with(CopyRef copy, const Keepers& keepers) {
  const std::lock_guard lock(state_.mutex);
  registers_[copy.donor].part_with(copy.id, keepers, ++state_.last_request);
  count_release(copy.donor);
}

// No listing so far has shown it as a stray, so none of them is a census any more.
void HostCopies::disown(CopyRef copy) {
  const std::lock_guard lock(state_.mutex);
  registers_[copy.donor].disown(copy.id);
  state_.last_upheaval = ++state_.last_request;
  count_release(copy.donor);
}

void HostCopies::count_release(DonorIndex donor) {
  uint32_t& committed = state_.view[donor].committed_extents;
  committed -= std::min(committed, 1U);
  state_.wake();
}

bool HostCopies::some_to_free(bool any) const {
  const std::lock_guard lock(state_.mutex);
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    const DonorView& view = state_.view[donor];
    if ((view.up() || view.expected) && state_.words[donor].own_copies > (any ? 0 : registers_[donor].size()))
      return true;
  }
  return false;
}

void HostCopies::enrol(uint64_t first_ticket) {
  const std::lock_guard lock(state_.mutex);
  strays_.try_emplace(first_ticket);
}

void HostCopies::withdraw(uint64_t first_ticket) {
  const std::vector<Stray> unclaimed = [&] {
    const std::lock_guard lock(state_.mutex);
    return std::move(strays_.extract(first_ticket).mapped());
  }();
  for (const Stray& stray : unclaimed) release(stray.copy);
}

std::vector<Stray> HostCopies::take_strays(uint64_t first_ticket) {
  const std::lock_guard lock(state_.mutex);
  return std::exchange(strays_.at(first_ticket), {});
}

HostCopies::KeptOrphans::KeptOrphans(HostCopies& copies) : copies_(copies) {
  const std::lock_guard lock(copies.state_.mutex);
  ++copies.keepers_of_orphans_;
}

HostCopies::KeptOrphans::~KeptOrphans() {
  std::unique_lock lock(copies_.state_.mutex);
  if (--copies_.keepers_of_orphans_ != 0) return;
  const std::vector<CopyRef> orphans = std::exchange(copies_.orphans_, {});
  lock.unlock();
  for (const CopyRef orphan : orphans) copies_.release(orphan);
}

uint64_t HostCopies::mark_request() {
  const std::lock_guard lock(state_.mutex);
  return ++state_.last_request;
}

uint64_t HostCopies::take_census(uint64_t first_ticket, uint64_t request) {
  const std::lock_guard lock(state_.mutex);
  const uint64_t census = std::max(request, state_.last_upheaval);
  bool complete = state_.watching && strays_.at(first_ticket).empty();
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].gone()) continue;
    complete &= registers_[donor].has_listed_since(census) && !state_.words[donor].lists_more;
  }
  if (!complete) state_.wake();
  return complete && !blind_spell_.lasts() ? census : 0;
}

bool HostCopies::may_have_unknown_donors() const {
  const std::lock_guard lock(state_.mutex);
  return blind_spell_.lasts();
}

void HostCopies::forget_unknown_donors() {
  const std::lock_guard lock(state_.mutex);
  blind_spell_.end();
}

void HostCopies::reset(DonorIndex donor) {
  registers_.resize(state_.view.size());
  registers_[donor] = {};
  blind_spell_.reset(donor);
}

void HostCopies::tick(bool all_safe, Instant now) {
  blind_spell_.on_tick(all_safe, now);
  bool hears_witness = false;
  for (size_t donor = 0; donor < registers_.size(); ++donor)
    hears_witness |= state_.view[donor].up() && blind_spell_.is_witness(static_cast<DonorIndex>(donor));
  for (size_t donor = 0; donor < registers_.size(); ++donor) {
    if (hears_witness && state_.view[donor].health == Health::down)
      blind_spell_.on_absence(static_cast<DonorIndex>(donor));
    consult_witness(static_cast<DonorIndex>(donor));
    settle_partings(static_cast<DonorIndex>(donor));
  }
}

// At once, since it may be the next to restart.
void HostCopies::consult_witness(DonorIndex donor) {
  if (!state_.words[donor].lists_more) blind_spell_.on_list(donor, state_.words[donor].heartbeat);
  if (blind_spell_.wants_list_of(donor)) watch_.pulse_of(donor).hurry({});
}

// Until every partition is restored, their copies would pass for strays.
Instant HostCopies::send_to(DonorIndex donor, Instant now) {
  const DonorView& view = state_.view[donor];
  if (!view.up() || !state_.watching) return kNever;
  return registers_[donor].send(view.address, state_.outgoing, state_.last_request, now);
}

void HostCopies::on_heartbeat(DonorIndex donor, const wire::DonorInfo& info, uint64_t generation,
                              Instant now) {
  blind_spell_.on_answer(donor, info, state_.last_request, now);
  if (state_.watching) registers_[donor].on_heartbeat(info, generation);
}

void HostCopies::settle_partings(DonorIndex donor) {
  using Word = CopyRegister::Word;
  registers_[donor].settle_partings([&](const Keeper& keeper, uint64_t request) {
    const DonorView& view = state_.view[keeper.donor];
    if (!state_.view[donor].up() || !view.up() || view.generation != keeper.generation) return Word::failed;
    if (state_.words[keeper.donor].heartbeat > request) return Word::given;
    watch_.pulse_of(keeper.donor).hurry({});
    return Word::awaited;
  });
}

// Hands the strays to the processes whose extents they are.
void HostCopies::on_list(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now) {
  CopyRegister& copies = registers_[donor];
  for (const wire::Holding& found :
       copies.on_list(header.id, reader.take<wire::Holding>(header.count), now)) {
    const auto extent = static_cast<Extent>(found.ticket % wire::kTicketsOfProcess / wire::kTicketStep);
    const auto process = strays_.find(found.ticket - wire::kTicketStep * extent);
    const CopyRef copy{.id = found.copy, .donor = donor};
    if (found.copy == 0 || found.copy >= 2 * wire::kFirstRescue ||
        (process == strays_.end() && keepers_of_orphans_ == 0)) {
      copies.free(found.copy);
    } else if (process == strays_.end()) {
      orphans_.push_back(copy);
    } else {
      process->second.push_back({.extent = extent, .copy = copy});
      ++state_.revision;
    }
  }
}

}  // namespace farfence::host
