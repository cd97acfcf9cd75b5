#pragma once

#include <map>

#include "host/fleet/balance.h"
#include "host/link/outgoing.h"
#include "host/link/retries.h"
#include "host/replicas/extent_map.h"

namespace farfence::host {

// Asks donors to grant an extent map's new copies, many to a message, and enters the answers in it.
// A copy that is refused, or whose donor falls silent first, leaves the map again.
class Grants {
 public:
  Grants(ExtentMap& map, Fleet& fleet) : map_(map), fleet_(fleet) {}

  // Adds a copy in another domain than its `partners`, on a donor of the fleet's choosing.
  channel::Refusal add_copy(Extent extent, const Copies& partners, Ceiling ceiling, Instant now);
  // It fills in what the request says of the extent's other copies.
  channel::Refusal place(Extent extent, const Copies& partners, PlacementRequest request, Instant now);
  // For an extent that can do without it, so only on a sound donor.
  channel::Refusal add_spare_copy(Extent extent, const Copies& partners, Ceiling ceiling, Instant now);
  channel::Refusal add_moved_copy(Extent extent, const Copies& partners, const Move& move, Instant now);
  void add_copy_on(Extent extent, DonorIndex donor, Ceiling ceiling);
  // Adds a copy that starts as a snapshot of another process's copy, on the same donor.
  void add_clone(Extent extent, const Copy& original, Ceiling ceiling);
  // Asks again for a copy that was granted. That is all the audit that an unwritten extent needs.
  void confirm(Extent extent, const Copy& copy, Ceiling ceiling);

  // Sends some of those that are due, and returns when to call again.
  Instant send(Outgoing& outgoing, Instant now);
  void hold_back(bool held) { held_back_ = held; }
  void on_reply(const wire::Header& header, wire::Reader reader);
  [[nodiscard]] bool idle() const { return pending_.empty(); }
  [[nodiscard]] size_t pending() const { return pending_.size(); }
  // Whether, since the last call, a donor that needed time to take the memory has granted some.
  bool take_news_of_progress() { return std::exchange(advanced_, false); }

 private:
  struct Pending {
    wire::GrantItem item;
    DonorIndex donor = 0;
    Ceiling ceiling;
    Instant due{};
    Sendings sendings;
    bool put_off = false;
    bool despite_drain = false;
  };

  void ask(Extent extent, CopyRef copy, Ceiling ceiling, const Copy& original = {});

  ExtentMap& map_;
  Fleet& fleet_;
  std::map<wire::CopyId, Pending> pending_;
  Instant due_ = kNever;
  wire::CopyId next_ = 0;  // To look at. Zero between passes.
  bool held_back_ = false;
  bool advanced_ = false;
};

}  // namespace farfence::host
