#include "host/paging/fetching/reads.h"

#include <algorithm>

namespace farfence::host {

void Reads::add(CopyRef copy, Page page, bool unmarked) {
  const DonorIndex donor = copy.donor;
  const Way way(donor, context_.run.latency_class && !unmarked ? Traffic::urgent : Traffic::batch);
  const wire::PageItem item{.copy = copy.id,
                            .version = context_.table.version(page),
                            .tag = page,
                            .offset = static_cast<uint16_t>(page % kExtentPages)};
  reads_.insert(std::ranges::upper_bound(reads_, way, {}, &Read::way), {way, item});
}

void Reads::compose(Lane& lane) {
  for (std::span rest(reads_); !rest.empty();) {
    const Way way = rest.front().way;
    const auto [donor, traffic] = way;
    uint16_t count = 1;
    while (count < std::min(rest.size(), wire::kMaxPagesPerMessage) && rest[count].way == way) ++count;
    if (const Address address = context_.address_of(donor); address != Address{}) {
      wire::Writer& writer =
          lane.outgoing.add(address, traffic, {.kind = wire::Kind::read, .count = count, .id = donor})
              .put(wire::Read{.holds_up_scan = context_.scanning ? 1U : 0,
                              .may_shorten = context_.run.compress ? 1U : 0});
      for (const Read& read : rest.first(count)) writer.put(read.item);
    }
    rest = rest.subspan(count);
  }
  reads_.clear();
}

}  // namespace farfence::host
