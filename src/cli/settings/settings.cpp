#include "cli/settings/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/names.h"
#include "base/text.h"
#include "base/units.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

constexpr uint64_t kMaxCount = 1'000'000;
constexpr uint64_t kLeastBareBytes = 256 << 10;

Result<bool> parse_flag(const std::string& text) {
  bool value = false;
  if (!absl::SimpleAtob(text, &value)) return fail("'{:.64}' is neither true nor false", text);
  return value;
}

Result<uint64_t> parse_count(const std::string& text) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(text, &value) || value > kMaxCount) {
    return fail("'{:.64}' is not a whole number from 0 to {}", text, kMaxCount);
  }
  return value;
}

// A bare number counts bytes, for scripts. One that is too small for any use was meant in another unit.
Result<uint64_t> parse_size_option(const std::string& text) {
  auto bytes = parse_size(text);
  if (bytes && *bytes != 0 && *bytes < kLeastBareBytes && std::ranges::none_of(text, absl::ascii_isalpha)) {
    return fail("'{0}' has no unit; write {0}M or {0}G", std::string(absl::StripAsciiWhitespace(text)));
  }
  return bytes;
}

Result<std::string> parse_name(const std::string& written) {
  std::string text = trimmed(written);
  if (plain_name(text).empty() || text.size() > Name::kCapacity || text.find('\0') != std::string::npos) {
    return fail("a name has 1 to {} bytes, none of them zero, and is not blank", Name::kCapacity);
  }
  return text;
}

Result<std::string> parse_path(const std::string& text) {
  if (text.empty() || text.find('\0') != std::string::npos) return fail("'{:.64}' is not a path", text);
  return text;
}

Result<std::string> parse_choice(const std::string& text, std::string_view choices) {
  const std::vector<std::string> words = absl::StrSplit(std::string(choices), '|');
  if (std::ranges::count(words, text) != 0) return text;
  return fail("'{:.64}' is neither {}", text, fmt::join(words, " nor "));
}

Result<WrittenReservation> parse_reservation(std::string text) {
  const size_t equals = text.rfind('=');
  if (equals == std::string::npos) return fail("'{:.64}' is not NAME=SIZE", text);
  const auto name = parse_name(text.substr(0, equals));
  FARFENCE_TRY(name);
  uint64_t copies = 0;
  if (const size_t colon = text.find(':', equals); colon != std::string::npos) {
    const std::string count(absl::StripAsciiWhitespace(text.substr(colon + 1)));
    if (count != "2" && count != "3")
      return fail("'{:.64}' must end in :2 or :3, the number of copies", text);
    copies = std::stoul(count);
    text.resize(colon);
  }
  const size_t at = std::min(text.find('@', equals), text.size());
  const size_t tilde = std::min(text.find('~', equals), at);
  const size_t plus = std::min(text.find('+', equals), tilde);
  const auto bytes = parse_size_option(text.substr(equals + 1, plus - equals - 1));
  FARFENCE_TRY(bytes);
  const auto room = parse_size_option(plus == tilde ? "0" : text.substr(plus + 1, tilde - plus - 1));
  FARFENCE_TRY(room);
  const auto slowdown = parse_slowdown(tilde == at ? "0" : text.substr(tilde + 1, at - tilde - 1));
  FARFENCE_TRY(slowdown);
  if (*bytes == 0) return fail("'{:.64}' reserves nothing; give it a size, or leave it out", text);
  return WrittenReservation{*name,  *bytes, at == text.size() ? "root" : trimmed(text.substr(at + 1)),
                            copies, *room,  *slowdown};
}

Result<Parsed> parse(const Option& option, const std::string& text) {
  switch (option.type) {
    case Type::flag:
      return parse_flag(text);
    case Type::text:
      return trimmed(text);
    case Type::name:
      return parse_name(text);
    case Type::path:
      return parse_path(text);
    case Type::count:
      return parse_count(text);
    case Type::size:
      return parse_size_option(text);
    case Type::rate:
      return parse_rate(text);
    case Type::duration:
      return parse_duration(text);
    case Type::slowdown:
      return parse_slowdown(text);
    case Type::address:
      return net::split_address(trimmed(text)).map([&](const auto& /*parts*/) { return trimmed(text); });
    case Type::choice:
      return parse_choice(plain_name(text), option.choices);
    case Type::reservation:
      return parse_reservation(text);
  }
  std::abort();
}

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items = absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  for (std::string& item : items) absl::StripAsciiWhitespace(&item);
  return items;
}

}  // namespace

Options operator+(Options first, const Options& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

const Option* find_option(const Options& options, std::string_view name) {
  const auto option = std::ranges::find(options, name, &Option::name);
  return option == options.end() ? nullptr : &*option;
}

Result<> Settings::add(const Option& option, std::string_view text, const std::string& origin) {
  // Sizes are never split, since "1,5G" would pass for two of them.
  const bool split = option.form == Form::list && option.type != Type::size;
  for (const std::string& item : split ? split_list(text) : std::vector{std::string(text)}) {
    auto value = parse(option, item);
    if (!value) return fail("{}: {}", origin, value.error());
    Entry& entry = entries_[std::string(option.name)];
    entry.origin = origin;
    entry.texts.push_back(item);
    entry.values.push_back(std::move(*value));
  }
  return {};
}

void Settings::fill_from(const Settings& other) {
  entries_.insert(other.entries_.begin(), other.entries_.end());
}

void Settings::fill_defaults(const Options& options) {
  for (const Option& option : options) {
    if (has(option.name) || option.fallback.empty()) continue;
    FARFENCE_CHECK(
        add(option, option.fallback, fmt::format("--{} (default {})", option.name, option.fallback))
            .has_value());
  }
}

Result<Address> Settings::resolve(std::string_view name) const {
  if (const auto known = known_addresses.find(get(name)); known != known_addresses.end())
    return known->second.front();
  const auto addresses = net::own_addresses_of(get(name));
  if (!addresses) return blame(name, addresses.error());
  return addresses->front();
}

std::vector<std::string> Settings::texts(std::string_view name) const {
  return has(name) ? entries_.find(name)->second.texts : std::vector<std::string>();
}

const std::string& Settings::origin(std::string_view name) const {
  FARFENCE_CHECK(has(name));
  return entries_.find(name)->second.origin;
}

tl::unexpected<std::string> Settings::blame(std::string_view name, const std::string& cause) const {
  return has(name) ? fail("{}: {}", origin(name), cause) : fail("--{}: {}", name, cause);
}

}  // namespace farfence::cli
