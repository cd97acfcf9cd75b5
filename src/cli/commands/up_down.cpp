// up and down: a whole cluster on one machine.
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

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

// Leaves them pending, so that an interrupted command can clean up.
sigset_t block_interrupts() {
  sigset_t interrupts;
  sigemptyset(&interrupts);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&interrupts, signal);
  sigprocmask(SIG_BLOCK, &interrupts, nullptr);
  return interrupts;
}

Result<> start(LocalCluster& cluster, const Invocation& call, const sigset_t& interrupts,
               StartedNodes& started) {
  if (std::ranges::any_of(cluster.nodes, &LocalNode::is_host)) {
    FARFENCE_TRY(check_kernel());
    FARFENCE_TRY(check_userfaultfd());
  }
  FARFENCE_TRY(cluster.prepare());
  FARFENCE_TRY(cluster.save());
  return start_nodes(cluster, call.settings.flag("empty"), interrupts, started);
}

// Programs may have put pages on a new donor as soon as it listened. A new node that did not start, perhaps
// for a bad option, must not make every later `up` fail.
Result<> keep_what_started(LocalCluster& cluster, const LocalCluster& before, const StartedNodes& started) {
  cluster.settings = before.settings;
  std::erase_if(cluster.nodes, [&](const LocalNode& node) {
    return !started.contains(node.name) && std::ranges::count(before.nodes, node.name, &LocalNode::name) == 0;
  });
  return cluster.save();
}

// A cluster that did not come up leaves nothing new.
Result<> undo(LocalCluster& cluster, const std::optional<LocalCluster>& before, const StartedNodes& started,
              const std::vector<LocalNode>& without_stores) {
  const auto pids = std::views::values(started);
  FARFENCE_TRY(stop_processes({pids.begin(), pids.end()}));
  for (const LocalNode& donor : without_stores) cluster.discard_pages(donor);
  if (!before) {
    for (const LocalNode& node : cluster.nodes) fs::remove(cluster.log_path(node));
    fs::remove(cluster.record_path());
  }
  if (!cluster.is_down()) cluster.dismantle();
  return before ? before->save() : Result<>();
}

Result<int> up_in(const fs::path& dir, const Invocation& call) {
  const auto lock = LocalCluster::take_charge(dir);
  FARFENCE_TRY(lock);
  const sigset_t interrupts = block_interrupts();
  std::optional<LocalCluster> before;
  if (LocalCluster::exists(dir)) {
    auto loaded = LocalCluster::load(dir);
    FARFENCE_TRY(loaded);
    before = std::move(*loaded);
  }
  LocalCluster cluster = before.value_or(LocalCluster{.dir = fs::absolute(dir)});
  const auto unused = grow(cluster, call.given);
  if (!unused) return stop(kExitUsage, unused.error());
  for (const std::string& flag : *unused) {
    complain(flag + " differs from the cluster's setting, which stays; `farfence down` first to change it");
  }
  std::vector<LocalNode> without_stores;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(without_stores), [&](const LocalNode& node) {
    std::error_code unknown;
    return !node.is_host() && !fs::exists(cluster.store_of(node), unknown) && !unknown;
  });
  StartedNodes started;
  if (const Result<> outcome = start(cluster, call, interrupts, started); !outcome) {
    // The first failure is the one to report.
    const bool was_up = before && !before->is_down() && before->runtime_dir == cluster.runtime_dir;
    std::ignore = was_up ? keep_what_started(cluster, *before, started)
                         : undo(cluster, before, started, without_stores);
    return fail("{}", outcome.error());
  }
  const auto count = [&](std::string_view role) {
    return std::ranges::count_if(cluster.nodes,
                                 [&](const LocalNode& node) { return node.role == role && !node.forgotten; });
  };
  say(fmt::format("The cluster in {} is up: {} host(s), {} donor(s); started {}.", dir.string(),
                  count("host"), count("donor"), started.size()));
  return 0;
}

Result<int> up(const Invocation& call) {
  const fs::path dir = call.settings.get("dir");
  umask(022);  // Other users find the sockets through these directories. Secrets set their own modes.
  std::error_code error;
  const bool made = fs::create_directories(dir, error);
  if (error) return fail("cannot make {}: {}", dir.string(), error.message());
  auto status = up_in(dir, call);
  if (status != 0 && made) fs::remove(dir, error);
  return status;
}

Result<int> down(const Invocation& call) {
  const fs::path dir = call.settings.get("dir");
  const auto lock = LocalCluster::take_charge(dir);
  FARFENCE_TRY(lock);
  auto cluster = LocalCluster::load(dir);
  FARFENCE_TRY(cluster);
  block_interrupts();
  std::vector<pid_t> running;
  for (const LocalNode& node : cluster->nodes) {
    if (const auto pid = cluster->pid_of(node)) running.push_back(*pid);
  }
  FARFENCE_TRY(stop_processes(running));
  for (const LocalNode& node : cluster->nodes) cluster->discard_pages(node);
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
