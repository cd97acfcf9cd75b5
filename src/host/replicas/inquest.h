#pragma once

#include <map>

#include "host/replicas/extent_map.h"
#include "host/replicas/stored_pages.h"

namespace farfence::host {

// Gives the verdict that pages are lost, which cannot be taken back.
//
// A *doubt* arises when a copy lacks pages that no source within reach will supply. A *census* follows, in
// which every donor that is not forgotten lists its copies. After that, each holder must deny the pages, in
// the generation in which it was counted. Pages can move meanwhile, but none vanishes from a donor unless its
// generation changes, and that calls for a new census. Silence settles nothing, however long it lasts.
class Inquest {
 public:
  // What a sync asks for the copy `target`.
  struct Question {
    CopyRef target{};
    uint64_t setbacks = 0;           // Of the target, when its wanted versions were noted.
    uint64_t census = 0;             // Zero if none was complete by then.
    wire::Version last_version = 0;  // The host's, by then.
    Copies sources;
    bool hands_on = false;  // The first of them is leaving.
  };

  Inquest(const ExtentMap& map, Fleet& fleet) : map_(map), fleet_(fleet) {}

  void doubt(Extent extent);
  void close(Extent extent) { doubts_.erase(extent); }
  [[nodiscard]] bool any_doubt() const { return !doubts_.empty(); }

  // Its sources are up, and have yet to deny. If a sync cannot name them all, `turn` picks some.
  [[nodiscard]] Question question_for(Extent extent, const Copy& target, uint64_t turn);
  // The target and every source said that they have none of the pages that the target still lacks. Earlier
  // denials lapse unless they were of all these pages, since the target may have found more damage.
  void note_denial(Extent extent, const Question& question, const ExtentVersions& lacking);
  // Whether the pages that `target` lacks are lost. With no target, whether all the extent's pages are.
  [[nodiscard]] bool proves_loss(Extent extent, wire::CopyId target = 0);

 private:
  struct Denial {
    CopyRef by{};
    wire::CopyId target = 0;
    uint64_t setbacks = 0;
    PageSet pages;
    wire::Version last_version = 0;  // It says nothing of later ones.
  };
  struct Doubt {
    uint64_t request = 0;  // The fleet's last before it arose.
    uint64_t census = 0;
    std::vector<Denial> denials;  // Under that census.
  };

  uint64_t census_for(Extent extent);
  [[nodiscard]] Copies yet_to_deny(Extent extent, wire::CopyId target) const;

  const ExtentMap& map_;
  Fleet& fleet_;
  std::map<Extent, Doubt> doubts_;
};

}  // namespace farfence::host
