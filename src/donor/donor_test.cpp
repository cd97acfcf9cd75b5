#include "donor/donor.h"

#include <gtest/gtest.h>

#include <functional>

#include "donor/commands.h"
#include "donor/store/memory_medium.h"
#include "donor/test_pages.h"
#include "net/address.h"

namespace farfence::donor {
namespace {

using wire::CopyId;
using wire::Kind;
using wire::PageItem;
using wire::Status;
using wire::Version;
using Message = std::vector<std::byte>;

constexpr uint32_t kDonors = 3;
constexpr uint32_t kHostPort = 99;
constexpr uint64_t kTicket = 77;

Address address_of(uint32_t node) { return {1, node + 1}; }

Message join(Bytes head, Bytes payload) {
  Message message(head.begin(), head.end());
  message.insert(message.end(), payload.begin(), payload.end());
  return message;
}

const wire::Header& header_of(const Message& message) { return *wire::Reader(message).take<wire::Header>(); }

template <wire::Part T>
T body_of(const Message& message) {
  return *wire::Reader(Bytes(message).subspan(sizeof(wire::Header))).take<T>();
}

// Three donors with a virtual clock, on links that delay and lose messages. The test plays the host.
class DonorTest : public testing::Test {
 protected:
  struct Node : Sender, Responder {
    Node(DonorTest& owner, uint32_t index)
        : test(owner),
          address(address_of(index)),
          donor({Name::from(fmt::format("donor-{}", index)),
                 Name::from(std::to_string(index)),
                 address,
                 {address_of(0)},
                 25'000'000'000},
                *store) {}

    void send(Address to, Traffic traffic, Bytes head, Bytes payload) override {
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

    DonorTest& test;
    Address address;
    bool dead = false;
    net::ReturnPath last_path;
    MemoryMedium medium{40};
    std::unique_ptr<Store> store = Store::open(medium, {40, 1, 1}).value();
    Donor donor;
  };

  DonorTest() {
    for (uint32_t index = 0; index < kDonors; ++index) {
      nodes.push_back(std::make_unique<Node>(*this, index));
      ask(index, Kind::heartbeat, 0, wire::Heartbeat{.name = Name::from("host"), .boot = 1});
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
    nodes[node]->donor.handle({caller, {.to = {1, kHostPort}}, writer.bytes()}, Traffic::bulk, now,
                              *nodes[node]);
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
  static wire::Sync sync_from(CopyId copy, std::vector<uint32_t> sources, uint16_t pages) {
    wire::Sync sync{.copy = copy, .ticket = kTicket};
    for (size_t i = 0; i < sources.size(); ++i) sync.sources[i] = {address_of(sources[i]), 1};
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
  uint64_t incarnation = 1;
  uint64_t last_id = 0;
  std::vector<Message> replies;
  std::multimap<Instant, std::function<void()>> in_flight;
  std::vector<std::unique_ptr<Node>> nodes;
};

TEST_F(DonorTest, OnlyTheJoinedIncarnationIsServed) {
  incarnation = 2;
  EXPECT_EQ(header_of(ask(0, Kind::list, 0, wire::List{})).status, Status::not_joined);
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{.boot = 1});
  EXPECT_EQ(header_of(ask(0, Kind::list, 0, wire::List{})).status, Status::ok);
  incarnation = 1;
  EXPECT_EQ(header_of(ask(0, Kind::heartbeat, 0, wire::Heartbeat{.boot = 1})).status, Status::not_joined);
  EXPECT_EQ(header_of(ask(0, Kind::read, 0, wire::Read{})).status, Status::not_joined);
}

TEST_F(DonorTest, AHostThatIsHeardIsNotForgotten) {
  fill(0, 1, 0, 1);
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now + wire::kHostAwayAfter - 1s));
  EXPECT_EQ(read(0, 1, 0).version, 1);
  EXPECT_TRUE(nodes[0]->donor.forget_host(caller, now + wire::kHostAwayAfter));
  EXPECT_EQ(nodes[0]->store->committed_extents(), 0);
}

TEST_F(DonorTest, AHostCannotReadOrFreeAnothersCopies) {
  fill(0, 1, 0, 1);
  const CallerId owner = std::exchange(caller, {42});
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{.boot = 1});
  ask(0, Kind::free, 1, wire::FreeItem{1});
  EXPECT_EQ(write(0, 1, 0, 9), Status::no_such_copy);
  EXPECT_EQ(read(0, 1, 0, {owner, 0}).status, Status::no_such_copy);
  EXPECT_EQ(read(0, 1, 0, {owner, kTicket + 1}).status, Status::no_such_copy);
  EXPECT_EQ(read(0, 1, 0, {owner, kTicket}).version, 1);
}

TEST_F(DonorTest, PagesAreLeftToTheirSealsOnlyForTheHostThatCanOpenThem) {
  fill(0, 1, 0, 1);
  EXPECT_FALSE(nodes[0]->last_path.sealed_payload);
  ASSERT_EQ(read(0, 1, 0).status, Status::ok);
  EXPECT_TRUE(nodes[0]->last_path.sealed_payload);
  ASSERT_EQ(read(0, 1, 0, {caller, kTicket}).status, Status::ok);
  EXPECT_FALSE(nodes[0]->last_path.sealed_payload);
}

TEST_F(DonorTest, BadRequestsAreNamed) {
  fill(0, 1, 0, 0);
  const PageItem item{.copy = 1, .version = 2};
  EXPECT_EQ(body_of<PageItem>(ask(0, Kind::write, 1, item, make_page(1))).status, Status::bad_checksum);
  EXPECT_EQ(header_of(ask(0, Kind::write, 1, item)).status, Status::malformed);
  EXPECT_EQ(header_of(ask(0, Kind::read, 16, wire::Read{}, std::array<PageItem, 16>{})).status,
            Status::malformed);
  EXPECT_EQ(header_of(ask(0, Kind::grant, 0, wire::Grant{})).status, Status::malformed);
  EXPECT_EQ(header_of(ask(0, Kind{200}, 0)).status, Status::malformed);
}

TEST_F(DonorTest, ASyncPullsFromEachSourceInTurnOverASlowLossyLink) {
  delay = 20ms;
  loss = 0.1;
  fill(0, 5, 0, 10);
  fill(1, 1, 0, 600);
  fill(2, 1, 500, kExtentPages);
  EXPECT_EQ(sync(sync_from(5, {1, 2}, kExtentPages)).lacking, kNothing);
  for (uint16_t offset = 0; offset < kExtentPages; ++offset)
    ASSERT_EQ(read(0, 5, offset).version, offset + 1);
  EXPECT_EQ(nodes[0]->donor.report().pages_pulled, kExtentPages - 10);
}

TEST_F(DonorTest, OnlyDenialsAreConclusive) {
  fill(0, 5, 0, 0);
  fill(1, 1, 0, 2);
  wire::SyncResult result = sync(sync_from(5, {1, 2}, 3));
  EXPECT_EQ(std::tuple(result.lacking[0], result.conclusive), std::tuple(0b100, 1));
  nodes[2]->dead = true;
  const Instant start = now;
  result = sync(sync_from(5, {2, 1}, 3));
  EXPECT_EQ(std::tuple(result.lacking[0], result.conclusive), std::tuple(0b100, 0));
  EXPECT_LT(now - start, 400ms);
}

TEST_F(DonorTest, AWriteDuringASyncWins) {
  fill(0, 5, 0, 0);
  fill(1, 1, 0, 2);
  ask(0, Kind::sync, 0, sync_from(5, {1}, 2));
  run_for(delay);
  write(0, 5, 1, 50);
  EXPECT_EQ(await_result().lacking, kNothing);
  EXPECT_EQ(read(0, 5, 1).version, 50);
}

TEST_F(DonorTest, APullFromBeforeARebootStaysOutOfANewCopyOfTheSameName) {
  fill(0, 5, 0, 0);
  fill(1, 1, 0, 1);
  ask(0, Kind::sync, 0, sync_from(5, {1}, 1));
  run_for(delay);
  incarnation = 2;
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{.boot = 2, .ended_boot = 1});
  fill(0, 5, 0, 0);
  await_result();
  EXPECT_EQ(read(0, 5, 0).status, Status::no_such_page);
}

TEST_F(DonorTest, ARepeatedSyncGetsTheSameResultAndANewOneReplacesIt) {
  fill(0, 5, 0, 0);
  ask(0, Kind::sync, 0, sync_from(5, {1}, 1));
  ask(0, Kind::sync, 0, sync_from(5, {1}, 2));
  run_for(1s);
  ASSERT_EQ(replies.size(), 1);
  const Message result = std::exchange(replies, {})[0];
  EXPECT_EQ(header_of(result).id, last_id--);
  EXPECT_EQ(ask(0, Kind::sync, 0, sync_from(5, {1}, 2)), result);
}

TEST_F(DonorTest, AnAuditIsLeftToTheTick) {
  fill(0, 5, 0, 2);
  EXPECT_EQ(sync(sync_from(5, {}, 2)).lacking, kNothing);
}

TEST_F(DonorTest, SyncsGoByRankAndPullsKeepToTheirCredit) {
  fill(1, 1, 0, kExtentPages);
  for (CopyId copy = 1; copy <= 20; ++copy) fill(0, copy, 0, 0);
  for (CopyId copy = 1; copy <= 20; ++copy) {
    wire::Sync request = sync_from(copy, {1}, kExtentPages);
    request.rank = copy == 20   ? wire::SyncRank::awaited
                   : copy <= 10 ? wire::SyncRank::move
                                : wire::SyncRank::repair;
    ask(0, Kind::sync, 0, request);
  }
  const Instant start = now;
  run_for(10s, 20);
  EXPECT_EQ(header_of(replies.at(0)).id, last_id);
  for (size_t index = 1; index < 10; ++index) EXPECT_GT(header_of(replies.at(index)).id, last_id - 10);
  EXPECT_NEAR(20 * kExtentBytes * 8 / to_seconds(now - start), 0.45 * 25e9, 0.05 * 25e9);
}

TEST_F(DonorTest, DonorsFindEachOtherAndAForgottenOneStaysOut) {
  run_for(2s);
  const Message reply = ask(2, Kind::heartbeat, 0, wire::Heartbeat{.boot = 1});
  EXPECT_EQ(header_of(reply).count, kDonors);
  const wire::Heartbeat again{.boot = 1,
                              .directory_digest = body_of<wire::DonorInfo>(reply).directory_digest};
  EXPECT_EQ(header_of(ask(2, Kind::heartbeat, 0, again)).count, 0);

  nodes[1]->dead = true;
  command(2, {{"command", "forget"}, {"donor", net::to_string(address_of(1))}});
  run_for(60s);
  EXPECT_EQ(command(0, {{"command", "status"}})["donors"].size(), 2);
  EXPECT_EQ(command(2, {{"command", "status"}})["donors"].size(), 1);
  nodes[1]->dead = false;
  run_for(20s);
  EXPECT_EQ(command(2, {{"command", "status"}})["donors"].size(), 2);
}

TEST_F(DonorTest, OnlyAnOperatorFreesASilentHostsCopies) {
  fill(0, 1, 0, 0);
  run_for(1h);
  EXPECT_EQ(command(0, {{"command", "status"}})["hosts"][0]["seconds_since_heard"], 3600);
  const uint64_t generation = nodes[0]->store->generation();
  const auto identity = command(0, {{"command", "status"}})["hosts"][0]["identity"];
  EXPECT_EQ(command(0, {{"command", "forget"}, {"host", "host"}})["forgotten"], false);
  EXPECT_EQ(command(0, {{"command", "forget"}, {"host", identity}})["forgotten"], true);
  EXPECT_EQ(command(0, {{"command", "status"}})["committed_bytes"], 0);
  EXPECT_NE(nodes[0]->store->generation(), generation);
}

// Donor 0 alone holds an extent of a host that has fallen silent.
class RescueTest : public DonorTest {
 protected:
  void strand(uint64_t ticket) {
    ask(0, Kind::grant, 1, wire::Grant{ticket, wire::kFullCeiling}, wire::GrantItem{.copy = 1});
    write(0, 1, 5, 9);
  }

