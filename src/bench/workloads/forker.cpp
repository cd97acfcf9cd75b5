#include "bench/workloads/forker.h"

#include <sys/wait.h>
#include <unistd.h>

namespace farfence::bench {

// Changed pages leave the cache when they become read-only. Once read back, they stay.
Forker::Forker(const WorkloadOptions& options) : CheckedPages(options.bytes, options.seed) {
  protect_and_unprotect();
  for (Page page = 0; page < pages().size(); ++page) {
    if (!touch(page, Intent::read)) give_up("page {} changed while it was read-only", page);
  }
}

void Forker::query(Worker& worker) {
  const Page page = worker.dice().below(pages().size());
  if (worker.index() == 0) {
    worker.access(Intent::write, &pages()[page], [&] { return fork_and_protect(page); });
  } else {
    worker.access(Intent::read, scratch_.data(), [&] { return fault(); });
  }
}

// The child checks the page.
bool Forker::fork_and_protect(Page page) {
  const pid_t child = must(fork(), "fork");
  if (child == 0) _exit(touch(page, Intent::read) ? 0 : 1);
  int status = 0;
  must(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), "wait for a child");
  protect_and_unprotect();
  return status == 0;
}

void Forker::protect_and_unprotect() {
  for (const int protection : {PROT_READ, PROT_READ | PROT_WRITE}) {
    must(mprotect(pages().data(), pages().size_bytes(), protection), "protect memory");
  }
}

bool Forker::fault() {
  madvise(scratch_.data(), scratch_.size_bytes(), MADV_DONTNEED);
  return std::exchange(scratch_[0][0], 1) == 0;
}

}  // namespace farfence::bench
