#include "base/names.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <memory>
#include <new>
#include <vector>

namespace farfence {
namespace {

constexpr std::string_view kBadBytes = "\xef\xbf\xbd";  // U+FFFD.

struct Character {
  std::string_view bytes;
  utf8proc_int32_t code = 0;  // Negative for a byte that is not UTF-8.

  [[nodiscard]] bool is_bad() const { return code < 0 || bytes == kBadBytes; }
  [[nodiscard]] bool is_space() const {
    constexpr utf8proc_int32_t kNextLine = 0x85;
    const utf8proc_category_t category = utf8proc_category(code);
    return (code >= '\t' && code <= '\r') || code == kNextLine || category == UTF8PROC_CATEGORY_ZS ||
           category == UTF8PROC_CATEGORY_ZL || category == UTF8PROC_CATEGORY_ZP;
  }
  [[nodiscard]] bool shows() const { return !is_space() && utf8proc_category(code) != UTF8PROC_CATEGORY_CF; }
};

const utf8proc_uint8_t* octets_of(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

std::vector<Character> characters_of(std::string_view text) {
  std::vector<Character> characters;
  while (!text.empty()) {
    utf8proc_int32_t code = -1;
    const auto size =
        std::max<utf8proc_ssize_t>(utf8proc_iterate(octets_of(text), std::ssize(text), &code), 1);
    characters.push_back({text.substr(0, size), code});
    text.remove_prefix(size);
  }
  return characters;
}

// Decoders differ in how many U+FFFD they make of several bad bytes.
std::string with_plain_spaces_and_valid(std::string_view text) {
  std::string valid;
  for (const Character& character : characters_of(text)) {
    if (!character.is_bad()) {
      valid += character.is_space() ? " " : character.bytes;
    } else if (!valid.ends_with(kBadBytes)) {
      valid += kBadBytes;
    }
  }
  return valid;
}

}  // namespace

std::string trimmed(std::string_view text) {
  std::vector<Character> visible = characters_of(text);
  std::erase_if(visible, std::not_fn(&Character::shows));
  return visible.empty() ? std::string()
                         : std::string(visible.front().bytes.begin(), visible.back().bytes.end());
}

std::string plain_name(std::string_view name) {
  // Each heartbeat has a failure domain, and nearly all are plain already.
  if (std::ranges::all_of(name, [](char c) { return absl::ascii_isgraph(c) && !absl::ascii_isupper(c); }))
    return std::string(name);
  const std::string valid = with_plain_spaces_and_valid(name);
  utf8proc_uint8_t* folded = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(octets_of(valid), std::ssize(valid), &folded,
                   static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_COMPAT |
                                                  UTF8PROC_CASEFOLD | UTF8PROC_IGNORE | UTF8PROC_LUMP));
  if (size < 0) throw std::bad_alloc();  // The text is valid.
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(folded, std::free);
  std::string plain(folded, folded + size);
  absl::RemoveExtraAsciiWhitespace(&plain);
  return plain;
}

}  // namespace farfence
