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
// here can only be rubbish, however late the list arrives.
class CopyRegister {
 public:
  void add(wire::CopyId copy) { wanted_.insert(copy); }
  void remove(wire::CopyId copy);
  [[nodiscard]] size_t size() const { return wanted_.size(); }

  // The donor says that it holds this many.
  void on_count(size_t held);
  void on_list(std::span<const wire::CopyId> held);
  void on_freed(Instant now) { freed_by_ = now; }

  // Nothing is sent twice: a loss shows in the next count.
  void send(Address donor, Outgoing& outgoing, Instant now);
  // When the last free was answered, or will be given up on.
  [[nodiscard]] Instant freed_by() const { return unwanted_.empty() ? freed_by_ : kNever; }

 private:
  absl::btree_set<wire::CopyId> wanted_;
  std::vector<wire::CopyId> unwanted_;
  std::optional<wire::CopyId> list_after_;
  Instant freed_by_{};
};

}  // namespace farfence::host
