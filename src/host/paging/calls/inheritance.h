#pragma once

#include "host/paging/process.h"
#include "host/replicas/replicas.h"

namespace farfence::host {

// A page that was in the parent's outbox when the donors cloned its extent. The child writes it back too.
struct UnwrittenPage {
  Page page = 0;
  std::array<std::byte, kPageBytes> contents{};
};

// What a child of fork starts its partition from.
struct Inheritance {
  using Bits = std::array<uint64_t, kExtentPages / 64>;

  // Before the partition starts. The channel then has all that it needs to, or that a new daemon would.
  void fill(channel::Channel& channel) const;
  // For a child that was forked before the snapshot. Its parent may have fetched other pages since.
  void leave_out_clean_pages() {
    std::erase_if(resident, [](const ResidentRun& run) { return !run.dirty; });
  }

  ChildRecord record;
  std::vector<ResidentRun> resident;
  std::vector<UnwrittenPage> unwritten;
  std::vector<std::pair<Extent, Bits>> used;  // As in the channel, like the next.
  std::vector<uint64_t> on_touch;
};

}  // namespace farfence::host
