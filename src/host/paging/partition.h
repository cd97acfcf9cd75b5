#pragma once

#include <memory>
#include <optional>
#include <span>

#include "host/paging/lane.h"
#include "host/paging/partition/report.h"
#include "host/paging/partition_parts.h"

namespace farfence::host {

struct Inheritance;
struct Leftovers;
class PageTable;

// One process's far memory: its frames, faults, write-backs and replicas. It shares no queue and no lock with
// any other, so nothing that its process does can make a neighbour's fault wait.
//
// Safe for any thread, each with a lane of its own. It reads no clock and opens no socket.
// Plain faults and their replies pass a gate instead of taking its lock: see docs/miss-path.md.
class Partition {
 public:
  // It can be reported on at once, but is served only after `start` or `take_over`.
  explicit Partition(const PartitionParts& parts);
  // `resident` is what a child of fork has mapped already. It takes time for each page.
  void start(std::span<const ResidentRun> resident, Instant now);
  // Started, or taken over and rebuilt.
  Partition(const PartitionParts& parts, std::span<const ResidentRun> resident, bool taking_over,
            Instant now);
  ~Partition();

  // From an earlier daemon. Faults are served from now on, and all else once it is rebuilt.
  void take_over(const Leftovers& leftovers, Instant now);
  [[nodiscard]] bool is_rebuilt() const;
  // One short step, which blocks while the process is stuck. False if the process could not be examined.
  bool rebuild_more();
  // One short step of that part which does not look at the process. False once the fleet knows every copy.
  bool restore_more_copies();

  // Serves faults, hints and overdue reads.
  void serve(std::span<const Fault> faults, Lane& lane, Instant now);
  // Does everything else, a little at a time.
  void maintain(Lane& lane, Instant now);
  // Copies or opens a reply into the lane. Unlike the rest it takes no lock, and cannot block.
  void open_reply(Bytes message, Lane& lane) const;
  void take_reply(Lane& lane, Instant now);
  // The caller has read the kernel's report of a fork, and has done nothing else since.
  // Nothing, unless the process prepared for it.
  std::optional<Inheritance> on_fork();
  // Gives back the room in `state-dir` that another program has made its record take.
  void trim_record();
  // Has the process told why, and then killed.
  void kill(std::string_view reason, Instant now);

  // These four take no lock. The first two say when to call serve and maintain again.
  [[nodiscard]] Instant demand_due() const;
  [[nodiscard]] Instant upkeep_due() const;
  [[nodiscard]] bool has_hints() const;
  [[nodiscard]] bool scans_beside_a_service() const;

  PartitionReport report();
  // For the simulator, whose threads take turns on one stack, and so must never wait for a lock.
  [[nodiscard]] bool is_locked() const;
  [[nodiscard]] const PageTable& table() const;

 private:
  struct Inside;
  alignas(64) const std::unique_ptr<Inside> inside_;  // Every worker reads it.
};

}  // namespace farfence::host
