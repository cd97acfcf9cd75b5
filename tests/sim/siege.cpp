#include "sim/siege.h"

#include <fmt/ranges.h>

#include "sim/model/program.h"

namespace farfence::sim {
namespace {

// The promise is ten minutes. Donors wait 10 s for the host, and then some 5 s for each taker that fails.
constexpr Duration kTwoCopiesWithin = 120s;
// So that the two losses are apart for a free that is under way, and for the clones of a fork.
constexpr Duration kBetweenLosses = 25s;
constexpr Duration kPauseStep = 2s;

void repeat(Schedule& schedule, const std::weak_ptr<std::function<Duration()>>& step) {
  if (const auto lasting = step.lock())
    schedule.between_steps((*lasting)(), [&schedule, step] { repeat(schedule, step); });
}

}  // namespace

void Siege::run() {
  world_.promises.one_loss_at_a_time = true;
  world_.stir(200);
  work_for(2s);
  if (stage_.dice.chance(0.25)) add_donor_unseen();
  for (uint32_t rounds = stage_.between(2, 6); rounds > 0; --rounds) {
    world_.stir(stage_.between(10, 60));
    stage_.schedule.run_for(stage_.draw(10us, 200 * stage_.network.conditions.latency));
    if (!cures_.empty() && stage_.dice.chance(0.25)) heal_one();
    begin_fault();
    hold_out();
  }
  while (!cures_.empty()) {
    heal_one();
    hold_out();
  }
  work_for(std::max<Duration>(kPauseStep, forks_thaw_at_ - stage_.now()));
}

void Siege::begin_fault() {
  DonorNode& donor = stage_.pick(world_.donors);
  HostNode& host = stage_.pick(world_.hosts);
  const bool host_is_well = !afflicted_.contains(host.state().id);
  const uint64_t choice = stage_.dice.below(100);
  if (stage_.dice.chance(0.2)) mischief_.spoil_network();
  if (stage_.dice.chance(0.15)) drain(stage_.pick(world_.donors));
  if (choice < 18) {
    if (host_is_well) send_away(host);
  } else if (choice < 26) {
    if (host_is_well) restart_without_end(host);
  } else if (choice < 31) {
    if (is_well(donor)) restart_without_end(donor);
  } else if (choice < 39) {
    if (is_well(donor)) pause(donor);
  } else if (choice < 45) {
    if (is_well(donor)) switch_off(donor);
  } else if (choice < 53) {
    switch_off_rack(donor.plan().domain);
  } else if (choice < 61) {
    swap_addresses(donor, stage_.pick(world_.donors));
  } else if (choice < 68) {
    freeze_forks();
  } else if (choice < 80) {
    cut_some_links(host.state().id);
  } else if (choice < 92) {
    cut_some_links(donor.plan().id);
  } else {
    split_network();
  }
}

void Siege::heal_one() {
  std::swap(stage_.pick(cures_), cures_.back());
  cures_.back()();
  cures_.pop_back();
}

void Siege::work_for(Duration time) {
  for (const Instant start = stage_.now(); stage_.now() - start < time;) {
    world_.stir(6);
    stage_.schedule.run_for(std::min<Duration>(time, 20ms + (stage_.now() - start) / 2));
    mischief_.review_damage();
  }
  world_.promises.check_everything();
}

// Sometimes the next fault comes in the middle of the repairs.
void Siege::hold_out() {
  if (stage_.dice.chance(0.35)) return work_for(stage_.draw(1ms, 15s));
  if (stage_.dice.chance(0.5)) destroy_a_store();
  work_for(stage_.draw(100ms, 20s));
  for (const Instant start = stage_.now(); !neglected().empty();) {
    require(stage_.now() - start < kTwoCopiesWithin, "repair: while the faults last, {}", neglected());
    stage_.schedule.run_for(500ms + (stage_.now() - start) / 4);
    world_.promises.check_everything();
  }
  stage_.note("all", "every page that can have two copies has them, while faults last");
  if (stage_.dice.chance(0.5)) destroy_a_store();
}

void Siege::destroy_a_store() {
  DonorNode& donor = stage_.pick(world_.donors);
  if (stage_.now() < next_loss_) stage_.schedule.run_for(next_loss_ - stage_.now());
  if (!is_well(donor) || !every_page_is_stored_twice()) return;
  next_loss_ = stage_.now() + kBetweenLosses;
  mischief_.destroy(donor, stage_.dice.chance(0.5));
}

// ---- The faults.

void Siege::afflict(NodeId node, Task cure) {
  afflicted_.insert(node);
  cures_.emplace_back([this, node, cure = std::move(cure)] {
    stage_.trace("node {} is well again", node);
    afflicted_.erase(node);
    cure();
  });
}

// `step` returns how long it is until the next.
void Siege::keep_doing(NodeId node, const std::function<Duration()>& step, Task cure) {
  const auto lasting = std::make_shared<std::function<Duration()>>(step);
  repeat(stage_.schedule, lasting);
  afflict(node, [lasting, cure = std::move(cure)] { cure(); });
}

void Siege::send_away(HostNode& host) {
  HostState& state = host.state();
  const uint64_t choice = stage_.dice.below(3);
  if (choice == 0) {
    stage_.note(state.name, "a daemon is dead for long");
    host.kill_daemon();
    return afflict(state.id, [&host] {
      host.reap();
      host.start_daemon();
    });
  }
  const bool sleeps = choice == 1;
  stage_.note(state.name, sleeps ? "a host is suspended, and its clock with it" : "a daemon pauses for long");
  keep_doing(state.id, [this, &state, sleeps] {
    state.paused_until = stage_.now() + kPauseStep;
    if (sleeps) {
      state.slept += state.paused_until - std::max(state.woke_at, stage_.now());
      state.woke_at = state.paused_until;
    }
    return kPauseStep / 2;
  });
}

void Siege::restart_without_end(HostNode& host) {
  stage_.note(host.state().name, "a daemon is in a restart loop");
  const auto start = [&host] {
    host.reap();
    host.start_daemon();
  };
  const Duration life = stage_.draw(100us, 2s);
  keep_doing(
      host.state().id,
      [&host, start, life, rest = stage_.draw(1s, 5s)] {
        if (host.daemon() != nullptr) return host.kill_daemon(), rest;
        start();
        return life;
      },
      start);
}

void Siege::restart_without_end(DonorNode& donor) {
  stage_.note(donor.name(), "a donor is in a restart loop");
  restarting_.set(donor.plan().id);
  const Duration life = stage_.draw(1ms, 2s);
  keep_doing(
      donor.plan().id,
      [&donor, life, rest = stage_.draw(500ms, 5s)] {
        if (donor.store() != nullptr) return donor.kill(), rest;
        donor.start();
        return life;
      },
      [this, &donor] {
        restarting_.reset(donor.plan().id);
        donor.start();
      });
}

void Siege::pause(DonorNode& donor) {
  stage_.note(donor.name(), "a donor pauses for long");
  keep_doing(donor.plan().id, [this, &donor] {
    donor.paused_until = stage_.now() + kPauseStep;
    return kPauseStep / 2;
  });
}

void Siege::switch_off(DonorNode& donor) {
  stage_.note(donor.name(), "a donor is off for long");
  donor.kill();
  afflict(donor.plan().id, [&donor] { donor.start(); });
}

void Siege::switch_off_rack(uint32_t domain) {
  stage_.note("all", "a rack goes down in steps");
  for (DonorNode& donor : world_.donors) {
    if (donor.plan().domain != domain || !is_well(donor)) continue;
    switch_off(donor);
    work_for(stage_.draw(50ms, 5s));
  }
}

void Siege::swap_addresses(DonorNode& one, DonorNode& other) {
  if (&one == &other || !is_well(one) || !is_well(other)) return;
  stage_.note(one.name() + " and " + other.name(), "two donors swap addresses");
  stage_.network.swap_addresses(one.plan().id, other.plan().id);
  for (DonorNode* donor : {&one, &other}) {
    if (stage_.dice.chance(0.3)) {
      switch_off(*donor);
    } else {
      mischief_.restart_donor(*donor);
    }
  }
}

// The next fault may fall in the middle of a move.
void Siege::drain(DonorNode& donor) {
  mischief_.drain(donor);
  stage_.schedule.run_for(stage_.draw(1ms, 3s));
}

void Siege::add_donor_unseen() {
  send_away(world_.hosts.front());
  stage_.note("all", "a donor joins while a host is away");
  const auto id = static_cast<NodeId>(world_.donors.size() + world_.hosts.size());
  world_.add_donor(id, id);
  work_for(2s);
  destroy_a_store();
}

void Siege::freeze_forks() {
  stage_.schedule.run_for(100ms);  // For their calls to end.
  const Instant until = stage_.now() + stage_.draw(500ms, 80s);
  forks_thaw_at_ = std::max(forks_thaw_at_, until);
  for (HostNode& host : world_.hosts) {
    host.reap();
    if (!host.state().processes.empty())
      stage_.pick(host.state().processes)->program->stop_inside_fork(until);
  }
}

void Siege::cut(const Links& links) {
  if (links.empty()) return;
  stage_.trace("{} are cut", links);
  for (const auto& [from, to] : links) stage_.network.cut(from, to);
  cures_.emplace_back([this, links] {
    stage_.trace("{} are mended", links);
    for (const auto& [from, to] : links) stage_.network.mend(from, to);
  });
}

// They heal in two stages.
void Siege::cut_some_links(NodeId node) {
  const uint64_t directions = stage_.between(1, 3);
  const double share = stage_.dice.chance(0.3) ? 1 : 0.6;
  stage_.note("all", directions == 3 ? "links stay cut" : "links stay cut one way");
  std::array<Links, 2> stages;
  for (const DonorNode& donor : world_.donors) {
    if (donor.plan().id == node || !stage_.dice.chance(share)) continue;
    Links& links = stage_.pick(stages);
    if ((directions & 1) != 0) links.emplace_back(node, donor.plan().id);
    if ((directions & 2) != 0) links.emplace_back(donor.plan().id, node);
  }
  for (const Links& links : stages) cut(links);
}

// Hosts' links and donors' links heal apart.
void Siege::split_network() {
  stage_.note("all", "the network stays split");
  const DonorSet side(stage_.dice.next());
  const DonorSet donors = donors_that([](const DonorNode&) { return true; });
  const size_t nodes = world_.donors.size() + world_.hosts.size();
  std::array<Links, 2> stages;
  for (NodeId from = 0; from < nodes; ++from) {
    for (NodeId to = 0; to < nodes; ++to) {
      if (side[from] != side[to]) stages.at(donors[from] && donors[to] ? 0 : 1).emplace_back(from, to);
    }
  }
  for (const Links& links : stages) cut(links);
}

// ---- Two copies while the faults last.

bool Siege::is_well(const DonorNode& donor) const {
  return donor.store() != nullptr && !afflicted_.contains(donor.plan().id);
}

Siege::DonorSet Siege::donors_that(const std::function<bool(const DonorNode&)>& test) const {
  DonorSet found;
  for (const DonorNode& donor : world_.donors) found[donor.plan().id] = test(donor);
  return found;
}

// A donor that has restarted learns of the others from them, or from a seed.
bool Siege::could_meet(const DonorNode& one, const DonorNode& other) const {
  const auto connected = [&](const DonorNode& from, const DonorNode& to) {
    return stage_.network.connects(from.plan().id, to.plan().id);
  };
  const auto introduces = [&](const DonorNode& seed) {
    return std::ranges::count(kSeeds, seed.address()) != 0 && is_well(seed) && connected(one, seed) &&
           connected(other, seed);
  };
  return connected(one, other) &&
         (one.knows(other) || other.knows(one) || std::ranges::any_of(world_.donors, introduces));
}

// A donor that keeps restarting has its pages, and shows them each time, so it need not be replaced.
bool Siege::has_its_copies(const Process& process, DonorSet holders, DonorSet among) const {
  return world_.promises.domains_of(holders & (among | restarting_)) >= process.record->copies();
}

bool Siege::could_be_copied(DonorSet sources, DonorSet holders, DonorSet among) const {
  const auto adds_a_domain = [&](const DonorNode& taker) {
    return world_.promises.domains_of((holders & among).set(taker.plan().id)) >
           world_.promises.domains_of(holders & among);
  };
  for (const DonorNode& source : world_.donors) {
    if (!(sources & among)[source.plan().id]) continue;
    const DonorSet takers = donors_that([&](const DonorNode& taker) {
      return among[taker.plan().id] && adds_a_domain(taker) && !taker.store()->draining() &&
             donor::room_for_rescues(*taker.store()) > 0 && could_meet(source, taker);
    });
    if (takers.any()) return true;
  }
  return false;
}

std::string Siege::neglected_by_all(const Process& process, Extent extent) const {
  const DonorSet well = donors_that([&](const DonorNode& donor) { return is_well(donor); });
  for (const auto& [page, holders] : world_.promises.holders_of(process, extent)) {
    if (!has_its_copies(process, holders, well) && could_be_copied(holders, holders, well))
      return fmt::format("page {} of {} stays with donors {}", page, process.name, holders.to_string());
  }
  return {};
}

// A host that works needs its copies within its own reach, if a donor there has the whole extent.
std::string Siege::neglected_by_host(const Process& process, Extent extent) const {
  if (afflicted_.contains(process.host)) return {};
  const DonorSet reached = donors_that([&](const DonorNode& donor) {
    return is_well(donor) && stage_.network.connects(process.host, donor.plan().id);
  });
  const auto pages = world_.promises.holders_of(process, extent);
  DonorSet whole = reached;
  for (const auto& [page, holders] : pages) whole &= holders;
  for (const auto& [page, holders] : pages) {
    if (!has_its_copies(process, holders, reached) && could_be_copied(whole, holders, reached))
      return fmt::format("its host reaches too few copies of page {} of {}, which donors {} have", page,
                         process.name, holders.to_string());
  }
  return {};
}

std::string Siege::neglected() const {
  std::string found;
  world_.for_each_process([&](const Process& process) {
    for (Extent extent = 0; extent < kExtents && !process.has_exited; ++extent) {
      if (found.empty()) found = neglected_by_all(process, extent);
      if (found.empty()) found = neglected_by_host(process, extent);
    }
  });
  return found;
}

bool Siege::every_page_is_stored_twice() const {
  bool twice = true;
  world_.for_each_process([&](const Process& process) {
    for (Extent extent = 0; extent < kExtents && !process.has_exited; ++extent) {
      for (const auto& [page, holders] : world_.promises.holders_of(process, extent))
        twice &= world_.promises.in_two_domains(holders);
    }
  });
  return twice;
}

}  // namespace farfence::sim
