// key: the steps of rotating the cluster key. Each changes one file, which the operator copies to the nodes.
#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/keys_behind.h"
#include "crypto/key_file.h"

namespace farfence::cli {
namespace {

using Keys = std::vector<Key>;

// The nodes with this file might reach no others than those that have its first key.
Result<> check_all_have(Fleet& fleet, const Key& key) {
  const Survey survey = fleet.survey(Freshness::recent);
  const std::string wanted = fingerprint_of(key);
  const auto behind = unready_nodes(survey, [&](const Node& node) {
    const Json& held = list_of(node, "cluster_keys");
    return std::find(held.begin(), held.end(), wanted) != held.end() ? std::nullopt
                                                                     : std::optional(node.name);
  });
  if (behind.empty()) return {};
  return fail("key {} has not reached {}; copy {} there first, or go on without them with --force", wanted,
              some_of(behind), fleet.key_file().string());
}

Result<Keys> with_new_key(Keys keys) {
  if (keys.size() > 1) return fail("there are two keys already; `farfence key` shows them");
  keys.push_back(random_value<Key>());
  return keys;
}

Result<Keys> rearranged(Keys keys, const Settings& settings, Fleet& fleet) {
  const std::string name = settings.get(settings.has("prefer") ? "prefer" : "remove");
  const auto chosen = std::ranges::find(keys, name, fingerprint_of);
  // What was typed may be a key itself, so it is not repeated.
  if (chosen == keys.end()) return fail("there is no key of that name; `farfence key` shows the names");
  std::iter_swap(keys.begin(), chosen);
  if (settings.has("remove")) keys.erase(keys.begin());
  if (keys.empty()) return fail("{} is the only key; add another first", name);
  if (!settings.flag("force")) FARFENCE_TRY(check_all_have(fleet, keys.front()));
  return keys;
}

Result<int> key(const Invocation& call) {
  const Settings& settings = call.settings;
  const int steps = int{settings.flag("add")} + int{settings.has("prefer")} + int{settings.has("remove")};
  if (steps > 1) return stop(kExitUsage, "give only one of --add, --prefer and --remove");
  auto fleet = Fleet::open(settings);
  FARFENCE_TRY(fleet);
  auto file = ClusterKeyFile::read(fleet->key_file());
  FARFENCE_TRY(file);
  if (steps == 1) {
    const auto keys =
        settings.flag("add") ? with_new_key(file->keys) : rearranged(file->keys, settings, *fleet);
    FARFENCE_TRY(keys);
    file->keys = *keys;
    FARFENCE_TRY(file->rewrite(fleet->key_file()));
  }
  for (const Key& one : file->keys)
    say(fmt::format("{} {}", fingerprint_of(one), one == file->keys.front() ? "preferred" : "accepted"));
  return 0;
}

}  // namespace

Command key_command() {
  const Options options{{"add", Type::flag, "Add a new key, which is accepted but not yet preferred"},
                        {"prefer", Type::text, "Prefer the key of this name, once every node has it"},
                        {"remove", Type::text, "Remove the key of this name, once every node has the other"},
                        {"force", Type::flag, "Even if some nodes are silent or behind"}};
  return {"key", "Name the keys in this machine's key-file, or take a step of rotating them",
          operator_options() + options, key};
}

}  // namespace farfence::cli
