// up and down: a whole cluster on one machine.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/fd.h"
#include "cli/commands/commands.h"
#include "cli/local/layout.h"
#include "cli/local/process.h"
#include "cli/local/startup.h"
#include "cli/machine.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

namespace fs = std::filesystem;

constexpr Option kDirOption{"dir", Type::path, "The cluster's directory", "", Form::required};

// Keeps other ups and downs out until it is closed. Only the cluster's owner gets it, since the record names
// processes to start and files to remove.
Result<Fd> take_charge(const fs::path& dir) {
  Fd lock(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) return fail_errno("cannot use {}", dir.string());
  struct stat record{};
  if (stat(LocalCluster{.dir = dir}.record_path().c_str(), &record) == 0 && record.st_uid != geteuid()) {
    return fail("the cluster in {} belongs to user {}: run this as that user", dir.string(), record.st_uid);
  }
  return lock;
}

// Leaves them pending, so that an interrupted command can clean up.
sigset_t block_interrupts() {
  sigset_t interrupts;
  sigemptyset(&interrupts);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&interrupts, signal);
  sigprocmask(SIG_BLOCK, &interrupts, nullptr);
  return interrupts;
}

Result<size_t> start(LocalCluster& cluster, const Invocation& call, const sigset_t& interrupts) {
  const auto unused = grow(cluster, call.given);
  FARFENCE_TRY(unused);
  for (const std::string& flag : *unused) {
    complain(flag + " differs from the cluster's setting, which stays; `farfence down` first to change it");
  }
  if (std::ranges::any_of(cluster.nodes, &LocalNode::is_host)) {
    FARFENCE_TRY(check_kernel());
    FARFENCE_TRY(check_userfaultfd());
  }
  FARFENCE_TRY(cluster.prepare());
  FARFENCE_TRY(cluster.save());
  return start_nodes(cluster, call.settings.flag("empty"), interrupts);
}

// A cluster that never came up leaves nothing. One that was up keeps its nodes' pages.
void undo(LocalCluster& cluster, const std::optional<LocalCluster>& before) {
  if (!before) {
    for (const LocalNode& node : cluster.nodes) fs::remove(cluster.log_path(node));
    fs::remove(cluster.record_path());
  }
  if (cluster.runtime_dir != (before ? before->runtime_dir : "")) cluster.dismantle();
  if (before) std::ignore = before->save();  // The first failure is the one to report.
}

Result<int> up_in(const fs::path& dir, const Invocation& call) {
  const auto lock = take_charge(dir);
  FARFENCE_TRY(lock);
  const sigset_t interrupts = block_interrupts();
  std::optional<LocalCluster> before;
  if (LocalCluster::exists(dir)) {
    auto loaded = LocalCluster::load(dir);
    FARFENCE_TRY(loaded);
    before = std::move(*loaded);
  }
  LocalCluster cluster = before.value_or(LocalCluster{.dir = fs::absolute(dir)});
  const auto started = start(cluster, call, interrupts);
  if (!started) undo(cluster, before);
  FARFENCE_TRY(started);
  const auto count = [&](std::string_view role) {
    return std::ranges::count_if(cluster.nodes,
                                 [&](const LocalNode& node) { return node.role == role && !node.forgotten; });
  };
  say(fmt::format("The cluster in {} is up: {} host(s), {} donor(s); started {}.", dir.string(),
                  count("host"), count("donor"), *started));
  return 0;
}

Result<int> up(const Invocation& call) {
  const fs::path dir = call.settings.get("dir");
  umask(022);  // Other users find the sockets through these directories. Secrets set their own modes.
  std::error_code error;
  const bool made = fs::create_directories(dir, error);
  if (error) return fail("cannot make {}: {}", dir.string(), error.message());
  auto status = up_in(dir, call);
  if (!status && made) fs::remove(dir, error);
  return status;
}

Result<int> down(const Invocation& call) {
  const fs::path dir = call.settings.get("dir");
  const auto lock = take_charge(dir);
  FARFENCE_TRY(lock);
  auto cluster = LocalCluster::load(dir);
  FARFENCE_TRY(cluster);
  block_interrupts();
  std::vector<pid_t> running;
  for (const LocalNode& node : cluster->nodes) {
    if (const auto pid = cluster->pid_of(node)) running.push_back(*pid);
  }
  FARFENCE_TRY(stop_processes(running));
  cluster->dismantle();
  FARFENCE_TRY(cluster->save());
  say(fmt::format("The cluster in {} is down; stopped {}.", dir.string(), running.size()));
  return 0;
}

}  // namespace

Command up_command() {
  const Option empty{"empty", Type::flag, "Start stopped donors without their pages, as after a reboot"};
  return {"up", "Start a cluster on this machine, or those of its nodes that are not running",
          Options{kDirOption} + layout_options() + Options{empty}, up};
}

Command down_command() { return {"down", "Stop a local cluster, and discard its pages", {kDirOption}, down}; }

}  // namespace farfence::cli
