#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "host/link/outgoing.h"
#include "host/link/retries.h"
#include "host/state/records.h"

namespace farfence::host {

// A donor that has one of an extent's other copies, in the generation in which it was known to.
struct Keeper {
  DonorIndex donor = 0;
  uint64_t generation = 0;
};
using Keepers = absl::InlinedVector<Keeper, kMostCopies>;

// The copies that this host knows one donor to hold. Any other that the donor lists is a *stray*: a rescue, a
// copy that was given up while the donor was away, or rubbish after a lost message or a crash.
//
// Requests are numbered in the order of their making. So "after" needs no clock, which a suspended machine
// would stop.
class CopyRegister {
 public:
  enum class Word : uint8_t { awaited, given, failed };

  void add(wire::CopyId copy) { known_.insert(known_.end(), copy); }
  [[nodiscard]] size_t size() const { return known_.size(); }
  [[nodiscard]] bool knows_any(wire::CopyId first, size_t count) const {
    const auto next = known_.lower_bound(first);
    return next != known_.end() && *next - first < count;
  }
  // For a copy that nothing rests on. Donors may come to, so even this order expires.
  void free(wire::CopyId copy) { queue_free(order_to_free(copy)); }
  // If it exists, it becomes a stray.
  void disown(wire::CopyId copy);
  // For any other. It is freed if both keepers answer a request after `request`. If not, it becomes a stray.
  void part_with(wire::CopyId copy, const Keepers& keepers, uint64_t request);
  void settle_partings(absl::FunctionRef<Word(const Keeper&, uint64_t request)> word_of);

  void on_heartbeat(const wire::DonorInfo& info, uint64_t generation);
  void on_freed(Instant now) { freed_by_ = now; }
  // Adds the strays, and returns them.
  std::vector<wire::Holding> on_list(uint64_t request, std::span<const wire::Holding> held, Instant now);
  // Whether the donor has listed all its copies since that request. If not, it will be asked to.
  [[nodiscard]] bool has_listed_since(uint64_t request);

  // Returns when to call again. No free is sent twice: a loss shows in the next count.
  Instant send(Address donor, Outgoing& outgoing, uint64_t& last_request, Instant now);
  // When the last free was answered, or will be given up on.
  [[nodiscard]] Instant freed_by() const;

 private:
  struct Parting {
    wire::FreeItem item;
    Keepers keepers;
    uint64_t request = 0;
  };
  struct Listing {
    uint64_t since = 0;  // It shows every copy that had left the register by this request.
    wire::CopyId after = 0;
    uint64_t request = 0;  // For the next part. Zero until that is asked for.
    Sendings sendings;
    Instant due{};
    absl::btree_set<wire::CopyId> freed;  // Since that request, so perhaps after its answer.
  };

  [[nodiscard]] wire::FreeItem order_to_free(wire::CopyId copy) const;
  void queue_free(const wire::FreeItem& item);
  void send_frees(Address donor, Outgoing& outgoing, uint64_t& last_request, Instant now);

  absl::btree_set<wire::CopyId> known_;
  std::vector<Parting> partings_;  // Oldest first.
  std::vector<wire::FreeItem> frees_;
  Instant freed_by_{};

  uint64_t generation_ = 0;  // These three as last heard.
  uint64_t rescues_ = 0;
  Instant clock_{};

  std::optional<Listing> listing_;
  bool listing_wanted_ = false;
  uint64_t listed_since_ = 0;
};

}  // namespace farfence::host
