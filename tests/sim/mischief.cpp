#include "sim/mischief.h"

#include <fmt/ranges.h>

#include "host/fleet/discovery.h"

namespace farfence::sim {

Mischief::Mischief(World& world)
    : world_(world),
      stage_(world.stage),
      reckless_(stage_.dice.chance(0.15)),
      longest_(stage_.dice.chance(0.5) ? 400ms : 6s) {}

void Mischief::later(Duration delay, Task task) {
  ++under_way_;
  stage_.schedule.between_steps(delay, [this, task = std::move(task)] {
    --under_way_;
    task();
  });
}

// Programs are busy when a fault ends, as when it begins.
void Mischief::for_a_while(Task undo, std::optional<Duration> time) {
  later(time ? *time : stage_.draw(stage_.dice.chance(0.3) ? 100us : 50ms, longest_),
        [this, undo = std::move(undo)] {
          undo();
          world_.stir(10);
        });
}

void Mischief::strike() {
  DonorNode& donor = stage_.pick(world_.donors);
  HostNode& host = stage_.pick(world_.hosts);
  const uint64_t choice = stage_.dice.below(100);
  if (choice < 12) {
    stage_.note(donor.name(), "a donor restarts with its pages");
    restart_donor(donor);
  } else if (choice < 15) {
    stage_.note("all", "every donor restarts at once");
    for (DonorNode& each : world_.donors) restart_donor(each);
  } else if (choice < 25) {
    pause(donor);
  } else if (choice < (reckless_ ? 65 : 45)) {
    damage(donor);
  } else if (choice < 49) {
    drain(donor);
  } else if (choice < 59) {
    cut(donor.plan().id);
  } else if (choice < 68) {
    cut(host.state().id);
  } else if (choice < 70) {
    send_away(host, stage_.draw(8s, 20s));
  } else if (choice < 80) {
    kill_daemon(host);
  } else if (choice < 83) {
    stage_.note(host.state().name, "a daemon pauses");
    extend(host.state().paused_until);
  } else if (choice < 84) {
    stage_.note(host.state().name, "a host reboots");
    host.reboot();
    host.launch();
  } else if (choice < 88) {
    if (host.daemon() != nullptr && !host.daemon()->is_doomed()) host.launch();
  } else if (choice < 91) {
    stop_a_process();
  } else {
    spoil_network();
  }
  if (stage_.dice.chance(0.1)) hinder_one_donor(stage_.draw(50ms, longest_));
}

DonorNode& Mischief::hinder_one_donor(Duration duration) {
  constexpr std::array kWords{"a donor's bulk port is closed", "a donor loses large messages",
                              "a donor's link is slow"};
  DonorNode& donor = stage_.pick(world_.donors);
  const uint64_t choice = stage_.dice.below(kWords.size());
  stage_.note(donor.name(), kWords.at(choice));
  donor.hinder(static_cast<DonorNode::Hindrance>(choice + 1));
  later(duration, [&donor] { donor.hinder(DonorNode::Hindrance::none); });
  return donor;
}

void Mischief::fail_one_donor() {
  DonorNode& donor = stage_.pick(world_.donors);
  const uint64_t choice = stage_.dice.below(4);
  if (choice == 0) return pause(donor);
  if (choice == 1) return cut(donor.plan().id);
  damage(donor);
}

void Mischief::extend(Instant& paused_until) {
  const Duration pause = stage_.draw(1ms, longest_);
  paused_until = std::max(paused_until, stage_.now() + pause);
  later(pause, [] {});
}

void Mischief::pause(DonorNode& donor) {
  stage_.note(donor.name(), "a donor pauses");
  extend(donor.paused_until);
}

void Mischief::stop_a_process() {
  auto& processes = stage_.pick(world_.hosts).state().processes;
  if (processes.empty()) return;
  Process& process = *stage_.pick(processes);
  stage_.note(process.name, "a process is stopped");
  extend(process.stopped_until);
}

void Mischief::restart_donor(DonorNode& donor, std::optional<Duration> absence) {
  if (stage_.dice.chance(0.3)) donor.say_farewell();
  donor.kill();
  for_a_while(
      [this, &donor] {
        stage_.trace("{} starts", donor.name());
        if (&donor != dead_) donor.start();
      },
      absence);
}

bool Mischief::can_do_without(const DonorNode& lost) const {
  std::set<uint32_t> domains;
  for (const DonorNode& donor : world_.donors) {
    if (&donor != &lost) domains.insert(donor.plan().domain);
  }
  return dead_ == nullptr && domains.size() >= 2;
}

void Mischief::damage(DonorNode& donor) {
  review_damage();
  Promises::DonorSet& damaged = world_.promises.damaged;
  if (&donor == dead_ || (!reckless_ && damaged.any() && !damaged[donor.plan().id])) return;
  const uint64_t choice = stage_.dice.below(5);
  if (choice == 0 && !donor.has_snapshot()) {
    back_up(donor);
    return later(stage_.draw(1ms, longest_), [this, &donor] { damage(donor); });
  }
  if (donor.has_snapshot()) return restore(donor);
  if (choice == 1 && donor.store() != nullptr) return rot(donor);
  choice == 2 ? corrupt(donor) : destroy(donor, choice == 3);
}

void Mischief::back_up(DonorNode& donor) {
  donor.take_snapshot();
  snapshot_needs_checks_[donor.plan().id] = world_.promises.damage_needs_checks;
}

void Mischief::restore(DonorNode& donor, std::optional<Duration> absence) {
  mark_damaged(donor);
  const bool whole = stage_.dice.chance(0.5);
  stage_.note(donor.name(),
              whole ? "a donor restarts with old pages" : "a donor restarts with a torn copy of its store");
  restart_donor(donor, absence);
  whole ? donor.roll_back() : donor.roll_back_some_bodies();
  world_.promises.damage_needs_checks |= snapshot_needs_checks_[donor.plan().id];
  world_.promises.check_everything();
}

void Mischief::rot(DonorNode& donor) {
  mark_damaged(donor);
  stage_.note(donor.name(), "pages rot in a running donor");
  donor.corrupt_pages();
  world_.promises.damage_needs_checks = true;
  world_.promises.rotting.set(donor.plan().id);
  later(stage_.draw(1ms, Conditions::kLongestDelay - 10ms), [&donor] {
    for (uint32_t left = kLargestCapacity; left > 0 && donor.store() != nullptr; --left)
      donor.store()->scrub_next();
  });
  world_.promises.check_everything();
}

void Mischief::corrupt(DonorNode& donor, std::optional<Duration> absence) {
  mark_damaged(donor);
  stage_.note(donor.name(), "a donor restarts with a corrupted store");
  restart_donor(donor, absence);
  donor.corrupt_anything();
  world_.promises.damage_needs_checks = true;
  world_.promises.check_everything();
}

void Mischief::destroy(DonorNode& donor, bool for_good, std::optional<Duration> absence) {
  mark_damaged(donor);
  if (for_good && can_do_without(donor)) dead_ = &donor;
  stage_.note(donor.name(), dead_ == &donor ? "a donor dies for good" : "a donor restarts empty");
  restart_donor(donor, absence);
  donor.wipe();
  world_.promises.check_everything();
}

void Mischief::switch_off(DonorNode& donor) {
  mark_damaged(donor);
  donor.kill();
  donor.wipe();
  world_.promises.check_everything();
}

void Mischief::forget_dead_donor() {
  for (const HostNode& host : world_.hosts) host.daemon()->fleet.copies.forget_unknown_donors();
  if (dead_ == nullptr) return;
  for (const HostNode& host : world_.hosts)
    host.daemon()->fleet.discovery.forget(dead_->name(), dead_->address());
  for (DonorNode& donor : world_.donors) donor.forget(*dead_);
}

void Mischief::mark_damaged(const DonorNode& donor) {
  Promises::DonorSet& damaged = world_.promises.damaged;
  if (damaged.any() && !damaged[donor.plan().id]) stage_.note(donor.name(), "two donors are damaged at once");
  damaged.set(donor.plan().id);
  damage_hidden_until_ = std::max(damage_hidden_until_, stage_.now() + Conditions::kLongestDelay);
}

void Mischief::review_damage() {
  Promises& promises = world_.promises;
  if (promises.damaged.none() || stage_.now() < damage_hidden_until_ || !promises.hosts_claim_recovery())
    return;
  stage_.note("all", "hosts report two copies again");
  promises.end_damage();
  promises.check_everything();
}

void Mischief::drain(DonorNode& donor) {
  if (donor.store() == nullptr) return;
  stage_.note(donor.name(), "a donor drains");
  donor.store()->set_draining(true);
  for_a_while([&donor] {
    if (donor.store() != nullptr) donor.store()->set_draining(false);
  });
}

void Mischief::send_away(HostNode& host, Duration absence) {
  stage_.note(host.state().name, "a daemon stays away");
  if (stage_.dice.chance(0.5)) return kill_daemon(host, absence);
  host.state().paused_until = std::max(host.state().paused_until, stage_.now() + absence);
  later(absence, [] {});
}

void Mischief::kill_daemon(HostNode& host, std::optional<Duration> absence) {
  if (host.daemon() == nullptr) return;
  stage_.note(host.state().name, "a daemon is killed");
  host.daemon()->doom(stage_.dice.below(40));
  later(stage_.draw(100us, 3ms), [this, &host, absence] {
    host.kill_daemon();
    for_a_while(
        [this, &host] {
          stage_.trace("{} starts", host.state().name);
          host.reap();
          host.start_daemon();
        },
        absence);
  });
}

// From everyone or from some, in one direction or both.
void Mischief::cut(NodeId node) {
  const uint64_t directions = stage_.between(1, 3);
  const double share = stage_.dice.chance(0.5) ? 1 : 0.4;
  Links links;
  for (NodeId other = 0; other < world_.donors.size() + world_.hosts.size(); ++other) {
    if (!stage_.dice.chance(share)) continue;
    if ((directions & 1) != 0) links.emplace_back(node, other);
    if ((directions & 2) != 0) links.emplace_back(other, node);
  }
  stage_.note(fmt::format("{}", links), directions == 3 ? "links are cut" : "links are cut one way");
  cut(links);
}

void Mischief::isolate(HostNode& host, Duration time) {
  Links links;
  for (const DonorNode& donor : world_.donors) links.emplace_back(donor.plan().id, host.state().id);
  stage_.note(host.state().name, "a host hears no donor");
  cut(links, time);
}

void Mischief::cut(const Links& links, std::optional<Duration> time) {
  for (const auto& [from, to] : links) stage_.network.cut(from, to);
  for_a_while(
      [this, links] {
        stage_.trace("{} are mended", links);
        for (const auto& [from, to] : links) stage_.network.mend(from, to);
      },
      time);
}

void Mischief::spoil_network() {
  stage_.note("all", "messages are lost, repeated and delayed");
  Conditions& conditions = stage_.network.conditions;
  for (double* share : {&conditions.loss, &conditions.repeats, &conditions.stragglers}) {
    *share = 0.4 * stage_.dice.fraction() * stage_.dice.fraction();
  }
  for_a_while([&conditions] { conditions = {.latency = conditions.latency}; });
}

}  // namespace farfence::sim
