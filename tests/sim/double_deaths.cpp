#include "sim/double_deaths.h"

#include "sim/model/program.h"

namespace farfence::sim {
namespace {

constexpr Duration kRound = 40s;  // Enough for donors to come back, and to make two rescues in turn.
constexpr Duration kLongestDeathStall = 250ms;

bool keeps_three(const Process& process) { return !process.has_exited && process.record->copies() == 3; }

// Each is a list of its donors, in random order.
std::vector<std::vector<DonorNode*>> shuffled_domains(World& world) {
  std::vector<std::vector<DonorNode*>> domains(world.living_domains());
  for (DonorNode& donor : world.donors) domains.at(donor.plan().domain).push_back(&donor);
  for (size_t left = domains.size(); left > 1; --left)
    std::swap(domains[left - 1], domains[world.stage.dice.below(left)]);
  return domains;
}

// Returns the longest that a run with three copies waited for a page.
Duration work_for(World& world, Duration time) {
  Stage& stage = world.stage;
  Duration longest{};
  for (const Instant start = stage.now(); stage.now() - start < time;) {
    world.stir(10);
    stage.schedule.run_for(std::min<Duration>(time, 10ms + (stage.now() - start) / 4));
    world.for_each_process([&](const Process& process) {
      if (keeps_three(process)) longest = std::max(longest, process.program->longest_unless_forking);
    });
  }
  return longest;
}

void run_round(World& world, Mischief& mischief, bool daemon_is_away, bool is_last) {
  Stage& stage = world.stage;
  const auto domains = shuffled_domains(world);
  // What is written meanwhile must get a third place, since there is one.
  const bool one_pauses = is_last && domains.size() > 3 && stage.dice.chance(0.3);
  if (one_pauses) {
    stage.note("all", "a donor is paused as two domains go");
    domains[2].front()->paused_until = stage.now() + 2s;
    work_for(world, stage.draw(100ms, 1s));
    require(!neglects_a_third_copy(world), "three copies: a write goes on at two while a donor is paused");
  }
  world.stir(50);
  stage.schedule.run_for(stage.draw(10us, 1ms));
  stage.note("all", "two domains are destroyed at once");
  const Instant struck = stage.now();
  for (const auto& domain : std::span(domains).first(2)) {
    for (DonorNode* donor : domain) mischief.destroy(*donor, false, stage.draw(1s, 10s));
  }
  const Duration longest = work_for(world, 6s);
  require(longest < kLongestDeathStall || domains.size() < 4 || one_pauses || daemon_is_away,
          "three copies: with two domains gone, an access waits {:.3f} s", to_seconds(longest));
  stage.schedule.run_for(kRound - (stage.now() - struck));
  world.stir(0);
  world.promises.check_everything();
  world.for_each_process([&](const Process& process) {
    if (process.beyond_saving.none()) return stage.note(process.name, "loses nothing with two domains");
    stage.note(process.name, "loses pages with two domains");
    require(!keeps_three(process), "three copies: {} lost pages with two domains", process.name);
  });
  require(!neglects_a_third_copy(world), "repair: a third copy is not back after two domains went");
  mischief.review_damage();
}

}  // namespace

void lose_two_domains_at_once(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  world.stir(200);
  stage.schedule.run_for(2s);  // Until every node knows every donor.
  const uint32_t rounds = stage.between(1, 2);
  const bool daemon_is_away = stage.dice.chance(0.3);
  if (daemon_is_away) mischief.send_away(world.hosts.front(), rounds * (kRound + 2s));
  for (uint32_t round = 0; round < rounds; ++round)
    run_round(world, mischief, daemon_is_away, round + 1 == rounds);
}

bool neglects_a_third_copy(const World& world) {
  const auto could_have_more = [&](Promises::DonorSet holders) {
    const size_t domains = world.promises.domains_of(holders);
    return domains < 3 &&
           std::ranges::any_of(
               world.donors,
               [&](const DonorNode& donor) {
                 return donor.store() != nullptr &&
                        donor.store()->committed_extents() < donor.store()->capacity_extents() &&
                        world.promises.domains_of(Promises::DonorSet(holders).set(donor.plan().id)) > domains;
               });
  };
  bool neglects = false;
  world.for_each_process([&](const Process& process) {
    for (Extent extent = 0; extent < kExtents && keeps_three(process); ++extent) {
      if (world.has_forger && process.map->whole(extent)) continue;  // A forgery counts until it is read.
      for (const auto& [page, holders] : world.promises.holders_of(process, extent))
        neglects |= could_have_more(holders);
    }
  });
  return neglects;
}

}  // namespace farfence::sim
