#include "host/daemon/processes/later_features.h"

#include <fcntl.h>

#include "base/release.h"
#include "host/daemon/processes/recorded_runs.h"
#include "host/state/state_dir.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

bool is_beyond_this_release(channel::Features needs) { return (needs & ~channel::kFeatures) != 0; }

// A file that is gone, or too short, reads as zeros.
template <typename Field>
Result<Field> read_field(const fs::path& path, size_t offset) {
  Field field{};
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file ? pread(file.get(), &field, sizeof field, static_cast<off_t>(offset)) < 0 : errno != ENOENT)
    return fail_errno("cannot read {}", path.string());
  return field;
}

Result<std::optional<int>> process_with_later_needs(const fs::path& state_dir) {
  for (const fs::path& path : StateDir::record_paths(state_dir)) {
    const auto needs = read_field<channel::Features>(path, offsetof(PartitionRecord, needs));
    FARFENCE_TRY(needs);
    if (!is_beyond_this_release(*needs)) continue;
    const auto client = read_field<ClientRecord>(path, offsetof(PartitionRecord, client));
    const auto evictor = client.and_then(Task::find_evictor);
    FARFENCE_TRY(evictor);
    if (*evictor) return client->pid;
  }
  const auto runs = recorded_runs(state_dir);
  FARFENCE_TRY(runs);
  for (const auto& [file, record, holders] : *runs) {
    if (record && !holders.empty() && is_beyond_this_release(record->spec.needs)) return holders.front().pid;
  }
  return std::nullopt;
}

}  // namespace

Result<> check_for_later_features(const fs::path& state_dir) {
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
  return {};
}

void note_own_features(HostRecord& host) {
  host.kept_up &= channel::kFeatures;
  host.release = channel::Release::from(kRelease);
}

}  // namespace farfence::host
