#include "host/replicas/known_donors.h"

#include <algorithm>

#include "host/fleet/fleet.h"

namespace farfence::host {
namespace {

bool same_for_copies(const DonorView& one, const DonorView& other) {
  return same_health(one, other) && one.generation == other.generation && one.forged == other.forged;
}

bool same_but_for_load(DonorView one, const DonorView& other) {
  one.committed_extents = other.committed_extents;
  one.wanted = other.wanted;
  return one == other;
}

size_t domains_up_in(const FleetView& fleet) {
  absl::InlinedVector<uint32_t, kMostCopies> domains;
  for (const DonorView& donor : fleet) {
    if (domains.size() == kMostCopies) break;
    if (donor.up() && std::ranges::count(domains, donor.domain) == 0) domains.push_back(donor.domain);
  }
  return domains.size();
}

}  // namespace

bool same_health(const DonorView& one, const DonorView& other) {
  return one.has_same_answers(other) && one.domain == other.domain;
}

bool KnownDonors::take_news() {
  const uint64_t revision = fleet_.revision();
  return std::exchange(fleet_revision_, revision) != revision;
}

bool KnownDonors::take_view() {
  FleetView before = std::exchange(view_, fleet_.view());
  domains_up_ = domains_up_in(view_);
  before.resize(view_.size());
  for (Walk& walk : walks_) walk.before.resize(view_.size());
  const bool changed = !std::ranges::equal(before, view_, same_but_for_load);
  if (!std::ranges::equal(before, view_, same_for_copies)) walks_.push_back({std::move(before)});
  return changed;
}

bool KnownDonors::is_current(DonorIndex donor, const wire::Header& reply) const {
  if (reply.stamp == view_[donor].generation && reply.status != wire::Status::not_joined) return true;
  fleet_.suspect(donor);
  return false;
}

bool KnownDonors::shares_domain(const Copy& copy, std::span<const Copy> others) const {
  return std::ranges::any_of(
      others, [&](const Copy& other) { return view_[other.donor()].domain == view_[copy.donor()].domain; });
}

size_t KnownDonors::domains_of(const Copies& copies) const {
  return std::ranges::count_if(
      copies, [&](const Copy& copy) { return !shares_domain(copy, {copies.data(), &copy}); });
}

bool KnownDonors::any_avoided(const Copies& copies) const {
  return std::ranges::any_of(copies, [&](const Copy& copy) { return view_[copy.donor()].avoided(); });
}

bool KnownDonors::undermines(Extent extent, const Copy& copy) const {
  const auto finds_forger = [&](const Walk& walk) {
    return extent >= walk.next && view_[copy.donor()].forged && !walk.before[copy.donor()].forged &&
           record_.extents[extent].written;
  };
  return may_have_lost_pages(extent, copy) || std::ranges::any_of(walks_, finds_forger);
}

bool KnownDonors::is_in_doubt(DonorIndex donor) const {
  return std::ranges::any_of(walks_, [&](const Walk& walk) {
    const DonorView& was = walk.before[donor];
    return was.generation != view_[donor].generation || was.forged != view_[donor].forged;
  });
}

bool KnownDonors::may_have_lost_pages(Extent extent, const Copy& copy) const {
  const DonorView& donor = view_[copy.donor()];
  if (donor.generation == copy.generation) return false;
  return !donor.losses.explain(copy.generation, donor.generation) ||
         std::ranges::any_of(donor.losses.named, [&](const wire::Losses::Named& loss) {
           return loss.generation > copy.generation && may_share_pages(extent, loss.ticket);
         });
}

// Whether the ticket is that of this extent, in this process or in any relative.
bool KnownDonors::may_share_pages(Extent extent, uint64_t ticket) const {
  const uint64_t eldest = record_.first_ticket() - record_.fork * wire::kTicketsOfProcess;
  const uint64_t beyond = ticket - wire::ticket_of(eldest, extent);
  return beyond % wire::kTicketsOfProcess == 0 && beyond / wire::kTicketsOfProcess <= fleet_.last_fork();
}

}  // namespace farfence::host
