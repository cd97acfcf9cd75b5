#include "sim/world.h"

#include "sim/model/program.h"

namespace farfence::sim {

World::World(uint64_t seed, Tally& tally)
    : stage(seed, tally),
      is_besieged(seed % kFirstWithThree >= kFirstSiege && seed % kFirstWithThree < kFirstForgery),
      has_forger(seed % kFirstWithThree >= kFirstForgery),
      reserves_room(seed >= kFirstReservation && seed < kFirstFamily),
      has_returns(seed >= kFirstReturn),
      is_tight(reserves_room || stage.dice.chance(seed % kFirstSiege >= kFirstTouch ? 0.5 : 0.25)) {
  stage.commits_on_touch = seed % kFirstSiege >= kFirstTouch;
  stage.donors_echo = seed % kFirstTouch >= kFirstEcho;
  promises.room_is_scarce = is_tight || is_besieged;
  stage.network.conditions.latency = stage.dice.chance(0.8) ? 5us : stage.draw(20us, 3ms);
  if (seed >= kFirstFamily && !has_returns) {
    seed >= kFirstWithRacks ? set_up_racks() : set_up_for_family(seed >= kFirstTightFamily);
    return;
  }
  stage.has_third_copies = reserves_room || has_returns ? seed % 5 == 0 : seed >= kFirstWithThree;
  const uint32_t donor_count = stage.between(3, is_besieged || stage.has_third_copies ? 7 : 5);
  const uint32_t domains =
      stage.dice.chance(is_besieged ? 0.5 : 0.7)
          ? donor_count
          : std::min(donor_count, stage.between(2, 3) + uint32_t{stage.has_third_copies});
  is_roomy = !is_tight && domains >= 3 && stage.network.conditions.latency == 5us;
  for (NodeId id = 0; id < donor_count; ++id) add_donor(id, id % domains);
  stage.schedule.run_for(stage.draw(1ms, 100ms));
  for (uint32_t left = reserves_room ? 2 : stage.between(1, 2); left > 0; --left) {
    HostNode& host = hosts.emplace_back(stage, promises, donors.size() + hosts.size());
    for (uint32_t launches = reserves_room ? 0 : stage.between(1, 2); launches > 0; --launches) host.launch();
  }
  if (reserves_room) hosts.front().launch();
}

void World::set_up_for_family(bool tight) {
  is_tight = tight;
  stage.has_room_for_all = true;
  if (!tight) stage.group_extents = host::FleetOptions().group_extents;
  for (NodeId id = 0; id < (tight ? 4 : 15); ++id) add_donor({id, id, tight ? 7U : 12U});
  stage.schedule.run_for(1s);
  hosts.emplace_back(stage, promises, donors.size()).launch();
}

void World::set_up_racks() {
  has_racks = is_tight = promises.room_is_scarce = true;
  stage.has_third_copies = stage.dice.chance(0.7);
  const uint32_t donor_count = stage.between(5, 14);
  const uint32_t racks = stage.between(3, 5);
  const uint32_t size = stage.between(6, 16);
  const uint32_t least_size = stage.dice.chance(0.5) ? size : stage.between(1, size);
  for (NodeId id = 0; id < donor_count; ++id) add_donor({id, id % racks, stage.between(least_size, size)});
  stage.schedule.run_for(2s);
  for (uint32_t left = stage.between(2, 6); left > 0; --left)
    hosts.emplace_back(stage, promises, donors.size() + hosts.size());
}

void World::add_donor(NodeId id, uint32_t domain) {
  add_donor({id, domain, is_tight ? stage.between(reserves_room ? 8 : 4, 12) : kLargestCapacity});
}

void World::add_donor(DonorNode::Plan plan) {
  stage.trace("donor{} is in domain {} and lends {} extents", plan.id, plan.domain, plan.capacity_extents);
  donors.emplace_back(stage, plan, [this](const wire::Header& header, wire::Reader request) {
    promises.after_request(header, request);
  });
}

size_t World::living_domains() const {
  Promises::DonorSet living;
  for (const DonorNode& donor : donors) living[donor.plan().id] = donor.store() != nullptr;
  return promises.domains_of(living);
}

void World::stir(uint32_t operations) {
  for (HostNode& host : hosts) host.reap();
  for_each_process([&](Process& process) { process.program->give_work(operations); });
}

void World::for_each_process(const std::function<void(Process&)>& visit) const {
  for (const HostNode& host : hosts) {
    for (const auto& process : host.state().processes) visit(*process);
  }
}

}  // namespace farfence::sim
