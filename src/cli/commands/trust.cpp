// admit and trust: donors' keys, and the lines of the key file that say which of them count.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/keys_behind.h"
#include "crypto/key_file.h"

namespace farfence::cli {
namespace {

namespace fs = std::filesystem;

Result<Key> admission_key_for(const Settings& settings, const fs::path& key_file) {
  return read_key_file(settings.get_or<std::string>("admission-key", admission_key_beside(key_file)))
      .map_error([](const std::string& cause) {
        return cause +
               "; run this where the admission key is, or make one with `farfence keygen --admission`";
      });
}

Result<int> admit(const Invocation& call) {
  const Settings& settings = call.settings;
  const auto file = ClusterKeyFile::read(settings.get("key-file"));
  FARFENCE_TRY(file);
  const auto key = admission_key_for(settings, settings.get("key-file")).map(DonorKey::make);
  FARFENCE_TRY(key);
  if (const Result<> admitted = file->trust.check(key->certificate); !admitted)
    return fail("that donor would not be admitted: {}; see `farfence trust`", admitted.error());
  if (settings.get("FILE") == "-") {
    say(text_of(*key));
  } else {
    FARFENCE_TRY(create_donor_key_file(settings.get("FILE"), *key));
  }
  complain("the new donor's key is named " + fingerprint_of(key->certificate.donor));
  return 0;
}

std::optional<std::string> why_shut_out(const Node& node, const Trust& trust) {
  if (!node.status->contains("trust")) return "it has yet to be upgraded";
  if (node.role == "host") return std::nullopt;
  const std::string name = node.status->value("donor_key", "");
  if (name.empty()) return "it has no donor's key";
  if (trust.revoked.contains(name)) return "it runs with that key";
  if (const std::string admitter = node.status->at("admitted_by");
      !trust.admitters_names().contains(admitter))
    return "its key was admitted by " + admitter;
  return std::nullopt;
}

Result<> check_none_is_shut_out(Fleet& fleet, const Trust& trust) {
  const Survey survey = fleet.survey(Freshness::recent);
  const auto behind = unready_nodes(survey, [&](const Node& node) {
    const auto cause = why_shut_out(node, trust);
    return cause ? fmt::format("{} ({})", node.name, *cause) : cause;
  });
  if (behind.empty()) return {};
  return fail("that might shut out {}; mend or forget those first, or go on without them with --force",
              some_of(behind));
}

Result<Trust> changed(Trust trust, const Settings& settings, const Fleet& fleet) {
  if (settings.flag("add")) {
    const auto key = admission_key_for(settings, fleet.key_file());
    FARFENCE_TRY(key);
    trust.admitters.insert(signer_of(*key));
    return trust;
  }
  if (trust.takes_any_donor()) return fail("this fleet takes any donor; see `farfence trust --add`");
  const std::string name = absl::AsciiStrToLower(
      absl::StripAsciiWhitespace(settings.get(settings.has("revoke") ? "revoke" : "remove")));
  if (settings.has("revoke")) {
    if (name.size() != fingerprint_of({}).size() || !std::ranges::all_of(name, absl::ascii_isxdigit))
      return fail("give the name of the donor's key, as `farfence admit` or the donor's log has it");
    trust.revoked.insert(name);
  } else if (std::erase_if(trust.admitters, [&](const Key& key) { return fingerprint_of(key) == name; }) ==
             0) {
    return fail("there is no admission key of that name; `farfence trust` shows the names");
  }
  if (trust.takes_any_donor()) return fail("{} is the only admission key; add another first", name);
  return trust;
}

Result<int> change_trust(const Invocation& call) {
  const Settings& settings = call.settings;
  const int steps = int{settings.flag("add")} + int{settings.has("remove")} + int{settings.has("revoke")};
  if (steps > 1) return stop(kExitUsage, "give only one of --add, --remove and --revoke");
  auto fleet = Fleet::open(settings);
  FARFENCE_TRY(fleet);
  auto file = ClusterKeyFile::read(fleet->key_file());
  FARFENCE_TRY(file);
  if (steps == 1) {
    const auto next = changed(file->trust, settings, *fleet);
    FARFENCE_TRY(next);
    const bool only_widens = settings.flag("add") && !file->trust.takes_any_donor();
    if (!only_widens && !settings.flag("force")) FARFENCE_TRY(check_none_is_shut_out(*fleet, *next));
    file->trust = *next;
    FARFENCE_TRY(file->rewrite(fleet->key_file()));
  }
  if (file->trust.takes_any_donor()) say("Whoever has the cluster key can act as a donor.");
  for (const std::string& name : file->trust.admitters_names()) say(name + " admits donors");
  for (const std::string& name : file->trust.revoked) say(name + " is revoked");
  return 0;
}

}  // namespace

Command admit_command() {
  const Option file{"FILE", Type::path, "Where to write it, or - for standard output", "", Form::operand};
  return {"admit", "Make the key of a new donor", Options{file, kConfigOption} + fleet_options(), admit};
}

Command trust_command() {
  const Options options{{"add", Type::flag, "Take the donors that the admission-key has admitted"},
                        {"remove", Type::text, "No longer take those of the admission key of this name"},
                        {"revoke", Type::text, "No longer take the donor's key of this name"},
                        {"force", Type::flag, "Even if that might shut some nodes out"}};
  return {"trust", "Show or change which donors this machine's key-file admits", operator_options() + options,
          change_trust};
}

}  // namespace farfence::cli
