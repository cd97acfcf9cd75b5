#pragma once

#include <array>
#include <atomic>

#include "base/dice.h"
#include "base/geometry.h"

namespace farfence::host {

// Learns which sites go on to write the pages that they miss. A site is the instruction that faulted, or the
// thread if only that is known. Safe for any thread: a race can only spoil a count.
//
// A few of each site's pages are mapped protected, as trials. A trial counts as written if its page is
// written before a later one takes its place, so a site is known after 16 misses.
class WriteSites {
 public:
  enum class Verdict : uint8_t { no_sign, writes, trial };

  Verdict on_miss(uint64_t site, Page page) {
    const auto index = static_cast<uint32_t>(scramble(site) % kSites);
    Count count = counts_[index].load(kRelaxed);
    const bool known = count.trials >= kLeastTrials;
    if (known && scramble(page + (uint64_t{count.trials} << 32)) % kOneTrialIn != 0)
      return count.written * 3 > count.trials * 2 ? Verdict::writes : Verdict::no_sign;
    if (++count.trials == kMostTrials) count = {kMostTrials / 2, count.written / 2};
    counts_[index].store(count, kRelaxed);
    trial_for(page).store({page + 1, index}, kRelaxed);
    return Verdict::trial;
  }

  void on_first_write(Page page) {
    const Trial trial = trial_for(page).load(kRelaxed);
    if (trial.page_plus_one != page + 1) return;
    trial_for(page).store({}, kRelaxed);
    Count count = counts_[trial.site].load(kRelaxed);
    ++count.written;
    counts_[trial.site].store(count, kRelaxed);
  }

  void forget() {
    for (std::atomic<Count>& count : counts_) count.store({}, kRelaxed);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr uint32_t kSites = 1024;
  static constexpr uint32_t kLeastTrials = 16;
  static constexpr uint32_t kMostTrials = 32;
  static constexpr uint32_t kOneTrialIn = 32;

  struct alignas(8) Count {
    uint32_t trials;
    uint32_t written;
  };
  struct alignas(8) Trial {
    uint32_t page_plus_one;
    uint32_t site;
  };

  std::atomic<Trial>& trial_for(Page page) { return trials_[scramble(page) % trials_.size()]; }

  std::array<std::atomic<Count>, kSites> counts_{};
  std::array<std::atomic<Trial>, 512> trials_{};
};

}  // namespace farfence::host
