// On the real kernel. No daemon is needed: the source of a move need not be registered.
#include "client/evictor/page_remover.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/wait.h>

#include <cstring>
#include <future>
#include <random>
#include <set>
#include <string>
#include <thread>

#include "base/fd.h"
#include "base/linux.h"
#include "base/mapping.h"
#include "client/evictor/held_pages.h"
#include "client/evictor/staying_pages.h"
#include "client/os/move_pages.h"
#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

using channel::Action;

class PageRemoverTest : public testing::Test {
 protected:
  static constexpr Page kPages = 8;
  static constexpr Page kLongRun = 100;

  void SetUp() override {
    uffdio_api api{.api = UFFD_API, .features = kernel::kUffdFeatureMove};
    ASSERT_EQ(ioctl(userfaultfd_.get(), UFFDIO_API, &api), 0);
    userfaults_.start_with(channel::only(0), std::array{userfaultfd_.get()}, /*device=*/-1);
    ASSERT_FALSE(remover_.open(reinterpret_cast<uintptr_t>(page(0)), userfaults_, 0));
    ASSERT_FALSE(remover_.register_staging());
    for (Page i = 0; i < kPages; ++i) std::memset(page(i), 'a' + static_cast<int>(i), kPageBytes);
  }

  [[nodiscard]] char* page(Page index) const { return arena_.as<char>() + (index * kPageBytes); }
  // Sanitizers make mlock do nothing.
  void lock(Page index) const { ASSERT_EQ(sys(SYS_mlock, page(index), kPageBytes), 0); }

  // Returns, for each page in order: '=' if it stayed, '<' if it returned, else what its outbox slot holds
  // ('.' for nothing).
  std::string carry_out(std::initializer_list<channel::Step> steps) {
    auto& channel = *channel_.as<channel::Channel>();
    channel.orders[0].step_count = steps.size();
    std::ranges::copy(steps, channel.orders[0].steps.begin());
    for (uint32_t i = 0; i < kPages; ++i) channel.orders[0].pages.at(i) = {.slot = 100 - i};
    remover_.carry_out(channel, std::array{channel.orders.data()}, 0);
    std::string report;
    for (const channel::OrderedPage& ordered : channel.orders[0].pages) {
      const auto copied = static_cast<char>(channel.outbox.at(ordered.slot).back());
      if (ordered.outcome == channel::Outcome::stayed) report += '=';
      if (ordered.outcome == channel::Outcome::returned) report += '<';
      if (ordered.outcome == channel::Outcome::gone) report += copied == 0 ? '.' : copied;
    }
    return report;
  }

  // So that pages can move there.
  void register_pages() const {
    uffdio_register registration{.range = {reinterpret_cast<uintptr_t>(page(0)), kPages * kPageBytes},
                                 .mode = UFFDIO_REGISTER_MODE_WP};
    EXPECT_EQ(ioctl(userfaultfd_.get(), UFFDIO_REGISTER, &registration), 0);
  }

  [[nodiscard]] const volatile char* staged(size_t index) const {
    return reinterpret_cast<char*>(remover_.staged_at(index));
  }
  void move_to_staging(Page index) const {
    kernel::UffdioMove request{
        .dst = remover_.staged_at(index), .src = reinterpret_cast<uintptr_t>(page(index)), .len = kPageBytes};
    ASSERT_EQ(ioctl(userfaultfd_.get(), kernel::kUffdioMove, &request), 0);
  }

  // Returns the end to read from.
  [[nodiscard]] Fd hold_in_pipe(Page index) const {
    register_pages();
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    const Fd writer(ends[1]);
    const iovec range{page(index), 1};
    EXPECT_EQ(vmsplice(writer.get(), &range, 1, 0), 1);
    return Fd(ends[0]);
  }

