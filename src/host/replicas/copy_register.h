#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "host/link/outgoing.h"

namespace farfence::host {

// The copies that this host wants one donor to hold. Whatever else the donor holds for it is freed: after a
// lost message, a crash in mid-grant, or a process that died while its daemon was down.
//
// A copy is added before its grant is asked for, and never again once removed. So a listed copy that is not
// here can only be rubbish, however late the list arrives. Rescues are the exception: they are listed apart,
// and each is added when it is first seen.
class CopyRegister {
 public:
  void add(wire::CopyId copy) { wanted_.insert(copy); }
  void remove(wire::CopyId copy);
  [[nodiscard]] size_t size() const { return wanted_.size(); }

  // The donor says that it holds this many.
  void on_count(size_t held);
  void on_list(std::span<const wire::CopyId> held);
  void on_freed(Instant now) { freed_by_ = now; }

  // The donor's answer to a heartbeat that left at `asked_at`.
  void on_rescues_taken(uint64_t generation, uint64_t count, Instant asked_at);
  // Adds those that are new, and returns them.
  std::vector<wire::Holding> on_rescues(uint64_t request, std::span<const wire::Holding> held);
  // Every rescue that the donor held then has been listed.
  [[nodiscard]] Instant rescues_known_at() const { return rescues_known_at_; }

  // Nothing is sent twice: a loss shows in the next count.
  void send(Address donor, Outgoing& outgoing, Instant now);
  // When the last free was answered, or will be given up on.
  [[nodiscard]] Instant freed_by() const { return unwanted_.empty() ? freed_by_ : kNever; }

 private:
  struct RescueListing {
    uint64_t generation = 0;
    uint64_t count = 0;
    Instant asked_at;
    wire::CopyId after = 0;
    bool due = false;
    bool done = false;
  };

  absl::btree_set<wire::CopyId> wanted_;
  std::vector<wire::CopyId> unwanted_;
  std::optional<wire::CopyId> list_after_;
  Instant freed_by_{};

  absl::btree_set<wire::CopyId>
      dismissed_rescues_;  // A free may be on its way, so they are never added again.
  RescueListing listing_;
  uint64_t last_request_ = 0;
  Instant rescues_known_at_{};
};

}  // namespace farfence::host
