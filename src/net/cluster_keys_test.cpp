#include "net/cluster_keys.h"

#include <sys/mman.h>

#include <fstream>

#include "base/fd.h"
#include "crypto/key_file.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

constexpr Key kOld{1};
constexpr Key kNew{2};

ClusterKeys holding(const std::vector<Key>& keys) {
  const ClusterKeys held;
  held.replace({keys});
  return held;
}

// Sends until the caller has a reply or a reason for none.
bool is_served(TestCaller& client, EchoServer& server) {
  client.replies.clear();
  EXPECT_TRUE(eventually([&] {
    client.port->send(server.address(), Traffic::urgent, make_message(8), {});
    server.serve();
    client.collect();
    return !client.replies.empty() || client.caller->problem(server.address());
  }));
  return !client.replies.empty();
}

TEST(ClusterKeys, OneInCommonIsEnough) {
  const std::vector<std::vector<Key>> steps{{kOld}, {kOld, kNew}, {kNew, kOld}, {kNew}};
  for (const auto& callers : steps) {
    for (const auto& listeners : steps) {
      EchoServer server({kLoopbackIp, 0}, {}, holding(listeners));
      TestCaller client({}, holding(callers));
      EXPECT_EQ(is_served(client, server), std::ranges::find_first_of(callers, listeners) != callers.end());
    }
  }
}

TEST(ClusterKeys, AListenerEndsTheSessionsOfARemovedKeyAndNoOthers) {
  const ClusterKeys keys = holding({kOld, kNew});
  EchoServer server({kLoopbackIp, 0}, {}, keys);
  TestCaller only_old({}, kOld);
  TestCaller only_new({}, kNew);
  TestCaller both({}, holding({kOld, kNew}));
  for (TestCaller* client : {&only_old, &only_new, &both}) ASSERT_TRUE(is_served(*client, server));

  keys.replace({{kNew}});
  EXPECT_TRUE(only_new.call(server, make_message(8)));  // At the first try.
  EXPECT_FALSE(is_served(only_old, server));
  EXPECT_TRUE(is_served(both, server));
}

TEST(ClusterKeys, ACallerTakesNoReplyUnderARemovedKey) {
  const ClusterKeys keys = holding({kOld, kNew});
  EchoServer server({kLoopbackIp, 0}, {}, kOld);
  TestCaller client({}, keys);
  ASSERT_TRUE(client.call(server, make_message(8)));
  client.port->send(server.address(), Traffic::urgent, make_message(8), {});
  server.serve();

  keys.replace({{kNew}});
  EXPECT_FALSE(is_served(client, server));
  EXPECT_EQ(server.heard.size(), 2);
}

TEST(ClusterKeys, ABrokenFileChangesNothing) {
  const Fd file(memfd_create("keys", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  const std::string old_line = fmt::format("{:02x}\r\n", fmt::join(kOld, ""));
  const std::string new_line = fmt::format("\xEF\xBB\xBF{:02X}\r\n", fmt::join(kNew, ""));
  std::ofstream(path) << old_line;
  const ClusterKeys keys = ClusterKeys::read(path).value();
  const HeldKey first = keys.held().front();

  for (const std::string& text :
       {std::string(), new_line + old_line.substr(9), new_line + old_line + new_line}) {
    std::ofstream(path) << text;
    EXPECT_FALSE(keys.reread());
    EXPECT_EQ(keys.held(), std::vector{first});
  }
  std::ofstream(path) << new_line << old_line;
  EXPECT_TRUE(keys.reread());
  EXPECT_EQ(keys.fingerprints(), (std::vector{fingerprint_of(kNew), fingerprint_of(kOld)}));
  EXPECT_FALSE(first->removed);
}

}  // namespace
}  // namespace farfence::net