  // Carries the steps out on another thread, and wants one page of them back as that first makes this call.
  std::string want_back_at(int call, uint32_t index, std::initializer_list<channel::Step> steps,
                           const auto& then) {
    auto& channel = *channel_.as<channel::Channel>();
    std::promise<int> listener;
    std::packaged_task<std::string()> task([&] {
      SeccompProgram filter(SECCOMP_RET_ALLOW);
      filter.add(call, SECCOMP_RET_USER_NOTIF, {});
      listener.set_value(
          static_cast<int>(filter.install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_NEW_LISTENER)));
      return carry_out(steps);
    });
    std::future<std::string> outcome = task.get_future();
    const std::jthread thread(std::move(task));  // It calls madvise as it ends, so the listener closes first.
    const Fd calls(listener.get_future().get());
    for (bool is_first = true; outcome.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready;) {
      seccomp_notif made{};
      pollfd waiting{.fd = calls.get(), .events = POLLIN};
      if (poll(&waiting, 1, 0) != 1 || waiting.revents != POLLIN ||
          ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_RECV, &made) != 0)
        continue;
      if (std::exchange(is_first, false)) {
        channel.wanted.add(100 - index);
        remover_.return_wanted(channel);
        then();
      }
      seccomp_notif_resp go_on{.id = made.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_SEND, &go_on);
    }
    return outcome.get();
  }

  void report_removals() { channel_.as<channel::Channel>()->removals.reported = true; }

  void drop_in_pieces() { channel_.as<channel::Channel>()->wanted.drops_in_pieces = true; }

  [[nodiscard]] std::string contents(PageRange pages = {0, kPages}) const {
    std::string text;
    for (Page i = pages.first; i < pages.end(); ++i) text += *page(i) == 0 ? '.' : *page(i);
    return text;
  }

  Fd userfaultfd_{static_cast<int>(sys(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))};
  Userfaults userfaults_;
  PageRemover remover_;

 private:
  Mapping arena_ = Mapping::zeroed(bytes_of(kPages + kLongRun));
  Mapping channel_ = Mapping::zeroed(sizeof(channel::Channel));
};

TEST_F(PageRemoverTest, DropsAndMovesInOneOrder) {
  EXPECT_EQ(carry_out({{Action::move, {6, 2}}, {Action::drop, {0, 2}}, {Action::move, {3, 1}}}), "gh..d");
  EXPECT_EQ(contents(), "..c.ef..");
}

TEST_F(PageRemoverTest, ThePagesOfAnUnknownActionStay) {
  EXPECT_EQ(carry_out({{static_cast<Action>(200), {0, 2}}, {Action::move, {3, 1}}}), "==d");
  EXPECT_EQ(contents(), "abc.efgh");
}

TEST_F(PageRemoverTest, ALockedPageStopsNoOtherDrop) {
  lock(3);
  EXPECT_EQ(carry_out({{Action::drop, {0, 1}}, {Action::drop, {2, 3}}, {Action::drop, {6, 2}}}), "..=...");
  EXPECT_EQ(contents(), ".b.d.f..");
}

// A drop stops at page 3, and page 1 is locked before the evictor asks which have gone.
TEST_F(PageRemoverTest, APageThatIsLockedAfterItsDropHasNotStayed) {
  lock(3);
  std::future<void> locking;
  const auto lock_another = [&] {
    locking = std::async(std::launch::async, [&] {
      const MappingChange change({1, 1});
      EXPECT_EQ(sys(SYS_mlock2, page(1), kPageBytes, MLOCK_ONFAULT), 0);
    });
    locking.wait_for(std::chrono::milliseconds(100));
  };
  EXPECT_EQ(want_back_at(SYS_madvise, 0, {{Action::drop, {0, 5}}}, lock_another), "...=.");
  EXPECT_EQ(contents(), "...d.fgh");
}

TEST_F(PageRemoverTest, BesideALockThatHasBegunNoPageGoesUnreported) {
  lock(3);
  const MappingChange change({1, 1});
  const auto lock_another = [&] { EXPECT_EQ(sys(SYS_mlock2, page(1), kPageBytes, MLOCK_ONFAULT), 0); };
  EXPECT_EQ(want_back_at(SYS_madvise, 0, {{Action::drop, {0, 5}}}, lock_another), ".=.=.");
  EXPECT_EQ(contents(), ".b.d.fgh");
}

