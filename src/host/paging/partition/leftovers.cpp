#include "host/paging/partition/leftovers.h"

#include <algorithm>

namespace farfence::host {

Leftovers Leftovers::in(const channel::Channel& channel, uint64_t most_frames) {
  Leftovers leftovers{.frames =
                          std::min<uint64_t>({channel.statistics.resident_pages, most_frames, kArenaPages})};
  for (const auto& slot : channel.outbox_pages) {
    if (const Page page = slot - 1; page < kArenaPages) leftovers.in_outbox.push_back(page);
  }
  return leftovers;
}

bool Leftovers::complete(ResidentIn resident_in) {
  if (!resident_in({0, 1})) return false;
  resident_in_outbox.clear();
  for (const Page page : in_outbox) {
    const auto runs = resident_in({page, 1});
    if (!runs) return false;
    std::ranges::copy(*runs, std::back_inserter(resident_in_outbox));
  }
  return true;
}

}  // namespace farfence::host
