#include "bench/workloads/checked_pages.h"

namespace farfence::bench {
namespace {

// A page holds this, XORed with its stamp: random to a compressor, yet checked at the speed of memory.
constexpr CheckedPages::Words kNoise = [] {
  CheckedPages::Words noise{};
  Dice dice(0, 0);
  for (uint64_t& word : noise) word = dice.next();
  return noise;
}();

}  // namespace

CheckedPages::CheckedPages(uint64_t bytes, uint64_t seed)
    : seed_(seed),
      pages_(bytes / kPageBytes / kQueryPages * kQueryPages, Place::under_test),
      versions_(pages_.size(), Place::local) {
  for (Page page = 0; page < pages_.size(); ++page) fill(page);
}

void CheckedPages::reread(Worker& worker) const {
  for (Page page = 0; page < pages_.size(); ++page) worker.expect(check(page), &pages_[page]);
}

bool CheckedPages::touch(Page page, Intent intent) {
  const bool right = check(page);
  if (intent == Intent::write) {
    ++versions_[page];
    fill(page);
  }
  return right;
}

bool CheckedPages::check(Page page) const {
  const uint64_t key = stamp(seed_, page, versions_[page]);
  const Words& words = pages_[page];
  uint64_t difference = 0;
#pragma omp simd reduction(| : difference)
  for (size_t i = 0; i < kNoise.size(); ++i) difference |= words[i] ^ kNoise[i] ^ key;
  return difference == 0;
}

void CheckedPages::fill(Page page) {
  const uint64_t key = stamp(seed_, page, versions_[page]);
  Words& words = pages_[page];
#pragma omp simd
  for (size_t i = 0; i < kNoise.size(); ++i) words[i] = kNoise[i] ^ key;
}

}  // namespace farfence::bench
