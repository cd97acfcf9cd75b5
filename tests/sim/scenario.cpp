#include "sim/scenario.h"

#include "host/paging/room/write_room.h"
#include "sim/double_deaths.h"
#include "sim/families.h"
#include "sim/forgery.h"
#include "sim/full_racks.h"
#include "sim/mischief.h"
#include "sim/model/program.h"
#include "sim/reserved_room.h"
#include "sim/returns.h"
#include "sim/siege.h"
#include "sim/wellbeing.h"

namespace farfence::sim {
namespace {

// The promise is ten minutes for terabytes. These fleets hold megabytes.
constexpr Duration kRecoverWithin = 30s;
constexpr Duration kTimeToTakeBack = 25s;  // Two restarts, each by a routine heartbeat, and then a trial.
constexpr Duration kLongestStall = 250ms;
constexpr Duration kLongestStallByAilment = 1s;
constexpr Duration kAilmentFoundWithin = 10s;

class Scenario {
 public:
  explicit Scenario(World& world) : world_(world), stage_(world.stage), mischief_(world) {}

  void run() {
    if (world_.is_besieged) {
      Siege(world_, mischief_).run();
    } else if (world_.has_returns) {
      return_beside_changes_of_health(world_, mischief_);
    } else if (world_.has_racks) {
      upset_full_racks(world_, mischief_);
    } else if (stage_.has_room_for_all) {
      world_.is_tight ? rewrite_during_a_pause(world_) : fork_often(world_);
    } else if (world_.reserves_room) {
      keep_reserved_room(world_, mischief_);
    } else if (world_.has_forger) {
      live_with_a_forger(world_, mischief_);
    } else if (stage_.has_third_copies && world_.is_roomy && stage_.dice.chance(0.4)) {
      lose_two_domains_at_once(world_, mischief_);
    } else if (world_.is_roomy && stage_.dice.chance(0.15)) {
      serve_through_one_failure();
    } else if (world_.is_roomy && stage_.dice.chance(0.15)) {
      lose_donors_while_a_daemon_is_away();
    } else if (world_.is_roomy && stage_.dice.chance(0.1)) {
      serve_through_one_ailment();
    } else if (world_.is_roomy && stage_.dice.chance(0.1)) {
      serve_through_restarts_in_turn();
    } else {
      for (uint32_t rounds = stage_.between(4, 14); rounds > 0; --rounds) run_round();
    }
    FARFENCE_CHECK(wait_until([&] { return mischief_.is_over(); }));
    const auto all_are_sound = [&] { return hosts_that_find_ailing(nullptr) == 0; };
    require(wait_until(all_are_sound) || wait_until(all_are_sound, distrust_left()),
            "health: a donor is not taken back");
    recover();
    read_everything();
    if (world_.has_forger) {
      recover();
      check_forgeries_are_mended(world_);
    }
    commit_again();
    require(wait_until([&] { return !neglects_a_third_copy(world_); }), "repair: a third copy is not made:{}",
            describe());
    await_end_of(neglected_copies);
    world_.promises.check_everything();
    require(wait_until([&] { return copies_held() == copies_needed(); }),
            "leak: donors hold {} copies, not {}", copies_held(), copies_needed());
    world_.for_each_process([](Process& process) { process.has_exited = true; });
    world_.stir(0);
    require(wait_until([&] { return copies_held() == 0; }), "leak: {} copies outlive their processes",
            copies_held());
    await_end_of(leftover_work);
  }

 private:
  void await_end_of(std::string (*complaint)(const World&)) {
    wait_until([&] { return complaint(world_).empty(); });
    require(complaint(world_).empty(), "repair: {}:{}", complaint(world_), describe_loads(world_));
  }

  // A fault falls in the middle of a burst of work.
  void run_round() {
    world_.stir(stage_.between(10, 60));
    stage_.schedule.run_for(stage_.draw(10us, 200 * stage_.network.conditions.latency));
    mischief_.strike();
    stage_.schedule.run_for(stage_.draw(100us, stage_.dice.chance(0.2) ? 5s : 200ms));
    mischief_.review_damage();
  }

  // Until well after the grace period, so that it covers the repair.
  void serve_through_one_failure() {
    world_.stir(200);
    stage_.schedule.run_for(stage_.draw(1ms, 10ms));
    world_.stir(50);
    stage_.schedule.run_for(stage_.draw(10us, 1ms));
    mischief_.fail_one_donor();
    Duration read{};
    Duration write{};
    for (const Instant start = stage_.now(); stage_.now() - start < 6s;) {
      stage_.schedule.run_for(10ms + (stage_.now() - start) / 8);
      world_.for_each_process([&](const Process& process) {
        read = std::max(read, process.program->longest_read);
        write = std::max(write, process.program->longest_write);
      });
      world_.stir(10);
    }
    stage_.note("all", read > 10ms ? "one donor fails alone, and a read waits over 10 ms"
                                   : "one donor fails alone, and no read waits over 10 ms");
    require(std::max(read, write) < kLongestStall, "repair: with one donor failed, an access waits {:.3f} s",
            to_seconds(std::max(read, write)));
  }

