#include "bench/workloads/random_reader.h"

#include <farfence.h>

namespace farfence::bench {

void RandomReader::query(Worker& worker) {
  const uint32_t part = pages().size() / options_.threads;
  std::array<Page, kQueryPages> batch{};
  std::array<const void*, kQueryPages> addresses{};
  uint32_t reads = 0;  // They come first, so that each kind of hint takes one call.
  for (uint32_t i = 0; i < kQueryPages; ++i) {
    batch[i] = (worker.index() * part) + worker.dice().below(part);
    addresses[i] = &pages()[batch[i]];
    if (worker.draw_intent(options_.writes) == Intent::read) ++reads;
  }

  for (uint32_t i = 0; i < kQueryPages; ++i) {
    const Intent intent = i < reads ? Intent::read : Intent::write;
    worker.access(intent, addresses[i], [&] {
      if (options_.hints && i == 0) farfence_fetch(addresses.data(), reads);
      if (options_.hints && i == reads) farfence_fetch_for_write(&addresses[i], kQueryPages - reads);
      return touch(batch[i], intent);
    });
  }
}

}  // namespace farfence::bench
