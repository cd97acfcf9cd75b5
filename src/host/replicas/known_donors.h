#pragma once

#include <deque>
#include <optional>
#include <span>

#include "host/fleet/donor_view.h"
#include "host/replicas/copy.h"

namespace farfence::host {

class Fleet;

// One partition's snapshot of the fleet. A new one is taken at once, but faults may be waiting, so the
// extents are brought in line with it by a *walk*, a few at a time.
class KnownDonors {
 public:
  // The extents from `next` on were last judged by this view, or by an earlier one.
  struct Walk {
    FleetView before;
    Extent next = 0;
  };

  KnownDonors(const PartitionRecord& record, Fleet& fleet) : record_(record), fleet_(fleet) {}

  // Whether the fleet has changed since the last call.
  bool take_news();
  // Returns whether it differs in more than load.
  bool take_view();
  [[nodiscard]] const FleetView& view() const { return view_; }
  // It counts no further than an extent can need.
  [[nodiscard]] size_t domains_up() const { return domains_up_; }
  // Whether a reply is from the generation of the donor that is known here. If not, it proves nothing.
  [[nodiscard]] bool is_current(DonorIndex donor, const wire::Header& reply) const;

  [[nodiscard]] size_t domains_of(const Copies& copies) const;
  [[nodiscard]] bool shares_domain(const Copy& copy, std::span<const Copy> others) const;
  [[nodiscard]] bool any_avoided(const Copies& copies) const;

  [[nodiscard]] bool has_walks() const { return !walks_.empty(); }
  Walk& oldest_walk() { return walks_.front(); }
  void end_oldest_walk() { walks_.pop_front(); }
  // Whether the view has news that the copy is not complete, which no walk has yet brought to it.
  [[nodiscard]] bool undermines(Extent extent, const Copy& copy) const;
  // Whether it may have such news for any copy there.
  [[nodiscard]] bool is_in_doubt(DonorIndex donor) const;
  // Since the copy's own generation.
  [[nodiscard]] bool may_have_lost_pages(Extent extent, const Copy& copy) const;

 private:
  [[nodiscard]] bool may_share_pages(Extent extent, uint64_t ticket) const;

  const PartitionRecord& record_;
  Fleet& fleet_;
  FleetView view_;
  size_t domains_up_ = 0;
  std::deque<Walk> walks_;
  uint64_t fleet_revision_ = 0;
};

// Whether both say the same of it, but for its pages and its load.
bool same_health(const DonorView& one, const DonorView& other);

}  // namespace farfence::host
