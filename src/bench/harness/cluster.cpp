#include "bench/harness/cluster.h"

#include <nlohmann/json.hpp>

#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)), own_(options_.dir.empty() && options_.socket.empty()) {
  if (!own_) return;
  options_.dir = new_temporary_folder();
  try {
    start();
  } catch (...) {
    remove();
    throw;
  }
}

Cluster::~Cluster() {
  if (own_) remove();
}

void Cluster::remove() const noexcept {
  try {
    if (std::filesystem::exists(options_.dir) && !std::filesystem::is_empty(options_.dir)) {
      output_of(command("down"));
    }
    std::filesystem::remove_all(options_.dir);
  } catch (const std::exception& error) {
    show_progress(fmt::format("the cluster in {} is left behind: {}", options_.dir, error.what()));
  }
}

Command Cluster::command(const std::string& verb) const {
  const bool by_dir = !options_.dir.empty();
  return {sibling_program("farfence"), verb,
          by_dir ? "--dir=" + options_.dir : "--socket=" + options_.socket};
}

void Cluster::start() const {
  Command up = command("up") + Command{fmt::format("--donors={}", options_.donors),
                                       fmt::format("--donor-size={}", options_.donor_bytes),
                                       fmt::format("--cache={}", options_.cache_bytes),
                                       fmt::format("--latency={}ns", options_.latency.count()),
                                       fmt::format("--link={}bit", options_.link_bits_per_second)};
  if (!options_.fence) up.emplace_back("--no-fence");
  if (!options_.damping) up.emplace_back("--no-damping");
  output_of(up);
}

nlohmann::json Cluster::status() const {
  return nlohmann::json::parse(output_of(command("status") + Command{"--json"}, /*any_status=*/true));
}

std::vector<pid_t> Cluster::pids(const std::string& role) const {
  std::vector<pid_t> found;
  if (options_.dir.empty()) return found;
  const nlohmann::json nodes = status().at(role);
  for (const nlohmann::json& node : nodes) {
    if (node.at("state") != "down") found.push_back(node.at("pid"));
  }
  return found;
}

Command Cluster::run(const std::string& name, uint64_t reserve_bytes, uint64_t limit_bytes) const {
  Command words = command("run") + Command{"--name=" + name};
  if (!options_.dir.empty()) words.push_back(fmt::format("--host={}", options_.host));
  if (limit_bytes == 0) limit_bytes = reserve_bytes;
  if (reserve_bytes > 0) words.push_back(fmt::format("--reserve={}", reserve_bytes));
  if (limit_bytes > 0) words.push_back(fmt::format("--limit={}", limit_bytes));
  words.emplace_back("--");
  return words;
}

}  // namespace farfence::bench
