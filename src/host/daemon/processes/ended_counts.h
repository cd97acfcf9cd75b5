// What processes had counted when they ended, so that one that lives between two scrapes counts too.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "host/daemon/processes/runs.h"
#include "host/paging/partition/report.h"

namespace farfence::host {

// By the names of their runs. A name is kept while its run lives, and then for a while.
class EndedCounts {
 public:
  using ByName = std::map<std::string, PartitionReport>;  // Only the counters are set.

  void add(const std::string& name, const std::shared_ptr<Run>& run, const PartitionReport& last,
           Instant now);
  [[nodiscard]] ByName read(Instant now) const;

 private:
  struct Entry {
    PartitionReport counts;
    std::weak_ptr<Run> run;
    Instant latest;

    [[nodiscard]] bool is_kept(Instant now) const;
  };

  std::map<std::string, Entry> by_name_;
};

}  // namespace farfence::host
