#include "client/preload/environment.h"

#include <gtest/gtest.h>

#include <string>

namespace farfence::client {
namespace {

TEST(Invitation, SurvivesTheEnvironmentAtItsLongest) {
  const std::string path = "/a:b c" + std::string(101, 'x');
  Invitation sent;
  ASSERT_FALSE(sent.make(path.c_str(), {.name = Name::from(std::string(64, '\xff')), .limit_bytes = 7}));
  const Invitation received = decode_invitation(encode_invitation(sent).view()).value();
  EXPECT_EQ(received.socket.sun_path, path);
  EXPECT_EQ(received.hello.token, sent.hello.token);
  EXPECT_EQ(received.hello.spec.name, sent.hello.spec.name);
  EXPECT_EQ(received.hello.spec.limit_bytes, 7);
}

TEST(Invitation, HandsOnTheTermsOfALaterRelease) {
  Invitation later{.hello = {.spec = {.needs = 5}}};
  later.hello.spec.spare.fill(std::byte{7});
  const channel::Hello read = decode_invitation(encode_invitation(later).view()).value().hello;
  EXPECT_EQ(read.version, channel::kProtocolVersion);
  EXPECT_EQ(read.spec.needs, 5);
  EXPECT_EQ(read.spec.spare, later.hello.spec.spare);
}

TEST(Invitation, RefusesAPathThatNoSocketCanHave) {
  EXPECT_EQ(Invitation().make(std::string(108, '/').c_str(), {}).value().error, FARFENCE_ERROR_INVALID);
}

TEST(Invitation, RefusesDamage) {
  const std::string entry(encode_invitation({}).view());
  EXPECT_TRUE(decode_invitation(entry));
  for (size_t size = 0; size < entry.size(); ++size) EXPECT_FALSE(decode_invitation(entry.substr(0, size)));
  EXPECT_FALSE(decode_invitation(entry + std::string(108, 'x')));
  EXPECT_FALSE(decode_invitation(std::string(entry).replace(20, 1, "g")));
}

TEST(Preloads, MatchOnlyWholeNames) {
  EXPECT_TRUE(lists_library("/a.so", "/a.so"));
  EXPECT_TRUE(lists_library("/b.so /a.so:/c.so", "/a.so"));
  EXPECT_FALSE(lists_library("/b/a.so:/a.so.1", "/a.so"));
  EXPECT_FALSE(lists_library("", "/a.so"));
}

}  // namespace
}  // namespace farfence::client
