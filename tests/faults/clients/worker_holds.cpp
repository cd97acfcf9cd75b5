#include <thread>

#include "holds.h"
#include "worker.h"

namespace farfence::faults {

// Long enough for the page to be chosen for eviction.
void Worker::work_while_held() {
  for (uint64_t rounds = dice_.below(64); rounds != 0; --rounds) {
    for (int steps = 0; steps < 16; ++steps) step();
    std::this_thread::sleep_for(1ms);
  }
}

// The pipe must see a later write. That is promised only for a page that has changed while it was held.
void Worker::read_through_pipe() {
  const auto page = static_cast<uint32_t>(dice_.below(region_.pages()));
  const Pipe pipe;
  for (int times = 0; times < 2; ++times) pipe.hold(cell(page)[0]);
  access(page, true);
  if (pipe.take() != last_stamp_) return;
  work_while_held();
  access(page, true);
  const Instant began = clock_now();
  const auto seen = static_cast<uint32_t>(pipe.take());
  history_.add({Kind::read, page, seen, seen, began});
}

void Worker::write_by_pinned_read() {
  const auto page = static_cast<uint32_t>(dice_.below(region_.pages()));
  PinnedRead read(cell(page));
  work_while_held();
  const Instant began = clock_now();
  const uint32_t seen = stamp_in(page);
  std::vector<uint64_t> words(cell_words_);
  ++last_stamp_;
  for (size_t index = 0; index < words.size(); ++index) words[index] = word(page, last_stamp_, index);
  read.deliver(words);
  history_.add({Kind::write, page, seen, last_stamp_, began});
  access(page, false);
}

}  // namespace farfence::faults