  // Each donor is stopped soon after the last has come back, as by a script that does not ask ok-to-stop.
  void serve_through_restarts_in_turn() {
    Duration longest{};
    const auto work_for = [&](Duration time) {
      for (const Instant end = stage_.now() + time; stage_.now() < end; stage_.schedule.run_for(40ms)) {
        world_.for_each_process([&](const Process& process) {
          longest = std::max({longest, process.program->longest_read, process.program->longest_write});
        });
        world_.stir(10);
      }
    };
    work_for(100ms);
    for (DonorNode& donor : world_.donors) {
      const Duration absence = stage_.between(500, 1100) * 1ms;
      mischief_.restart_donor(donor, absence);
      work_for(absence + stage_.between(300, 900) * 1ms);
    }
    stage_.note("all", "donors restart in turn");
    require(longest < kLongestStall, "repair: as donors restart in turn, an access waits {:.3f} s",
            to_seconds(longest));
  }

  // The last is often destroyed just before the daemon returns, and so is not back to say that it is empty.
  void lose_donors_while_a_daemon_is_away() {
    constexpr Duration kApart = 25s;
    world_.stir(200);
    stage_.schedule.run_for(stage_.draw(1ms, 20ms));
    const uint32_t losses = stage_.between(2, 3);
    mischief_.send_away(world_.hosts.front(),
                        (losses - 1) * kApart + stage_.draw(5ms, stage_.dice.chance(0.7) ? 20ms : 10s));
    const size_t first = stage_.dice.below(world_.donors.size());
    for (uint32_t loss = 0; loss < losses; ++loss) {
      if (loss != 0) stage_.schedule.run_for(kApart);
      auto& donor = *std::next(world_.donors.begin(), (first + loss) % world_.donors.size());
      // Of three donors, the two that are left would have nowhere to copy to.
      mischief_.destroy(donor, world_.donors.size() > 3 && stage_.dice.chance(0.7));
    }
    stage_.note("all", "donors are destroyed in turn while a daemon is away");
    FARFENCE_CHECK(wait_until([&] { return mischief_.is_over(); }));
    recover();
    world_.for_each_process([](const Process& process) {
      require(process.beyond_saving.none(), "repair: {} lost pages while its daemon was away", process.name);
    });
  }

  void serve_through_one_ailment() {
    world_.stir(200);
    stage_.schedule.run_for(stage_.draw(1ms, 10ms));
    const DonorNode& donor = mischief_.hinder_one_donor(kAilmentFoundWithin);
    bool found = false;
    Duration longest{};
    for (const Instant start = stage_.now(); stage_.now() - start < kAilmentFoundWithin;) {
      world_.stir(10);
      stage_.schedule.run_for(10ms + (stage_.now() - start) / 8);
      found |= hosts_that_find_ailing(&donor) != 0;
      require(hosts_that_find_ailing(nullptr) == hosts_that_find_ailing(&donor),
              "health: a sound donor is blamed");
      world_.for_each_process([&](const Process& process) {
        longest = std::max({longest, process.program->longest_read, process.program->longest_write});
      });
    }
    require(found || donor.store()->committed_extents() == 0, "health: no host finds {} ailing",
            donor.name());
    require(longest < kLongestStallByAilment, "health: with one donor ailing, an access waits {:.3f} s",
            to_seconds(longest));
  }

  // With null, this counts each host once for every living donor that it finds ailing.
  [[nodiscard]] size_t hosts_that_find_ailing(const DonorNode* donor,
                                              host::Ailment except = host::Ailment::none) const {
    size_t count = 0;
    for (const HostNode& host : world_.hosts) {
      if (host.daemon() == nullptr) continue;
      for (const host::DonorReport& report : host.daemon()->fleet.report()) {
        const bool dead = report.view.address == Address{} || (mischief_.dead_donor() != nullptr &&
                                                               report.name == mischief_.dead_donor()->name());
        count += size_t{report.view.ailing() && report.view.ailment != except &&
                        (donor != nullptr ? report.name == donor->name() : !dead)};
      }
    }
    return count;
  }

  // One that has restarted too often must run for twice its last life. Zero if any ails for another reason.
  [[nodiscard]] Duration distrust_left() const {
    Duration left{};
    for (const DonorNode& donor : world_.donors) {
      if (donor.store() == nullptr || hosts_that_find_ailing(&donor) == 0) continue;
      const Duration own = donor.started_at + 2 * donor.last_life + kTimeToTakeBack - stage_.now();
      if (own <= Duration{} || hosts_that_find_ailing(&donor, host::Ailment::restarting) != 0) return {};
      left = std::max(left, own);
    }
    return left;
  }

  bool wait_until(const std::function<bool()>& done, Duration longest = kRecoverWithin) {
    const Instant start = stage_.now();
    for (; !done(); stage_.schedule.run_for(1ms + (stage_.now() - start) / 4)) {
      if (stage_.now() - start > longest) return false;
      for (HostNode& host : world_.hosts) host.reap();
    }
    return true;
  }

