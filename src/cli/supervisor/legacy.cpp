#include "cli/supervisor/legacy.h"

#include <bit>

#include "admin/protocol.h"
#include "cli/settings/daemon_settings.h"

namespace farfence::cli {
namespace {

// The reader may be of another release, so the note grows only by new members.
using admin::Json;
using AddressWords = std::array<uint64_t, sizeof(Address) / sizeof(uint64_t)>;

Options inherited_options() { return fleet_options() + host_options(); }

Json note_of(const Legacy& legacy) {
  Json note{{"settings", Json::object()},
            {"addresses", Json::object()},
            {"changes", legacy.changes},
            {"keys", legacy.keys.keys},
            {"admitters", legacy.keys.trust.admitters},
            {"revoked", legacy.keys.trust.revoked},
            {"can_reread_keys", legacy.can_reread_keys},
            {"edits_are_on_trial", legacy.edits_are_on_trial}};
  for (const Option& option : inherited_options()) {
    if (!legacy.settings.has(option.name)) continue;
    note["settings"][std::string(option.name)] = {{"origin", legacy.settings.origin(option.name)},
                                                  {"texts", legacy.settings.texts(option.name)}};
  }
  for (const auto& [name, addresses] : legacy.settings.known_addresses) {
    for (const Address address : addresses)
      note["addresses"][name].push_back(std::bit_cast<AddressWords>(address));
  }
  return note;
}

Result<Settings> settings_in(const Json& note) {
  Settings settings;
  const Options options = inherited_options();
  for (const auto& [name, entry] : note.at("settings").items()) {
    const Option* const option = find_option(options, name);
    if (option == nullptr) continue;
    for (const Json& text : entry.at("texts"))
      FARFENCE_TRY(settings.add(*option, text.get<std::string>(), entry.at("origin")));
  }
  settings.fill_defaults(options);
  for (const auto& [name, addresses] : note.at("addresses").items()) {
    for (const Json& words : addresses)
      settings.known_addresses[name].push_back(std::bit_cast<Address>(words.get<AddressWords>()));
  }
  return settings;
}

}  // namespace

std::optional<Legacy> Legacy::at(const Post& post) {
  const std::vector<uint8_t> bytes = post.note();
  if (bytes.empty()) return std::nullopt;
  const Json note = Json::from_msgpack(bytes);
  auto settings = settings_in(note);
  if (!settings) return std::nullopt;
  Legacy legacy{.settings = std::move(*settings)};
  note.at("changes").get_to(legacy.changes);
  note.at("keys").get_to(legacy.keys.keys);
  note.at("admitters").get_to(legacy.keys.trust.admitters);
  note.at("revoked").get_to(legacy.keys.trust.revoked);
  note.at("can_reread_keys").get_to(legacy.can_reread_keys);
  note.at("edits_are_on_trial").get_to(legacy.edits_are_on_trial);
  return legacy;
}

Will::Will(const Post& post, Legacy own, std::optional<Legacy> proven)
    : post_(post), own_(std::move(own)), proven_(std::move(proven)) {
  if (proven_) proven_->edits_are_on_trial = true;
  publish();
}

void Will::amend(const std::function<void(Legacy&)>& change) {
  const std::lock_guard lock(mutex_);
  change(own_);
  publish();
}

void Will::note_serving() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(proven_, std::nullopt)) publish();
}

void Will::publish() {
  if (proven_ && proven_->settings.get("key-file") == own_.settings.get("key-file"))
    proven_->keys = own_.keys;
  post_.leave_note(Json::to_msgpack(note_of(proven_ ? *proven_ : own_)));
}

}  // namespace farfence::cli
