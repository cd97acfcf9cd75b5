#include "host/paging/fetching/reads.h"

#include <algorithm>

namespace farfence::host {

CopyRef Reads::spread_over(const std::array<CopyRef, 2>& copies) const {
  constexpr ptrdiff_t kPagesWorthAMessage = 4;
  return std::ranges::min(copies, {}, [&](const CopyRef& copy) {
    const auto pages =
        std::ranges::count(reads_, copy.donor, [](const Read& read) { return read.way.first; });
    return pages != 0 ? pages : kPagesWorthAMessage;
  });
}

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
    const size_t pages = std::ranges::upper_bound(rest, way, {}, &Read::way) - rest.begin();
    const size_t messages = 1 + (pages - 1) / wire::kMaxPagesPerMessage;
    const auto count = static_cast<uint16_t>(pages / messages);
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