  void recover() {
    stage_.trace("the faults are over");
    for (const DonorNode& donor : world_.donors) {
      if (donor.store() != nullptr) donor.store()->set_draining(false);
    }
    const auto recovered = [&] {
      if (world_.has_forger) return programs_idle() && world_.promises.hosts_claim_two_copies();
      mischief_.review_damage();
      for (DonorNode& donor : world_.donors) donor.forget_earlier_boots();
      if (some_page_is_lost()) mischief_.forget_dead_donor();
      return programs_idle() && world_.promises.damaged.none() && world_.promises.hosts_claim_recovery() &&
             std::ranges::none_of(world_.donors, &DonorNode::knows_an_earlier_boot);
    };
    if (stage_.commits_on_touch && mischief_.dead_donor() != nullptr && !wait_until(recovered))
      stage_.schedule.run_for(host::WriteRoom::kPatienceWithOutage);
    if (!wait_until(recovered) && add_room_if_overfull()) wait_until(recovered);
    require(recovered(), "repair: no recovery after the faults:{}", describe());
    world_.promises.check_everything();
  }

  // Once a dead donor is forgotten, the rest may hold more than they would admit. An extent that has lost
  // every copy then gets no new place. No program may hang on it, and only then does the operator add room.
  bool add_room_if_overfull() {
    const auto is_overfull = [](const HostNode& host) {
      return host.daemon()->fleet.room.is_overcommitted();
    };
    if (!some_page_is_lost() || mischief_.dead_donor() == nullptr ||
        std::ranges::none_of(world_.hosts, is_overfull))
      return false;
    stage_.schedule.run_for(host::WriteRoom::kPatienceWithOutage);
    world_.for_each_process([&](Process& process) {
      if (!process.map->tally().has_homeless_extent()) return;
      require(process.has_exited || process.program->idle(), "progress: an access to lost memory waits:{}",
              describe());
      stage_.note(process.name, "has lost memory that gets no place");
    });
    for (const DonorNode& donor : world_.donors) {
      if (donor.store() != nullptr) FARFENCE_CHECK(donor.store()->resize(kLargestCapacity));
    }
    return true;
  }

  void read_everything() {
    world_.stir(0);
    world_.for_each_process([](Process& process) { process.program->touch_everything(/*write=*/false); });
    require(wait_until([&] { return programs_idle(); }), "progress: reads go unanswered:{}", describe());
  }

  void commit_again() {
    if (world_.is_tight) return;
    stage_.schedule.run_for(1s);  // A donor that was down is missed until its next heartbeat.
    world_.for_each_process([&](Process& process) {
      process.program->commit(0, kExtents, [&](channel::Refusal refusal) {
        require(refusal != channel::Refusal::none || process.committed.all() ||
                    process.channel().commits_on_touch || world_.living_domains() >= process.record->copies(),
                "commitment: {} gets memory from too few domains", process.name);
        require(refusal == channel::Refusal::none || world_.living_domains() < process.record->copies() ||
                    copies_held() > kLargestCapacity / 2,
                "progress: {} is refused ({}) though there is room", process.name, static_cast<int>(refusal));
      });
    });
    require(wait_until([&] { return programs_idle(); }), "progress: calls go unanswered:{}", describe());
  }

  [[nodiscard]] bool programs_idle() const {
    bool idle = true;
    world_.for_each_process([&](const Process& process) { idle &= process.program->idle(); });
    return idle;
  }

  [[nodiscard]] bool some_page_is_lost() const {
    bool lost = world_.promises.damaged.count() > 1;
    world_.for_each_process([&](const Process& process) { lost |= process.beyond_saving.any(); });
    return lost;
  }

  [[nodiscard]] size_t copies_held() const {
    size_t copies = 0;
    for (const DonorNode& donor : world_.donors) {
      if (donor.store() == nullptr) continue;
      for (const donor::OwnerSummary& owner : donor.store()->owners()) copies += owner.copies;
    }
    return copies;
  }

  [[nodiscard]] size_t copies_needed() const {
    size_t copies = 0;
    world_.for_each_process([&](const Process& process) {
      for (Extent extent = 0; extent < kExtents; ++extent) {
        if (process.on_touch[extent] ? process.map->committed(extent) : process.committed[extent])
          copies += process.map->whole(extent) ? process.record->copies() : kLeastCopies;
      }
    });
    return copies;
  }

  [[nodiscard]] std::string describe() const {
    std::string text;
    for (const HostNode& host : world_.hosts) {
      for (const Service& service : host.daemon()->services()) {
        const host::PartitionReport report = service.report();
        text +=
            fmt::format(" [{}: {} single, shortage {}, {} of {} frames, waits for{}]", service.process().name,
                        report.single_copy_extents, static_cast<int>(report.shortage), report.resident_pages,
                        report.quota_pages, service.process().program->what_it_waits_for());
      }
    }
    return text;
  }

  World& world_;
  Stage& stage_;
  Mischief mischief_;
};

}  // namespace

void run_scenario(World& world) { Scenario(world).run(); }

}  // namespace farfence::sim
