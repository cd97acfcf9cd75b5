#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <map>

#include "host/daemon/premade.h"
#include "host/daemon/processes/heir.h"
#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/recorded_runs.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/processes/tender.h"
#include "host/paging/partition/leftovers.h"
#include "host/state/state_dir.h"

namespace farfence::host {

// Keeps the processes, starts and ends their partitions, and takes them over. Safe for any thread.
// Starting and ending a partition can take milliseconds, so neither is done under the lock.
class ProcessTable final : public Processes, private Nursery {
 public:
  ProcessTable(const StateDir& state, Runs& runs, Fleet& fleet, LinkScheduler& link, PoolThreads& threads);
  ~ProcessTable() override;

  // Takes over the runs and processes that the last daemon served, and tells of each process just before it
  // runs again, from any thread. It fails only for what would keep it from serving any. A process that is
  // stuck is listed from then on, and served once it can be. Faults are served long before it returns.
  Result<> restore(std::vector<RecordedRun> recorded,
                   const std::function<void(int pid, const std::shared_ptr<Run>&)>& before_taking_over);

  Result<> hold_run(int pid, std::shared_ptr<Run> run) override;
  [[nodiscard]] bool has_ended(const Run& run) const override;
  Result<> mend_state() override { return state_.mend(); }
  [[nodiscard]] std::vector<int> pids_of(const Run& run) const override;
  Result<std::shared_ptr<ServedProcess>> start_new(std::shared_ptr<Run> run, Fd userfaultfd, ClientLink link,
                                                   uint64_t arena_address, int pid) override;
  std::shared_ptr<ServedProcess> claim_child(uint64_t ticket) override;
  std::unique_ptr<Heir> find_heir(uint64_t ticket) const override;
  void welcome(Heir& heir) override { on_birth(std::move(heir.birth)); }
  Result<> enrol(const std::shared_ptr<ServedProcess>& process, int pid, Task evictor,
                 const channel::Ready& ready) override;
  Result<ClientLink> new_link() override { return links_.take(); }
  void premake() override;
  [[nodiscard]] std::vector<std::shared_ptr<ServedProcess>> list() const override;
  void look_at_each(absl::FunctionRef<void(ServedProcess&)> look) override;
  [[nodiscard]] const Runs& runs() const override { return runs_; }
  [[nodiscard]] Census census() const override;
  [[nodiscard]] std::vector<std::shared_ptr<ServedProcess>> newborn() const override;

  // Starts children and ends partitions, until `meanwhile` returns.
  void tend(const std::function<void()>& meanwhile);
  // Before the daemon ends, and while it still tends. Lets no further fork begin, and gives those under way a
  // second to return. A child that it left half made would need a second snapshot.
  void finish_forks();
  [[nodiscard]] bool has_ends_to_tend() const override;

  void on_fleet_change();

 private:
  struct Child {
    std::optional<Birth> birth;
    std::shared_ptr<ServedProcess> process;
    const Run* run = nullptr;  // From its birth on, as is the tender.
    Tender* tender = nullptr;
  };
  // What ends when a pidfd becomes readable.
  struct Watched {
    Fd pidfd;
    std::shared_ptr<Run> run;  // Which `holder` holds.
    ProcessId holder;
    std::shared_ptr<ServedProcess> process;
  };
  struct Survivor {
    RecordFile record;
    Task evictor;
    std::shared_ptr<Run> run;
    std::shared_ptr<ServedProcess> process;  // Once it is taken over, unless it is given up.
    Leftovers leftovers;
    std::shared_future<bool> is_served;  // False if it never is. Not ready while it is stuck.
    std::string obstacle;                // Why this daemon cannot serve it at all.

    [[nodiscard]] const PartitionRecord& partition() const { return *record.mapping.as<PartitionRecord>(); }
  };

  Result<ChildRecord> expect_child() override;
  void stop_expecting_child(uint64_t ticket) override;
  void on_birth(Birth birth) override;
  [[nodiscard]] bool is_stopping() const override { return stopping_; }

  Result<std::unique_ptr<Replicas>> new_replicas() const;
  Result<std::vector<Survivor>> find_survivors(std::vector<RecordFile>& ended);
  Result<> reopen_runs(std::vector<RecordedRun> recorded, std::span<Survivor> survivors);
  Result<> take_over(std::span<Survivor> survivors,
                     const std::function<void(int pid, const std::shared_ptr<Run>&)>& before_taking_over);
  Result<> take_over(Survivor& survivor, const std::function<void()>& before_joining);
  void serve_again(std::span<Survivor> survivors) const;
  static void rebuild(std::span<const Survivor> survivors);
  void bury(Replicas& replicas) const;
  Result<> hold_run(Task process, std::shared_ptr<Run> run);
  Result<> watch(Watched watched);
  [[nodiscard]] std::vector<std::shared_ptr<ServedProcess>> living() const;  // Needs the lock.
  void on_ended(int pidfd);
  void end(ServedProcess& process) const;
  Tender& tender_of(const Run& run) { return run.terms.latency_class ? services_tender_ : batch_tender_; }
  void tend_birth(uint64_t ticket);
  void drop_child(uint64_t ticket);
  Result<std::shared_ptr<ServedProcess>> start_child(Birth birth);

  const StateDir& state_;
  Runs& runs_;
  UnservedArenas unserved_;
  HostServices services_;
  Premade<ClientLink> links_{[this] { return ClientLink::create(state_.channel_name()); }};
  Premade<std::unique_ptr<Replicas>> replicas_{[this] { return new_replicas(); }};
  // One chore can take long, and batch work makes most of them.
  Tender services_tender_;
  Tender batch_tender_;
  std::atomic<bool> restoring_ = true;
  std::atomic<bool> stopping_ = false;
  std::atomic<size_t> forks_under_way_ = 0;

  std::mutex looking_;
  mutable std::mutex mutex_;
  std::condition_variable child_started_;
  std::map<uint64_t, Child> children_;  // By ticket.
  // Started, and not enrolled. Whoever has claimed one owns it.
  std::vector<std::weak_ptr<ServedProcess>> newborn_;
  std::map<int, Watched> watched_;  // By descriptor.
  EndedCounts ended_counts_;
  std::jthread evictor_search_;  // Reading another process's /proc can block.
};

}  // namespace farfence::host
