#include "host/daemon/arena/sharers.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "base/mapping.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "base/time.h"
#include "host/daemon/arena/page_map.h"

namespace farfence::host {
namespace {

// From /proc/PID/stat. It is all zeros once the process has gone.
struct Birth {
  explicit Birth(int its_pid) : pid(its_pid) {
    constexpr int kBeforeTick = 19;
    constexpr int kBeforeStack = 5;
    const std::string stat = text_in(fmt::format("/proc/{}/stat", pid));
    has_ended = stat.find(") Z ") != std::string::npos;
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
  bool has_ended = false;  // Its first thread has.
  uint64_t tick = 0;
  uint64_t stack = 0;  // Where it starts. A fork keeps that, and exec draws another.
};

// The process's memory can be reached only through a thread that is left.
Birth living_thread_of(const Birth& process) {
  if (!process.has_ended) return process;
  std::error_code ignored;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process.pid), ignored)) {
    if (const Birth thread(std::stoi(task.path().filename())); thread.stack != 0) return thread;
  }
  return process;
}

// The line of its maps that names the process's channel. A fork passes no channel on, so this tells address
// spaces apart, also where kcmp is forbidden.
std::string channel_of(int tid) {
  std::ifstream maps(fmt::format("/proc/{}/maps", tid));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" /memfd:farfence-channel-") != std::string::npos) return line;
  }
  return {};
}

// The kernel maps this one wherever local memory has only been read.
uint64_t number_of_zero_page() {
  const Mapping page = Mapping::zeroed(kPageBytes);
  madvise(page.as<char>(), kPageBytes, MADV_POPULATE_READ);
  return memory_in(gettid(), reinterpret_cast<uint64_t>(page.as<char>()), std::array<Page, 1>{})[0].number;
}

class Sharers {
 public:
  Sharers(std::shared_ptr<Unsharing> unsharing, int pid, int tid, uint64_t origin, std::vector<Page> pages)
      : unsharing_(std::move(unsharing)), pid_(pid), tid_(tid), origin_(origin), pages_(std::move(pages)) {}

  // One search is not enough. A child may fork meanwhile, and one that is ending is out of sight a while
  // before it lets go.
  void unshare() {
    constexpr int kMostSearches = 200;
    constexpr Duration kBetweenSearches = 10ms;
    for (int search = 0; search < kMostSearches && !keep_shared().empty() && has_hope(); ++search) {
      const std::vector<int> younger = sort_relatives();
      for (size_t first = 0; first < pages_.size() && has_hope(); first += kPagesInAStep) {
        const auto step = std::span(pages_).subspan(first, std::min(kPagesInAStep, pages_.size() - first));
        for (const int child : younger) give_copies_to(child, step);
      }
      if (!keep_shared().empty()) std::this_thread::sleep_for(kBetweenSearches);
    }
    unsharing_->has_succeeded = pages_.empty();
  }

  void find_inherited() { sort_relatives(); }

 private:
  // Those that are done can leave the cache, which makes room for the next.
  static constexpr size_t kPagesInAStep = 256;
  static constexpr Duration kPatience = 2s;

  // Whether the caller still waits, and a copy has lately been made.
  [[nodiscard]] bool has_hope() const {
    return unsharing_.use_count() > 1 && clock_now() - progressed_at_ < kPatience;
  }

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

  // Returns the younger ones, and moves the pages that older ones map to `inherited`.
  std::vector<int> sort_relatives() {
    std::vector<Page>& inherited = unsharing_->inherited;
    std::vector<int> younger;
    const Birth own(pid_);
    const uint64_t stack = Birth(tid_).stack;  // Its first thread may have ended.
    const std::string channel = channel_of(tid_);
    if (own.tick == 0) return younger;
    for (const int pid : all_process_ids()) {
      const Birth other(pid);
      const Birth thread = living_thread_of(other);
      if (pid == pid_ || other.tick == 0 || thread.stack != stack) continue;
      // As after vfork. A copy for it would be one for this process.
      if (channel_of(thread.pid) == channel) continue;
      if (other.is_after(own)) {
        younger.push_back(thread.pid);
        continue;
      }
      const std::vector<Page> older = shared_with(thread.pid, pages_);
      std::erase_if(pages_, [&](Page page) { return std::ranges::binary_search(older, page); });
      inherited.insert(inherited.end(), older.begin(), older.end());
    }
    return younger;
  }

  // Each page is looked at just before, since the child may by now have another there, or none.
  void give_copies_to(int child, std::span<const Page> pages) {
    constexpr Duration kNap = 200us;
    const std::vector<Page> shared = shared_with(child, pages);
    uint64_t turn = unsharing_->copies_wanted.fetch_add(shared.size());
    for (const Page page : shared) {
      for (++turn; unsharing_->copies_allowed < turn; std::this_thread::sleep_for(kNap)) {
        if (!has_hope()) return;
      }
      char byte = 0;
      const iovec here{&byte, 1};
      const iovec there{reinterpret_cast<void*>(origin_ + (uint64_t{page} * kPageBytes)), 1};
      if (shared_with(child, {&page, 1}).empty() || process_vm_readv(child, &here, 1, &there, 1, 0) == 1)
        progressed_at_ = clock_now();
    }
  }

  std::shared_ptr<Unsharing> unsharing_;
  Instant progressed_at_ = clock_now();
  int pid_;
  int tid_;
  uint64_t origin_;
  std::vector<Page> pages_;  // Those that are still in doubt.
};

// Without a thread, or memory, it has not succeeded.
std::shared_ptr<Unsharing> begin_work(void (Sharers::*work)(), int pid, int tid, uint64_t origin,
                                      std::vector<Page> pages) {
  auto unsharing = std::make_shared<Unsharing>();
  const auto run = [work, &result = *unsharing](Sharers sharers) {
    try {
      (sharers.*work)();
    } catch (const std::exception&) {
      result.has_succeeded = false;
    }
    result.is_done = true;
  };
  try {
    std::thread(run, Sharers(unsharing, pid, tid, origin, std::move(pages))).detach();
  } catch (const std::system_error&) {
    unsharing->is_done = true;
  }
  return unsharing;
}

}  // namespace

std::shared_ptr<Unsharing> begin_unsharing(int pid, int tid, uint64_t origin, std::vector<Page> pages) {
  return begin_work(&Sharers::unshare, pid, tid, origin, std::move(pages));
}

std::shared_ptr<Unsharing> begin_finding_inherited(int pid, int tid, uint64_t origin,
                                                   std::vector<Page> pages) {
  return begin_work(&Sharers::find_inherited, pid, tid, origin, std::move(pages));
}

}  // namespace farfence::host
