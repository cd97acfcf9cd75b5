#include "admin/operators.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "crypto/key_agreement.h"
#include "crypto/key_file.h"

namespace farfence::admin {
namespace {

constexpr std::string_view kPrefix = "x25519:";  // So that no private key passes for a public one.
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_public_key(std::string_view word) {
  return word.starts_with(kPrefix) && word.size() == kPrefix.size() + 2 * sizeof(CallerId) &&
         std::ranges::all_of(word.substr(kPrefix.size()), absl::ascii_isxdigit);
}

}  // namespace

bool is_query(const Json& request) {
  const Json& command = request.at("command");
  return command == "status" || command == "explain" || command == "local-memory" || command == "at-risk";
}

std::string public_key_text(const CallerId& key) {
  return fmt::format("{}{:02x}", kPrefix, fmt::join(key, ""));
}

Result<std::string> create_operator_key(const std::filesystem::path& path) {
  return create_key_file(path).map(public_key_of).map(public_key_text);
}

Result<std::set<std::string>> read_operators(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string text;
  for (std::string line; std::getline(file, line);) text += line + '\n';
  if (!file.eof() && errno != ENOENT) return fail_errno("cannot read {}", path.string());
  std::istringstream lines(
      absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}, {"\xC2\x85", "\n"}, {"\u2028", "\n"}}));
  std::set<std::string> keys;
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    std::string word;
    std::istringstream(absl::AsciiStrToLower(line)) >> word;
    if (word.empty() || word.starts_with('#')) continue;
    if (!is_public_key(word)) {
      return fail("{}:{}: expected a public key, as `farfence keygen --operator` prints it", path.string(),
                  number);
    }
    keys.insert(word);
  }
  return keys;
}

}  // namespace farfence::admin