TEST_F(PageRemoverTest, DropsALongRunInPiecesAroundLockedPages) {
  constexpr PageRange kRun{kPages, kLongRun};
  std::memset(page(kRun.first), 'x', bytes_of(kRun.count));
  std::string stays(kRun.count, '.');
  for (const Page index : {40, 98}) {
    lock(kRun.first + index);
    stays[index] = 'x';
  }
  drop_in_pieces();
  std::string before_last_call;
  const std::string outcomes =
      want_back_at(SYS_process_madvise, 0, {{Action::drop, {1, 1}}, {Action::drop, kRun}},
                   [&] { before_last_call = contents(kRun); });
  EXPECT_EQ(before_last_call, stays.substr(0, 96) + "xxxx");
  EXPECT_EQ(contents() + contents(kRun), "a.cdefgh" + stays);
  std::ranges::replace(stays, 'x', '=');
  EXPECT_EQ(outcomes, "." + stays);
}

TEST_F(PageRemoverTest, DropsByMovingAroundLockedAndAbsentPages) {
  report_removals();
  lock(2);
  ASSERT_EQ(madvise(page(4), kPageBytes, MADV_DONTNEED), 0);
  EXPECT_EQ(carry_out({{Action::drop, {0, 6}}, {Action::move, {7, 1}}}), "..=...h");
  EXPECT_EQ(carry_out({{Action::move, {6, 1}}}).front(), 'g');
  EXPECT_EQ(contents(), "..c.....");
}

TEST_F(PageRemoverTest, MovesAroundLockedAndReadOnlyPages) {
  lock(2);
  ASSERT_EQ(mprotect(page(5), kPageBytes, PROT_READ), 0);
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab=de=gh");
  EXPECT_EQ(contents(), "..c..f..");
}

TEST_F(PageRemoverTest, MovesAroundPagesForAsLongAsAnyoneKeepsThem) {
  for (const Page kept : {0, 3, 3, 5}) make_page_stay(kept);
  for (const Page freed : {3, 5}) let_page_go(freed);
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "=bc=efgh");
  EXPECT_EQ(contents(), "a..d....");
  for (const Page freed : {0, 3}) let_page_go(freed);
}

TEST_F(PageRemoverTest, NoMoveOvertakesAThreadThatKeepsAPage) {
  const std::jthread evictor([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) carry_out({{Action::move, {0, kPages}}});
  });
  volatile char* byte = page(kPages - 1);
  for (int round = 0; round < 2000; ++round) {
    make_page_stay(kPages - 1);
    *byte = 1;
    for (const SpinBudget spin(10); spin.pause();) {
    }
    const char found = *byte;
    let_page_go(kPages - 1);
    ASSERT_EQ(found, 1);
    for (const SpinBudget spin(round % 10); spin.pause();) {
    }
  }
}

TEST(KeptPages, KeepingWaitsOnlyForAMoveOfThatPage) {
  std::optional<Departure> departure(std::in_place, PageRange{100, 2});
  make_page_stay(102);
  const std::future<void> keeping = std::async(std::launch::async, make_page_stay, 101);
  EXPECT_EQ(keeping.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  departure.reset();
  keeping.wait();
}

TEST_F(PageRemoverTest, DropsInaccessiblePagesOnlyWhileTheyAreMarked) {
  ASSERT_EQ(mprotect(page(2), 4 * kPageBytes, PROT_NONE), 0);
  ASSERT_TRUE(remover_.unreachable_zeros().mark({2, 3}));
  remover_.unreachable_zeros().unmark({2, 1});
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab=..=gh");
  ASSERT_EQ(mprotect(page(2), 4 * kPageBytes, PROT_READ), 0);
  EXPECT_EQ(contents(), "..c..f..");
}

TEST_F(PageRemoverTest, MovesPagesThatForkOnceShared) {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "abcdefgh");
}

// A pipe stands for the readers in held_pages.h.
TEST_F(PageRemoverTest, KeepsAPageThatTheKernelHoldsUntilItLetsGo) {
  const Fd reader = hold_in_pipe(2);
  EXPECT_EQ(carry_out({{Action::move, {2, 2}}}), "=d");
  *page(2) = 'x';
  char seen = 0;
  ASSERT_EQ(read(reader.get(), &seen, 1), 1);
  EXPECT_EQ(seen, 'x');
  EXPECT_EQ(carry_out({{Action::move, {1, 2}}}), "bc");
}

