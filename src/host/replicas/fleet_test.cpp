#include "host/replicas/fleet.h"

#include <gtest/gtest.h>

#include "base/mapping.h"

namespace farfence::host {
namespace {

// Three donors of 48 extents, which answer while they have an entry.
class FleetTest : public testing::Test, Sender {
 protected:
  void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    const wire::Header request = *wire::Reader(head).take<wire::Header>();
    if (!capacity_by_port_.contains(to.port)) return;
    const Name name = Name::from(std::to_string(to.port));
    const wire::DonorInfo info{.name = name,
                               .failure_domain = name,
                               .identity = to.port,
                               .capacity_extents = capacity_by_port_[to.port],
                               .configured_extents = 48};
    wire::Writer reply;
    reply.put(wire::Header{.kind = request.kind, .id = request.id, .stamp = 1});
    if (request.kind == wire::Kind::heartbeat) reply.put(info);
    fleet_.on_reply(to, reply.bytes(), now_);
  }
  double ceiling_after(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) fleet_.tick(*this, now_);
    return static_cast<double>(fleet_.ceiling(Claim::latency)) / wire::kFullCeiling;
  }

  std::map<uint32_t, uint32_t> capacity_by_port_{{1, 48}, {2, 48}, {3, 48}};
  Instant now_{1h};
  Mapping record_ = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet_{*record_.as<HostRecord>(),
               {.incarnation = 1, .seeds = {{1, 1}, {1, 2}, {1, 3}}, .wake = [] {}}};
};

TEST_F(FleetTest, ADonorThatDiesShortOfMemoryHoldsTheCeilingDownNoLonger) {
  capacity_by_port_[1] = 2;
  EXPECT_LT(ceiling_after(1s), 0.05);
  capacity_by_port_.erase(1);
  EXPECT_NEAR(ceiling_after(12s), 2.0 / 3, 0.01);
}

}  // namespace
}  // namespace farfence::host
