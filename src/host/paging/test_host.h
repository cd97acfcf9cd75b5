#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "host/paging/partition.h"
#include "host/paging/partition/core.h"

namespace farfence::host {

// All that a partition is given, with a few extents committed on donors that have answered one heartbeat.
class TestHost : public testing::Test, protected AddressSpace, protected Surroundings {
 protected:
  static constexpr DonorIndex kDonors = 3;  // Their indices are their ports.
  static constexpr Extent kExtents = 6;     // Each is on the donor of its number, and on the next.
  static constexpr uint64_t kGeneration = 1;

  TestHost() {
    spdlog::set_level(spdlog::level::warn);
    Heartbeats heartbeats;
    fleet_.tick(heartbeats, now_);
    for (const auto& [from, reply] : heartbeats.replies) fleet_.on_reply(from, reply.bytes(), now_);
    fleet_.tick(heartbeats, now_);
    ExtentMap& map = replicas_.map;
    map.refresh();
    for (Extent extent = 0; extent < kExtents; ++extent) {
      map.open(extent);
      for (const Extent donor : {extent, extent + 1}) {
        const CopyRef copy = fleet_.copies.add_on(donor % kDonors);
        map.add(extent, copy);
        map.set_granted(extent, copy.id, false);
        map.set_complete(extent, copy.id, true);
      }
      map.commit(extent);
    }
  }

  Installed install(PageRange pages, const std::byte* /*contents*/, bool /*writable*/) override {
    return {.pages = pages.count};
  }
  bool unprotect(PageRange /*pages*/) override { return true; }
  bool protect(PageRange /*pages*/) override { return true; }
  bool poison(Page /*page*/) override { return false; }
  void wake(PageRange /*pages*/) override {}
  void wake_for_faults() override {}
  void wake_for_upkeep() override {}
  void ring_evictor() override {}
  void wake_caller() override {}
  void stop_process(std::string_view reason) override { ADD_FAILURE() << reason; }
  Result<ChildRecord> expect_child() override { return fail("no forks here"); }
  void stop_expecting_child(uint64_t /*ticket*/) override {}

  const Instant now_{1h};
  Mapping host_record_ = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet_{*host_record_.as<HostRecord>(),
               {.incarnation = 1, .seeds = {{1, 0}, {1, 1}, {1, 2}}, .wake = [] {}}};
  LinkScheduler link_{0};
  RunTerms terms_;
  Replicas replicas_{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet_};
  Mapping channel_memory_ = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel_ = *channel_memory_.as<channel::Channel>();
  std::unique_ptr<Cache> cache_ = Cache::create({.bytes = 64 << 20}).value();
  std::unique_ptr<CacheRun> run_ = cache_->open_run({.reserve_bytes = 16 << 20}, {}, now_).value();
  Membership member_ = run_->join(1, 0, replicas_.record.member, [] {}, now_);
  const PartitionParts parts_{fleet_, link_, terms_,          replicas_,      channel_,
                              *this,  *this, *member_.frames, *member_.policy};

 private:
  struct Heartbeats final : Sender {
    void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
      const wire::Header header = wire::header_of(head);
      if (header.kind != wire::Kind::heartbeat) return;
      const Name name = Name::from(std::to_string(to.port));
      wire::Writer& reply = replies.emplace_back(to, wire::Writer()).second;
      reply.put(wire::Header{.kind = header.kind, .id = header.id, .stamp = kGeneration});
      reply.put(wire::DonorInfo{.name = name,
                                .failure_domain = name,
                                .identity = to.port + 1U,
                                .capacity_extents = 48,
                                .configured_extents = 48});
    }

    std::vector<std::pair<Address, wire::Writer>> replies;
  };
};

}  // namespace farfence::host
