// A run's terms are judged when it opens, and again only when an operator changes them. An exec, a fork and a
// restart judge nothing. docs/architecture.md, "Runs", has the rules.
#pragma once

#include "host/daemon/bell.h"
#include "host/daemon/cache_change.h"
#include "host/daemon/processes/memory_cgroups.h"
#include "host/daemon/processes/processes.h"

namespace farfence::host {

struct Refused {
  channel::Refusal refusal;
  std::string reason;
};

// Safe for any thread. Calls block while a reservation is gathered.
class Admission {
 public:
  // `controller` is rung when the cache needs a tick.
  Admission(Runs& runs, Processes& processes, Reservations& room, MemoryCgroups& cgroups, Bell& controller,
            uint64_t user_reserve_bytes)
      : runs_(runs),
        processes_(processes),
        room_(room),
        cgroups_(cgroups),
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
    std::optional<channel::Class> run_class;
  };
  // On failure the run stays as it was.
  Result<> change(Run& run, const Change& change);
  // So does the host.
  Result<> change_cache(Cache& cache, const std::function<Result<Revision>()>& revise);

  // What the user may still reserve. `self` is the run whose reservation the new one replaces, if any.
  [[nodiscard]] uint64_t left_to(uint32_t user, const Run* self) const;

 private:
  using Verdict = tl::expected<void, Refused>;

  tl::expected<std::shared_ptr<Run>, Refused> found(const channel::Hello& hello, uint32_t user, int pid);
  tl::expected<std::shared_ptr<Run>, Refused> open(RunRecord record);
  Verdict complete(const std::shared_ptr<Run>& run);
  Result<> change_share(Run& run, const channel::RunSpec& spec);
  Result<> ask_for(Run& run, const channel::RunSpec& spec);
  // On failure it has what it had.
  Verdict reserve_room(const Run& run, const channel::RunSpec& spec);
  Result<> ask_for_room(const Run& run, const channel::RunSpec& spec);
  Result<> await_reservation(const Run& run, bool is_raised);
  // If the host and the run's cgroups have the memory for it.
  void displace_neighbours(const Run& run);

  [[nodiscard]] Result<> check_user(uint32_t user, uint64_t reserve_bytes, const Run* self) const;
  [[nodiscard]] Result<> check_cgroups(int pid, const channel::RunSpec& spec, uint64_t standing_bytes,
                                       const Run* self) const;
  [[nodiscard]] int chief_process(const Run& run) const;

  Runs& runs_;
  Processes& processes_;
  Reservations& room_;
  MemoryCgroups& cgroups_;
  Bell& controller_;
  const uint64_t user_reserve_bytes_;
  std::mutex revising_;
  std::mutex judging_;  // From a judgement until the cache counts what it allowed.
};

}  // namespace farfence::host
