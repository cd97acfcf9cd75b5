// When a fork waits for the pages that earlier children have kept.
#include "host/paging/evicting/eviction.h"
#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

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

}  // namespace
}  // namespace farfence::host
