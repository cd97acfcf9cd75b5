// One life of a host daemon: the shipped fleet, cache and partitions, on simulated threads.
#pragma once

#include <list>

#include "host/cache/cache.h"
#include "host/link/link_scheduler.h"
#include "host/paging/calls/inheritance.h"
#include "sim/model/process.h"
#include "sim/nodes/workers.h"

namespace farfence::sim {

class Service;

// What a host keeps when its daemon dies.
struct HostState {
  NodeId id = 0;
  std::string name;
  Mapping record_file;
  uint64_t incarnation = 0;
  Instant paused_until{};
  Duration slept{};   // Its clock leaves this out.
  Instant woke_at{};  // Or will wake.
  std::list<std::unique_ptr<Process>> processes;
};

class Daemon {
 public:
  struct Run {
    std::shared_ptr<channel::RunSpec> spec;
    std::unique_ptr<host::CacheRun> cache;
    host::RunTerms terms;
  };

  // Takes over the host's processes.
  Daemon(Stage& stage, HostState& host);
  ~Daemon();

  // False if its reservation is refused.
  bool attach(Process& process);
  void adopt(std::unique_ptr<Process> child, host::Inheritance inheritance);
  void on_exit(Process& process);

  // It stops dead after this many more calls on the kernel or the network.
  void doom(uint32_t calls) { calls_left_ = std::min(calls, calls_left_.value_or(calls)); }
  [[nodiscard]] bool is_doomed() const { return calls_left_.has_value(); }

  // By its machine's clock.
  [[nodiscard]] Instant now() const { return std::max(stage.now(), host.woke_at) - host.slept; }
  // Runs a step of one of its threads, unless it is paused or dead.
  Instant run_step(const std::function<Instant()>& step);
  // Where a thread calls out. Without a lock held, it may also be preempted there.
  void checkpoint(bool lock_held);

  Stage& stage;
  HostState& host;
  host::Fleet fleet;
  host::LinkScheduler link{25'000'000'000};
  Workers workers{*this};

  [[nodiscard]] const std::list<Service>& services() const { return services_; }
  [[nodiscard]] host::Cache& cache() const { return *cache_; }

 private:
  Run* open_run(const std::shared_ptr<channel::RunSpec>& spec);
  void resume(Process& process, Run& run, bool taking_over);
  Instant keep_fleet();
  Instant rebuild();

  std::unique_ptr<host::Cache> cache_;
  std::list<Run> runs_;
  Actor fleet_thread_;
  Port fleet_port_;
  uint64_t announced_revision_ = 0;
  Actor cache_thread_;
  Actor rebuilder_;
  bool restoring_ = !host.processes.empty();
  std::optional<uint32_t> calls_left_;
  int steps_under_way_ = 0;
  std::list<Service> services_;
};

// Ties one process to its partition, and that to the pools.
class Service final : private host::AddressSpace, private host::Surroundings, private host::FaultSource {
 public:
  Service(Daemon& daemon, Process& process, Daemon::Run& run, std::unique_ptr<host::Replicas> replicas,
          std::span<const host::ResidentRun> resident, bool taking_over);
  ~Service() override;

  void wake_for_upkeep() override { pooled_.wake_for_upkeep(); }
  void release_copies();
  [[nodiscard]] host::Partition& partition() const { return *partition_; }

  [[nodiscard]] Process& process() const { return process_; }
  [[nodiscard]] const Daemon::Run& run() const { return run_; }
  [[nodiscard]] const host::FrameAccount& frames() const { return *membership_.frames; }
  [[nodiscard]] host::PartitionReport report() const { return partition_->report(); }

 private:
  void leave_pools();
  void report_fork();
  void bequeath();

  host::Stripes read_faults(std::vector<host::Fault>& faults, host::Stripes signalled, Instant now) override;
  [[nodiscard]] uint64_t hint_mark() const override { return process_.channel().hints.claimed; }
  void set_watched(bool /*watched*/) override {}
  void signal_faults(const host::Pool& pool) override { pool_for_faults_ = &pool; }
  void signal_upkeep(const host::Pool& pool) override { pool_for_upkeep_ = &pool; }

  Installed install(PageRange pages, const std::byte* contents, bool writable) override;
  bool unprotect(PageRange pages) override;
  bool protect(PageRange pages) override { return process_.memory.protect(pages); }
  bool poison(Page page) override;
  void wake(PageRange pages) override;

  std::optional<std::vector<host::ResidentRun>> resident(PageRange pages) override;
  void wake_for_faults() override { pooled_.wake_for_faults(); }
  [[nodiscard]] Instant read_clock() const override { return daemon_.now(); }
  void ring_evictor() override;
  void wake_caller() override;
  void stop_process(std::string_view reason) override;
  Result<host::ChildRecord> expect_child() override;
  void stop_expecting_child(uint64_t /*ticket*/) override { pooled_.set_forking(false); }
  bool has_one_visitor() override { return pooled_.has_one_visitor(); }

  Daemon& daemon_;
  Process& process_;
  Daemon::Run& run_;
  host::PooledPartition pooled_{daemon_.workers.pools, run_.terms};
  const host::Pool* pool_for_faults_ = nullptr;
  const host::Pool* pool_for_upkeep_ = nullptr;
  std::unique_ptr<host::Replicas> replicas_;
  host::Membership membership_;
  std::unique_ptr<host::Partition> partition_;
};

}  // namespace farfence::sim