TEST_F(PageRemoverTest, APageThatIsWantedDuringTheTestReturnsWithItsHolder) {
  const Fd reader = hold_in_pipe(2);
  EXPECT_EQ(want_back_at(SYS_mbind, 1, {{Action::move, {1, 3}}}, [&] { ++*page(2); }), "b<d");
  EXPECT_EQ(contents(), "a.d.efgh");
  char seen = 0;
  ASSERT_EQ(read(reader.get(), &seen, 1), 1);
  EXPECT_EQ(seen, 'd');
}

TEST_F(PageRemoverTest, APageThatReturnsHidesNoHeldOne) {
  const Fd reader = hold_in_pipe(3);
  EXPECT_EQ(want_back_at(SYS_mbind, 0, {{Action::move, {1, 4}}}, [] {}), "<c=e");
}

TEST_F(PageRemoverTest, APageThatIsWantedAfterItsCopyReturnsFromTheOutbox) {
  register_pages();
  const auto change = [&] { *page(2) += 10; };
  EXPECT_EQ(want_back_at(SYS_process_madvise, 1, {{Action::move, {1, 3}}, {Action::drop, {7, 1}}}, change),
            "b<d.");
  EXPECT_EQ(contents(), "a.m.efg.");
}

struct Search {
  explicit Search(const std::set<size_t>& held) {
    const auto any_held = [&](size_t first, size_t end) {
      ++tests;
      if (held.lower_bound(first) != held.lower_bound(end)) return true;
      for (size_t page = first; page < end; ++page) cleared.insert(page);
      return false;
    };
    for_each_held(0, channel::kOrderPages, any_held, [&](size_t page) { kept.insert(page); });
  }

  std::set<size_t> cleared;
  std::set<size_t> kept;
  size_t tests = 0;
};

TEST(HeldPages, EachPageIsEitherClearedOrKept) {
  for (unsigned percent = 0; percent <= 100; ++percent) {
    std::mt19937 random(percent);
    std::set<size_t> held;
    for (size_t page = 0; page < channel::kOrderPages; ++page) {
      if (random() % 100 < percent) held.insert(page);
    }
    const Search search(held);
    for (size_t page = 0; page < channel::kOrderPages; ++page)
      ASSERT_NE(search.cleared.contains(page), search.kept.contains(page)) << percent;
    EXPECT_LE(search.kept.size(), held.size() * 9 / 8) << percent;
  }
}

TEST(HeldPages, EvenlySpacedOnesTakeTwoTestsEach) {
  std::set<size_t> held;
  for (size_t page = 3; page < channel::kOrderPages; page += 8) held.insert(page);
  const Search search(held);
  EXPECT_EQ(search.kept, held);
  EXPECT_LE(search.tests, (2 * held.size()) + 20);
}

TEST(HeldPages, ARowTakesFewTests) {
  std::set<size_t> held;
  for (size_t page = 100; page < 900; ++page) held.insert(page);
  const Search search(held);
  EXPECT_LE(search.kept.size(), held.size() * 9 / 8);
  EXPECT_LE(search.tests, held.size() / 10);
}

// Like Linux 6.18 at its worst, it reports no move.
TEST_F(PageRemoverTest, CountsPagesThatTheKernelMovedToFarPagesAndDidNotCount) {
  carry_out({{Action::drop, {4, 4}}});
  register_pages();
  const auto unreported = [&](kernel::UffdioMove request) {
    request.len = kPageBytes;
    return ioctl(userfaultfd_.get(), kernel::kUffdioMove, &request) == 0 ? -EEXIST : -errno;
  };
  const auto address = [&](Page index) { return reinterpret_cast<uintptr_t>(page(index)); };
  lock(3);
  EXPECT_EQ(move_to_far_pages(address(4), address(0), 4, unreported).pages, 3);
  EXPECT_EQ(contents(), "...dabc.");
}

TEST_F(PageRemoverTest, KeepsAPageWhosePlaceInTheStagingAreaIsTaken) {
  register_pages();
  EXPECT_EQ(*staged(2), 0);  // As a debugger may.
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab=defgh");
  EXPECT_EQ(contents(), "..c.....");
}

// What the kernel leaves after a move that it has not counted.
TEST_F(PageRemoverTest, BringsBackAPageThatHasReachedTheStagingAreaUncounted) {
  register_pages();
  move_to_staging(2);
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab=defgh");
  EXPECT_EQ(contents(), "..c.....");
}

