#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace farfence {
namespace {

struct Unit {
  std::string_view name;
  long double factor;
};

struct Quantity {
  long double number = 0;  // Wide enough for every 64-bit integer.
  std::string unit;
};

std::optional<Quantity> split(std::string_view text) {
  const std::string word(absl::StripAsciiWhitespace({text.data(), text.size()}));
  if (word.empty() || word.size() > 64 || !(absl::ascii_isdigit(word[0]) || word[0] == '.')) return {};
  Quantity quantity;
  const char* const end = word.data() + word.size();
  const auto [rest, error] = std::from_chars(word.data(), end, quantity.number, std::chars_format::fixed);
  if (error != std::errc()) return {};
  quantity.unit = std::string(absl::StripAsciiWhitespace(std::string(rest, end)));
  return quantity;
}

// Removes the first of `suffixes` that `text` ends with.
bool strip(std::string& text, std::initializer_list<const char*> suffixes) {
  for (const std::string suffix : suffixes) {
    if (!absl::EndsWithIgnoreCase(text, suffix)) continue;
    text.resize(text.size() - suffix.size());
    return true;
  }
  return false;
}

// The value of "", "k", "m" and so on. With an "i" after it, a prefix is binary whatever the base.
std::optional<long double> prefix_factor(std::string prefix, long double base) {
  if (prefix.empty()) return 1;
  if (strip(prefix, {"i"})) base = 1024;
  if (prefix.size() != 1) return {};
  const size_t index = std::string_view("kmgtp").find(absl::ascii_tolower(prefix[0]));
  if (index == std::string_view::npos) return {};
  return std::pow(base, index + 1);
}

Result<uint64_t> whole(long double value, std::string_view text) {
  if (value >= 0x1p63L) return fail("'{}' is too large", text);
  if (value > 0 && value < 1) return fail("'{}' is too small; is its unit missing?", text);
  return static_cast<uint64_t>(std::round(value));
}

std::string in_largest_unit(long double value, std::span<const Unit> ascending) {
  const Unit* unit = ascending.data();
  for (const Unit& larger : ascending) {
    if (value >= larger.factor) unit = &larger;
  }
  const auto scaled = static_cast<double>(value / unit->factor);
  return scaled < 100 ? fmt::format("{:.3g} {}", scaled, unit->name)
                      : fmt::format("{:.0f} {}", scaled, unit->name);
}

constexpr auto kSizes = std::to_array<Unit>(
    {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"PiB", 0x1p50}});
constexpr auto kRates =
    std::to_array<Unit>({{"bit/s", 1}, {"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}, {"Tbit/s", 1e12}});
constexpr auto kDurations =
    std::to_array<Unit>({{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}});
constexpr auto kDurationAliases = std::to_array<Unit>({{"\u00b5s", 1e3},
                                                       {"\u03bcs", 1e3},
                                                       {"nsec", 1},
                                                       {"usec", 1e3},
                                                       {"msec", 1e6},
                                                       {"sec", 1e9},
                                                       {"m", 60e9}});

std::optional<long double> duration_factor(const Quantity& quantity) {
  if (quantity.unit.empty() && quantity.number == 0) return 1;
  const std::string name = absl::AsciiStrToLower(quantity.unit);
  for (const auto units : {std::span<const Unit>(kDurations), std::span<const Unit>(kDurationAliases)}) {
    if (const auto unit = std::ranges::find(units, name, &Unit::name); unit != units.end())
      return unit->factor;
  }
  return {};
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (auto quantity = split(text)) {
    strip(quantity->unit, {"bytes", "byte", "b"});
    if (const auto factor = prefix_factor(quantity->unit, 1024))
      return whole(quantity->number * *factor, text);
  }
  return fail("'{:.64}' is not a size; write it like 256M, 1.5GiB or 2T", text);
}

Result<uint64_t> parse_rate(std::string_view text) {
  if (auto quantity = split(text)) {
    strip(quantity->unit, {"/sec", "/s", "ps"});
    const bool bytes = quantity->unit.ends_with('B');
    strip(quantity->unit, {"bits", "bit", "b"});
    if (const auto factor = prefix_factor(quantity->unit, 1000)) {
      return whole(quantity->number * *factor * (bytes ? 8 : 1), text);
    }
  }
  return fail("'{:.64}' is not a rate; write it like 25Gbit or 100Mbps", text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto quantity = split(text)) {
    if (const auto factor = duration_factor(*quantity)) {
      return whole(quantity->number * *factor, text).map([](uint64_t count) { return Duration(count); });
    }
  }
  return fail("'{:.64}' is not a duration; write it with a unit, like 3us, 20ms or 5s", text);
}

Result<uint64_t> parse_slowdown(std::string_view text) {
  if (const auto quantity = split(text)) {
    const auto& [number, unit] = *quantity;
    if (number == 0 && unit.empty()) return 0;
    const long double factor = unit == "%" ? 1 + number / 100 : unit.empty() || unit == "x" ? number : 0;
    if (factor > 1.0005 && factor <= 1000) return std::llround(1000 * factor);
  }
  return fail(
      "'{:.64}' is not a slowdown; write a factor from 1.001 to 1000, such as 1.1, or a share, such as 10%",
      text);
}

std::string format_size(uint64_t bytes) { return in_largest_unit(bytes, kSizes); }
std::string format_rate(uint64_t bits_per_second) { return in_largest_unit(bits_per_second, kRates); }
std::string format_duration(Duration duration) { return in_largest_unit(duration.count(), kDurations); }

}  // namespace farfence
