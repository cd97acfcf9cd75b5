#include "base/units.h"

#include <gtest/gtest.h>

namespace farfence {
namespace {

TEST(Units, SizesAreBinaryInEverySpelling) {
  for (const char* text :
       {"256M", "256m", "256MiB", "256 MB", " 256Mi\r", "0.25g", "268435456", "262144 kB"}) {
    EXPECT_EQ(parse_size(text), 256 << 20) << text;
  }
  EXPECT_EQ(parse_size("0"), 0);
  EXPECT_EQ(parse_size("9007199254740993"), 9007199254740993);
}

TEST(Units, BadSizesAreRefused) {
  for (const char* text : {"", "M", "-1G", "1,5G", "1.2.3", "12 Gbit", "1e3", "nan", "0.5", "8192P", "1iB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(Units, SlowdownsAreFactorsOrShares) {
  for (const char* text : {"1.05", "1.05x", "5%", " 5 %"}) EXPECT_EQ(parse_slowdown(text), 1050) << text;
  EXPECT_EQ(parse_slowdown("0.1%"), 1001);
  EXPECT_EQ(parse_slowdown("0"), 0);
  for (const char* text : {"", "1", "0.05", "0%", "-5%", "1.0001", "1001", "inf", "5 s"})
    EXPECT_FALSE(parse_slowdown(text)) << text;
}

TEST(Units, RatesAreDecimalBitsUnlessSpelledInBytes) {
  for (const char* text : {"8Gbit", "8G", "8 gbps", "8Gb/s", "8000 Mbit/s", "1GB/s", "1GBps"}) {
    EXPECT_EQ(parse_rate(text), 8'000'000'000) << text;
  }
  EXPECT_EQ(parse_rate("1MiB/s"), 8 << 20);
  EXPECT_FALSE(parse_rate("fast"));
}

TEST(Units, DurationsNeedAUnit) {
  for (const char* text : {"3us", "3 \u00b5s", "3000ns", "0.003ms"})
    EXPECT_EQ(parse_duration(text), 3us) << text;
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_duration("2min"), 120s);
  EXPECT_FALSE(parse_duration("3"));
}

TEST(Units, FormatsRoundToThreeDigits) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(3 << 29), "1.5 GiB");
  EXPECT_EQ(format_size(1023 << 10), "1023 KiB");
  EXPECT_EQ(format_rate(25'000'000'000), "25 Gbit/s");
  EXPECT_EQ(format_duration(12345ns), "12.3 us");
}

}  // namespace
}  // namespace farfence
