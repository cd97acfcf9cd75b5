#include "host/daemon/processes/other_releases.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/release.h"
#include "host/daemon/processes/recorded_runs.h"
#include "host/state/state_dir.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

bool is_beyond_this_release(channel::Features needs) { return (needs & ~channel::kFeatures) != 0; }
bool is_before_this_release(channel::Features needs) { return (channel::kLeastFeatures & ~needs) != 0; }

// A file that is gone, or too short, reads as zeros.
template <typename Field>
Result<Field> read_field(const fs::path& path, size_t offset) {
  Field field{};
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file ? pread(file.get(), &field, sizeof field, static_cast<off_t>(offset)) < 0 : errno != ENOENT)
    return fail_errno("cannot read {}", path.string());
  return field;
}

// The living ones that are paged, and whose needs are so.
Result<std::vector<int>> processes_whose_needs(bool (*are_so)(channel::Features), const fs::path& state_dir) {
  std::vector<int> pids;
  for (const fs::path& path : StateDir::record_paths(state_dir)) {
    const auto needs = read_field<channel::Features>(path, offsetof(PartitionRecord, needs));
    FARFENCE_TRY(needs);
    if (!are_so(*needs)) continue;
    const auto client = read_field<ClientRecord>(path, offsetof(PartitionRecord, client));
    const auto evictor = client.and_then(Task::find_evictor);
    FARFENCE_TRY(evictor);
    if (*evictor) pids.push_back(client->pid);
  }
  std::ranges::sort(pids);
  return pids;
}

Result<> check_for_earlier_processes(const fs::path& state_dir) {
  const auto pids = processes_whose_needs(is_before_this_release, state_dir);
  FARFENCE_TRY(pids);
  if (pids->empty()) return {};
  return fail(
      "some processes, or those that forked them, were first paged before release {0}, and this one cannot "
      "open their pages; keep the daemon of {0} until you have restarted their runs: {1}",
      channel::kEarliestRelease, fmt::join(*pids, " "));
}

Result<std::optional<int>> process_with_later_needs(const fs::path& state_dir) {
  const auto paged = processes_whose_needs(is_beyond_this_release, state_dir);
  FARFENCE_TRY(paged);
  if (!paged->empty()) return paged->front();
  const auto runs = recorded_runs(state_dir);
  FARFENCE_TRY(runs);
  for (const auto& [file, record, holders] : *runs) {
    if (record && !holders.empty() && is_beyond_this_release(record->spec.needs)) return holders.front().pid;
  }
  return std::nullopt;
}

}  // namespace

Result<> check_for_other_releases(const fs::path& state_dir) {
  const fs::path host = state_dir / kHostRecordName;
  if (!fs::exists(host)) return {};
  const auto later = read_field<channel::Release>(host, offsetof(HostRecord, release));
  FARFENCE_TRY(later);
  const auto refuse = [&](const std::string& what, std::string_view remedy) {
    return fail("{} uses a feature that release {} lacks; start the daemon of release {} again, or {}", what,
                kRelease, later->view(), remedy);
  };
  const auto needs = read_field<channel::Features>(host, offsetof(HostRecord, needs));
  FARFENCE_TRY(needs);
  if (is_beyond_this_release(*needs))
    return refuse(state_dir.string(), "end its programs and remove that directory");
  const auto process = process_with_later_needs(state_dir);
  FARFENCE_TRY(process);
  if (*process) return refuse(fmt::format("process {}", **process), "end that process's run");
  return check_for_earlier_processes(state_dir);
}

void note_own_features(HostRecord& host) {
  host.needs |= channel::kLeastFeatures;
  host.kept_up &= channel::kFeatures;
  host.release = channel::Release::from(kRelease);
}

}  // namespace farfence::host
