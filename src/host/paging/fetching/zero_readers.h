#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "host/paging/process.h"

namespace farfence::host {

// A nudge does not say whether a touch is a write. So an instruction that touches new memory is tried on one
// page of zeros. If it faults there again it writes, and if it goes on to another page it reads.
class ZeroReaders {
 public:
  // For any thread.
  [[nodiscard]] bool may_be_read(const Fault& fault) const {
    return !fault.write && !(fault.nudged && site_of(fault).writer == fault.instruction);
  }

  // These two are for the lock's holder. The first returns whether the fault is known to be a read.
  bool note_zeros_for(const Fault& fault) {
    if (!fault.nudged) return true;
    Site& site = site_of(fault);
    site.page = fault.page;
    return std::exchange(site.tried, fault.instruction) == fault.instruction;
  }
  void note_write_to_zeros(const Fault& fault) {
    Site& site = site_of(fault);
    if (fault.nudged && site.tried == fault.instruction && site.page == fault.page)
      site.writer = fault.instruction;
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
