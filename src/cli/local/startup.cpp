#include "cli/local/startup.h"

#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "admin/client.h"
#include "base/units.h"
#include "cli/local/process.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

constexpr Duration kLongestStart = 60s;
// For one round of questions. Hundreds of hosts on one machine need longer, and asking again only slows them.
constexpr Duration kLeastPatience = 100ms;
// A node that was running already may be paused, cut off or dying. That is reported, and is no failure.
constexpr Duration kLongestSilence = 2s;
constexpr Duration kLongestSearchForDonors = 10s;

std::string last_line_of(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last = "its log is empty";
  for (std::string line; std::getline(file, line);) last = line;
  constexpr std::string_view kPrefix = "farfence: ";
  return last.starts_with(kPrefix) ? last.substr(kPrefix.size()) : last;
}

bool has_ended(pid_t child) { return waitpid(child, nullptr, WNOHANG) != 0; }

class Startup {
 public:
  Startup(const LocalCluster& cluster, admin::Client client, bool empty, const sigset_t& interrupts,
          StartedNodes& started)
      : cluster_(cluster),
        client_(std::move(client)),
        empty_(empty),
        interrupts_(interrupts),
        children_(started) {}

  // Donors go first, so that a host's first call reaches them.
  Result<> run() {
    FARFENCE_TRY(bring_up("donor"));
    return bring_up("host");
  }

  // After a failure. Others may be about to fail for the same cause, so each gets a moment to answer or end.
  void see_which_started() {
    for (const Instant deadline = clock_now() + kLongestSilence;; std::this_thread::sleep_for(10ms)) {
      std::erase_if(children_, [](const auto& child) { return has_ended(child.second); });
      std::vector<const LocalNode*> unheard;
      for (const LocalNode& node : cluster_.nodes) {
        if (children_.contains(node.name) && !answered_.contains(&node)) unheard.push_back(&node);
      }
      if (unheard.empty() || clock_now() >= deadline) return;
      unready_among(unheard, kLeastPatience);
    }
  }

 private:
  Result<> bring_up(std::string_view role) {
    std::vector<const LocalNode*> waiting;
    for (const LocalNode& node : cluster_.nodes) {
      if (node.role == role && !node.forgotten) waiting.push_back(&node);
    }
    const Instant start = clock_now();
    while (!waiting.empty()) {
      for (const LocalNode* node : waiting) FARFENCE_TRY(keep_running(*node));
      waiting = unready_among(waiting, std::max(kLeastPatience, (clock_now() - start) / 2));
      const timespec pause{.tv_nsec = Duration(waiting.empty() ? 0ms : 10ms).count()};
      if (sigtimedwait(&interrupts_, nullptr, &pause) > 0) return fail("interrupted");
      const Duration waited = clock_now() - start;
      std::erase_if(waiting, [&](auto* node) { return give_up_on(*node, waited); });
      const bool take_memory = role == "donor" && std::ranges::all_of(waiting, [&](auto* node) {
                                 return answered_.contains(node);
                               });
      if (waited > kLongestStart && !waiting.empty() && !take_memory) {
        return fail("{} is not ready after {}: {}", waiting.front()->name, format_duration(kLongestStart),
                    last_line_of(cluster_.log_path(*waiting.front())));
      }
    }
    return {};
  }

  Result<> keep_running(const LocalNode& node) {
    if (const auto child = children_.find(node.name); child != children_.end()) {
      if (!has_ended(child->second)) return {};
      children_.erase(child);
      return fail("{} did not start: {}", node.name, last_line_of(cluster_.log_path(node)));
    }
    if (cluster_.pid_of(node)) return {};
    if (empty_ && !node.is_host()) cluster_.discard_pages(node);
    const auto pid = spawn_daemon(cluster_.command_line(node), cluster_.dir,
                                  cluster_.runtime_path(node, ".lock"), cluster_.log_path(node));
    FARFENCE_TRY(pid);
    children_[node.name] = *pid;
    return {};
  }

  std::vector<const LocalNode*> unready_among(const std::vector<const LocalNode*>& nodes, Duration patience) {
    std::vector<Address> addresses(nodes.size());
    std::ranges::transform(nodes, addresses.begin(), &LocalNode::address);
    auto replies = client_.ask_all(addresses, {{"command", "status"}}, patience);
    std::vector<const LocalNode*> unready;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (replies[i] && is_a_strangers(*nodes[i], *replies[i])) replies[i] = fail("another process answers");
      if (replies[i]) answered_.insert(nodes[i]);
      if (replies[i] && !nodes[i]->is_host()) live_donors_.insert(net::to_string(nodes[i]->address));
      if (!replies[i] || !is_ready(*nodes[i], *replies[i])) unready.push_back(nodes[i]);
    }
    return unready;
  }

  // Another cluster may have the same key and addresses.
  [[nodiscard]] bool is_a_strangers(const LocalNode& node, const Json& status) const {
    const auto child = children_.find(node.name);
    return child != children_.end() && getsid(status.at("pid")) != child->second;
  }

  [[nodiscard]] bool is_ready(const LocalNode& node, const Json& status) const {
    if (node.is_host()) return sees_every_donor(status);
    return !children_.contains(node.name) || !status.value("taking_memory", false);
  }

  [[nodiscard]] bool sees_every_donor(const Json& host) const {
    std::set<std::string> seen;
    for (const Json& donor : host.at("donors")) {
      if (donor.at("state") != "down") seen.insert(donor.at("address"));
    }
    return std::ranges::includes(seen, live_donors_);
  }

  [[nodiscard]] bool give_up_on(const LocalNode& node, Duration waited) const {
    const bool answers = answered_.contains(&node);
    if (children_.contains(node.name) || waited < (answers ? kLongestSearchForDonors : kLongestSilence))
      return false;
    complain(
        fmt::format("{} is running, but does not {}", node.name, answers ? "reach every donor" : "answer"));
    return true;
  }

  const LocalCluster& cluster_;
  admin::Client client_;
  bool empty_;
  const sigset_t& interrupts_;
  StartedNodes& children_;
  std::set<const LocalNode*> answered_;
  std::set<std::string> live_donors_;
};

}  // namespace

Result<> start_nodes(const LocalCluster& cluster, bool empty, const sigset_t& interrupts,
                     StartedNodes& started) {
  const auto key = net::ClusterKeys::read(cluster.key_path());
  FARFENCE_TRY(key);
  auto client = admin::Client::create(*key, cluster.ip());
  FARFENCE_TRY(client);
  Startup startup(cluster, std::move(*client), empty, interrupts, started);
  return startup.run().or_else([&](const std::string& /*cause*/) { startup.see_which_started(); });
}

}  // namespace farfence::cli
