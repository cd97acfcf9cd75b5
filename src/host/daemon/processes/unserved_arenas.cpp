#include "host/daemon/processes/unserved_arenas.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "base/process.h"
#include "base/side_thread.h"
#include "crypto/page_seal.h"

namespace farfence::host {
namespace {

constexpr Duration kBetweenLooks = 5ms;

// For the owner, which is not killed. In exec the kernel walks its robust mutexes, and would wait for ever.
void refuse_faults(Userfault& arena) {
  std::vector<Fault> faults;
  arena.read_reports(faults, arena.with_reports());
  for (const Fault& fault : faults) {
    std::ignore = fault.protection ? arena.unprotect({fault.page, 1}) : arena.poison(fault.page);
    arena.wake({fault.page, 1});  // Without the channel, those may have gone through another stripe.
  }
}

}  // namespace

void UnservedArenas::add(std::shared_ptr<Userfault> arena, int owner) {
  if (arena->stripes() == 0 || !arena->address_space_lives()) return;
  arena->set_channel(nullptr);  // It has gone with the partition.
  arena->set_fork_handler([this, address = arena->address_of(0)](Stripe, Fd childs, uint64_t) {
    add(std::make_shared<Userfault>(std::move(childs), address));
  });
  const Instant now = clock_now();
  const std::lock_guard lock(mutex_);
  added_.push_back({.arena = std::move(arena),
                    .owner = owner,
                    .since = now,
                    .due = owner == 0 ? now : now + kTimeToLeave});
  changed_.notify_one();
}

void UnservedArenas::run(const std::stop_token& stop) {
  std::vector<Entry> entries;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const auto has_news = [&] { return !added_.empty(); };
    if (entries.empty()) {
      changed_.wait(lock, stop, has_news);
    } else {
      changed_.wait_for(lock, kBetweenLooks, has_news);
    }
    std::ranges::move(std::exchange(added_, {}), std::back_inserter(entries));
    lock.unlock();

    std::erase_if(entries, [](const Entry& entry) { return !entry.arena->address_space_lives(); });
    for (Entry& entry : entries) {
      if (entry.owner != 0 && !entry.marks.empty()) refuse_faults(*entry.arena);
      if (clock_now() < entry.due || !mark(entry)) continue;
      kill_occupants(entry);
      entry.arena->wake({0, kArenaPages});  // Faults that were read and not answered are reported again.
      const Instant now = clock_now();
      entry.due = now + (now - entry.since);  // A child shows in /proc only when its fork is over.
    }
  }
}

// The kernel does not say whose a userfaultfd is. So random pages are poisoned through it, and looked for.
bool UnservedArenas::mark(Entry& entry) {
  constexpr size_t kMarks = 2;
  Userfault& arena = *entry.arena;
  // No page can be marked while a fork waits for its report to be read.
  std::vector<Fault> unserved;
  arena.read_reports(unserved, arena.with_reports());

  // A child may have inherited only part of the arena.
  for (const Page random : random_value<std::array<Page, 1024>>()) {
    const Page page = random % kArenaPages;
    if (entry.marks.size() < kMarks && arena.poison(page)) entry.marks.push_back(page);
  }
  return entry.marks.size() == kMarks;
}

void UnservedArenas::kill_occupants(const Entry& entry) {
  kill_unserved(all_process_ids(), [entry](int pid) {
    const auto shows = [&](Page page) { return entry.arena->is_poisoned_in(pid, page); };
    return pid != entry.owner && std::ranges::all_of(entry.marks, shows);
  });
}

void kill_unserved(std::vector<int> pids, std::function<bool(int pid)> is_unserved) {
  Lookers::common().look_into_each(std::move(pids), [is_unserved = std::move(is_unserved)](int pid) {
    const Fd process = open_pidfd(pid);  // First, so that the number cannot pass to another.
    if (process && is_unserved(pid) && send_signal(process, SIGKILL))
      spdlog::warn("killed process {}, which had far memory but no partition", pid);
  });
}

}  // namespace farfence::host
