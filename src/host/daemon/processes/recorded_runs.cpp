#include "host/daemon/processes/recorded_runs.h"

#include <algorithm>

#include "base/units.h"
#include "host/daemon/processes/memory_cgroups.h"

namespace farfence::host {
namespace {

Result<std::vector<ProcessId>> living_among(const std::vector<ProcessId>& processes) {
  std::vector<ProcessId> living;
  for (const ProcessId process : processes) {
    const auto task = Task::find(process);
    FARFENCE_TRY(task);
    if (*task) living.push_back(process);
  }
  return living;
}

}  // namespace

Result<std::vector<RecordedRun>> recorded_runs(const std::filesystem::path& state_dir) {
  auto files = RunFile::existing(state_dir);
  FARFENCE_TRY(files);
  std::vector<RecordedRun> runs;
  for (RunFile& file : *files) {
    auto holders = file.holders().and_then(living_among);
    FARFENCE_TRY(holders);
    const std::optional<RunRecord> record = file.read();
    runs.push_back({std::move(file), record, std::move(*holders)});
  }
  std::ranges::stable_partition(
      runs, [](const RecordedRun& run) { return run.record && run.record->has_standing; });
  return runs;
}

Result<> check_room_for_recorded_runs(const RunPlaces& places, const CacheOptions& options) {
  const auto cache = Cache::create(options);
  FARFENCE_TRY(cache);
  const auto recorded = recorded_runs(places.state_dir);
  FARFENCE_TRY(recorded);
  LossRecord no_losses;
  Runs runs(**cache, places, {}, options.standing, no_losses);
  std::vector<std::shared_ptr<Run>> reopened;
  for (const auto& [file, record, holders] : *recorded) {
    if (!record || (holders.empty() && !runs.is_tied(record->token) &&
                    !Task::find(record->founder).value_or(std::nullopt)))
      continue;
    reopened.push_back(runs.reopen(*record, std::nullopt));
    for (const ProcessId holder : holders) FARFENCE_TRY(runs.add_holder(*reopened.back(), holder));
    // These runs hold no pages, so one that has detached would seem a leftover.
    if (record->has_standing) FARFENCE_TRY(runs.add_holder(*reopened.back(), record->founder));
  }
  runs.finish_restoring();
  runs.tend();
  (*cache)->tick(clock_now());
  for (const auto& run : reopened) {
    const CacheRun::Holding holding = run->cache->holding();
    if (!holding.standing) continue;
    if (const Result<> fits =
            check_fits_cgroups({run->record.founder.pid, holding.reserved, holding.limit != kUnlimited}, {});
        !fits)
      return fail("'{}' is running, and {}", run->record.spec.name.view(), fits.error());
  }
  const std::vector<Shortfall> shortfalls = (*cache)->shortfalls();
  if (shortfalls.empty()) return {};
  return fail(
      "beside the reservations of running programs, '{}' would get only {} of its {}; end some, lower theirs "
      "with `farfence set`, or enlarge the cache",
      shortfalls.front().name, format_size(shortfalls.front().granted_bytes),
      format_size(shortfalls.front().promised_bytes));
}

}  // namespace farfence::host
