// Checks the five promises against what programs wrote and what the donors' stores hold. Of the host's books
// it reads only the key, its versions, and which copies it has named.
//
// A donor is *damaged* from when it loses data until the hosts have made good the loss. Hosts cannot know
// at once, so meanwhile it counts as holding everything. With two damaged, pages may be lost, but only those
// that at some moment no store held.
#pragma once

#include <list>
#include <set>

#include "sim/nodes/donor_node.h"
#include "sim/nodes/host_node.h"

namespace farfence::sim {

class Promises {
 public:
  using DonorSet = std::bitset<16>;

  Promises(Stage& stage, const std::list<DonorNode>& donors, const std::list<HostNode>& hosts)
      : stage_(stage), donors_(donors), hosts_(hosts) {}

  // Each of these is called at the steps that could break what it checks.
  void before_eviction(Process& process, Page page, channel::Action action);
  void check_room(const Process& process, Extent extent) const;
  [[nodiscard]] bool may_lack_room(const Process& process) const;
  void on_read(Process& process, Page page) const;
  void on_bus_error(Process& process, Page page);
  void on_stopped(Process& process, std::string_view reason) const;
  void after_daemon_step(const Service& service);
  void after_request(const wire::Header& header, wire::Reader request);
  void check_page(Process& process, Page page);
  void check_extent(Process& process, Extent extent);
  void check_everything();

  // For each page of the extent that rests on donors, those whose stores have it, in a copy of any name.
  [[nodiscard]] std::map<Page, DonorSet> holders_of(const Process& process, Extent extent) const;
  [[nodiscard]] size_t domains_of(DonorSet donors) const;
  [[nodiscard]] bool in_two_domains(DonorSet donors) const { return domains_of(donors) >= 2; }

  // Whether every host has noticed the damage and reports two copies of everything.
  bool hosts_claim_recovery();
  bool hosts_claim_two_copies();
  void end_damage();

  DonorSet damaged;
  DonorSet rotting;  // Of those, the ones that were running then, and so may not know of it.
  // Only reading the pages can find it. An old, copied or empty store must not count even before that.
  bool damage_needs_checks = false;
  // Data is destroyed only while every page is in two failure domains, so none may ever be lost.
  bool one_loss_at_a_time = false;
  // A process whose channel is scribbled on is promised nothing, and if donors lie, nobody is.
  std::function<bool(const Process&)> is_promised = [](const Process&) { return true; };
  bool room_is_scarce = false;  // Or donors may long be out of reach.

 private:
  [[nodiscard]] bool covers(const Process& process) const {
    return is_promised(process) && !process.awaits_copies;
  }

  struct Watch {
    std::array<std::array<host::CopyRef, host::kMaxCopies>, kExtents> copies{};
    Instant reservation_held_at{};
    bool reservation_in_hand = false;
  };
  struct NamedCopy {
    const DonorNode* donor;
    const donor::layout::CopyRecord* record;
  };
  using NamedCopies = absl::InlinedVector<NamedCopy, host::kMaxCopies>;

  [[nodiscard]] const HostNode& host_of(const Process& process) const;
  [[nodiscard]] std::set<wire::CopyId> names_of(const Process& process, Extent extent) const;
  [[nodiscard]] NamedCopies copies_of(const Process& process, Extent extent) const;
  [[nodiscard]] NamedCopies copies_by_ticket(const Process& process, Extent extent) const;
  [[nodiscard]] static DonorSet holders_among(const NamedCopies& copies, const PageSealer& sealer,
                                              const Process& process, Page page);
  void check_stored(Process& process, PageRange pages, const NamedCopies& copies);
  void check_third_copy(const Process& process, Page page, DonorSet holders);
  void check_copies_that_count(const Process& process, Extent extent) const;
  void check_sums(const Daemon& daemon) const;
  void check_freed_frames(Process& process);
  void check_reservation(const Service& service, Watch& watch);
  [[nodiscard]] bool has_noticed_damage(const Daemon& daemon) const;

  Stage& stage_;
  Instant thirds_may_yield_until_{};  // Some second copy has just lacked room.
  const std::list<DonorNode>& donors_;
  const std::list<HostNode>& hosts_;
  std::map<std::pair<std::string, uint64_t>, Watch> watches_;  // By process and daemon.
  // By process, since the extent was last whole. A new daemon has yet to find those of the last.
  std::map<std::pair<std::string, Extent>, std::set<wire::CopyId>> spares_;
  // By process: the version that each page had when its host last claimed three copies.
  std::map<std::pair<std::string, Page>, wire::Version> stored_thrice_;
};

}  // namespace farfence::sim
