#include "container/edits.h"

#include <linux/mempolicy.h>

#include <algorithm>

#include "cli/settings/run_options.h"
#include "client/preload/code_layout.h"
#include "client/preload/environment.h"
#include "container/places.h"

namespace farfence::container {
namespace {

using Words = std::vector<std::string>;

constexpr std::string_view kAnnotationPrefix = "farfence/";
constexpr cli::Option kContainersOption{
    "containers", cli::Type::text, "Which of a pod's to page", {}, cli::Form::list};
constexpr size_t kWordsToStart = 5;
constexpr size_t kShortIdBytes = 12;

std::string inside(std::string_view place) { return fmt::format("{}{}", kOwnFolder, place); }

// Go writes an empty list or map as null.
Json member_of(const Json& object, const char* key) {
  return object.is_object() ? object.value(key, Json()) : Json();
}

// The first that it has.
std::string annotation(const Json& config, std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    if (const Json value = member_of(member_of(config, "annotations"), key); value.is_string()) return value;
  }
  return {};
}

// These three read containerd's annotations, or else those of CRI-O and podman.

bool is_sandbox(const Json& config) {
  return annotation(config, {"io.kubernetes.cri.container-type", "io.kubernetes.cri-o.ContainerType"}) ==
         "sandbox";
}

std::string name_in_pod(const Json& config) {
  return annotation(config, {"io.kubernetes.cri.container-name", "io.kubernetes.container.name"});
}

std::string pod_of(const Json& config) {
  const std::string pod = annotation(config, {"io.kubernetes.cri.sandbox-name", "io.kubernetes.pod.name"});
  if (pod.empty()) return {};
  return annotation(config, {"io.kubernetes.cri.sandbox-namespace", "io.kubernetes.pod.namespace"}) + "/" +
         pod;
}

// The options that choose a daemon are not among them, since they would choose what is mounted.
Result<cli::Settings> settings_in(const Json& annotations) {
  const cli::Options options = cli::run_options() + cli::Options{kContainersOption};
  cli::Settings settings;
  for (const auto& [key, value] : annotations.items()) {
    if (!key.starts_with(kAnnotationPrefix)) continue;
    const cli::Option* option = find_option(options, std::string_view(key).substr(kAnnotationPrefix.size()));
    if (option == nullptr) {
      std::vector<std::string_view> names;
      std::ranges::transform(options, std::back_inserter(names), &cli::Option::name);
      return fail("there is no annotation {:.64}; {} may be followed by: {}", key, kAnnotationPrefix,
                  fmt::join(names, ", "));
    }
    FARFENCE_TRY(settings.add(*option, value.get<std::string>(), key));
  }
  settings.fill_defaults(options);
  return settings;
}

// An init, such as `--init` adds, is often static, and needs no paging.
size_t start_of_command(const Words& arguments) {
  constexpr auto kInits = std::to_array<std::string_view>(
      {"catatonit", "docker-init", "dumb-init", "init", "podman-init", "tini", "tini-static"});
  size_t start = 0;
  while (std::ranges::count(kInits, std::filesystem::path(arguments[start]).filename().native()) != 0) {
    const auto dashes =
        std::find(arguments.begin() + static_cast<std::ptrdiff_t>(start), arguments.end() - 1, "--");
    if (dashes == arguments.end() - 1) break;
    start = dashes - arguments.begin() + 1;
  }
  return start;
}

bool is_run_variable(const Json& entry) { return entry.get<std::string>().starts_with(client::kRunVariable); }
bool is_own_mount(const Json& mount) { return mount.value("destination", "").starts_with(kOwnFolder); }

void erase_from(Json& list, const auto& is_unwanted) {
  if (list.is_array()) std::erase_if(list.get_ref<Json::array_t&>(), is_unwanted);
}

void set_run(Json& process, const std::string& run) {
  erase_from(process["env"], is_run_variable);
  process["env"].push_back(run);
}

Json own_mount(const std::filesystem::path& source, std::string_view place) {
  return {{"type", "bind"},
          {"source", source},
          {"destination", inside(place)},
          {"options", {"bind", "ro", "nosuid", "nodev"}}};
}

// What Docker's default profile lacks: the test for a page's holders, and the layout for a static child.
// Looks also ask where pages are, with no nodes to move them to, and have the kernel copy them.
Json own_seccomp_rules(bool looks_ahead) {
  const auto allow = [](const char* call, const std::map<int, uint64_t>& arguments) {
    Json rule{{"names", {call}}, {"action", "SCMP_ACT_ALLOW"}};
    for (const auto& [index, value] : arguments)
      rule["args"].push_back({{"index", index}, {"value", value}, {"op", "SCMP_CMP_EQ"}});
    return rule;
  };
  Json rules{allow("mbind", {{2, MPOL_LOCAL}, {3, 0}, {5, MPOL_MF_MOVE | MPOL_MF_STRICT}}),
             allow("personality", {{0, client::kLayoutForStatic}})};
  if (looks_ahead) {
    rules.push_back(allow("move_pages", {{0, 0}, {3, 0}, {5, 0}}));
    rules.push_back(allow("process_vm_readv", {}));
  }
  return rules;
}

// Null if it has no profile.
Json* seccomp_rules_of(Json& config) {
  return member_of(member_of(config, "linux"), "seccomp").is_object()
             ? &config["linux"]["seccomp"]["syscalls"]
             : nullptr;
}

}  // namespace

