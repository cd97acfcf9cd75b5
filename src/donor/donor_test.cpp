#include "donor/test_donors.h"

namespace farfence::donor {
namespace {

TEST_F(DonorTest, OnlyTheJoinedIncarnationIsServed) {
  incarnation = 2;
  EXPECT_EQ(header_of(ask(0, Kind::list, 0, wire::List{})).status, Status::not_joined);
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{});
  EXPECT_EQ(header_of(ask(0, Kind::list, 0, wire::List{})).status, Status::ok);
  incarnation = 1;
  EXPECT_EQ(header_of(ask(0, Kind::heartbeat, 0, wire::Heartbeat{})).status, Status::not_joined);
  EXPECT_EQ(header_of(ask(0, Kind::read, 0, wire::Read{})).status, Status::not_joined);
}

TEST_F(DonorTest, ACallerThatIsNotAdmittedCanBeOnlyAHost) {
  lacks_admission = true;
  fill(0, 1, 0, 1);
  EXPECT_EQ(read(0, 1, 0).version, 1);
  const wire::Absentee host{.id = caller};
  const wire::Heartbeat beat{.listens_at = address_of(9), .role = wire::Role::donor};
  const auto pull_from = [&](const CallerId& owner) {
    return ask(0, Kind::read, 1, wire::Read{.owner = owner, .ticket = kTicket}, PageItem{.copy = 1});
  };
  for (const Message& answer :
       {ask(0, Kind::heartbeat, 0, beat), ask(0, Kind::survey, 1, host, kTicket),
        ask(0, Kind::offer, 0, host, wire::Offer{.ticket = kTicket, .wants_rescue = 1}), pull_from({0xee})})
    EXPECT_EQ(header_of(answer).status, Status::not_admitted);
  EXPECT_EQ(header_of(pull_from(caller)).status, Status::ok);
  EXPECT_TRUE(nodes[0]->donor.report().donors.empty());
}

// Plays several daemons, which heartbeat to every donor.
class BootsTest : public DonorTest {
 protected:
  Status call(uint32_t node, uint8_t boot, uint64_t daemon, uint64_t home, bool leaving = false) {
    caller = {boot};
    incarnation = daemon;
    const wire::Heartbeat beat{.name = Name::from("web"), .leaving = leaving ? 1U : 0U, .home = home};
    return header_of(ask(node, Kind::heartbeat, 0, beat)).status;
  }

  [[nodiscard]] std::optional<HostReport> report_of(uint8_t boot) const {
    const std::vector<HostReport> hosts = nodes[0]->donor.report().hosts;
    const auto found = std::ranges::find(hosts, CallerId{boot}, &HostReport::id);
    return found == hosts.end() ? std::nullopt : std::optional(*found);
  }
};

TEST_F(BootsTest, ADaemonThatIsHeardGivesWayOnlyAtItsOwnHomeOrAsItLeaves) {
  run_for(1min);
  ASSERT_EQ(call(0, 1, 1, 7), Status::ok);
  EXPECT_EQ(call(0, 1, 2, 7), Status::ok);
  run_for(wire::kHostAwayAfter - 1s);
  EXPECT_EQ(call(0, 1, 9, 8), Status::other_home);
  EXPECT_EQ(call(0, 1, 2, 7, /*leaving=*/true), Status::ok);
  EXPECT_EQ(call(0, 1, 3, 8), Status::ok);
  EXPECT_EQ(call(0, 1, 4, 9), Status::other_home);
  run_for(wire::kHostAwayAfter);
  EXPECT_EQ(call(0, 1, 4, 9), Status::ok);
}

TEST_F(BootsTest, AHostWhoseMovedDaemonWaitsToBeLetInIsNotForgotten) {
  ASSERT_EQ(call(0, 1, 1, 7), Status::ok);
  fill(0, 1, 0, 1);
  run_for(wire::kHostAwayAfter - 1s);
  ASSERT_EQ(call(0, 1, 2, 8), Status::other_home);
  run_for(wire::kHostAwayAfter - 1s);
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now));
  run_for(1s);
  EXPECT_TRUE(nodes[0]->donor.forget_host(caller, now));
}

TEST_F(BootsTest, AnEndedBootGoesByItselfOnlyIfItIsEmptyAndSilent) {
  for (const uint8_t boot : {1, 2, 3}) call(0, boot, 1, boot == 3 ? 8 : 7);
  call(0, 1, 1, 7);
  fill(0, 1, 0, 1);
  run_for(1s);
  call(0, 4, 1, 7);
  run_for(1s);
  EXPECT_TRUE(report_of(2).value_or(HostReport()).ended);
  run_for(1h);
  EXPECT_TRUE(report_of(1).value_or(HostReport()).ended);
  EXPECT_FALSE(report_of(2));
  for (const uint8_t boot : {3, 4}) EXPECT_FALSE(report_of(boot).value_or(HostReport{.ended = true}).ended);

  call(0, 1, 1, 7);  // It was a twin that had called.
  EXPECT_FALSE(report_of(1).value_or(HostReport{.ended = true}).ended);
  EXPECT_EQ(read(0, 1, 0).version, 1);
}

