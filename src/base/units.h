// Sizes, rates, durations and slowdowns as people write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace farfence {

// Bytes. Every prefix is binary, in either case: 4096, 256M, 256MiB, 1.5g, "2 TB".
Result<uint64_t> parse_size(std::string_view text);
// Bits a second, with decimal prefixes: 25Gbit, 25G, "100 Mbps", 10Gb/s. A capital B means bytes: 1GB/s.
Result<uint64_t> parse_rate(std::string_view text);
// 3us, 1.5ms, "10 s", 2min, 1h. Only zero needs no unit.
Result<Duration> parse_duration(std::string_view text);
// In thousandths: 1.05, 1.05x or 5%. Zero stands for none.
Result<uint64_t> parse_slowdown(std::string_view text);

// Rounded to three digits, for people: "1.5 GiB", "25 Gbit/s", "3 us".
std::string format_size(uint64_t bytes);
std::string format_rate(uint64_t bits_per_second);
std::string format_duration(Duration duration);

}  // namespace farfence