TEST_F(PageRemoverTest, BringsBackAnUncountedBatchOfWhichAThreadHasSinceKeptAPage) {
  register_pages();
  for (const Page moved : {2, 3, 4}) move_to_staging(moved);
  make_page_stay(3);
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab===fgh");
  let_page_go(3);
  EXPECT_EQ(contents(), "..cde...");
}

TEST_F(PageRemoverTest, BringsBackAnUncountedBatchThatAThreadIsAboutToProtectOrLock) {
  register_pages();
  for (const Page moved : {2, 3, 4}) move_to_staging(moved);
  const MappingChange change({3, 3});
  EXPECT_EQ(carry_out({{Action::move, {0, kPages}}}), "ab====gh");
  EXPECT_EQ(contents(), "..cdef..");
}

// Emptying the page stands for reclaim, which also leaves nothing for the test to find.
TEST_F(PageRemoverTest, APageThatIsUnmappedDuringTheTestCountsAsHeld) {
  for (const bool unmapped : {false, true}) {
    bool is_due = unmapped;
    const auto read = [&] {
      *static_cast<volatile char*>(page(0)) = 1;
      return !std::exchange(is_due, false) || madvise(page(0), kPageBytes, MADV_DONTNEED) == 0;
    };
    const auto is_held = [&] { return may_be_held(reinterpret_cast<uintptr_t>(page(0)), kPageBytes, read); };
    EXPECT_EQ(is_held() && (unmapped || (is_held() && is_held())), unmapped);  // Any fault errs towards yes.
  }
}

// It needs swap, so test_rare_holders.py runs it in a guest. Reclaim unmaps the page after the first read,
// and another thread maps it again before the second.
TEST_F(PageRemoverTest, DISABLED_AHeldPageThatIsSwappedOutAndInDuringTheTestCountsAsHeld) {
  const Fd reader = hold_in_pipe(0);
  const auto touch = [&] { std::ignore = char{*static_cast<volatile char*>(page(0))}; };
  std::atomic<int> reads = 0;
  const std::jthread other([&] {
    reads.wait(0);
    reads.wait(1);
    touch();
    reads = 3;
  });
  const auto read = [&] {
    if (++reads == 1) return touch(), madvise(page(0), kPageBytes, MADV_PAGEOUT) == 0;
    reads.notify_one();
    while (reads != 3) continue;
    return touch(), true;
  };
  reads.notify_one();  // So that its first call takes no fault later.
  EXPECT_TRUE(may_be_held(reinterpret_cast<uintptr_t>(page(0)), kPageBytes, read)) << "it passed for free";
}

TEST_F(PageRemoverTest, LeavesNoDroppedPageThereUncounted) {
  report_removals();
  move_to_staging(2);
  EXPECT_EQ(carry_out({{Action::drop, {0, 4}}}), "....");
  EXPECT_EQ(*staged(2), 0);
}

// The pipe's page cannot be tested, and for a while it cannot be put back.
TEST_F(PageRemoverTest, DoesNotTakeAFailedTestForANo) {
  const Fd reader = hold_in_pipe(2);
  uffdio_range range{reinterpret_cast<uintptr_t>(page(0)), kPages * kPageBytes};
  ASSERT_EQ(ioctl(userfaultfd_.get(), UFFDIO_UNREGISTER, &range), 0);
  std::future<std::string> outcome = std::async(std::launch::async, [this] {
    SeccompProgram filter(SECCOMP_RET_ALLOW);
    filter.add(SYS_mbind, failing_with(EPERM), {});
    EXPECT_EQ(filter.install(SECCOMP_RET_ALLOW, 0), 0);
    return carry_out({{Action::move, {2, 1}}});
  });
  outcome.wait_for(std::chrono::milliseconds(50));
  register_pages();
  EXPECT_EQ(outcome.get(), "=");
}

TEST_F(PageRemoverTest, DiscardsLockedPagesToo) {
  lock(2);
  carry_out({{Action::discard, {1, 3}}});
  EXPECT_EQ(contents(), "a...efgh");
}

}  // namespace
}  // namespace farfence::client
