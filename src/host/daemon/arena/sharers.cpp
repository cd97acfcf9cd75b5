#include "host/daemon/arena/sharers.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "base/mapping.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "host/daemon/arena/page_map.h"

namespace farfence::host {
namespace {

// From /proc/PID/stat. It is all zeros once the process has gone.
struct Birth {
  explicit Birth(int its_pid) : pid(its_pid) {
    constexpr int kBeforeTick = 19;
    constexpr int kBeforeStack = 5;
    const std::string stat = text_in(fmt::format("/proc/{}/stat", pid));
    std::istringstream fields(stat.substr(stat.rfind(')') + 1));
    const auto after = [&](int others) {
      std::string skipped;
      while (others-- != 0) fields >> skipped;
      uint64_t number = 0;
      fields >> number;
      return number;
    };
    tick = after(kBeforeTick);
    stack = after(kBeforeStack);
  }

  // Within a tick of the clock, ids rise by little, or begin again. A pidfd's inode does not always rise.
  [[nodiscard]] bool is_after(const Birth& other) const {
    constexpr int kMostInATick = 1 << 14;
    if (tick != other.tick) return tick > other.tick;
    return (pid > other.pid) == (std::abs(pid - other.pid) < kMostInATick);
  }

  int pid;
  uint64_t tick = 0;
  uint64_t stack = 0;  // Where it starts. A fork keeps that, and exec draws another.
};

// The kernel maps this one wherever local memory has only been read.
uint64_t number_of_zero_page() {
  const Mapping page = Mapping::zeroed(kPageBytes);
  madvise(page.as<char>(), kPageBytes, MADV_POPULATE_READ);
  return memory_in(gettid(), reinterpret_cast<uint64_t>(page.as<char>()), std::array<Page, 1>{})[0].number;
}

class Sharers {
 public:
  Sharers(int pid, int tid, uint64_t origin, std::vector<Page> pages)
      : pid_(pid), tid_(tid), origin_(origin), pages_(std::move(pages)) {}

  void work(const std::shared_ptr<Unsharing>& unsharing) {
    constexpr Duration kNap = 200us;
    constexpr int kLooks = 100;
    constexpr Duration kBetweenLooks = 10ms;
    keep_shared();
    const std::vector<int> younger = sort_relatives(unsharing->inherited);
    for (const int child : younger) unsharing->copies += shared_with(child).size();
    if (unsharing->copies != 0) unsharing->stage = Unsharing::Stage::asking;
    while (unsharing->stage == Unsharing::Stage::asking && unsharing.use_count() > 1)
      std::this_thread::sleep_for(kNap);
    if (unsharing->stage == Unsharing::Stage::allowed) {
      for (const int child : younger) give_copies_to(child);
    }
    // A child that is ending is out of sight a while before it lets go.
    for (int look = 0; look < kLooks && !keep_shared().empty(); ++look)
      std::this_thread::sleep_for(kBetweenLooks);
    unsharing->has_succeeded = pages_.empty();
  }

 private:
  const std::vector<Page>& keep_shared() {
    static const uint64_t kZeroPage = number_of_zero_page();
    const std::vector<PhysicalPage> memory = memory_in(tid_, origin_, pages_);
    std::vector<Page> shared;
    for (size_t index = 0; index < pages_.size(); ++index) {
      if (memory[index].is_shared && memory[index].number != kZeroPage) shared.push_back(pages_[index]);
    }
    return pages_ = std::move(shared);
  }

  [[nodiscard]] std::vector<Page> shared_with(int pid, std::span<const Page> pages) const {
    const std::vector<PhysicalPage> ours = memory_in(tid_, origin_, pages);
    const std::vector<PhysicalPage> theirs = memory_in(pid, origin_, pages);
    std::vector<Page> shared;
    for (size_t index = 0; index < pages.size(); ++index) {
      if (ours[index].is_present() && ours[index].number == theirs[index].number)
        shared.push_back(pages[index]);
    }
    return shared;
  }
  [[nodiscard]] std::vector<Page> shared_with(int pid) const { return shared_with(pid, pages_); }

  // Returns the younger ones, and moves the pages that older ones map to `inherited`.
  std::vector<int> sort_relatives(std::vector<Page>& inherited) {
    std::vector<int> younger;
    if (pages_.empty()) return younger;
    const Birth own(pid_);
    const uint64_t stack = Birth(tid_).stack;  // Its first thread may have ended.
    if (own.tick == 0) return younger;
    for (const int pid : all_process_ids()) {
      const Birth other(pid);
      if (pid == pid_ || other.tick == 0 || other.stack != stack) continue;
      if (other.is_after(own)) {
        younger.push_back(pid);
        continue;
      }
      const std::vector<Page> older = shared_with(pid);
      std::erase_if(pages_, [&](Page page) { return std::ranges::binary_search(older, page); });
      inherited.insert(inherited.end(), older.begin(), older.end());
    }
    return younger;
  }

  // Each page is looked at just before, since the child may by now have another there, or none.
  void give_copies_to(int child) const {
    for (const Page page : shared_with(child)) {
      char byte = 0;
      const iovec here{&byte, 1};
      const iovec there{reinterpret_cast<void*>(origin_ + (uint64_t{page} * kPageBytes)), 1};
      if (!shared_with(child, {&page, 1}).empty()) process_vm_readv(child, &here, 1, &there, 1, 0);
    }
  }

  int pid_;
  int tid_;
  uint64_t origin_;
  std::vector<Page> pages_;  // Those that are still in doubt.
};

}  // namespace

// Without a thread, or memory, it has not succeeded.
std::shared_ptr<Unsharing> begin_unsharing(int pid, int tid, uint64_t origin, std::vector<Page> pages) {
  auto unsharing = std::make_shared<Unsharing>();
  try {
    std::thread([unsharing, sharers = Sharers(pid, tid, origin, std::move(pages))]() mutable {
      try {
        sharers.work(unsharing);
      } catch (const std::exception&) {
        unsharing->has_succeeded = false;
      }
      unsharing->stage = Unsharing::Stage::done;
    }).detach();
  } catch (const std::system_error&) {
    unsharing->stage = Unsharing::Stage::done;
  }
  return unsharing;
}

}  // namespace farfence::host
