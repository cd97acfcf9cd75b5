// The runs that an earlier daemon recorded: for the next one, and for a check of its settings.
#pragma once

#include "host/daemon/processes/client.h"
#include "host/daemon/processes/runs.h"

namespace farfence::host {

struct RecordedRun {
  RunFile file;
  std::optional<RunRecord> record;
  std::vector<ProcessId> holders;  // Those that live.
};

// In the order in which Runs::reopen wants them. Changes nothing.
Result<std::vector<RecordedRun>> recorded_runs(const std::filesystem::path& state_dir);

// Fails if such a cache has no room for all the reservations, configured and running. Changes nothing.
Result<> check_room_for_recorded_runs(const RunPlaces& places, const CacheOptions& options);

}  // namespace farfence::host
