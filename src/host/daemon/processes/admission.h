// A run's terms are judged when it opens, and again only when an operator changes them. An exec, a fork and a
// restart judge nothing. docs/architecture.md, "Runs", has the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include "host/daemon/bell.h"
#include "host/daemon/cache_change.h"
#include "host/daemon/processes/memory_cgroups.h"
#include "host/daemon/processes/runs.h"

namespace farfence::host {

struct Refused {
  channel::Refusal refusal;
  std::string reason;
};

// Safe for any thread. Calls block while a reservation is gathered.
class Admission {
 public:
  // As MemoryCgroups::await_room.
  using AwaitCgroups = std::function<Result<>(const MemoryCgroups::Tenant&)>;
  // As MemoryCgroups::check.
  using CheckCgroups = std::function<Result<>(const MemoryCgroups::Proposal&)>;

  // `controller` is rung when the cache needs a tick.
  Admission(
      Runs& runs, RunProcesses& processes, Reservations& room, Bell& controller, uint64_t user_reserve_bytes,
      AwaitCgroups await_cgroups = [](const MemoryCgroups::Tenant&) { return Result<>(); },
      CheckCgroups check_cgroups = [](const MemoryCgroups::Proposal&) { return Result<>(); })
      : runs_(runs),
        processes_(processes),
        room_(room),
        await_cgroups_(std::move(await_cgroups)),
        check_cgroups_(std::move(check_cgroups)),
        controller_(controller),
        user_reserve_bytes_(user_reserve_bytes) {}

  // The admitted run with the greeting's token. If there is none, the process founds it.
  tl::expected<std::shared_ptr<Run>, Refused> join(const channel::Hello& hello, uint32_t user, int pid);

  struct Change {
    std::optional<uint64_t> reserve_bytes;
    std::optional<uint64_t> reserve_room_bytes;
    std::optional<uint64_t> limit_bytes;
    std::optional<uint64_t> headroom_bytes;
    std::optional<uint64_t> paging_bits_per_second;
    std::optional<uint32_t> slowdown_thousandths;
    std::optional<channel::Class> run_class;
    std::optional<bool> looks_ahead;
  };
  // On failure the run stays as it was.
  Result<> change(Run& run, const Change& change);
  // So does the host. On success it tells of each run that has less than it asked for, or more than is
  // configured.
  using Remarks = std::vector<std::string>;
  Result<Remarks> change_cache(Cache& cache, const std::function<Result<Revision>()>& revise);
  // Gives each run what it asked for itself, if no configured reservation stands in for that any longer.
  Remarks restore_own_terms();

  // What the user may still reserve. `self` is the run whose reservation the new one replaces, if any.
  [[nodiscard]] uint64_t left_to(uint32_t user, const Run* self) const;

 private:
  using Verdict = tl::expected<void, Refused>;

  tl::expected<std::shared_ptr<Run>, Refused> found(RunRecord record, int pid);
  void await_ends(absl::FunctionRef<bool()> is_content) const;
  tl::expected<std::shared_ptr<Run>, Refused> open(RunRecord record);
  tl::expected<std::shared_ptr<Run>, Refused> open_with(RunRecord record, uint64_t configured_bytes);
  Verdict complete(const std::shared_ptr<Run>& run);
  // Under the run's turn.
  Result<> amend(Run& run, const Change& change);
  Result<> change_share(Run& run, const channel::RunSpec& spec);
  void restore_own_terms(Run& run, Remarks& remarks);
  Result<> revise_cache(Cache& cache, const Revision& revision);
  Result<> ask_for(Run& run, const channel::RunSpec& spec);
  // On failure it has what it had.
  Verdict reserve_room(Run& run, const channel::RunSpec& spec);
  Result<> ask_for_room(Run& run, const channel::RunSpec& spec);
  void keep_recorded_room(Run& run);
  Result<> await_reservation(const Run& run, bool is_raised);
  // If the host and the run's cgroups have the memory for it.
  void displace_neighbours(const Run& run);

  // What a run is to have of the cache.
  struct Share {
    uint32_t user = 0;
    int pid = 0;  // Whose cgroups must hold it.
    channel::RunSpec spec;
    uint64_t configured_bytes = 0;     // In place of the spec's reservation.
    const Run* run = nullptr;          // Null if it is new.
    const Run* predecessor = nullptr;  // Which is to hand the configured reservation over.
  };
  // For `run`, `set` and `set-host`. With the last, the configured reservations would be `revised`.
  [[nodiscard]] Verdict check(const Share& share, const Runs::Configured* revised = nullptr) const;
  [[nodiscard]] uint64_t reserved_after(const Runs::Configured& revised,
                                        const std::shared_ptr<Run>& run) const;
  [[nodiscard]] int chief_process(const Run& run) const;

  Runs& runs_;
  RunProcesses& processes_;
  Reservations& room_;
  const AwaitCgroups await_cgroups_;
  const CheckCgroups check_cgroups_;
  Bell& controller_;
  const uint64_t user_reserve_bytes_;
  std::mutex revising_;
  std::mutex judging_;  // From a judgement until the cache counts what it allowed.
};

}  // namespace farfence::host