// A pod's annotations reach all of its containers.
bool is_to_be_paged(const Json& config) {
  const Json annotations = member_of(config, "annotations");
  const auto is_ours = [](const auto& item) { return item.key().starts_with(kAnnotationPrefix); };
  if (const auto items = annotations.items();
      std::none_of(items.begin(), items.end(), is_ours) || is_sandbox(config))
    return false;
  const auto settings = settings_in(annotations);
  if (!settings || name_in_pod(config).empty()) return true;
  const Words chosen = settings->all("containers");
  return chosen.empty() || std::ranges::count(chosen, name_in_pod(config)) != 0;
}

Result<> add_paging(Json& config, const std::string& id, const Machine& machine) {
  const auto settings = settings_in(config.at("annotations"));
  FARFENCE_TRY(settings);
  Json& process = config.at("process");
  auto arguments = process.at("args").get<Words>();
  if (arguments.empty()) return fail("the container has no command");
  const auto command = arguments.begin() + static_cast<std::ptrdiff_t>(start_of_command(arguments));
  const auto spec = cli::spec_from(*settings, *command);
  FARFENCE_TRY(spec);
  const bool looks_ahead = spec->look_ahead != channel::LookAhead::absent;
  client::Invitation invitation;
  const std::filesystem::path socket = inside(kSocketsFolder) / machine.socket.filename();
  if (const auto failure = invitation.make(socket.c_str(), *spec)) return fail("{}", failure->reason.view());

  const std::string name = name_in_pod(config);
  const std::array<std::string, kWordsToStart> launcher{inside(kLauncher), std::string(kStart),
                                                        name.empty() ? id.substr(0, kShortIdBytes) : name,
                                                        pod_of(config), "--"};
  arguments.insert(command, launcher.begin(), launcher.end());
  process["args"] = arguments;
  set_run(process, client::encode_invitation(invitation).c_str());
  for (const std::string_view file : {kLauncher, looks_ahead ? kLookingPreload : kPreload})
    config["mounts"].push_back(own_mount(machine.prefix / file, file));
  if (looks_ahead) {
    const auto beside = std::filesystem::path(kLookingPreload).replace_filename(machine.zydis.filename());
    config["mounts"].push_back(own_mount(machine.zydis, beside.native()));
  }
  config["mounts"].push_back(own_mount(machine.socket.parent_path(), kSocketsFolder));
  if (Json* rules = seccomp_rules_of(config))
    std::ranges::copy(own_seccomp_rules(looks_ahead), std::back_inserter(*rules));
  return {};
}

void remove_paging(Json& config) {
  if (!run_of(config)) return;
  Json& arguments = config["process"]["args"];
  if (const auto launcher = std::find(arguments.begin(), arguments.end(), inside(kLauncher));
      arguments.end() - launcher >= static_cast<std::ptrdiff_t>(kWordsToStart))
    arguments.erase(launcher, launcher + kWordsToStart);
  erase_from(config["process"]["env"], is_run_variable);
  erase_from(config["mounts"], is_own_mount);
  if (Json* rules = seccomp_rules_of(config))
    erase_from(*rules, [own = own_seccomp_rules(/*looks_ahead=*/true)](const Json& rule) {
      return std::ranges::count(own, rule) != 0;
    });
}

std::optional<std::string> run_of(const Json& config) {
  const Json environment = member_of(member_of(config, "process"), "env");
  const auto run = std::find_if(environment.begin(), environment.end(), is_run_variable);
  if (run == environment.end() || std::ranges::none_of(member_of(config, "mounts"), is_own_mount))
    return std::nullopt;
  return run->get<std::string>();
}

std::vector<std::string> words_to_join() { return {inside(kLauncher), std::string(kJoin), "--"}; }

void join_run(Json& process, const std::string& run) {
  Words arguments = words_to_join();
  const auto given = process.at("args").get<Words>();
  if (given.empty() || given.front() != arguments.front()) {
    arguments.insert(arguments.end(), given.begin(), given.end());
    process["args"] = arguments;
  }
  set_run(process, run);
}

}  // namespace farfence::container
