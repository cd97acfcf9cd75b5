// Hands the copies that donors made while this host was away to the processes whose extents they are.
#include "host/replicas/fleet.h"

namespace farfence::host {
namespace {

// Donors may have taken the host for away after a gap in its heartbeats of this much. An idle host leaves 6
// s.
constexpr Duration kLongestUnnoticedGap = wire::kHostAwayAfter - 2s;

}  // namespace

void Fleet::enrol(uint64_t first_ticket) {
  const std::lock_guard lock(mutex_);
  rescues_.try_emplace(first_ticket);
}

void Fleet::withdraw(uint64_t first_ticket) {
  const std::vector<Rescue> unclaimed = [&] {
    const std::lock_guard lock(mutex_);
    return std::move(rescues_.extract(first_ticket).mapped());
  }();
  for (const Rescue& rescue : unclaimed) release_copy(rescue.copy);
}

std::vector<Rescue> Fleet::take_rescues(uint64_t first_ticket) {
  const std::lock_guard lock(mutex_);
  return std::exchange(rescues_.at(first_ticket), {});
}

bool Fleet::knows_all_rescues(uint64_t first_ticket, Instant now) const {
  const std::lock_guard lock(mutex_);
  if (now - in_touch_at_ > kLongestUnnoticedGap || !rescues_.at(first_ticket).empty()) return false;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    const Health least_hopeless = record_.donors[donor].identity != 0 ? Health::gone : Health::down;
    if (view_[donor].health < least_hopeless && donors_[donor].copies.rescues_known_at() < back_at_)
      return false;
  }
  return true;
}

void Fleet::look_for_rescues(DonorIndex donor, uint64_t rescues_taken) {
  const Instant asked_at = donors_[donor].pulse.confirmed_at();
  if (asked_at - in_touch_at_ > kLongestUnnoticedGap) back_at_ = asked_at;
  in_touch_at_ = std::max(in_touch_at_, asked_at);
  donors_[donor].copies.on_rescues_taken(view_[donor].generation, rescues_taken, asked_at);
}

void Fleet::on_rescues(DonorIndex donor, const wire::Header& header, wire::Reader reader) {
  CopyRegister& copies = donors_[donor].copies;
  for (const wire::Holding& found : copies.on_rescues(header.id, reader.take<wire::Holding>(header.count))) {
    const uint64_t first_ticket = found.ticket / wire::kTicketsOfProcess * wire::kTicketsOfProcess;
    if (const auto process = rescues_.find(first_ticket); process != rescues_.end()) {
      process->second.push_back(
          {.extent = static_cast<Extent>((found.ticket - first_ticket) / wire::kTicketStep),
           .copy = {.id = found.copy, .donor = donor}});
      ++revision_;
    } else {
      copies.remove(found.copy);
    }
  }
}

}  // namespace farfence::host
