#include "base/names.h"

#include <gtest/gtest.h>

#include <random>

namespace farfence {
namespace {

TEST(Names, HowANameWasTypedDoesNotMatter) {
  for (const char* typed :
       {"rack-7 ", " rack-7", "rack-7\r", "rack-7\r\n", "\track-7", "rack-7\u00a0", "rack-7\u0085",
        "rack-7\u2028", "\u3000rack-7", "\ufeffrack-7", "rack\u200b-7", "rack-7 \u200e", "Rack-7", "RACK-7",
        "rack\u20117", "rack\u20137", "rack\u22127", "\uff32ack\uff0d\uff17"})
    EXPECT_EQ(plain_name(typed), "rack-7") << typed;
  EXPECT_TRUE(same_name("Row 1", "row\u00a0 1"));
  EXPECT_TRUE(same_name("Z\u00dcRICH", "zu\u0308rich"));
}

TEST(Names, NamesThatReadDifferentlyStayApart) {
  for (const char* other : {"rack-8", "rack7", "rack-07", "rack 7", "r\u00e4ck-7", "rack-7\xa0", ""})
    EXPECT_FALSE(same_name(other, "rack-7")) << other;
  EXPECT_FALSE(same_name("row 1 11", "row 11 1"));
}

TEST(Names, BadBytesAreWhatJsonMakesOfThem) {
  EXPECT_TRUE(same_name("caf\xe9", "Caf\ufffd"));
  EXPECT_TRUE(same_name("\u5206\xe5\x88", "\u5206\ufffd"));
}

TEST(Names, TrimmingKeepsWhatIsBetween) {
  EXPECT_EQ(trimmed("\ufeff Row\u00a01\r\n"), "Row\u00a01");
  EXPECT_EQ(trimmed(" caf\xe9 "), "caf\xe9");
  EXPECT_EQ(trimmed(" \u00a0\r"), "");
}

TEST(Names, AnyBytesHaveAPlainFormThatPaddingLeavesAlone) {
  std::mt19937 dice(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string name(dice() % 8, '\0');
    for (char& byte : name) byte = static_cast<char>(dice());
    ASSERT_EQ(plain_name(" " + name + "\r"), plain_name(name)) << testing::PrintToString(name);
  }
}

}  // namespace
}  // namespace farfence
