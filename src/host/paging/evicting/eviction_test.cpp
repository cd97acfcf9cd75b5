// Which orders a process is given, and when its fork waits.
#include "host/paging/evicting/eviction.h"

#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

// It keeps taking new pages, and its evictor and donors keep up.
class ABusyProcess : public TestHost {
 protected:
  ABusyProcess() {
    EXPECT_TRUE(run_->change({.limit_bytes = 17 << 20}, now_));
    channel_.writable.set({0, first_page_of(kExtents)}, true);
  }

  // Returns how many pages each order of moves had.
  std::vector<size_t> take_pages(const auto& is_dirty, Duration each) {
    std::vector<size_t> moves;
    for (Page page = 0; page < first_page_of(kExtents); ++page) {
      const Instant now = now_ + page * each;
      context_.admit(page, is_dirty(page), Arrival::demanded);
      after_each_();
      for (bool is_due = true; is_due; carry_out(moves))
        is_due = eviction_.evict(/*pressed=*/false, now) == now;
    }
    return moves;
  }

  Context context_{parts_};
  std::function<void()> after_each_ = [] {};

 private:
  void carry_out(std::vector<size_t>& moves) {
    for (channel::Order& order : channel_.orders) {
      if (order.done.exchange(order.issued) == order.issued) continue;
      size_t pages = 0;
      for (const channel::Step& step : std::span(order.steps).first(order.step_count))
        pages += step.pages.count;
      for (channel::OrderedPage& page : order.pages) page.outcome = channel::Outcome::gone;
      if (order.steps[0].action == channel::Action::move) moves.push_back(pages);
    }
    eviction_.settle(now_);
    for (const Page page : outbox_.pages()) {
      outbox_.withdraw(page);
      context_.table.set_state(page, PageState::absent);
    }
  }

  Outbox outbox_{context_};
  Eviction eviction_{context_, outbox_};
};

bool is_one_of_few(Page page) { return page % 16 == 0; }

TEST_F(ABusyProcess, GathersItsFewDirtyPagesForOneTest) {
  const std::vector<size_t> moves = take_pages(is_one_of_few, /*each=*/0us);
  ASSERT_GT(moves.size(), 2U);
  EXPECT_GE(std::ranges::min(std::span(moves).subspan(1)), 32U);
}

TEST_F(ABusyProcess, GathersMoreForAPause) {
  channel_.pause.wanted = true;
  EXPECT_GE(take_pages(is_one_of_few, /*each=*/0us).back(), 64U);
}

TEST_F(ABusyProcess, KeepsNoDirtyPageForLongThoughNoOtherJoinsIt) {
  const auto is_dirty = [](Page page) { return page / 256 == 18 && is_one_of_few(page); };
  EXPECT_GT(take_pages(is_dirty, /*each=*/50us).size(), 1U);
}

TEST_F(ABusyProcess, LeavesToThePolicyAGatheredPageThatIsDiscardedAndWrittenAgain) {
  int turn = 0;
  after_each_ = [&] {
    if (++turn % 50 != 0) return;
    for (Page page = 0; page < first_page_of(kExtents); ++page) {
      if (context_.table.state(page) != PageState::dirty) continue;
      context_.policy.forget(page);
      context_.table.set_state(page, PageState::absent);
      context_.admit(page, /*dirty=*/true, Arrival::demanded);
    }
  };
  take_pages(is_one_of_few, /*each=*/50us);
  while (const auto page = context_.policy.choose_victim())
    ASSERT_TRUE(is_queued(context_.table.state(*page))) << *page;
}

TEST_F(ABusyProcess, StaysWithinItsQuotaIfAllPagesAreDirty) {
  take_pages([](Page /*page*/) { return true; }, /*each=*/0us);
  EXPECT_LE(context_.table.mapped(), context_.frames.target());
}

class AScan : public ABusyProcess {
 protected:
  AScan() {
    link_.set_rate(1e9);
    context_.scanning.set(true);
    context_.note_thread(1, now_ - 1s);
  }

  bool drops_in_pieces() {
    take_pages([](Page /*page*/) { return false; }, /*each=*/0us);
    return channel_.wanted.drops_in_pieces;
  }
};

TEST_F(AScan, DropsInPiecesWhileServicesMiss) {
  link_.note_urgent_read(now_);
  context_.note_thread(1, now_);
  EXPECT_TRUE(drops_in_pieces());
}

TEST_F(AScan, DropsWholeRunsOnceTheyHaveStopped) {
  link_.note_urgent_read(now_ - 1s);
  channel_.wanted.drops_in_pieces = true;
  EXPECT_FALSE(drops_in_pieces());
}

TEST_F(AScan, DropsWholeRunsIfItHasSeveralThreads) {
  link_.note_urgent_read(now_);
  context_.note_thread(2, now_);
  EXPECT_FALSE(drops_in_pieces());
}

