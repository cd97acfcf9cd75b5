#pragma once

#include "sim/world.h"

namespace farfence::sim {

// Injects faults. Each ends by itself, except that one donor may die for good. Call it only between steps.
//
// In most runs it destroys data on one donor at a time, and on the next as soon as the hosts report two
// copies again. In the rest it does not wait.
class Mischief {
 public:
  explicit Mischief(World& world);

  void strike();
  // Kills, pauses or cuts off one donor.
  void fail_one_donor();
  // With its pages, after `absence`.
  void restart_donor(DonorNode& donor, std::optional<Duration> absence = {});
  // These two restart it after `absence`: with all or part of its backup, or with rubbish in its store.
  void restore(DonorNode& donor, std::optional<Duration> absence = {});
  void corrupt(DonorNode& donor, std::optional<Duration> absence = {});
  void back_up(DonorNode& donor);
  // Cuts it off from every donor.
  void isolate(HostNode& host, Duration time);
  // Kills or pauses its daemon, for long enough that donors may step in.
  void send_away(HostNode& host, Duration absence);
  // It comes back empty, unless this is for good and the fleet can do without it.
  void destroy(DonorNode& donor, bool for_good, std::optional<Duration> absence = {});
  // It loses its store, and stays down until it is started.
  void switch_off(DonorNode& donor);
  // Leaves a donor answering heartbeats, and doing little else, for that long.
  DonorNode& hinder_one_donor(Duration duration);
  void kill_daemon(HostNode& host, std::optional<Duration> absence = {});
  void drain(DonorNode& donor);
  void spoil_network();
  // Ends the damage once the hosts say that they have made it good, and checks that they are right.
  void review_damage();
  [[nodiscard]] bool is_over() const { return under_way_ == 0; }
  // Until an operator does, pages that it alone might hold are waited for.
  void forget_dead_donor();
  // Null if there is none.
  [[nodiscard]] DonorNode* dead_donor() const { return dead_; }

 private:
  using Links = std::vector<std::pair<NodeId, NodeId>>;

  void for_a_while(Task undo, std::optional<Duration> time = {});
  void later(Duration delay, Task task);
  void extend(Instant& paused_until);

  void damage(DonorNode& donor);
  void rot(DonorNode& donor);
  void mark_damaged(const DonorNode& donor);
  void pause(DonorNode& donor);
  void stop_a_process();
  void cut(NodeId node);
  void cut(const Links& links, std::optional<Duration> time = {});
  [[nodiscard]] bool can_do_without(const DonorNode& lost) const;

  World& world_;
  Stage& stage_;
  const bool reckless_;
  const Duration longest_;
  int under_way_ = 0;
  DonorNode* dead_ = nullptr;
  Promises::DonorSet snapshot_needs_checks_;  // It may have rotten pages in it.
  Instant damage_hidden_until_{};
};

}  // namespace farfence::sim
