#include "cli/settings/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <fstream>

#include "cli/settings/daemon_settings.h"

namespace farfence::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 32 << 10;  // Also bounds the nesting, which the parser follows by recursion.

Result<toml::table> parse_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  if (!file || file.read(text.data(), std::ssize(text)).bad())
    return fail_errno("cannot read {}", path.string());
  text.resize(file.gcount());
  if (text.size() > kMaxFileBytes)
    return fail("{} is over {} KiB: it is no configuration file", path.string(), kMaxFileBytes >> 10);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {} (the file is TOML, in UTF-8; sizes, rates and addresses go in straight quotes)",
                path.string(), error.source().begin.line, error.description());
  }
}

std::string names_of(const Options& options) {
  std::string names;
  for (const Option& option : options) names += fmt::format("{}{}", names.empty() ? "" : ", ", option.name);
  return names;
}

class ConfigReader {
 public:
  explicit ConfigReader(fs::path path) : path_(std::move(path)) {}

  Result<Settings> read(const toml::table& table, const Options& options, std::string_view place) const {
    Settings settings;
    for (const auto& [key, node] : table) {
      std::string name(key.str());
      std::ranges::replace(name, '_', '-');
      const Option* option = find_option(options, name);
      if (option == nullptr) {
        return fail("{}: unknown key '{}' {}; the keys there are {}", where(node), key.str(), place,
                    names_of(options));
      }
      if (settings.has(name)) return fail("{}: {} is set twice", where(node), name);
      FARFENCE_TRY(add(settings, *option, node));
    }
    return settings;
  }

 private:
  [[nodiscard]] std::string where(const toml::node& node) const {
    return fmt::format("{}:{}", path_.string(), node.source().begin.line);
  }

  Result<> add(Settings& settings, const Option& option, const toml::node& node) const {
    if (!node.is_array() || option.form != Form::list) return add_one(settings, option, node);
    for (const toml::node& item : *node.as_array()) FARFENCE_TRY(add_one(settings, option, item));
    return {};
  }

  Result<> add_one(Settings& settings, const Option& option, const toml::node& node) const {
    const std::string origin = fmt::format("{}: {}", where(node), option.name);
    if (const auto* number = node.as_integer()) return settings.add(option, fmt::to_string(**number), origin);
    if (const auto* truth = node.as_boolean()) return settings.add(option, fmt::to_string(**truth), origin);
    if (!node.is_string()) {
      return fail("{}: expected {}", origin,
                  option.form == Form::list ? "a list of quoted values" : "one quoted value");
    }
    const std::string& text = **node.as_string();
    const bool is_path = option.type == Type::path && !text.empty();
    return settings.add(option, is_path ? (path_.parent_path() / text).string() : text, origin);
  }

  fs::path path_;
};

}  // namespace

Result<Settings> read_config_file(const fs::path& path, std::string_view section) {
  auto top = parse_file(path);
  FARFENCE_TRY(top);
  const ConfigReader reader(path);
  Settings chosen;
  for (const auto& [name, options] :
       {std::pair("host", host_options()), std::pair("donor", donor_options())}) {
    const toml::table* table = top->get_as<toml::table>(name);
    if (table == nullptr) continue;
    const auto settings = reader.read(*table, options + fleet_options(), fmt::format("in [{}]", name));
    FARFENCE_TRY(settings);
    if (section == name) chosen = *settings;
    top->erase(name);
  }
  const auto shared = reader.read(*top, fleet_options(), "outside [host] and [donor]");
  FARFENCE_TRY(shared);
  chosen.fill_from(*shared);
  return chosen;
}

}  // namespace farfence::cli
