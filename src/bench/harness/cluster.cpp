#include "bench/harness/cluster.h"

#include <nlohmann/json.hpp>

#include "bench/harness/census.h"
#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

std::string& farfence_program() {
  static std::string path = sibling_program("farfence");
  return path;
}

}  // namespace

void use_build(const std::filesystem::path& folder) {
  const std::filesystem::path root = std::filesystem::absolute(folder);
  for (const char* file : {"bin/farfence", "lib/libfarfence.so"}) {
    if (!std::filesystem::exists(root / file)) give_up("--build: {} has no {}", folder.native(), file);
  }
  farfence_program() = root / "bin/farfence";
  // Workloads link libfarfence, which must be of the same release as the preload.
  const char* const others = std::getenv("LD_LIBRARY_PATH");
  const std::string libraries =
      (root / "lib").native() + (others != nullptr ? fmt::format(":{}", others) : "");
  setenv("LD_LIBRARY_PATH", libraries.c_str(), 1);
}

void ClusterOptions::fit_donors(uint64_t far_bytes) {
  // Batch work may fill 90% of all donors but one. Placement is not quite even.
  constexpr double kFill = 0.86;
  if (donor_bytes != 0) return;
  const double share = 2.0 * static_cast<double>(far_bytes) / kFill / std::max(donors - 1, 1U);
  donor_bytes = static_cast<uint64_t>(share) + (8 * kExtentBytes);
}

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)), own_(options_.dir.empty() && options_.socket.empty()) {
  if (!own_) return;
  options_.fit_donors(kGiB);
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
  return {farfence_program(), verb, by_dir ? "--dir=" + options_.dir : "--socket=" + options_.socket};
}

void Cluster::start() const {
  Command up = command("up") + Command{fmt::format("--hosts={}", options_.hosts),
                                       fmt::format("--donors={}", options_.donors),
                                       fmt::format("--donor-size={}", options_.donor_bytes),
                                       fmt::format("--cache={}", options_.cache_bytes),
                                       fmt::format("--latency={}ns", options_.latency.count()),
                                       fmt::format("--link={}bit", options_.link_bits_per_second)};
  if (options_.two_classes) up.emplace_back("--two-classes");
  if (options_.unbacked) up.emplace_back("--unbacked");
  if (!options_.fence) up.emplace_back("--no-fence");
  if (!options_.damping) up.emplace_back("--no-damping");
  if (options_.keeps_cores_awake) up.emplace_back("--host-option=keep-cores-awake=true");
  if (!options_.donors_poll) up.emplace_back("--donor-option=polling-cores=0");
  output_of(up);
}

nlohmann::json Cluster::status() const {
  return nlohmann::json::parse(output_of(command("status") + Command{"--json"}, /*any_status=*/true));
}

std::vector<pid_t> Cluster::pids(const std::string& role) const {
  const Census census(*this);
  return role == "hosts" ? census.hosts : census.donors;
}

std::vector<pid_t> Cluster::daemons() const { return Census(*this).daemons(); }

void Cluster::give(const std::string& run, uint64_t bytes) const {
  output_of(command("set") +
            Command{run, fmt::format("--reserve={}", bytes), fmt::format("--limit={}", bytes)});
}

Command Cluster::run(const std::string& name, uint64_t reserve_bytes, uint64_t limit_bytes,
                     unsigned further_host) const {
  Command words = command("run") + Command{"--name=" + name, "--runtime-settings=off"} + options_.run_options;
  if (!options_.dir.empty()) words.push_back(fmt::format("--host={}", options_.host + further_host));
  if (limit_bytes == 0) limit_bytes = reserve_bytes;
  if (reserve_bytes > 0) words.push_back(fmt::format("--reserve={}", reserve_bytes));
  if (limit_bytes > 0) words.push_back(fmt::format("--limit={}", limit_bytes));
  words.emplace_back("--");
  return words;
}

DividedCluster::DividedCluster(const ClusterOptions& options)
    : Machines(Machines::divide()), Confinement(host), Cluster([&] {
        ClusterOptions crowded = options;
        // One that spun would keep another from its core.
        crowded.donors_poll = options.donors <= std::max<size_t>(donors.size(), 3);
        return crowded;
      }()) {
  confine_donors();
}

std::vector<pid_t> DividedCluster::confine_donors() const {
  std::vector<pid_t> processes = pids("donors");
  for (const pid_t donor : processes) confine_process(donor, donors);
  return processes;
}

}  // namespace farfence::bench
