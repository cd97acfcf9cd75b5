#include "net/address.h"

#include <gtest/gtest.h>

namespace farfence::net {
namespace {

TEST(Address, ParsesNumbersAndNames) {
  EXPECT_EQ(parse_address("10.1.2.250:7400"), (Address{0x0a0102fa, 7400}));
  EXPECT_EQ(parse_address("localhost:0"), (Address{kLoopbackIp, 0}));
  EXPECT_EQ(fmt::format("{:>16}", Address{0x0a0102fa, 7400}), " 10.1.2.250:7400");
}

TEST(Address, HasOneSpellingForEachAddress) {
  EXPECT_EQ(parse_address("[FD00:0::1:2]:7400"), (Address{{0xfd00ULL << 48, 0x10002}, 7400}));
  EXPECT_EQ(to_string(parse_address("[FD00:0::1:2]:7400").value()), "[fd00::1:2]:7400");
  EXPECT_EQ(to_string(parse_address("[::ffff:10.0.0.1]:1").value()), "10.0.0.1:1");
}

// Hosts' identities on disk were made of these bytes.
TEST(Address, AnIpv4DigestIsTheAddressItself) { EXPECT_EQ((Address{0x0a000001, 7}).digest(), 0x70a000001); }

TEST(Address, ErrorsNameTheCause) {
  for (const auto& [text, cause] : {std::pair{"", "host:port"},
                                    {"10.0.0.1", "host:port"},
                                    {":80", "host:port"},
                                    {"10.0.0.1:", "0 to 65535"},
                                    {"10.0.0.1:65536", "0 to 65535"},
                                    {"10.0.0.1:-1", "0 to 65535"},
                                    {"10.0.0.1:80x", "0 to 65535"},
                                    {"::1:80", "in brackets"},
                                    {"[::1]", "host:port"},
                                    {"[::1:80", "host:port"},
                                    {"[10.0.0.1]:80", "no IPv6 address"},
                                    {"[]:80", "no IPv6 address"},
                                    {"[fe80::1]:80", "link-local"},
                                    {"[fe80::1%lo]:80", "link-local"}}) {
    const auto address = parse_address(text);
    ASSERT_FALSE(address) << text;
    EXPECT_NE(address.error().find(cause), std::string::npos) << address.error();
  }
}

}  // namespace
}  // namespace farfence::net
