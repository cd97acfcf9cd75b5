#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "base/first_touch.h"
#include "base/mapping.h"
#include "host/fleet/extent_sums.h"
#include "host/fleet/run_room.h"
#include "host/replicas/extent_totals.h"

namespace farfence::host {

class ExtentMap;
class Fleet;

// Counts a map's extents by how safe they are: for its own totals, for its run's room and for the fleet's
// sums.
class ExtentTally {
 public:
  ExtentTally(const ExtentMap& map, Fleet& fleet);
  ExtentTally(const ExtentTally&) = delete;
  ~ExtentTally();

  // After any change to it.
  void review(Extent extent);
  void review(std::span<const Extent> extents);

  void prepare(Extent extent) { touch_for_writing(counted(extent)); }
  // Its extents count against that room, which never changes.
  void draw_on(SharedRoom room);
  [[nodiscard]] const SharedRoom& run_room() const { return run_room_; }

  // Of a child of fork: the extents that its parent has charged to their run. Whichever of the two first sets
  // this to zero answers for them.
  std::shared_ptr<std::atomic<uint64_t>> advance;

  [[nodiscard]] uint64_t count_committed() const { return totals_.committed; }
  [[nodiscard]] ExtentTotals totals() const;
  // Whether every open extent is known to be committed and whole.
  [[nodiscard]] bool all_are_whole() const;
  // Works out afresh what this map adds to the fleet's sums. Nothing if its own totals have gone astray.
  [[nodiscard]] std::optional<ExtentSums> recount() const;
  // Whether some committed extent has a copy on no donor at all, not even on one that is away.
  [[nodiscard]] bool has_homeless_extent() const;

 private:
  // An extent's part in the totals.
  struct Exposure {
    bool committed;
    bool single;
    bool sourceless;
    bool unchecked;
    bool missing_third;
    uint8_t out_of_reach;  // See ThirdCopies.
    uint16_t sole_count;
    std::array<DonorIndex, kMaxCopies> sole;
    DonorSet donors;
    DonorSet holders;

    bool operator==(const Exposure&) const = default;
  };

  [[nodiscard]] Exposure& counted(Extent extent) const { return exposures_.as<Exposure>()[extent]; }
  [[nodiscard]] Exposure exposure_of(Extent extent) const;
  [[nodiscard]] DonorSet donors_of(Extent extent) const;
  [[nodiscard]] DonorSet holders_of(Extent extent) const;
  static void add_to(ExtentTotals& totals, const Exposure& exposure, int sign);
  void count(const Exposure& exposure, int sign);
  void count_room(int64_t extents);

  const ExtentMap& map_;
  Fleet& fleet_;
  SharedRoom run_room_;
  Mapping exposures_ = Mapping::zeroed(sizeof(Exposure) * kArenaExtents);
  ExtentTotals totals_;
  int64_t out_of_reach_ = 0;
};

}  // namespace farfence::host
