#include "host/daemon/processes/strays.h"

namespace farfence::host {

void Strays::add(Fd userfaultfd, uint64_t arena_address) {
  const std::lock_guard lock(mutex_);
  added_.push_back({Userfault(std::move(userfaultfd), arena_address), arena_address});
}

bool Strays::refuse_faults() {
  std::unique_lock lock(mutex_);
  std::vector<Stray> added = std::exchange(added_, {});
  lock.unlock();
  for (Stray& stray : added) {
    stray.arena.wake({0, kArenaPages});  // Faults that were read and not answered are reported again.
    strays_.push_back(std::move(stray));
  }
  std::erase_if(strays_, [](const Stray& stray) { return !stray.arena.address_space_lives(); });

  for (auto& [arena, address] : strays_) {
    std::vector<Fault> faults;
    if (Fd child = arena.has_reports() ? arena.read_reports(faults, SIZE_MAX) : Fd())
      add(std::move(child), address);
    for (const Fault& fault : faults) {
      if (!(fault.protection ? arena.unprotect(fault.page) : arena.poison(fault.page)))
        arena.wake({fault.page, 1});
    }
  }
  return !strays_.empty();
}

}  // namespace farfence::host
