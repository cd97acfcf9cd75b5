#include "cli/local/cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "admin/operators.h"
#include "channel/attach.h"
#include "cli/local/process.h"
#include "crypto/key_file.h"
#include "donor/keeper.h"
#include "donor/store/migration.h"
#include "donor/store/store_file.h"
#include "host/state/second_names.h"
#include "host/state/state_dir.h"
#include "host/state/state_place.h"
#include "net/address.h"

namespace farfence {
// An IPv4 address is a number, and an IPv6 address two.
void to_json(admin::Json& json, Ip ip) {
  json = ip.is_v4() ? admin::Json(ip.v4()) : admin::Json{ip.high, ip.low};
}
void from_json(const admin::Json& json, Ip& ip) {
  ip = json.is_array() ? Ip(json.at(0), json.at(1)) : Ip(json.get<uint32_t>());
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, ip, port)
}  // namespace farfence

namespace farfence::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, role, address, flags, forgotten)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalCluster, runtime_dir, settings, nodes, made_key, made_admission_key)

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRuntimePrefix = "/dev/shm/farfence-";
constexpr std::string_view kHomeName = "home";  // In the runtime directory. It has the path of the last `up`.

// After a reboot, anyone could have taken the name.
bool is_our_runtime_dir(const fs::path& path) {
  struct stat status{};
  return path.string().starts_with(kRuntimePrefix) &&
         path.parent_path() == fs::path(kRuntimePrefix).parent_path() && lstat(path.c_str(), &status) == 0 &&
         S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

// The last flag counts, and daemons run in the root directory.
fs::path path_after(std::string_view flag, const std::vector<std::string>& words) {
  fs::path path;
  for (const std::string& word : words) {
    if (word.starts_with(flag)) path = fs::path("/") / word.substr(flag.size());
  }
  return path;
}

// The cluster's own goes whole, however damaged it is, also where it is kept beside the runtime directory.
void discard_state(const std::vector<std::string>& words, const fs::path& identity_dir,
                   const fs::path& runtime_dir) {
  const fs::path state_dir = path_after("--state-dir=", words);
  host::StateDir::discard(state_dir, identity_dir);
  const auto place = host::StatePlace::find(
      {.identity_dir = identity_dir, .state_dir = state_dir, .socket = path_after("--socket=", words)});
  if (place && state_dir.parent_path() == runtime_dir && is_our_runtime_dir(runtime_dir)) {
    const fs::path& own = place->link.empty() ? state_dir : place->safe;  // Not where a user's link leads.
    fs::remove_all(own);
    host::SecondNames(own).remove({});
  }
}

// The directory may have been moved since its path was noted. A running node knows where to.
fs::path home_of(const LocalCluster& cluster) {
  for (const LocalNode& node : cluster.nodes) {
    if (const auto pid = cluster.pid_of(node); pid && LocalCluster::load(directory_of(*pid)))
      return directory_of(*pid);
  }
  fs::path noted = cluster.dir;
  std::ifstream(cluster.runtime_dir / kHomeName) >> noted;
  return noted;
}

// A copy of a cluster's directory names the original's processes and stores.
Result<> check_not_a_copy(const fs::path& dir) {
  const auto cluster = LocalCluster::load_running(dir);
  if (!cluster) return {};
  const auto original = LocalCluster::load(home_of(*cluster));
  if (!original || original->runtime_dir != cluster->runtime_dir || fs::equivalent(original->dir, dir))
    return {};
  return fail(
      "{} is a copy of the cluster in {}; give that directory, or remove {} to start another cluster here",
      dir.string(), fs::canonical(original->dir).string(), cluster->record_path().string());
}

}  // namespace

Result<std::unique_ptr<LockFile>> LocalCluster::take_charge(const fs::path& dir) {
  auto lock = LockFile::take(dir / ".farfence.lock");
  struct stat record{};
  if (stat(LocalCluster{.dir = dir}.record_path().c_str(), &record) == 0 && record.st_uid != geteuid()) {
    return fail("the cluster in {} belongs to user {}: run this as that user", dir.string(), record.st_uid);
  }
  FARFENCE_TRY(check_not_a_copy(dir));
  return lock;
}

bool LocalCluster::exists(const fs::path& dir) { return fs::exists(LocalCluster{.dir = dir}.record_path()); }

Result<LocalCluster> LocalCluster::load(const fs::path& dir) {
  LocalCluster cluster{.dir = fs::absolute(dir)};
  std::ifstream file(cluster.record_path());
  if (!file && errno == ENOENT)
    return fail("there is no cluster in {0}; start one with `farfence up --dir {0}`", dir.string());
  if (!file) return fail_errno("cannot read {}", cluster.record_path().string());
  try {
    auto record = admin::Json::parse(file);
    record.emplace("made_admission_key", false);  // Records of 0.6.1 do not say.
    record.get_to(cluster);
  } catch (const admin::Json::exception& error) {
    return fail("{} is not a cluster's record: {}", cluster.record_path().string(), error.what());
  }
  return cluster;
}

Result<LocalCluster> LocalCluster::load_running(const fs::path& dir) {
  auto cluster = load(dir);
  if (cluster && cluster->is_down())
    return fail("the cluster in {0} is down; start it with `farfence up --dir {0}`", dir.string());
  return cluster;
}

Result<> LocalCluster::save() const {
  const fs::path draft = record_path().concat(".new");
  if (!(std::ofstream(draft) << admin::to_text(*this, 1) << std::endl))
    return fail_errno("cannot write {}", draft.string());
  fs::permissions(draft, fs::perms(0644));  // Any user may run programs on the cluster.
  fs::rename(draft, record_path());
  return {};
}

