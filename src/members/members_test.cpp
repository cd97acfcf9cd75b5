#include "members/members.h"

#include <gtest/gtest.h>

#include "net/address.h"

namespace farfence {
namespace {

using wire::Role;

constexpr Address kHere{net::kLoopbackIp, 1};
constexpr Address kThere{net::kLoopbackIp, 2};

std::vector<Address> hosts_by(std::initializer_list<const Members*> nodes) {
  Members all;
  for (const Members* node : nodes) all.merge(node->to_json());
  return all.addresses(Role::host);
}

TEST(Members, OneThatIsForgottenStaysSoUntilItIsHeardAgain) {
  Members told;
  Members untold;
  for (Members* node : {&told, &untold}) node->note_heard(Role::host, kHere, "h", "1");
  told.forget(Role::host, kHere);
  EXPECT_TRUE(hosts_by({&told, &untold}).empty());
  EXPECT_TRUE(hosts_by({&untold, &told}).empty());

  Members deaf;
  deaf.forget(Role::host, kHere);
  told.note_heard(Role::host, kHere, "h", "1");
  EXPECT_EQ(hosts_by({&deaf, &told}), std::vector{kHere});
}

TEST(Members, OneThatMovesOrRebootsIsListedOnce) {
  Members before;
  before.note_heard(Role::host, kHere, "h", "1");
  Members after;
  after.merge(before.to_json());
  after.note_heard(Role::host, kThere, "h", "1");
  after.note_heard(Role::host, kThere, "h", "2");
  EXPECT_EQ(hosts_by({&before, &after}), std::vector{kThere});
}

TEST(Members, NamesakesAreKeptApart) {
  Members members;
  members.note_heard(Role::host, kHere, "localhost", "1");
  members.note_heard(Role::host, kThere, "localhost", "2");
  EXPECT_EQ(members.current(Role::host).size(), 2);
}

TEST(Members, HearingTheSameAgainIsNoChange) {
  Members members;
  members.note_heard(Role::donor, kHere, "d", "1");
  const uint64_t revision = members.revision();
  members.note_heard(Role::donor, kHere, "d", "1");
  EXPECT_EQ(members.revision(), revision);
}

TEST(Members, WhatIsNotUnderstoodIsSkipped) {
  Members members;
  members.merge(admin::Json::parse(R"([7, {"role": "judge", "address": "127.0.0.1:2"}, {"role": "host"},
      {"role": "host", "address": "127.0.0.1:2", "name": 5},
      {"role": "host", "address": "127.0.0.1:1", "colour": "red"}])"));
  EXPECT_EQ(members.addresses(Role::host), std::vector{kHere});
}

}  // namespace
}  // namespace farfence
