// For tests: one host's fleet and replicas, beside fake donors, in simulated time.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "base/mapping.h"
#include "host/fleet/balancer.h"
#include "host/fleet/discovery.h"
#include "host/fleet/fleet.h"
#include "host/fleet/placer.h"
#include "host/fleet/reservations.h"
#include "host/replicas/commitment.h"
#include "host/replicas/repair.h"
#include "host/replicas/replicas.h"

namespace farfence::host {

inline constexpr Duration kByteAt20Mbit = 400ns;

struct FakeDonor {
  Address listens_at;
  uint32_t capacity = 48;
  uint32_t committed = 0;  // By other hosts.
  uint64_t stores_lost = 0;
  uint64_t rescued_ticket = 0;
  wire::CopyId stray = 0;  // Its name for that copy, if not a rescue's.
  wire::CopyId taken_name = 0;
  bool pays_later = false;  // Its link passes each message whole, and then holds up the next.
  bool alive = true;
  bool firewalled = false;
  bool loses_grants = false;
  bool busy = false;
  bool draining = false;
  bool lists_more = false;
  bool finishes_syncs = true;
  int requests = 0;          // Of any kind, that were sent to it.
  int syncs = 0;             // That it was asked for.
  int frees = 0;             // That had not expired.
  bool drops_pages = false;  // Its queue has room only for short messages.
  Duration byte_time{};      // Of its link, beyond a burst.
  Duration burst{};          // How much unused time the link saves up.
  Duration queue{};          // Other traffic's.
  Duration bulk_queue{};     // Beyond that, at its bulk port.
  Duration buffer = 100ms;   // Its link drops what would wait for longer.
  Instant link_free_at{};
};

// The first of each extent. No donor has it.
struct OnePage : StoredPages {
  void relied_on(Extent /*extent*/, ExtentVersions& versions) const override { versions = {lost ? 0U : 1U}; }
  void lose(Page /*page*/, wire::Version /*version*/) override { lost = true; }
  bool lost = false;
};

// The donors' indices are their ports. They are dealt out to three failure domains.
template <size_t kDonors>
class TestFleet : public testing::Test, Sender {
 protected:
  TestFleet() { spdlog::set_level(spdlog::level::warn); }

  static std::vector<Address> seeds() {
    std::vector<Address> all(kDonors);
    for (size_t port = 0; port < kDonors; ++port) all[port] = {1, static_cast<uint16_t>(port)};
    return all;
  }

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) override {
    FakeDonor& donor = donors_.at(to.port);
    ++donor.requests;
    if (!donor.alive || (donor.firewalled && traffic == Traffic::bulk)) return;
    if (donor.drops_pages && !payload.empty()) return;
    wire::Reader reader(head);
    const wire::Header request = *reader.take<wire::Header>();
    donor.syncs += int{request.kind == wire::Kind::sync};
    if (request.kind == wire::Kind::free) donor.frees += int{now_ <= reader.take<wire::FreeItem>()->deadline};
    if (request.kind == wire::Kind::sync && !donor.finishes_syncs) return;
    const bool is_grant = request.kind == wire::Kind::grant && reader.take<wire::Grant>() != nullptr;
    if (is_grant && donor.loses_grants) return;
    const uint16_t rescues = donor.rescued_ticket != 0 ? 1 : 0;
    wire::Writer reply;
    reply.put(wire::Header{.kind = request.kind,
                           .count = request.kind == wire::Kind::list ? rescues : request.count,
                           .id = request.id,
                           .stamp = 1 + (donor.stores_lost << 40)});
    if (request.kind == wire::Kind::heartbeat) {
      const Name name = Name::from(std::to_string(to.port));
      reply.put(wire::DonorInfo{.name = name,
                                .failure_domain = Name::from(std::to_string(to.port % 3)),
                                .listens_at = donor.listens_at,
                                .identity = to.port + 1 + (donor.stores_lost << 8),
                                .capacity_extents = donor.capacity,
                                .configured_extents = 48,
                                .lists_more = donor.lists_more ? 1U : 0U,
                                .committed_extents = donor.committed,
                                .draining = donor.draining ? 1U : 0U,
                                .busy = donor.busy ? 1U : 0U,
                                .callers_rescues = rescues,
                                .clock = now_,
                                .uptime = now_.time_since_epoch()});
    }
    for (wire::GrantItem item : reader.take<wire::GrantItem>(is_grant ? request.count : 0)) {
      if (item.copy == donor.taken_name) item.status = wire::Status::no_such_copy;
      reply.put(item);
    }
    if (request.kind == wire::Kind::list)
      reply.put(wire::Holding{.copy = donor.stray != 0 ? donor.stray : wire::kFirstRescue + to.port,
                              .ticket = donor.rescued_ticket});
    if (request.kind == wire::Kind::sync) reply.put(wire::SyncResult{.lacking = {1}, .conclusive = 1});
    std::vector message(reply.bytes().begin(), reply.bytes().end());
    message.insert(message.end(), payload.begin(), payload.end());
    if (donor.link_free_at > now_ + donor.buffer) return;
    const Instant start = std::max(donor.link_free_at, now_ - donor.burst);
    donor.link_free_at = start + donor.byte_time * std::ssize(message);
    const Instant passed = std::max(now_, donor.pays_later ? start : donor.link_free_at);
    replies_.emplace(passed + donor.queue + (traffic == Traffic::bulk ? donor.bulk_queue : Duration{}),
                     std::pair(to, std::move(message)));
  }

