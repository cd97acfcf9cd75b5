#pragma once

#include <optional>
#include <vector>

#include "host/fleet/room_claim.h"
#include "host/replicas/budget.h"
#include "host/replicas/grants.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// One attempt to commit some extents: every one of them is granted all its copies, or none stays open.
// A refusal is final only if it rests on fresh word from every donor that answers, even one thought down.
// Reserved room was admitted with all its copies. So, like committed room, it makes do with two if it must.
class Commitment {
 public:
  Commitment(ExtentMap& map, Grants& grants, Fleet& fleet, std::vector<Extent> extents, Claim claim);

  // Call after every event, and again soon, until it gives the verdict.
  std::optional<channel::Refusal> step(Budget& budget, Instant now);
  // With no limit on its work.
  std::optional<channel::Refusal> step(Instant now);

  // A little over the fleet's grace period: a donor that is restarting refuses nobody.
  static constexpr Duration kPatience = 4s;
  static constexpr Duration kRestWhileDonorsGrow = 100ms;

 private:
  static constexpr Duration kWaitForMoves = 250ms;
  // Many extents are placed in blocks. The first so many of each are placed by themselves, and the others
  // follow those in turn. So neighbours still have different donors.
  static constexpr size_t kLeaders = 16;
  static constexpr size_t kLongestBlock = 1024;
  static constexpr Duration kBetweenLongPasses = 250ms;

  // After a refusal. Whether there is now less to ask for.
  bool do_without_third(bool has_waited);
  void note_comings_and_goings();
  // After a refusal. Whether enough donors have answered since for another try.
  bool inform(bool patient, Instant now);
  std::optional<channel::Refusal> judge(Budget& budget, Instant now);
  [[nodiscard]] bool choose_groups(Instant now);
  // Goes on with a pass over the extents. Nothing until that has ended.
  std::optional<channel::Refusal> place_missing(Budget& budget, Instant now);
  void open_block();
  void open(Extent extent);
  channel::Refusal place(size_t index, Ceiling ceiling, Instant now);
  void abandon();
  bool close_abandoned(Budget& budget);
  void replace_late_grant(Extent extent, Ceiling ceiling, Instant now);

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  std::vector<Extent> extents_;
  RoomClaim claim_;
  size_t copies_ = map_.wanted();
  // These three count extents, from the first.
  size_t passed_ = 0;
  size_t opened_ = 0;
  size_t committed_ = 0;
  const size_t block_ = std::clamp<size_t>(extents_.size() / kLeaders, 1, kLongestBlock);
  Instant next_pass_{};       // Until then, there is none while grants are on their way.
  bool first_pass_ = true;    //
  bool all_granted_ = false;  // So far in this pass.
  bool abandoned_ = false;    // Until those that were opened are closed again.
  std::optional<channel::Refusal> verdict_;
  std::optional<Instant> patient_since_;  // The first refusal.
  std::optional<Instant> refused_at_;
  Instant began_ = kNever;
  std::vector<bool> was_up_;  // By donor, at the last step.
  Standstill standstill_;
  bool informed_ = false;
  bool heard_only_sound_ = false;  // For the present try.
  ptrdiff_t sizes_known_ = PTRDIFF_MAX;
  ptrdiff_t drains_known_ = PTRDIFF_MAX;
};

}  // namespace farfence::host
