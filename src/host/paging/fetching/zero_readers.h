#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "base/dice.h"
#include "host/paging/process.h"

namespace farfence::host {

// A nudge does not say whether a touch is a write. So an instruction that touches new memory is tried on one
// page of zeros. If it faults there again it writes, and if it goes on to another page it reads.
// A thread that has spun in vain faults again too, so a writer is tried anew at one page in 32.
class ZeroReaders {
 public:
  // For any thread.
  [[nodiscard]] bool may_be_read(const Fault& fault) const {
    const bool is_writer = fault.nudged && site_of(fault).writer == fault.instruction;
    return !fault.write && (!is_writer || scramble(fault.page) % 32 == 0);
  }

  // These two are for the lock's holder. The first returns whether the fault is known to be a read.
  bool note_zeros_for(const Fault& fault) {
    if (!fault.nudged) return true;
    Site& site = site_of(fault);
    site.page = fault.page;
    site.writer = 0;
    return std::exchange(site.tried, fault.instruction) == fault.instruction;
  }
  void note_write_to_zeros(const Fault& fault) {
    Site& site = site_of(fault);
    if (fault.nudged && site.tried == fault.instruction && site.page == fault.page)
      site.writer = std::exchange(site.tried, 0);
  }

 private:
  struct Site {
    std::atomic<uint64_t> writer = 0;
    uint64_t tried = 0;
    Page page = 0;  // On which it was tried last.
  };
  static constexpr size_t kSites = 251;

  [[nodiscard]] const Site& site_of(const Fault& fault) const { return sites_[fault.instruction % kSites]; }
  Site& site_of(const Fault& fault) { return sites_[fault.instruction % kSites]; }

  std::array<Site, kSites> sites_;
};

}  // namespace farfence::host
