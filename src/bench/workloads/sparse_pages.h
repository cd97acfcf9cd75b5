#pragma once

#include "bench/workloads/memory.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {

// Much committed memory at little cost: one word is written in each `spacing` bytes.
class SparsePages {
 public:
  SparsePages(uint64_t bytes, uint64_t spacing, uint64_t seed)
      : seed_(seed),
        part_words_(spacing / sizeof(uint64_t)),
        words_(bytes / sizeof(uint64_t), Place::under_test) {
    for (uint32_t part = 0; part < words_.size() / part_words_; ++part) word_in(part) = stamp(seed_, part, 0);
  }

  void reread(Worker& worker) const {
    for (uint32_t part = 0; part < words_.size() / part_words_; ++part)
      worker.expect(word_in(part) == stamp(seed_, part, 0), &word_in(part));
  }

 private:
  [[nodiscard]] uint64_t& word_in(uint32_t part) const {
    return words_[(part * part_words_) + (Dice(seed_, part).next() % part_words_)];
  }

  uint64_t seed_;
  uint64_t part_words_;
  MappedArray<uint64_t> words_;
};

}  // namespace farfence::bench
