#include "bench/workloads/scan.h"

namespace farfence::bench {

Page scan_page(Order order, uint32_t step, uint32_t pages) {
  const auto transposed = [&](uint32_t rows) { return (step % rows * (pages / rows)) + (step / rows); };
  switch (order) {
    case Order::backward:
      return pages - 1 - step;
    case Order::columns:
      return transposed(kScanColumns);
    case Order::strided:
      return transposed(pages / kScanStride);
    case Order::forward:
      break;
  }
  return step;
}

void Scan::query(Worker& worker) {
  for (uint32_t i = 0; i < kQueryPages; ++i) {
    const Page page = scan_page(options_.order, step_, pages().size());
    const Intent intent = worker.draw_intent(options_.writes);
    worker.access(intent, &pages()[page], [&] { return touch(page, intent); });
    step_ = (step_ + 1) % pages().size();
  }
}

}  // namespace farfence::bench
