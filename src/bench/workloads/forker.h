// A neighbour whose address space is nearly always locked, and that needs the pager meanwhile. One thread
// forks, and then protects and unprotects all of its memory, which counts as one write. Another discards a
// page of its own and touches it, again and again.
#pragma once

#include "bench/workloads/checked_pages.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

class Forker final : public CheckedPages {
 public:
  explicit Forker(const WorkloadOptions& options);

  void query(Worker& worker) override;

 private:
  bool fork_and_protect(Page page);
  void protect_and_unprotect();
  bool fault();

  MappedArray<Words> scratch_{1, Place::under_test};
};

}  // namespace farfence::bench
