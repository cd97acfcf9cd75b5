#pragma once

#include "host/replicas/grants.h"
#include "host/replicas/unplaced.h"

namespace farfence::host {

// Takes one process's copies off donors whose room is wanted, or that hold more than they lend. A copy moves
// if any other donor can take it. If none can, a third copy gives its room up to a second one. This only
// begins a move: Repair fills the new copy, and frees the old. See docs/architecture.md, "Making room".
class Clearing {
 public:
  Clearing(ExtentMap& map, Grants& grants, Fleet& fleet) : map_(map), grants_(grants), fleet_(fleet) {}
  Clearing(const Clearing&) = delete;
  ~Clearing();

  // Returns when to call again.
  Instant run(Instant now);
  // Whether some second copy waits for the move of that extent.
  [[nodiscard]] bool holds_up_a_repair(Extent extent) const;

 private:
  struct Departure {
    CopyRef copy;
    bool for_a_second = false;
    bool moves = false;  // Otherwise it is given up.
  };

  [[nodiscard]] bool goes_on(Extent extent, const Departure& departure);
  // Goes on round the extents. Returns how long to rest.
  Duration walk(Instant now);
  // These two return whether a copy has begun to leave.
  bool consider(Extent extent, const Shortfalls& shortfalls, Instant now);
  bool depart(Extent extent, const Copy& copy, const Copies& partners, Instant now);
  [[nodiscard]] bool can_do_with(const Copies& partners) const;
  // Those on donors that are up and staying. None if they are too few, or any is on its way in or out.
  [[nodiscard]] Copies copies_at_rest(Extent extent) const;

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  Wants& wants_ = fleet_.wants;
  Unplaced stuck_{map_, wants_};  // On a donor that shrinks.
  std::map<Extent, Departure> departures_;
  Extent last_considered_ = 0;
  size_t considered_in_vain_ = 0;
  Instant walk_due_{};
  uint64_t round_ = 0;
};

}  // namespace farfence::host
