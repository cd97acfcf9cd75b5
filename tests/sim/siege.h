#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

// Faults that last, pile up, and heal one by one. While they last, every page must get all its copies back if
// a donor that has it can reach one with room. Only then is a store destroyed, so no page may ever be lost.
class Siege {
 public:
  Siege(World& world, Mischief& mischief) : world_(world), stage_(world.stage), mischief_(mischief) {}

  void run();

 private:
  using DonorSet = Promises::DonorSet;
  using Links = std::vector<std::pair<NodeId, NodeId>>;

  void begin_fault();
  void heal_one();
  void work_for(Duration time);
  void hold_out();
  void destroy_a_store();

  void afflict(NodeId node, Task cure = [] {});
  void keep_doing(NodeId node, const std::function<Duration()>& step, Task cure = [] {});
  void send_away(HostNode& host);
  void restart_without_end(HostNode& host);
  void restart_without_end(DonorNode& donor);
  void pause(DonorNode& donor);
  void switch_off(DonorNode& donor);
  void switch_off_rack(uint32_t domain);
  void swap_addresses(DonorNode& one, DonorNode& other);
  void drain(DonorNode& donor);
  void add_donor_unseen();
  void freeze_forks();
  void cut(const Links& links);
  void cut_some_links(NodeId node);
  void split_network();

  [[nodiscard]] bool is_well(const DonorNode& donor) const;
  [[nodiscard]] DonorSet donors_that(const std::function<bool(const DonorNode&)>& test) const;
  [[nodiscard]] bool could_meet(const DonorNode& one, const DonorNode& other) const;
  [[nodiscard]] bool has_its_copies(const Process& process, DonorSet holders, DonorSet among) const;
  [[nodiscard]] bool could_be_copied(DonorSet sources, DonorSet holders, DonorSet among) const;
  // Each of these names a page that is short of copies and could have more, or is empty.
  [[nodiscard]] std::string neglected_by_all(const Process& process, Extent extent) const;
  [[nodiscard]] std::string neglected_by_host(const Process& process, Extent extent) const;
  [[nodiscard]] std::string neglected() const;
  [[nodiscard]] bool every_page_is_stored_twice() const;

  World& world_;
  Stage& stage_;
  Mischief& mischief_;
  std::vector<Task> cures_;
  std::set<NodeId> afflicted_;
  DonorSet restarting_;
  Instant next_loss_{};
  Instant forks_thaw_at_{};
};

}  // namespace farfence::sim
