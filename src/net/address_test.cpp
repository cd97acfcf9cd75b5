#include "net/address.h"

#include <gtest/gtest.h>

namespace farfence::net {
namespace {

TEST(Address, ParsesNumbersAndNames) {
  EXPECT_EQ(parse_address("10.1.2.250:7400"), (Address{0x0a0102fa, 7400}));
  EXPECT_EQ(parse_address("localhost:0"), (Address{kLoopbackIp, 0}));
  EXPECT_EQ(fmt::format("{:>16}", Address{0x0a0102fa, 7400}), " 10.1.2.250:7400");
}

TEST(Address, ErrorsNameTheCause) {
  for (const auto& [text, cause] : {std::pair{"", "host:port"},
                                    {"10.0.0.1", "host:port"},
                                    {":80", "host:port"},
                                    {"10.0.0.1:", "0 to 65535"},
                                    {"10.0.0.1:65536", "0 to 65535"},
                                    {"10.0.0.1:-1", "0 to 65535"},
                                    {"10.0.0.1:80x", "0 to 65535"},
                                    {"[::1]:80", "IPv6"}}) {
    const auto address = parse_address(text);
    ASSERT_FALSE(address) << text;
    EXPECT_NE(address.error().find(cause), std::string::npos) << address.error();
  }
}

}  // namespace
}  // namespace farfence::net
