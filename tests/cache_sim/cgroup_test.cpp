// Families of processes in one memory cgroup. Their pages are real objects that relatives share, so the
// cgroup's account can be held against the true memory after every step.
#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "bench/must.h"
#include "host/daemon/processes/cgroup_plan.h"
#include "host/paging/lent_pages.h"

namespace farfence::cache_sim {
namespace {

using host::minus_or_zero;

constexpr uint64_t kCgroupFrames = 32768;
constexpr Page kTablePages = 22000;
constexpr Page kAllPages = 2 * kTablePages;
constexpr int kTouchesInATick = 400;
constexpr int kWriteBacksInATick = 20;

// One page of the cgroup's memory.
class Memory {
 public:
  explicit Memory(uint64_t& used) : used_(used) { ++used_; }
  Memory(const Memory&) = delete;
  ~Memory() { --used_; }

 private:
  uint64_t& used_;
};

// A process whose pages are all dirty, and its pager. It has the shipped account and list of lent pages.
class Relative {
 public:
  Relative(host::CacheRun& run, uint64_t& used, Instant now, const Relative* parent = nullptr)
      : used_(used), is_child_(parent != nullptr) {
    for (Page page = 0; parent != nullptr && page < kAllPages; ++page) {
      if (!parent->pages_[page].memory) continue;
      pages_[page] = {.memory = parent->pages_[page].memory, .is_inherited = true};
      enter(page);
      ++inherited_;
    }
    membership_ = run.join(0, usage_.held, record_, [] {}, now);
    report();
  }

  void after_fork() {
    if (frames().has_room_to_copy(usage_.held) && !frames().must_ration_copies()) return;
    is_rationed_ = true;
    for (Page page = 0; page < kAllPages; ++page) {
      if (pages_[page].has_frame) lent_.lend(page);
    }
  }

  // False if it must wait.
  bool write(Page page) {
    Entry& entry = pages_[page];
    if (entry.has_frame && entry.memory.use_count() == 1) return true;
    if (!entry.has_frame && fillable() == 0) frames().ask(32);
    if (!entry.has_frame && fillable() == 0) return false;
    if (is_child_ && !may_have_another_of_its_own()) return false;
    if (lent_.contains(page) && !frames().may_replace_page()) return false;
    lent_.forget(page);
    if (entry.has_frame) ++usage_.total_written;
    if (!entry.has_frame && entry.memory) --usage_.frameless;
    if (!entry.has_frame) enter(page);
    inherited_ -= std::exchange(entry.is_inherited, false) ? 1 : 0;
    entry.memory = std::make_shared<Memory>(used_);
    report();
    return true;
  }

  void discard(Page page) {
    Entry& entry = pages_[page];
    if (entry.is_inherited && frames().allowance() > frames().backed()) lent_.lend(page);
    if (entry.has_frame)
      take_frame(page);
    else if (entry.memory)
      --usage_.frameless;
    entry = {};
    report();
  }

  void tend() {
    take_pages_back();
    if (is_rationed_ && !frames().must_ration_copies()) {
      is_rationed_ = false;
      lent_.forget_all();
    }
    lent_.return_spent_frames(frames(), usage_.held);
    const uint64_t slack = host::eviction_slack(frames().target());
    if (fillable() < slack) frames().ask(slack);
    evict_down_to(minus_or_zero(std::min(frames().target(), frames().allowance()), slack));
    frames().give_back(minus_or_zero(frames().allowance(), std::max(frames().target(), usage_.held + 32)));
    report();
  }

  // The memory that it could take now, and tell nobody.
  [[nodiscard]] uint64_t unfilled() const {
    return is_child_ ? minus_or_zero(frames().backed(), usage_.held - inherited_) : fillable();
  }
  [[nodiscard]] uint64_t held() const { return usage_.held; }

 private:
  struct Entry {
    std::shared_ptr<Memory> memory;
    bool has_frame = false;
    bool is_inherited = false;
  };

  [[nodiscard]] host::FrameAccount& frames() const { return *membership_.frames; }
  [[nodiscard]] uint64_t fillable() const {
    return minus_or_zero(frames().allowance(), usage_.held + lent_.spent());
  }
  [[nodiscard]] bool may_have_another_of_its_own() const {
    if (usage_.held - inherited_ < frames().backed()) return true;
    frames().end_grace();
    return false;
  }
  void report() {
    usage_.mapped = usage_.held;
    frames().report(usage_);
  }
  void enter(Page page) {
    pages_[page].has_frame = true;
    queue_.push_back(page);
    ++usage_.held;
    ++usage_.total_admitted;
  }
  void take_frame(Page page) {
    lent_.on_leaving(page);
    pages_[page].has_frame = false;
    inherited_ -= std::exchange(pages_[page].is_inherited, false) ? 1 : 0;
    --usage_.held;
  }

  // A parent's page that a child maps only gives up its frame. Any other leaves at the link's pace.
  void evict_down_to(uint64_t level) {
    const uint64_t floor = host::eviction_floor(frames().reserved());
    for (int left = kWriteBacksInATick;
         left != 0 && usage_.held > level && usage_.held + usage_.frameless > floor;) {
      const Page page = queue_.front();
      queue_.pop_front();
      Entry& entry = pages_[page];
      if (!entry.has_frame) continue;
      const bool is_alone = entry.memory.use_count() == 1;
      if (is_alone) lent_.forget(page);
      take_frame(page);
      if (is_alone || is_child_) {
        entry = {};
        --left;
      } else {
        ++usage_.frameless;
        left_to_children_.push_back(page);
      }
    }
  }

