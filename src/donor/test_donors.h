#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "donor/commands.h"
#include "donor/donor.h"
#include "donor/store/memory_medium.h"
#include "donor/test_pages.h"
#include "net/address.h"

namespace farfence::donor {

using wire::CopyId;
using wire::Kind;
using wire::PageItem;
using wire::Status;
using wire::Version;
using Message = std::vector<std::byte>;

inline constexpr uint32_t kDonors = 3;
inline constexpr uint32_t kHostPort = 99;
inline constexpr uint64_t kTicket = 78;

inline Address address_of(uint32_t node) { return {1, node + 1}; }

inline Message join(Bytes head, Bytes payload) {
  Message message(head.begin(), head.end());
  message.insert(message.end(), payload.begin(), payload.end());
  return message;
}

using wire::header_of;

template <wire::Part T>
T body_of(const Message& message) {
  wire::Reader reader(message);
  reader.take<wire::Header>();
  return *reader.take<T>();
}

// Donors with a virtual clock, on links that delay and lose messages. The test plays the host.
class DonorTest : public testing::Test {
 protected:
  struct Node : Sender, Responder {
    Node(DonorTest& owner, uint32_t index)
        : test(owner),
          address(address_of(index)),
          store(Store::open(medium, {40, 1, 1 + index})),
          donor({Name::from(fmt::format("donor-{}", index)),
                 Name::from(std::to_string(index)),
                 address,
                 {address_of(0)},
                 25'000'000'000},
                *store) {}

    void send(Address to, Traffic traffic, Bytes head, Bytes payload) override {
      if (cannot_pull && header_of(head).kind == Kind::read) return;
      test.carry(*this, to, [this, traffic, message = join(head, payload)](Node& node) {
        node.donor.handle({{static_cast<uint8_t>(address.port)}, {.to = address}, message}, traffic, test.now,
                          node);
      });
    }

    void reply(const net::ReturnPath& path, Bytes head, Bytes payload) override {
      last_path = path;
      if (path.to.port == kHostPort) return test.replies.push_back(join(head, payload));
      test.carry(*this, path.to, [this, message = join(head, payload)](Node& node) {
        node.donor.on_reply(address, message, test.now);
      });
    }

    // With its store.
    void restart() {
      const DonorConfig config = donor.config();
      std::destroy_at(&donor);
      std::construct_at(&donor, config, *store);
    }

    DonorTest& test;
    Address address;
    bool dead = false;
    bool cannot_pull = false;
    net::ReturnPath last_path;
    MemoryMedium medium{40};
    std::unique_ptr<Store> store;
    Donor donor;
  };

  explicit DonorTest(uint32_t donors = kDonors) {
    for (uint32_t index = 0; index < donors; ++index) {
      nodes.push_back(std::make_unique<Node>(*this, index));
      ask(index, Kind::heartbeat, 0, wire::Heartbeat{.name = Name::from("host")});
    }
  }

  void carry(const Node& from, Address to, std::function<void(Node&)> deliver) {
    Node& node = *nodes.at(to.port - 1);
    if (from.dead || node.dead || dice.chance(loss)) return;
    in_flight.emplace(now + delay, [&node, deliver = std::move(deliver)] { deliver(node); });
  }

  void run_for(Duration duration, size_t until_replies = SIZE_MAX) {
    for (const Instant end = now + duration; now < end;) {
      while (!in_flight.empty() && in_flight.begin()->first <= now)
        in_flight.extract(in_flight.begin()).mapped()();
      Instant next = end;
      for (const auto& node : nodes) next = std::min(next, node->donor.tick(now, *node, *node));
      if (replies.size() >= until_replies) return;
      now = in_flight.empty() ? next : std::min(next, in_flight.begin()->first);
    }
  }

  template <wire::Part... Parts>
  Message ask(uint32_t node, Kind kind, uint16_t count, const Parts&... parts) {
    wire::Writer writer;
    writer.put(wire::Header{.kind = kind, .count = count, .id = ++last_id, .stamp = incarnation});
    (writer.put(parts), ...);
    net::Request request{caller, {.to = {1, kHostPort}}, writer.bytes()};
    request.lacks_admission = lacks_admission;
    nodes[node]->donor.handle(request, Traffic::bulk, now, *nodes[node]);
    return std::exchange(replies, {}).at(0);
  }

  // Gives offsets first to end-1 the versions first+1 to end.
  void fill(uint32_t node, CopyId copy, uint16_t first, uint16_t end) {
    ask(node, Kind::grant, 1, wire::Grant{kTicket, wire::kFullCeiling}, wire::GrantItem{.copy = copy});
    for (uint16_t offset = first; offset < end; ++offset) write(node, copy, offset, offset + 1);
  }

  Status write(uint32_t node, CopyId copy, uint16_t offset, Version version) {
    const PageItem item{.copy = copy, .version = version, .offset = offset};
    return body_of<PageItem>(ask(node, Kind::write, 1, item, make_page(version))).status;
  }

  PageItem read(uint32_t node, CopyId copy, uint16_t offset, wire::Read as = {}) {
    return body_of<PageItem>(ask(node, Kind::read, 1, as, PageItem{.copy = copy, .offset = offset}));
  }

  // Of copy 1 on the given donors.
  [[nodiscard]] wire::Sync sync_from(CopyId copy, std::vector<uint32_t> sources, uint16_t pages) const {
    wire::Sync sync{.copy = copy, .ticket = kTicket};
    for (size_t i = 0; i < sources.size(); ++i)
      sync.sources[i] = {address_of(sources[i]), 1, nodes[sources[i]]->store->generation(caller)};
    for (uint16_t offset = 0; offset < pages; ++offset) sync.wanted[offset] = offset + 1;
    return sync;
  }

  wire::SyncResult await_result() {
    run_for(10s, 1);
    return body_of<wire::SyncResult>(std::exchange(replies, {}).at(0));
  }

  wire::SyncResult sync(const wire::Sync& request) {
    EXPECT_EQ(header_of(ask(0, Kind::sync, 0, request)).status, Status::working);
    return await_result();
  }

  admin::Json command(uint32_t node, const admin::Json& request) {
    return run_command(nodes[node]->donor, request, now);
  }

  static constexpr decltype(wire::SyncResult::lacking) kNothing{};

  Instant now = Instant() + 1h;
  Duration delay = 10us;
  double loss = 0;
  Dice dice{1};
  CallerId caller{kHostPort};
  bool lacks_admission = false;
  uint64_t incarnation = 1;
  uint64_t last_id = 0;
  std::vector<Message> replies;
  std::multimap<Instant, std::function<void()>> in_flight;
  std::vector<std::unique_ptr<Node>> nodes;
};

}  // namespace farfence::donor