  // The donors that hold one, and its id.
  std::vector<std::pair<uint32_t, CopyId>> rescues() {
    std::vector<std::pair<uint32_t, CopyId>> found;
    for (uint32_t node = 0; node < kDonors; ++node) {
      for (const auto& [copy, ticket, digest] :
           nodes[node]->store->holdings_after({caller, wire::kFirstRescue - 1}))
        found.emplace_back(node, copy);
    }
    return found;
  }

  void fill_up(uint32_t node, uint32_t slots_left) {
    for (CopyId copy = 100; nodes[node]->store->committed_extents() + slots_left < 40; ++copy) {
      wire::GrantItem item{.copy = copy};
      nodes[node]->store->join({1}, {.boot = 1}, 1);
      nodes[node]->store->grant({1}, {kTicket, wire::kFullCeiling}, {&item, 1});
    }
  }
};

TEST_F(RescueTest, OneOtherDonorTakesOneCopy) {
  strand(wire::kTicketsOfProcess);
  run_for(60s);
  ASSERT_EQ(rescues().size(), 1);
  EXPECT_EQ(read(rescues()[0].first, rescues()[0].second, 5).version, 9);
}

TEST_F(RescueTest, AHostThatAnyDonorHearsIsLeftToItself) {
  strand(wire::kTicketsOfProcess);
  for (int beats = 0; beats < 10; ++beats) {
    ask(2, Kind::heartbeat, 0, wire::Heartbeat{.boot = 1});
    run_for(6s);
  }
  EXPECT_TRUE(rescues().empty());
}

TEST_F(RescueTest, CopiesFromBeforeTicketsNamedExtentsAreLeftAlone) {
  strand(kTicket);
  run_for(60s);
  EXPECT_TRUE(rescues().empty());
  EXPECT_EQ(read(0, 1, 5).version, 9);
}

TEST_F(RescueTest, YieldsItsRoomToHostsUnlessItIsTheLastCopy) {
  strand(wire::kTicketsOfProcess);
  for (const uint32_t node : {1, 2}) fill_up(node, 2);
  run_for(20s);
  const uint32_t first = rescues().at(0).first;
  fill_up(first, 0);
  run_for(20s);
  ASSERT_EQ(rescues().size(), 1);
  EXPECT_EQ(rescues()[0].first, 3 - first);

  nodes[0]->dead = true;
  fill_up(3 - first, 0);
  run_for(60s);
  EXPECT_EQ(read(3 - first, rescues().at(0).second, 5).version, 9);
}

}  // namespace
}  // namespace farfence::donor
