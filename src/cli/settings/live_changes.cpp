#include "cli/settings/live_changes.h"

#include <fstream>

#include "admin/protocol.h"
#include "base/durable_file.h"
#include "base/names.h"
#include "cli/settings/daemon_settings.h"

namespace farfence::cli {
namespace {

std::string key_of(const std::string& run) { return plain_name("reservation " + run); }

std::map<std::string, std::string> reservations_in(const Settings& settings) {
  std::map<std::string, std::string> by_key;
  const std::vector<std::string> texts = settings.texts("reservations");
  auto text = texts.begin();
  for (const auto& written : settings.all<WrittenReservation>("reservations"))
    by_key[key_of(written.name)] = *text++;
  return by_key;
}

std::map<std::string, std::string> texts_in(const Settings& settings) {
  auto texts = reservations_in(settings);
  if (settings.has("cache")) texts["cache"] = settings.texts("cache").back();
  return texts;
}

std::filesystem::path path_for(const Settings& settings) {
  return std::filesystem::path(settings.get("identity-dir")) / "changes.json";
}

Result<> add_to(Settings& settings, std::string_view name, const std::string& text,
                const std::string& origin) {
  return settings.add(*find_option(host_options(), name), text, origin);
}

}  // namespace

LiveChanges::LiveChanges(const Settings& configured, Changes saved)
    : configured_(configured),
      path_(path_for(configured)),
      texts_(texts_in(configured)),
      saved_(std::move(saved)) {
  for (const auto& [key, change] : saved_) {
    changes_[plain_name(key)] = change;
    texts_.try_emplace(plain_name(key));
  }
}

Result<LiveChanges> LiveChanges::read(const Settings& configured) {
  const std::filesystem::path path = path_for(configured);
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return LiveChanges(configured, {});
  try {
    return LiveChanges(configured, admin::Json::parse(std::ifstream(path)).get<Changes>());
  } catch (const std::exception& error) {
    return fail("cannot read {}: {}; remove it to go back to the configured cache", path.string(),
                error.what());
  }
}

void LiveChanges::drop_outdated() {
  std::erase_if(changes_, [&](const auto& change) {
    const auto& [from, to] = change.second;
    return from != texts_[change.first] || from == to;
  });
}

Result<> LiveChanges::add(const host::CacheChange& change, const Settings& written) {
  Texts latest = texts_in(written);
  const auto set = [&](const std::string& key, const std::string& text) {
    changes_[key] = {latest[key], text};
    if (text == texts_[key] && text == latest[key]) changes_.erase(key);
  };
  if (!change.cache.empty()) set("cache", change.cache);
  for (const std::string& run : change.unreserve) {
    const std::string key = key_of(run);
    if ((changes_.contains(key) ? changes_[key].second : texts_[key]).empty())
      return fail("there is no configured reservation named '{:.64}'", run);
    set(key, "");
  }
  Settings given;
  for (const std::string& text : change.reserve)
    FARFENCE_TRY(add_to(given, "reservations", text, "--reserve"));
  for (const auto& [key, text] : reservations_in(given)) set(key, text);
  return {};
}

void LiveChanges::clear() { changes_.clear(); }

Result<Settings> LiveChanges::settings() const {
  Settings settings = configured_;
  if (changes_.empty()) return settings;
  settings.erase("cache");
  settings.erase("reservations");
  for (const auto& [key, written] : texts_) {
    const std::string& text = changes_.contains(key) ? changes_.at(key).second : written;
    const std::string name = key == "cache" ? key : "reservations";
    FARFENCE_TRY(add_to(settings, name, text, changes_ == saved_ ? path_.string() + ": " + name : name));
  }
  return settings;
}

Result<> LiveChanges::save() {
  if (changes_ == saved_) return {};
  FARFENCE_TRY(save_durably(path_, admin::to_text(changes_, 1) + "\n"));
  saved_ = changes_;
  on_saved(saved_);
  return {};
}

}  // namespace farfence::cli
