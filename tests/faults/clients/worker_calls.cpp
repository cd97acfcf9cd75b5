// Workers that spend most of their time in memory calls on pages that donors have.
#include <sys/mman.h>

#include "worker.h"

namespace farfence::faults {

// A page's old contents can come back only if donors have them, and are seen only if it is read before it is
// written.
void Worker::discard_stored_pages() {
  constexpr uint32_t kLongestRun = 64;
  const auto count = static_cast<uint32_t>(1 + dice_.below(kLongestRun));
  const PageRange run{static_cast<uint32_t>(region_.pages() + dice_.below(kPatchPages - count)), count};
  const auto touch = [&](bool write) {
    for (uint32_t page = run.first; page < run.end(); ++page) access(page, write);
  };
  touch(true);
  protect(run, PROT_READ);
  FARFENCE_CHECK(madvise(address_of(run.first), count * kPageBytes, MADV_PAGEOUT) == 0);
  protect(run, PROT_READ | PROT_WRITE);
  touch(false);
  for (uint32_t page = run.first; page < run.end(); ++page) empty({page, 1});
  touch(false);
}

// SIGBUS on a page that is not recorded ends the program.
void Worker::sweep_on() {
  for (int left = 62; left != 0; --left)
    std::ignore = *reinterpret_cast<volatile char*>(address_of(Region::swept++ % region_.pages())) + 0;
  access(Region::swept++ % region_.pages(), false);
}

// As a cache locks its hot entries. What a sweeper has lately read is what the evictor is about to drop. The
// pages stay clean, and a lock that is refused changes nothing.
void Worker::lock_behind_sweeper() {
  constexpr uint32_t kRecentPages = 2048;
  constexpr uint32_t kLockedPages = 4;
  const uint32_t pages = region_.pages();
  const uint32_t recent = (Region::swept - dice_.below(kRecentPages)) % pages;
  std::byte*& locked = locked_.at(dice_.below(locked_.size()));
  if (locked != nullptr) munlock(locked, kLockedPages * kPageBytes);
  locked = address_of(std::min(recent, pages - kLockedPages));
  mlock2(locked, kLockedPages * kPageBytes, MLOCK_ONFAULT);
  if (dice_.chance(0.05)) access(recent, false);
}

}  // namespace farfence::faults