Result<> LocalCluster::prepare() {
  if (!is_our_runtime_dir(runtime_dir)) {
    std::string name = fmt::format("{}XXXXXX", kRuntimePrefix);
    if (mkdtemp(name.data()) == nullptr) return fail_errno("cannot make a directory in /dev/shm");
    runtime_dir = name;
    fs::permissions(runtime_dir, fs::perms(0755));
    if (fs::is_symlink(dir / "run")) fs::remove(dir / "run");
    std::error_code ignored;  // The link is a convenience, and the name may be the user's.
    fs::create_directory_symlink(runtime_dir, dir / "run", ignored);
  }
  if (!(std::ofstream(runtime_dir / kHomeName) << fs::canonical(dir) << std::endl))
    return fail_errno("cannot write in {}", runtime_dir.string());
  if (!fs::exists(operator_key_path())) {
    const auto line = admin::create_operator_key(operator_key_path());
    FARFENCE_TRY(line);
    if (!(std::ofstream(operators_path(), std::ios::app) << *line << std::endl))
      return fail_errno("cannot write {}", operators_path().string());
  }
  if (fs::exists(key_path())) return {};
  const bool lacks_admission_key = !fs::exists(admission_key_beside(key_path()));
  FARFENCE_TRY(ClusterKeyFile::create(key_path()));
  made_key = true;
  made_admission_key |= lacks_admission_key;
  return {};
}

void LocalCluster::dismantle() {
  for (const LocalNode& node : nodes) {
    const fs::path identity_dir = dir / (node.name + ".identity");
    // Without its key, a state would only keep the next daemon from starting.
    if (node.is_host()) discard_state(command_line(node), identity_dir, runtime_dir);
    fs::remove_all(identity_dir);
  }
  if (is_our_runtime_dir(runtime_dir)) fs::remove_all(runtime_dir);
  if (fs::is_symlink(dir / "run")) fs::remove(dir / "run");
  if (std::exchange(made_key, false)) fs::remove(key_path());
  if (std::exchange(made_admission_key, false)) fs::remove(admission_key_beside(key_path()));
  runtime_dir.clear();
  for (LocalNode& node : nodes) node.forgotten = false;
}

void LocalCluster::discard_pages(const LocalNode& node) const {
  if (!is_our_runtime_dir(runtime_dir)) return;  // Since the reboot, others may have taken its paths.
  const std::vector<std::string> words = command_line(node);
  if (node.is_host())
    return host::StateDir::discard(path_after("--state-dir=", words), path_after("--identity-dir=", words));
  const fs::path path = store_of(node);
  donor::Keeper(path, node.address).let_go();
  if (path == runtime_path(node, ".store")) fs::remove(path);  // However damaged it is.
  const Fd file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file && flock(file.get(), LOCK_EX | LOCK_NB) == 0 && fs::is_regular_file(path) &&
      donor::is_store_of(file, node.address)) {
    fs::remove(path);
    fs::remove(donor::migration_draft_of(path));
    fs::remove(donor::second_name_of(path));
  }
}

fs::path LocalCluster::store_of(const LocalNode& node) const {
  return path_after("--store=", command_line(node));
}

LocalNode* LocalCluster::node_at(Address address) {
  const auto node = std::ranges::find(nodes, address, &LocalNode::address);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<std::string> LocalCluster::command_line(const LocalNode& node) const {
  std::vector<std::string> words{node.role,
                                 "--config=/dev/null",
                                 "--name=" + node.name,
                                 "--key-file=" + key_path().string(),
                                 "--operators-file=" + operators_path().string(),
                                 "--listen=" + net::to_string(node.address)};
  if (node.is_host()) {
    words.push_back("--socket=" + runtime_path(node, ".sock").string());
    words.push_back("--state-dir=" + runtime_path(node, ".state").string());
  } else {
    words.push_back("--store=" + runtime_path(node, ".store").string());
  }
  words.push_back("--identity-dir=" + (dir / (node.name + ".identity")).string());
  words.insert(words.end(), node.flags.begin(), node.flags.end());
  for (const LocalNode& other : nodes) {
    if (!other.is_host() && !other.forgotten && &other != &node)
      words.push_back("--seeds=" + net::to_string(other.address));
  }
  return words;
}

std::optional<pid_t> LocalCluster::pid_of(const LocalNode& node) const {
  return is_down() ? std::nullopt : holder_of(runtime_path(node, ".lock"));
}

Options socket_options() {
  return {
      {"host", Type::count, "Which of the local cluster's hosts, counting from 0"},
      {"socket", Type::path,
       "The host daemon's socket (default: $FARFENCE_SOCKET, or /run/farfence/host.sock)"},
  };
}

Result<fs::path> chosen_socket(const Settings& settings) {
  if (!settings.has("dir")) {
    if (settings.has("host"))
      return settings.blame("host", "it chooses a host of a local cluster, so it needs --dir");
    const char* inherited = std::getenv("FARFENCE_SOCKET");
    return settings.get_or<std::string>("socket",
                                        inherited != nullptr ? inherited : channel::kDefaultSocketPath);
  }
  if (settings.has("socket")) return settings.blame("socket", "give either this or --dir");
  const auto cluster = LocalCluster::load_running(settings.get("dir"));
  FARFENCE_TRY(cluster);
  const std::string name = fmt::format("host{}", settings.get_or<uint64_t>("host", 0));
  const auto host = std::ranges::find(cluster->nodes, name, &LocalNode::name);
  if (host != cluster->nodes.end()) return cluster->runtime_path(*host, ".sock");
  return fail("there is no {}: the cluster has {} host(s), counted from 0", name,
              std::ranges::count_if(cluster->nodes, &LocalNode::is_host));
}

}  // namespace farfence::cli