// Two extents of dirty pages have been left to a child. A third was dirty at that fork too.
class PagesLeftToAChild : public TestHost {
 protected:
  PagesLeftToAChild() {
    channel_.ends.daemon = channel_.ends.library = channel::kFeatures;
    member_.frames->ask(kExtents * kExtentPages);
    for (Page page = 0; page < first_page_of(3); ++page) context_.admit(page, /*dirty=*/true, Arrival::fresh);
    examiner_.on_fork();
    examiner_.note_dirty_pages();
    for (const Extent extent : {0, 1}) examine(extent);
    EXPECT_EQ(context_.table.count(PageState::shared_dirty), first_page_of(2));
  }

  void examine(Extent extent) {
    for (Page page = first_page_of(extent); page < first_page_of(extent + 1); ++page) {
      context_.policy.forget(page);
      examiner_.add_victim(page);
    }
    examiner_.begin_for_victims(/*order=*/0);
  }
  [[nodiscard]] std::vector<PhysicalPage> memory_of(std::span<const Page> pages) const override {
    return std::vector(pages.size(), memory_);
  }

  static constexpr PhysicalPage kOwn{.number = 1};

  PhysicalPage memory_{.number = 1, .is_shared = true};
  Context context_{parts_};
  Outbox outbox_{context_};
  Eviction eviction_{context_, outbox_};
  Examiner& examiner_ = eviction_.examiner();
};

TEST_F(PagesLeftToAChild, HoldUpAForkOnlyOnceItHasLetGo) {
  EXPECT_FALSE(eviction_.delays_fork(now_));
  memory_ = kOwn;
  EXPECT_TRUE(eviction_.delays_fork(now_));
}

TEST_F(PagesLeftToAChild, DoSoWhileAnExaminationHasThemUnmapped) {
  memory_ = kOwn;
  examine(2);
  memory_ = {};
  EXPECT_TRUE(eviction_.delays_fork(now_));
}

TEST_F(PagesLeftToAChild, DoNotIfTheyAreInSwap) {
  memory_ = {};
  EXPECT_FALSE(eviction_.delays_fork(now_));
}

// A thread writes a page, for a futex call, as late as it can without seeing that it must wait.
class PageWrittenForTheKernel : public PagesLeftToAChild {
 protected:
  [[nodiscard]] std::vector<PhysicalPage> memory_of(std::span<const Page> pages) const override {
    is_written_ |= channel_.getting_zeros.load().contains(kWritten);
    std::vector<PhysicalPage> memory;
    for (const Page page : pages) memory.push_back(is_written_ && page == kWritten ? kOwn : memory_);
    return memory;
  }
  bool protect(PageRange pages) override {
    EXPECT_FALSE(pages.contains(kWritten));
    return true;
  }

  static constexpr Page kWritten = first_page_of(2) + 5;

  mutable bool is_written_ = false;
};

TEST_F(PageWrittenForTheKernel, IsNeverProtected) {
  examine(2);
  EXPECT_EQ(context_.table.count(PageState::shared_dirty), first_page_of(3) - 1);
  EXPECT_EQ(channel_.getting_zeros.load().count, 0);
}

// The process is a child itself, and its parent maps the first page of the third extent.
class PagesOfAChildThatHasForked : public PagesLeftToAChild {
 protected:
  PagesOfAChildThatHasForked() {
    context_.replicas.record.fork = 1;
    examine(2);
    look();
    search_->inherited = {kInherited};
    search_->is_done = true;
  }
  std::shared_ptr<Unsharing> find_inherited(std::vector<Page> /*pages*/) override {
    return search_ = std::make_shared<Unsharing>();
  }
  void look() {
    for (int looks = 0; looks < 12; ++looks) examiner_.look_at_shared(looked_at_ += 20ms);
  }

  static constexpr Page kInherited = first_page_of(2);

  std::shared_ptr<Unsharing> search_;
  Instant looked_at_ = now_;
};

TEST_F(PagesOfAChildThatHasForked, MayLeaveOnlyIfAnOlderProcessMapsThem) {
  look();
  EXPECT_FALSE(examiner_.must_examine(kInherited));
  EXPECT_NE(context_.table.state(kInherited), PageState::shared_dirty);
  EXPECT_EQ(context_.table.count(PageState::shared_dirty), first_page_of(3) - 1);
}

TEST_F(PagesOfAChildThatHasForked, StayIfThatWasFoundBeforeItsLastFork) {
  examiner_.on_fork();
  examiner_.note_dirty_pages();
  look();
  EXPECT_TRUE(examiner_.must_examine(kInherited));
  EXPECT_EQ(context_.table.count(PageState::shared_dirty), first_page_of(3));
}

}  // namespace
}  // namespace farfence::host
