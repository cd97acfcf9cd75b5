#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "host/fleet/placer.h"
#include "host/fleet/room_claim.h"
#include "host/replicas/grants.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// A clone lies on its original's donor. When one has been refused, this moves originals off the donors that
// lack room, to others that have it for the original and its clone. The room kept for repair is not used.
// Nothing moves unless every clone will then fit, by fresh word from every donor that may still answer.
// They also leave a pair of donors that has more than could be repaired in time, if others have the room.
class CloneRoom {
 public:
  // Nothing holds the room that is made, and relatives fill the very same donors first. So a fork that has
  // lost it wants an `ample` margin: it leaves the donors that would be nearly full, for new ones.
  enum class Margin : uint8_t { none, ample };

  [[nodiscard]] static bool is_crowded(const ExtentMap& map, const Fleet& fleet);

  CloneRoom(ExtentMap& map, Grants& grants, Fleet& fleet, RoomClaim& claim, Standstill& standstill,
            Margin margin, Instant now);

  // Call after every event, and again soon, until it gives the verdict.
  // No refusal means that cloning is worth another try.
  std::optional<channel::Refusal> step(Instant now);

 private:
  enum class Stage : uint8_t { asking, moving, freeing };
  struct Relocation {
    Extent extent;
    DonorIndex from;
    DonorIndex to;
  };

  [[nodiscard]] bool has_move_under_way() const;
  // Whether other processes' copies may yet make the room.
  [[nodiscard]] bool ask_others_to_move();
  [[nodiscard]] bool plan();
  [[nodiscard]] bool plan_with(Margin margin, const Pairs& crowded);
  void start_moves();
  void enter(Stage stage, Instant now);

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  RoomClaim& claim_;
  Standstill& standstill_;  // The whole fork's.
  Margin margin_;
  Stage stage_ = Stage::asking;
  Instant progress_at_;
  Instant asked_at_;
  Health awaited_ = Health::up;
  Ceiling ceiling_;
  std::deque<Relocation> planned_;
  std::vector<Extent> moving_;
};

}  // namespace farfence::host
