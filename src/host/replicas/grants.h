#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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
  // Gives the first of some extents without copies the same donors as the leader, if those have ample room.
  void add_like(Extent leader, std::span<const Extent> extents, Ceiling ceiling);
  // Adds a copy beside each of the parent's that is complete and up, which starts as a snapshot of that.
  void add_clones(std::span<const Extent> extents, const ExtentMap& parent, Ceiling ceiling);
  // Asks again for a copy that was granted. That is all the audit that an unwritten extent needs.
  void confirm(Extent extent, const Copy& copy, Ceiling ceiling);

  // Sends some of those that are due, and returns when to call again.
  Instant send(Outgoing& outgoing, Instant now);
  void hold_back(bool held) { held_back_ = held; }
  void on_reply(const wire::Header& header, wire::Reader reader);
  [[nodiscard]] bool idle() const { return batches_.empty(); }
  [[nodiscard]] size_t pending() const { return pending_; }
  // Whether, since the last call, a donor has granted many, or some that it had put off.
  bool take_news_of_progress() { return std::exchange(advanced_, false); }

 private:
  struct Terms {
    DonorIndex donor = 0;
    Ceiling ceiling;
    bool despite_drain = false;

    [[nodiscard]] auto key() const {
      return std::tuple(donor, ceiling.millionths, ceiling.largest_size, ceiling.reserved_heard,
                        despite_drain);
    }
  };
  // What one message asks for.
  struct Batch {
    Terms terms;
    std::vector<wire::GrantItem> items;  // In the order of their names, once it has been sent.
    Instant due{};
    Sendings sendings;
    bool has_turn = false;  // See RepairThrottle.
    bool is_long = false;
    bool put_off = false;
  };

  void ask(const Terms& terms, wire::GrantItem item);
  [[nodiscard]] bool is_obsolete(DonorIndex donor, const wire::GrantItem& item) const;
  void drop_obsolete(Batch& batch);
  void end_turn(Batch& batch);
  Instant send(uint64_t number, Batch& batch, Outgoing& outgoing, Instant now);
  void enter_answer(const Batch& batch, const wire::GrantItem& asked, wire::Status status);

  ExtentMap& map_;
  Fleet& fleet_;
  std::map<uint64_t, Batch> batches_;                  // By number.
  absl::flat_hash_map<DonorIndex, uint64_t> filling_;  // Those that have yet to be sent, and may grow.
  absl::flat_hash_set<std::pair<DonorIndex, wire::CopyId>> confirming_;
  size_t pending_ = 0;
  uint64_t last_batch_ = 0;
  Instant due_ = kNever;
  Instant next_review_{};
  bool held_back_ = false;
  bool advanced_ = false;
};

}  // namespace farfence::host
