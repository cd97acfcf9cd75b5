// A host's shipped replica logic and link scheduler, without its paging.
#pragma once

#include "host/link/link_scheduler.h"
#include "host/replicas/commitment.h"
#include "host/replicas/repair.h"
#include "host/replicas/replicas.h"
#include "model/network.h"
#include "model/processor.h"

namespace farfence::scale {

inline constexpr uint64_t kIncarnation = 1;
inline constexpr wire::Version kVersion = 1;  // Of every page.

class HostNode;

// Commits its extents once woken, and relies on every page of them from then on.
class Process final : public Task, private Socket, private host::StoredPages {
 public:
  Process(HostNode& host, uint32_t extents, size_t copies);

  [[nodiscard]] uint32_t extents() const { return extents_; }
  [[nodiscard]] bool ready() const { return ready_; }
  host::ExtentMap& map() { return replicas_.map; }

  double misses_per_second = 0;  // For its groups, and for its share of the fleet's faults.

 private:
  Instant step(Instant now) override;
  void commit(Instant now);
  void receive(const Arrival& arrival, Instant now) override;
  void relied_on(Extent extent, host::ExtentVersions& versions) const override;
  void lose(Page page, wire::Version version) override;

  host::Fleet& fleet_;
  uint32_t extents_;
  bool ready_ = false;
  double misses_ = 0;
  Instant stepped_at_{};
  host::Replicas replicas_;
  host::Repair repair_;
  std::optional<host::Commitment> commitment_;
  host::Outgoing outgoing_{kIncarnation};
};

class HostNode final : public Task, public Socket {
  Mapping record_ = Mapping::zeroed(sizeof(host::HostRecord));

 public:
  HostNode(Network& its_network, host::FleetOptions options, bool paced);

  host::Fleet fleet;
  host::LinkScheduler link;
  std::deque<Process> processes;
  Threads urgent_workers{kHostUrgentWorkers};
  Threads bulk_workers{kHostBulkWorkers};
  uint64_t pages_scanned = 0;

 private:
  Instant step(Instant now) override;
  void receive(const Arrival& arrival, Instant now) override;

  uint64_t announced_ = 0;
};

}  // namespace farfence::scale
