#pragma once

#include <optional>
#include <thread>

#include "host/daemon/client.h"
#include "host/daemon/polling.h"
#include "host/daemon/runs.h"
#include "host/daemon/userfault.h"
#include "host/paging/partition.h"
#include "net/caller.h"

namespace farfence::host {

// Where the children of fork wait to be adopted. No call blocks.
class Nursery {
 public:
  virtual ~Nursery() = default;
  virtual Result<ChildRecord> expect_child() = 0;
  virtual void stop_expecting_child(uint64_t ticket) = 0;

  struct Birth {
    Inheritance inheritance;
    Fd userfaultfd;
    uint64_t arena_address = 0;
    std::shared_ptr<Run> run;
  };
  virtual void on_birth(Birth birth) = 0;
};

// What every process on the host is served with.
struct HostServices {
  Fleet& fleet;
  LinkScheduler& link;
  net::Caller& caller;
  PollingBudget& polling;
  Nursery& nursery;
};

// One process's partition, and the threads that drive it: one for the demand lane, and as many for bulk
// lanes as its traffic has needed. Only they ever make calls on its address space.
class ServedProcess final : private Surroundings {
 public:
  struct Origin {
    std::shared_ptr<Run> run;
    std::unique_ptr<Replicas> replicas;
    std::shared_ptr<Userfault> arena;
    ClientLink link;
    std::vector<ResidentRun> resident;
    uint64_t arena_address = 0;
    int pid = 0;  // Zero for a child that has not yet adopted its partition.
    bool taking_over = false;
  };

  // On failure the copies of a new process are released.
  static Result<std::shared_ptr<ServedProcess>> start(const HostServices& host, Origin origin);
  // Leaves the copies to the next daemon, unless the process was marked as ended.
  ~ServedProcess() override;

  // Once, when the process has shown its evictor.
  void set_process(int pid, Fd pidfd);
  void mark_ended() { ended_ = true; }
  void on_fleet_change() { wake_bulk_lane(); }

  [[nodiscard]] int pid() const { return pid_; }
  [[nodiscard]] const Origin& origin() const { return origin_; }
  [[nodiscard]] PartitionReport report() { return partition_->report(); }

 private:
  struct Worker {
    Bell bell;
    std::unique_ptr<net::CallerPort> port;
    std::optional<Lane> lane;
    std::thread thread;
  };
  static constexpr size_t kMostBulkLanes = 4;

  ServedProcess(const HostServices& host, Origin origin);
  Result<> open(Worker& worker, Traffic traffic);
  Result<> start_bulk_lane(size_t index);
  void run_demand_lane();
  void run_bulk_lane(size_t index);
  bool take_replies(Worker& worker, size_t most);
  void on_fork(Fd child);

  void wake_demand_lane() override { demand_.bell.ring(); }
  void wake_bulk_lane() override { first_bulk_.bell.ring(); }
  void ring_evictor() override;
  void wake_caller() override;
  void stop_process(std::string_view reason) override;
  Result<ChildRecord> expect_child() override { return host_.nursery.expect_child(); }
  void stop_expecting_child(uint64_t ticket) override { host_.nursery.stop_expecting_child(ticket); }

  const HostServices host_;
  Origin origin_;
  std::atomic<int> pid_;
  Fd pidfd_;  // Set before pid_.
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<bool> demand_finished_ = false;
  Worker demand_;
  Worker first_bulk_;
  // Each is started by the one before it, and only then rung by it.
  std::array<std::unique_ptr<Worker>, kMostBulkLanes - 1> more_bulk_;
  Membership membership_;
  std::optional<Partition> partition_;
};

}  // namespace farfence::host