  void step() {
    fleet_.tick(*this, now_);
    replicas_.map.refresh();
    if (repairs_run_) repair_.run(outgoing_, now_);
    replicas_.grants.send(outgoing_, now_);
    outgoing_.flush(*this);
    now_ += 500us;
    while (!replies_.empty() && replies_.begin()->first <= now_) {
      const auto [from, message] = replies_.extract(replies_.begin()).mapped();
      fleet_.on_reply(from, message, now_);
      wire::Reader reader(message);
      const wire::Header header = *reader.take<wire::Header>();
      if (header.kind == wire::Kind::grant) replicas_.grants.on_reply(header, reader);
      if (header.kind == wire::Kind::sync) repair_.on_reply(header, reader, now_);
    }
  }
  // Returns whether it came true within that time.
  bool run_until(const std::function<bool()>& done, Duration time) {
    for (const Instant end = now_ + time; now_ < end; step()) {
      if (done()) return true;
    }
    return false;
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  // Requests to every donor keep timing out meanwhile.
  bool comes_to_pass(const std::function<bool(const DonorView&)>& for_some_donor, Duration time) {
    return run_until(
        [&] {
          for (size_t donor = 0; donor < donors_.size(); ++donor)
            fleet_.note_overdue(static_cast<DonorIndex>(donor));
          return std::ranges::any_of(fleet_.view(), for_some_donor);
        },
        time);
  }
  Commitment commit(Extent count) {
    std::vector<Extent> extents(count);
    std::iota(extents.begin(), extents.end(), 0);
    return {replicas_.map, replicas_.grants, fleet_, extents, Claim::latency};
  }
  std::optional<channel::Refusal> verdict_within(Commitment& commitment, Duration time) {
    std::optional<channel::Refusal> verdict;
    run_until([&] { return (verdict = commitment.step(now_)).has_value(); }, time);
    return verdict;
  }
  double ceiling_after(Duration time) {
    run_for(time);
    RoomClaim claim(fleet_.room, nullptr, Claim::latency, 1, kLeastCopies);
    return static_cast<double>(claim.ceiling().millionths) / wire::kFullCeiling;
  }

  std::array<FakeDonor, kDonors> donors_;
  std::multimap<Instant, std::pair<Address, std::vector<std::byte>>> replies_;
  Instant now_{1h};
  Mapping record_ = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet_{*record_.as<HostRecord>(), {.incarnation = 1, .seeds = seeds(), .wake = [] {}}};
  Replicas replicas_{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet_};
  OnePage page_;
  bool repairs_run_ = true;
  Repair repair_{replicas_.map, replicas_.grants, fleet_, page_};
  Outgoing outgoing_{1};
};

}  // namespace farfence::host
