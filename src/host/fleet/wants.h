#pragma once

#include <map>
#include <set>

#include "host/fleet/donor_watch.h"

namespace farfence::host {

// A copy for which no donor has room.
struct Lack {
  wire::Need need{};
  std::set<uint32_t> other_domains;  // Of its partners.

  auto operator<=>(const Lack&) const = default;
};

// The donors that more copies should leave than are doing so.
struct Shortfalls {
  std::set<DonorIndex> donors;
  bool for_a_second = false;       // On any of them.
  std::set<DonorIndex> shrinking;  // These hold more than they lend,
  uint64_t excess = 0;             // by so many copies in all.
  std::set<uint32_t> domains_with_room;
};

// Why a copy should leave its donor.
struct Summons {
  bool for_a_second = false;
  wire::Need may_take{};  // Its successor's claim to room. It is less than that of the copy which waits.
};

// The room that is wanted on each donor, by this host and by all others, and the copies of this host's that
// are leaving to make it. See docs/architecture.md, "Making room". Safe for any thread.
class Wants {
 public:
  Wants(FleetState& state, DonorWatch& watch) : state_(state), watch_(watch) {}

  void count(const Lack& lack, int change);
  [[nodiscard]] bool any_lack() const;

  // These two take no lock. The round rises, with the fleet's revision, when a shortfall begins or worsens.
  [[nodiscard]] bool any_shortfall() const { return any_shortfall_; }
  [[nodiscard]] uint64_t round() const { return round_; }
  [[nodiscard]] Shortfalls shortfalls();
  [[nodiscard]] std::optional<Summons> summons_from(DonorIndex donor);
  // In between, the copy's room counts as made.
  void begin_leaving(CopyRef copy, Instant now);
  void end_leaving(CopyRef copy);

  // The rest is for the fleet's own thread, under its lock.

  void tick(Instant now);
  // For a heartbeat.
  wire::Wanted tell(DonorIndex donor) { return donors_[donor].told = donors_[donor].own; }

 private:
  struct Donor {
    wire::Wanted own;
    wire::Wanted told;
    wire::Need unmet = wire::Need::none;      // At the last tick.
    std::map<wire::CopyId, Instant> leaving;  // Since when.
    Instant helps_until{};                    // More may be wanted once the room that it has made is taken.
  };

  void bring_view_up_to_date();
  [[nodiscard]] wire::Need first_unmet(size_t donor, size_t copies_leaving) const;
  [[nodiscard]] size_t leaving_from(size_t donor) const;

  FleetState& state_;
  DonorWatch& watch_;
  std::map<Lack, uint64_t> lacks_;
  bool lacks_changed_ = false;
  uint64_t revision_ = 0;  // The fleet's, when they were last divided among its donors.
  std::vector<Donor> donors_;
  std::atomic<bool> any_shortfall_ = false;
  std::atomic<uint64_t> round_ = 0;
};

}  // namespace farfence::host
