#pragma once

#include <map>

#include "host/link/outgoing.h"
#include "host/link/retries.h"
#include "host/replicas/extent_map.h"
#include "host/replicas/stored_pages.h"

namespace farfence::host {

// Makes a restart no repair. Doubted copies have their labels compared, many to a message, and count again if
// those are right. Unchecked ones then have their pages read. A copy that fails either is left to Repair.
class Audits {
 public:
  Audits(ExtentMap& map, Fleet& fleet, const StoredPages& pages) : map_(map), fleet_(fleet), pages_(pages) {}

  // Call it after every change to the extent.
  void consider(Extent extent);
  Instant send(Outgoing& outgoing, Instant now);
  void on_reply(const wire::Header& header, wire::Reader reader);

 private:
  struct Topic {
    DonorIndex donor = 0;
    wire::Depth depth{};

    auto operator<=>(const Topic&) const = default;
  };
  struct Asked {
    Extent extent = 0;
    CopyRef copy{};
    uint64_t setbacks = 0;
    ExtentVersions wanted{};
  };
  // Each has one request under way at most.
  struct Queue {
    absl::btree_set<Extent> waiting;
    std::vector<Asked> asked;
    wire::Version last_version = 0;  // Also makes the request's id.
    Sendings sendings;
    Instant due;
  };

  [[nodiscard]] std::optional<Topic> topic_of(const Copy& copy) const;
  Instant ask(Topic topic, Queue& queue, Outgoing& outgoing, Instant now);
  void take_next(Topic topic, Queue& queue);
  void judge(wire::Depth depth, const Asked& asked, const wire::AuditResult& result);

  ExtentMap& map_;
  Fleet& fleet_;
  const StoredPages& pages_;
  std::map<Topic, Queue> queues_;
};

}  // namespace farfence::host