  void take_pages_back() {
    for (size_t left = std::min<size_t>(left_to_children_.size(), 256); left != 0; --left) {
      const Page page = left_to_children_.front();
      left_to_children_.pop_front();
      if (pages_[page].has_frame || !pages_[page].memory) continue;
      if (pages_[page].memory.use_count() == 1 && (frames().ask_for_mapped(1) != 0 || fillable() > 32)) {
        --usage_.frameless;
        enter(page);
      } else {
        left_to_children_.push_back(page);
      }
    }
  }

  uint64_t& used_;
  bool is_child_;
  bool is_rationed_ = false;
  std::vector<Entry> pages_{kAllPages};
  std::deque<Page> queue_;  // These two may also name pages that have moved on.
  std::deque<Page> left_to_children_;
  uint64_t inherited_ = 0;
  host::LentPages lent_;
  host::FrameUsage usage_;
  host::MemberRecord record_;
  host::Membership membership_;
};

enum class Deed : uint8_t { grows, frees_and_builds, rewrites };
enum class Child : uint8_t { sleeps, is_stopped, does_the_same };

class InACgroup : public testing::TestWithParam<std::tuple<uint64_t, Deed, Child>> {
 protected:
  // What one process does after the fork.
  struct Worker {
    Relative& process;
    Page next;
    Page end;
  };

  InACgroup() {
    const channel::RunSpec spec{.name = Name::from("family"),
                                .reserve_bytes = std::get<0>(GetParam()) * kPageBytes};
    run_ = bench::must(cache_->open_run(spec, {}, now_));
    look();
  }

  static Worker begin(Relative& process, Deed deed) {
    for (Page page = 0; deed == Deed::frees_and_builds && page < kTablePages; ++page) process.discard(page);
    const Page first = deed == Deed::rewrites ? 0 : kTablePages;
    return {process, first, first + kTablePages};
  }

  void look() {
    const auto drawn = account_->drawn();
    const host::CgroupPlan plan = host::plan_cgroup(
        {.limit = kCgroupFrames, .used = used_, .holdings = {run_->holding()}, .kept_before = {kept_}});
    account_->settle(drawn, plan.left);
    host::Room room = plan.rooms[0];
    kept_ = room.reserved;
    room.accounts = {account_};
    run_->confine(std::nullopt, room);
  }

  // All that the account has granted or would grant could be filled.
  [[nodiscard]] bool account_is_covered() const {
    uint64_t promised = used_ + account_->free();
    for (const Relative& relative : family_) promised += relative.unfilled();
    return promised <= kCgroupFrames;
  }

  // Until all are done, or for so many ticks.
  void work(std::vector<Worker> workers, int ticks, const Relative* stopped = nullptr) {
    const auto is_done = [](const Worker& worker) { return worker.next == worker.end; };
    for (; ticks != 0 && !std::ranges::all_of(workers, is_done); --ticks, now_ += 1ms) {
      for (Worker& worker : workers) {
        for (int left = kTouchesInATick; left != 0 && !is_done(worker) && worker.process.write(worker.next);
             --left) {
          ++worker.next;
          ASSERT_TRUE(account_is_covered()) << used_ << " frames are in use";
        }
      }
      for (Relative& relative : family_) {
        if (&relative != stopped) relative.tend();
        ASSERT_TRUE(account_is_covered()) << used_ << " frames are in use";
      }
      if (now_ >= next_tick_) next_tick_ = cache_->tick(now_);
      if (now_.time_since_epoch() % 50ms == 0ms) look();
      ASSERT_TRUE(cache_->books_balance());
    }
    EXPECT_TRUE(ticks != 0 || stopped != nullptr) << "a process waits for good";
  }

  uint64_t used_ = 0;
  uint64_t kept_ = 0;
  Instant now_{1h};
  Instant next_tick_;
  std::shared_ptr<host::CgroupAccount> account_ = std::make_shared<host::CgroupAccount>();
  std::unique_ptr<host::Cache> cache_ =
      bench::must(host::Cache::create({.bytes = 4 * kCgroupFrames * kPageBytes}));
  std::unique_ptr<host::CacheRun> run_;
  std::list<Relative> family_;
};

TEST_P(InACgroup, NoMemoryIsPromisedThatARelativeStillHas) {
  const auto [reserved, deed, child_does] = GetParam();
  Relative& parent = family_.emplace_back(*run_, used_, now_);
  ASSERT_NO_FATAL_FAILURE(work({{parent, 0, kTablePages}}, 10'000));
  ASSERT_GT(parent.held(), kCgroupFrames / 2);

  Relative& child = family_.emplace_back(*run_, used_, now_, &parent);
  parent.after_fork();
  std::vector workers{begin(parent, deed)};
  if (child_does == Child::does_the_same) workers.push_back(begin(child, deed));
  const bool is_stopped = child_does == Child::is_stopped;
  ASSERT_NO_FATAL_FAILURE(work(workers, is_stopped ? 1000 : 20'000, is_stopped ? &child : nullptr));

  family_.pop_back();
  ASSERT_NO_FATAL_FAILURE(work({{parent, 0, kAllPages}}, 20'000));
  EXPECT_GT(parent.held(), kCgroupFrames / 2) << "its frames have not come back";
}

INSTANTIATE_TEST_SUITE_P(
    AfterAFork, InACgroup,
    testing::Combine(testing::Values(0, 20'000),
                     testing::Values(Deed::grows, Deed::frees_and_builds, Deed::rewrites),
                     testing::Values(Child::sleeps, Child::is_stopped, Child::does_the_same)));

}  // namespace
}  // namespace farfence::cache_sim
