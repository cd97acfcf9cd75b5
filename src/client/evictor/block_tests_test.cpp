// Attacks on the test of whole blocks, on the real kernel. tests/programs/behaviour/test_held_blocks.py runs
// them on other kernels too, with swap, and with each setting of huge pages.
#include "client/evictor/block_tests.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cstring>
#include <future>
#include <random>
#include <thread>

#include "base/fd.h"
#include "base/linux.h"
#include "base/mapping.h"
#include "client/evictor/held_pages.h"
#include "client/evictor/page_remover.h"
#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

using channel::kBlockPages;
using channel::Outcome;

class Blocks : public testing::Test {
 protected:
  static constexpr int kRounds = 6;

  void SetUp() override {
    uffdio_api api{.api = UFFD_API, .features = kernel::kUffdFeatureMove};
    ASSERT_EQ(ioctl(userfaultfd_.get(), UFFDIO_API, &api), 0);
    userfaults_.start_with(channel::only(0), std::array{userfaultfd_.get()}, /*device=*/-1);
    uffdio_register registration{.range = {arena_, kBlockBytes}, .mode = UFFDIO_REGISTER_MODE_WP};
    ASSERT_EQ(ioctl(userfaultfd_.get(), UFFDIO_REGISTER, &registration), 0);
    ASSERT_FALSE(remover_->open(arena_, userfaults_, 0));
    ASSERT_FALSE(remover_->register_staging());
    channel_.wanted.may_test_blocks = true;
  }

  [[nodiscard]] char* page(Page index) const { return reinterpret_cast<char*>(arena_ + bytes_of(index)); }
  void fill() const {
    for (Page index = 0; index < kBlockPages; ++index) *page(index) = 1;
  }

  // Returns how many pages have gone.
  size_t move_block() {
    channel::Order& order = channel_.orders[0];
    order.step_count = 1;
    order.steps[0] = {channel::Action::move, {0, kBlockPages}};
    for (uint32_t index = 0; index < kBlockPages; ++index) order.pages[index] = {.slot = index};
    remover_->carry_out(channel_, std::array{&order}, 0);
    return std::ranges::count(std::span(order.pages).first(kBlockPages), Outcome::gone,
                              &channel::OrderedPage::outcome);
  }

  // A pipe holds one page, and must see a write to it after the order.
  void expect_kept(Page index) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const Fd reader(ends[0]);
    const Fd writer(ends[1]);
    const iovec range{page(index), 1};
    ASSERT_EQ(vmsplice(writer.get(), &range, 1, 0), 1);
    move_block();
    *page(index) = 2;
    char seen = 0;
    ASSERT_EQ(read(reader.get(), &seen, 1), 1);
    EXPECT_EQ(seen, 2) << "page " << index << " has left its holder";
  }

  // A failure makes the next blocks go to the other test, so blocks that nothing holds come in between.
  void attack(const auto& prepare) {
    for (int round = 0; round < kRounds; ++round) {
      fill();
      prepare();
      expect_kept(round == 0 ? 0 : round == 1 ? kBlockPages - 1 : dice_() % kBlockPages);
      for (int others = 0; others < 2; ++others) {
        fill();
        move_block();
      }
    }
  }

  // Does this to the evictor's block, over and over.
  [[nodiscard]] std::jthread harass(auto work) const {
    return std::jthread(
        [work, block = remover_->staged_at(PageRemover::block_of(0))](const std::stop_token& stop) {
          while (!stop.stop_requested()) work(block);
        });
  }

  Mapping channel_memory_ = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel_ = *channel_memory_.as<channel::Channel>();

 private:
  Mapping memory_ = Mapping::zeroed(2 * kBlockBytes);
  uintptr_t arena_ =
      (reinterpret_cast<uintptr_t>(memory_.as<char>()) + kBlockBytes) / kBlockBytes * kBlockBytes;
  Fd userfaultfd_{static_cast<int>(sys(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))};
  Userfaults userfaults_;
  std::unique_ptr<PageRemover> remover_ = std::make_unique<PageRemover>();
  std::mt19937 dice_{1};
};

TEST_F(Blocks, OneThatNothingHoldsNeedsNoOtherTest) {
  std::async(std::launch::async, [this] {
    SeccompProgram filter(SECCOMP_RET_ALLOW);
    filter.add(SYS_mbind, failing_with(EPERM), {});
    ASSERT_EQ(filter.install(SECCOMP_RET_ALLOW, 0), 0);
    size_t gone = 0;
    for (int round = 0; round < 2 * kRounds && gone == 0; ++round) {  // A huge page may be hard to find.
      fill();
      gone = move_block();
    }
    EXPECT_EQ(gone, kBlockPages);
  }).get();
  for (uint32_t slot = 0; slot < kBlockPages; ++slot) ASSERT_EQ(channel_.outbox[slot][0], std::byte{1});
}

TEST_F(Blocks, AHeldPageStays) {
  attack([] {});
}

TEST_F(Blocks, AHeldPageStaysAfterAPageOfZeros) {
  attack([this] {
    ASSERT_EQ(madvise(page(1), kPageBytes, MADV_DONTNEED), 0);
    ASSERT_EQ(madvise(page(1), kPageBytes, MADV_POPULATE_READ), 0);
  });
}

// Far memory has no huge pages, unless the program asks for them behind the library's back. Some builds of
// Linux 6.12 then try to move such a page for as long as it is held.
TEST_F(Blocks, AHeldPartOfAHugePageStays) {
  attack([this] {
    constexpr int kMadvCollapse = 25;
    madvise(page(0), kBlockBytes, MADV_HUGEPAGE);
    madvise(page(0), kBlockBytes, kMadvCollapse);
  });
}

TEST_F(Blocks, AHeldPageStaysWhileItIsBeingMigrated) {
  const std::jthread migrating = harass([](uintptr_t block) { migrate(block, kBlockBytes); });
  attack([] {});
}

TEST_F(Blocks, AHeldPageStaysWhileItIsBeingSwappedOut) {
  const std::jthread swapping =
      harass([](uintptr_t block) { sys(SYS_madvise, block, kBlockBytes, MADV_PAGEOUT); });
  attack([] {});
}

TEST_F(Blocks, AHeldPageStaysBesideALivingChild) {
  const pid_t child = fork();
  if (child == 0) pause();
  attack([] {});
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_F(Blocks, PagesLeaveAndAHeldOneStaysWithHugePagesTurnedOff) {
  ASSERT_EQ(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), 0);
  attack([] {});
  fill();
  EXPECT_EQ(move_block(), kBlockPages);
  prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
}

}  // namespace
}  // namespace farfence::client
