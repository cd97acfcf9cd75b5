#pragma once

#include "host/cache/page_policy.h"
#include "host/paging/gate.h"
#include "host/paging/page_table.h"

namespace farfence::host {

// Learns which pages the process has dropped by itself: see channel::Drops. Until then they count as mapped,
// so nothing is installed there.
class Drops {
 public:
  Drops(channel::Drops& shared, PageTable& table, PagePolicy& policy, Gate& gate)
      : shared_(shared), table_(table), policy_(policy), gate_(gate) {}

  // Runs `work` while every page that counts as mapped is mapped. False if the process is dropping some now.
  template <typename Work>
  bool while_still(Work work) {
    if (!take_turn()) return false;
    forget_listed();
    work();
    shared_.turn.store(Turn::nobody, std::memory_order_release);
    return true;
  }
  void catch_up() {
    if (!versions_hold_ || pending()) while_still([] {});
  }

  [[nodiscard]] bool pending() const { return shared_.listed != shared_.forgotten; }
  // False at first: to a daemon that takes over, a dropped page looks absent, with its old version.
  [[nodiscard]] bool versions_hold() const { return versions_hold_; }

 private:
  using Turn = channel::Drops::Turn;

  bool take_turn();
  void forget_listed();
  void forget(Page page);

  channel::Drops& shared_;
  PageTable& table_;
  PagePolicy& policy_;
  Gate& gate_;
  bool versions_hold_ = false;
};

}  // namespace farfence::host
