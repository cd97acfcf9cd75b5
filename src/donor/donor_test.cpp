#include "donor/test_donors.h"

namespace farfence::donor {
namespace {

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

TEST_F(DonorTest, AnotherDonorAtASourcesAddressDeniesNothing) {
  fill(0, 2, 0, 0);
  wire::Sync request = sync_from(2, {1}, 1);
  ++request.sources[0].generation;
  EXPECT_EQ(sync(request).conclusive, 0);
  --request.sources[0].generation;
  EXPECT_EQ(sync(request).conclusive, 1);
}

TEST_F(DonorTest, AFreeThatWasHeldUpPastItsDeadlineIsVoid) {
  fill(0, 1, 0, 1);
  ask(0, Kind::free, 1, wire::FreeItem{.copy = 1, .deadline = now - 1ms});
  EXPECT_EQ(read(0, 1, 0).status, Status::ok);
  ask(0, Kind::free, 1, wire::FreeItem{.copy = 1, .deadline = now + 1ms});
  EXPECT_EQ(read(0, 1, 0).status, Status::no_such_copy);
}

TEST_F(DonorTest, AFreeThatAListHasOvertakenIsVoid) {
  fill(0, 1, 0, 1);
  const uint64_t before_free = last_id++;
  ASSERT_EQ(header_of(ask(0, Kind::list, 0, wire::List{})).count, 1);
  last_id = before_free;
  ask(0, Kind::free, 1, wire::FreeItem{1});
  EXPECT_EQ(read(0, 1, 0).status, Status::ok);
}

TEST_F(DonorTest, AListVoidsNoFreeOfAnotherDaemon) {
  fill(0, 1, 0, 1);
  Frees frees(*nodes[0]->store);
  frees.note_list(caller, {.id = 9, .stamp = 2});
  frees.free(caller, {.id = 1, .stamp = 1}, std::array{wire::FreeItem{1}}, now);
  EXPECT_EQ(read(0, 1, 0).status, Status::no_such_copy);
}

TEST_F(DonorTest, ALateGrantDoesNotMakeAFreedCloneAgain) {
  const auto clone = [&] {
    ask(0, Kind::grant, 1, wire::Grant{kTicket, wire::kFullCeiling},
        wire::GrantItem{.copy = 2, .clone_of = 1});
    return read(0, 2, 0).status;
  };
  fill(0, 1, 0, 1);
  ASSERT_EQ(clone(), Status::ok);
  ask(0, Kind::free, 1, wire::FreeItem{2});
  EXPECT_EQ(clone(), Status::no_such_copy);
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
  EXPECT_EQ(header_of(ask(0, Kind{200}, 0)).status, Status::unknown_kind);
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

}  // namespace
}  // namespace farfence::donor