// A clone of a running machine calls from another home, while donors restart, return empty and are cut off.
TEST_F(BootsTest, NoDonorGivesACloneTheCopiesOfADaemonThatItHears) {
  constexpr std::array<uint64_t, 2> kHomes{7, 8};
  struct Seen {
    size_t served = 0;  // The daemon that last joined.
    Instant heard;      // When that did, or when the donor started.
    Instant cut_until;  // From the first daemon.
    bool empty = true;
  };
  std::array<Seen, kDonors> seen{};
  std::array<uint64_t, 2> incarnations{1, 2};
  std::array<size_t, 2> outcomes{};
  for (int second = 0; second < 5000; ++second, run_for(1s)) {
    const auto node = static_cast<uint32_t>(dice.below(kDonors));
    if (dice.chance(0.02)) seen[node].cut_until = now + 1s * dice.below(20);
    if (dice.chance(0.02)) incarnations[dice.below(2)] = std::ranges::max(incarnations) + 1;
    if (dice.chance(0.03)) {
      seen[node].empty |= dice.chance(0.3);
      if (seen[node].empty) nodes[node]->store->forget({1});
      nodes[node]->restart();
      seen[node].heard = now;
    }
    for (uint32_t donor = 0; donor < kDonors; ++donor) {
      const size_t first = dice.below(2);
      for (const size_t daemon : {first, 1 - first}) {
        Seen& was = seen[donor];
        if (daemon == 0 && now < was.cut_until) continue;
        const Status status = call(donor, 1, incarnations[daemon], kHomes[daemon]);
        const bool holds_on = !was.empty && now - was.heard < wire::kHostAwayAfter;
        if (daemon == was.served && !was.empty) {
          ASSERT_EQ(status, Status::ok) << second;
        } else if (holds_on) {
          ASSERT_NE(status, Status::ok) << second;
        }
        if (daemon != was.served && !was.empty) ++outcomes[status == Status::ok ? 1 : 0];
        if (status == Status::ok)
          was = {.served = daemon, .heard = now, .cut_until = was.cut_until, .empty = false};
      }
    }
  }
  EXPECT_GT(std::ranges::min(outcomes), 0);
}

TEST_F(DonorTest, AHostThatIsHeardIsNotForgotten) {
  fill(0, 1, 0, 1);
  run_for(wire::kHostAwayAfter - 1s);
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now));
  EXPECT_EQ(read(0, 1, 0).version, 1);
  run_for(1s);
  EXPECT_TRUE(nodes[0]->donor.forget_host(caller, now));
  EXPECT_EQ(nodes[0]->store->committed_extents(), 0);
}

TEST_F(DonorTest, ItsOwnRestartOrPauseIsNoSilenceOfAHost) {
  fill(0, 1, 0, 1);
  run_for(wire::kHostAwayAfter);
  nodes[0]->restart();
  run_for(1s);
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now));
  now += 1h;
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now));
  run_for(wire::kHostAwayAfter - 1s);
  EXPECT_FALSE(nodes[0]->donor.forget_host(caller, now));
  run_for(1s);
  EXPECT_TRUE(nodes[0]->donor.forget_host(caller, now));
}

TEST_F(DonorTest, AHostCannotReadOrFreeAnothersCopies) {
  fill(0, 1, 0, 1);
  const CallerId owner = std::exchange(caller, {42});
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{});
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
  caller = {42};
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{});
  fill(0, 5, 0, 0);
  await_result();
  EXPECT_EQ(read(0, 5, 0).status, Status::no_such_page);
}

// Unlike two boots, two daemons of one boot share their names for copies.
TEST_F(DonorTest, APullForAnEarlierDaemonStaysOutOfANewCopyOfTheSameName) {
  fill(0, 5, 0, 0);
  fill(1, 1, 0, 1);
  ask(0, Kind::sync, 0, sync_from(5, {1}, 1));
  run_for(delay);
  ++incarnation;
  ask(0, Kind::heartbeat, 0, wire::Heartbeat{});
  ask(0, Kind::free, 1, wire::FreeItem{5});
  ASSERT_EQ(read(0, 5, 0).status, Status::no_such_copy);
  fill(0, 5, 0, 0);
  run_for(1s);
  replies.clear();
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
  EXPECT_NEAR(20 * kExtentBytes * 8 / to_seconds(now - start), 0.75 * 25e9, 0.05 * 25e9);
}

TEST_F(DonorTest, DonorsFindEachOtherAndAForgottenOneStaysOut) {
  run_for(2s);
  const Message reply = ask(2, Kind::heartbeat, 0, wire::Heartbeat{});
  EXPECT_EQ(header_of(reply).count, kDonors);
  const wire::Heartbeat again{.directory_digest = body_of<wire::DonorInfo>(reply).directory_digest};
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
  const uint64_t generation = nodes[0]->store->generation(caller);
  const auto identity = command(0, {{"command", "status"}})["hosts"][0]["identity"];
  EXPECT_EQ(command(0, {{"command", "forget"}, {"host", "host"}})["forgotten"], false);
  EXPECT_EQ(command(0, {{"command", "forget"}, {"host", identity}})["forgotten"], true);
  EXPECT_EQ(command(0, {{"command", "status"}})["committed_bytes"], 0);
  EXPECT_NE(nodes[0]->store->generation(caller), generation);
}

}  // namespace
}  // namespace farfence::donor
