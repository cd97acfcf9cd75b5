#pragma once

#include <optional>

#include "host/daemon/lanes/bulk_lanes.h"
#include "host/daemon/lanes/demand_lanes.h"
#include "host/daemon/processes/client.h"
#include "host/daemon/processes/runs.h"
#include "host/daemon/processes/strays.h"

namespace farfence::host {

// Where the children of fork wait to be adopted. No call blocks.
class Nursery {
 public:
  virtual ~Nursery() = default;
  virtual Result<ChildRecord> expect_child() = 0;
  virtual void stop_expecting_child(uint64_t ticket) = 0;
  [[nodiscard]] virtual bool has_ends_to_tend() const = 0;

  struct Birth {
    Inheritance inheritance;
    std::shared_ptr<Userfault> arena;
    std::shared_ptr<Run> run;
  };
  virtual void on_birth(Birth birth) = 0;
};

// What every process on the host is served with.
struct HostServices {
  Fleet& fleet;
  LinkScheduler& link;
  net::Caller& caller;
  CoreBudget polling;
  Nursery& nursery;
  Strays& strays;
};

// One process's partition, and the threads that drive it. Only they ever make calls on its address space.
class ServedProcess final : private Surroundings {
 public:
  struct Origin {
    std::shared_ptr<Run> run;
    std::unique_ptr<Replicas> replicas;
    std::shared_ptr<Userfault> arena;
    ClientLink link;
    std::vector<ResidentRun> resident;
    int pid = 0;  // Zero for a child that has not yet adopted its partition.
    bool taking_over = false;
  };

  // On failure the copies of a new process are released.
  static Result<std::shared_ptr<ServedProcess>> start(HostServices& host, Origin origin);
  // Leaves the copies to the next daemon, unless the process was marked as ended.
  ~ServedProcess() override;

  // Once, when the process has shown its evictor.
  void set_process(int pid, Fd pidfd);
  void mark_ended() { ended_ = true; }
  void on_fleet_change() { wake_bulk_lane(); }

  [[nodiscard]] int pid() const { return pid_; }
  [[nodiscard]] const Origin& origin() const { return origin_; }
  [[nodiscard]] PartitionReport report() { return partition_->report(); }
  [[nodiscard]] const FrameAccount& frames() const { return *membership_.frames; }

 private:
  ServedProcess(HostServices& host, Origin origin);
  void on_fork(std::shared_ptr<Userfault> child, uint64_t ticket);

  void wake_demand_lane() override { demand_.wake(); }
  void wake_bulk_lane() override { bulk_.wake(); }
  void call_in_bulk_lane(unsigned lanes) override { bulk_.call_in(lanes); }
  void ring_evictor() override;
  void wake_caller() override;
  void stop_process(std::string_view reason) override;
  Result<ChildRecord> expect_child() override;
  void stop_expecting_child(uint64_t ticket) override;
  [[nodiscard]] bool has_ends_to_tend() const override { return host_.nursery.has_ends_to_tend(); }
  [[nodiscard]] bool one_demand_lane() const override { return demand_.assistants_idle(); }

  HostServices& host_;
  Origin origin_;
  std::atomic<int> pid_ = 0;
  Fd pidfd_;  // Set before pid_.
  std::atomic<bool> ended_;
  Keepers keepers_{origin_.link.channel(), pid_};
  DemandLanes demand_;
  BulkLanes bulk_;
  Membership membership_;
  std::optional<Partition> partition_;
  std::optional<LaneSetting> setting_;
};

}  // namespace farfence::host
