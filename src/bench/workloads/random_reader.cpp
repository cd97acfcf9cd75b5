#include "bench/workloads/random_reader.h"

#include <farfence.h>

namespace farfence::bench {

RandomReader::Batch RandomReader::draw(Worker& worker) const {
  const Page first = options_.shared ? 0 : worker.index() * part_;
  Batch batch;
  for (uint32_t i = 0; i < options_.batch; ++i) {
    batch.pages[i] = first + scatter(popularity_.draw(worker.dice()), part_);
    batch.addresses[i] = &pages()[batch.pages[i]];
    if (worker.draw_intent(options_.writes) == Intent::read) ++batch.reads;
  }
  return batch;
}

RandomReader::Batch RandomReader::next_batch(Worker& worker) {
  if (options_.ahead == 0) return draw(worker);
  std::deque<Batch>& coming = coming_[worker.index()];
  while (coming.size() <= options_.ahead) {
    const Batch& batch = coming.emplace_back(draw(worker));
    farfence_prefetch(batch.addresses.data(), batch.reads, false);
    farfence_prefetch(batch.addresses.data() + batch.reads, options_.batch - batch.reads, true);
  }
  const Batch batch = coming.front();
  coming.pop_front();
  return batch;
}

void RandomReader::query(Worker& worker) {
  const Batch batch = next_batch(worker);
  const auto& addresses = batch.addresses;
  const uint32_t reads = batch.reads;
  for (uint32_t i = 0; i < options_.batch; ++i) {
    const Intent intent = i < reads ? Intent::read : Intent::write;
    worker.access(intent, addresses[i], [&] {
      if (options_.hints && i == 0) farfence_fetch(addresses.data(), reads);
      if (options_.hints && i == reads) farfence_fetch_for_write(&addresses[i], options_.batch - reads);
      return touch(batch.pages[i], intent);
    });
  }
}

}  // namespace farfence::bench
