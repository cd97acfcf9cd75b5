#pragma once

#include "host/cache/page_policy.h"
#include "host/paging/gate.h"
#include "host/paging/page_table.h"

namespace farfence::host {

// Learns which pages the process has dropped by itself: see channel::Drops. Until then they count as mapped,
// so nothing is installed there. To a daemon that takes over they may look absent, with their old versions.
// But their `resident` bits stay set until they are forgotten, and no such page is loaded.
class Drops {
 public:
  Drops(channel::Channel& channel, PageTable& table, PagePolicy& policy, Gate& gate)
      : shared_(channel.drops), resident_(channel.resident), table_(table), policy_(policy), gate_(gate) {}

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
    if (pending()) while_still([] {});
  }

  [[nodiscard]] bool pending() const { return shared_.listed != shared_.forgotten; }
  // Before the version of an absent page is believed. False while it may be among those being dropped now.
  [[nodiscard]] bool account_for(Page page);

 private:
  using Turn = channel::Drops::Turn;

  bool take_turn();
  void forget_listed();
  void forget(Page page);

  channel::Drops& shared_;
  const channel::PageBits& resident_;
  PageTable& table_;
  PagePolicy& policy_;
  Gate& gate_;
};

}  // namespace farfence::host
