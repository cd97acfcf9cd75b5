#pragma once

#include <optional>

#include "host/daemon/arena/last_faults.h"
#include "host/daemon/arena/nudges.h"
#include "host/daemon/arena/report_delay.h"
#include "host/daemon/arena/userfault.h"
#include "host/daemon/pool_threads.h"
#include "host/daemon/processes/client.h"
#include "host/daemon/processes/runs.h"
#include "host/daemon/processes/unserved_arenas.h"
#include "host/daemon/stalls/trip_estimate.h"
#include "host/paging/calls/inheritance.h"

namespace farfence::host {

inline constexpr std::string_view kOutOfMappings =
    "the host daemon cannot map the tables of another process; see its `ulimit -v` and vm.max_map_count";

// Where the children of fork wait to be adopted. No call blocks.
class Nursery {
 public:
  virtual ~Nursery() = default;
  virtual Result<ChildRecord> expect_child() = 0;
  virtual void stop_expecting_child(uint64_t ticket) = 0;
  [[nodiscard]] virtual bool has_ends_to_tend() const = 0;
  [[nodiscard]] virtual bool is_stopping() const = 0;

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
  PoolThreads& threads;
  Nursery& nursery;
  UnservedArenas& unserved;
  // A process that has ended has a copy of this until it has given everything back, which another thread may
  // delay.
  std::shared_ptr<int> ending = std::make_shared<int>();
};

// One process's partition, tied to its descriptors and to the pools.
class ServedProcess final : private Surroundings, private FaultSource {
 public:
  struct Origin {
    std::shared_ptr<Run> run;
    std::unique_ptr<Replicas> replicas;
    std::shared_ptr<Userfault> arena;
    ClientLink link;
    std::vector<ResidentRun> resident;
    int pid = 0;  // Zero for a child that has not yet adopted its partition.
    bool taking_over = false;
    uint64_t frames_taken_over = 0;  // About so many.
  };

  // On failure the copies of a new process are released.
  static Result<std::shared_ptr<ServedProcess>> start(HostServices& host, Origin origin);
  // It can be reported on, and is served from one of the next two on.
  static Result<std::shared_ptr<ServedProcess>> make(HostServices& host, Origin origin);
  void begin();
  void take_over(const Leftovers& leftovers);
  // After that. It waits for as long as the process is stuck, or cannot be examined.
  void rebuild();
  // The part of it that waits for no process, and needs no `take_over`.
  void restore_copies();
  // Leaves the copies to the next daemon, unless the process was marked as ended.
  ~ServedProcess() override;

  // Once, when the process has shown its evictor.
  void set_process(int pid, Fd pidfd);
  // For a child that was forked before the snapshot with this ticket, which then has only the dirty pages as
  // resident. Its arena has only the stripes whose reports of that fork this daemon read.
  std::optional<Nursery::Birth> bequeath(uint64_t ticket);
  void mark_ended() {
    ended_ = true;
    ending_ = host_.ending;
  }
  void on_fleet_change() { wake_for_upkeep(); }
  // The report of a fork cannot be read while the daemon is out of descriptors, and is signalled only once.
  void read_leftover_reports() {
    if (origin_.arena->with_reports() != 0) pooled_.wake_for_faults(kAllStripes);
  }

  [[nodiscard]] int pid() const { return pid_; }
  [[nodiscard]] const Origin& origin() const { return origin_; }
  [[nodiscard]] PartitionReport report() { return partition_->report(); }
  void trim_record() { partition_->trim_record(); }
  [[nodiscard]] const FrameAccount& frames() const { return *membership_.frames; }
  LastFaults::ByThread take_last_faults() { return last_faults_.take(); }
  [[nodiscard]] TripEstimate::Totals fault_totals() const;
  TimedFaults take_spins() { return nudges_.take_spins(); }
  void set_trip(Duration trip) { trip_ = trip; }
  size_t count_unread_reports() {
    return report_delay_.look(clock_now(), [&] { return origin_.arena->unread_reports(); });
  }

 private:
  ServedProcess(HostServices& host, Origin origin);
  void join_pools();
  void on_fork(Stripe stripe, Fd childs, uint64_t ticket);
  void answer_offer_of_stripes();
  void wake_paused_threads(Instant now);
  void listen_to(StripeSet stripes);  // Needs `listening_`.

  std::shared_ptr<Userfault> take_early_child();
  void give_up_early_child();

  Stripes read_faults(std::vector<Fault>& faults, Stripes signalled, Instant now) override;
  void maintain(Instant now) override;
  [[nodiscard]] Instant upkeep_due() const override { return origin_.arena->paused_threads_due(); }
  [[nodiscard]] uint64_t hint_mark() const override;
  void set_watched(bool watched) override;
  void signal_faults(const Pool& pool) override;
  void signal_upkeep(const Pool& pool) override;

  void wake_for_faults() override { pooled_.wake_for_faults(); }
  void wake_for_upkeep() override { pooled_.wake_for_upkeep(); }
  void ring_evictor() override;
  void ring_returner() override;
  void wake_caller() override;
  void stop_process(std::string_view reason) override;
  Result<ChildRecord> expect_child() override;
  void stop_expecting_child(uint64_t ticket) override;
  [[nodiscard]] bool has_ends_to_tend() const override { return host_.nursery.has_ends_to_tend(); }
  [[nodiscard]] bool is_stopping() const override { return host_.nursery.is_stopping(); }
  [[nodiscard]] Duration trip_after(Duration counted) override;
  [[nodiscard]] uint64_t page_faults() const override;
  [[nodiscard]] std::optional<std::vector<ResidentRun>> resident(PageRange pages) override;
  [[nodiscard]] std::vector<PhysicalPage> memory_of(std::span<const Page> pages) const override;
  std::shared_ptr<Unsharing> unshare(std::vector<Page> pages, std::optional<uint64_t> origin) override;
  std::shared_ptr<Unsharing> find_inherited(std::vector<Page> pages) override;
  void free_outbox_memory(uint32_t first_slot, uint32_t slots) override;
  [[nodiscard]] bool has_one_visitor() override { return pooled_.has_one_visitor(); }

  HostServices& host_;
  std::shared_ptr<int> ending_;  // Destroyed last.
  Origin origin_;
  std::atomic<int> pid_ = 0;
  Fd pidfd_;  // Set before pid_.
  std::atomic<bool> ended_;
  std::atomic<uint64_t> expected_child_ = 0;
  std::mutex early_child_mutex_;
  // Was forked while there was no snapshot, or has been reported to only some of the stripes.
  std::shared_ptr<Userfault> early_child_;
  std::mutex answering_;
  std::mutex listening_;
  const Pool* signalled_pool_ = nullptr;
  Nudges nudges_{origin_.link.channel(), origin_.arena->address_of(0)};
  alignas(64) ReportDelay report_delay_;
  alignas(64) LastFaults last_faults_;
  alignas(64) std::atomic<Duration> counted_for_faults_{};
  std::atomic<Duration> trip_ = kUsualTrip;
  PooledPartition pooled_{host_.threads.pools(), origin_.run->terms};
  Membership membership_;
  std::optional<Partition> partition_;
};

}  // namespace farfence::host
