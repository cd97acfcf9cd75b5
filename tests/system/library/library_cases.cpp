// libfarfence's functions, which are the same with the library alone and under `farfence run --heap local`.
#include <numeric>
#include <random>
#include <thread>
#include <vector>

#include "cases.h"

namespace farfence {
namespace {

class Library : public Attached {};

TEST(Unattached, CallsFailAndHintsDoNothing) {
  void* address = nullptr;
  EXPECT_EQ(farfence_allocate(kPage, &address), FARFENCE_ERROR_NOT_ATTACHED);
  EXPECT_EQ(farfence_free(&address, kPage), FARFENCE_ERROR_NOT_ATTACHED);
  EXPECT_EQ(farfence_fetch(&address, 1), 0);
  std::array<char, 3> copy{};
  farfence_read(copy.data(), "ab", copy.size());
  EXPECT_STREQ(copy.data(), "ab");
  EXPECT_THROW(statistics(), Error);
}

TEST(Unattached, AFailedAttachNamesItsCauseAndMayBeTriedAgain) {
  const auto error_of = [](const farfence_options& options) { return farfence_attach(&options); };
  EXPECT_EQ(error_of({.socket_path = "no-such.sock"}), FARFENCE_ERROR_UNREACHABLE);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "no-such.sock", farfence_attach_failure());
  EXPECT_EQ(error_of({.name = std::string(65, 'x').c_str()}), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(error_of({.reserve_bytes = 100 * kGiB}), FARFENCE_ERROR_RESERVATION);
  attach({.reserve_bytes = kLimit});
  EXPECT_TRUE(holds(words(filled_region(1)), 1));
  EXPECT_EQ(statistics().reserved_bytes, kLimit);
}

TEST(Unattached, OptionsAreReadOnlyAsFarAsTheProgramKnowsThem) {
  const std::array<farfence_options, 2> options{{{.copies = 4}, {.name = "unknown"}}};
  EXPECT_EQ(farfence_attach(options.data()), FARFENCE_ERROR_INVALID);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "2 or 3 copies", farfence_attach_failure());
  EXPECT_EQ(farfence_attach_sized(options.data(), sizeof options), FARFENCE_ERROR_INVALID);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "later release", farfence_attach_failure());
  EXPECT_EQ((farfence_attach)(options.data()), FARFENCE_OK);
}

TEST(Unattached, TheCommitLimitHolds) {
  attach({.commit_limit_bytes = 16 * kMiB});
  void* address = nullptr;
  EXPECT_EQ(farfence_allocate(32 * kMiB, &address), FARFENCE_ERROR_LIMIT);
  EXPECT_EQ(farfence_allocate(16 * kMiB, &address), FARFENCE_OK);
}

TEST_F(Library, PagesLeaveAndReturn) {
  const Region region = filled_region(1);
  EXPECT_TRUE(holds(words(region), 1));
  const farfence_statistics now = statistics();
  EXPECT_GE(now.pages_written, (kBeyondLimit - (2 * kLimit)) / kPage);
  EXPECT_GE(now.pages_read, (kBeyondLimit - (2 * kLimit)) / kPage);
  EXPECT_EQ(now.committed_bytes, kBeyondLimit);
}

TEST_F(Library, AHugeRegionIsCommittedPieceByPiece) {
  const Region region = Region::reserve(120 * kGiB);
  EXPECT_EQ(statistics().committed_bytes, 0);
  const std::array offsets{size_t{0}, (50 * kGiB) + kPage, (120 * kGiB) - kLimit};
  for (const size_t offset : offsets) {
    region.commit(offset, kLimit);
    fill(words(region, offset, kLimit), 1);
  }
  region.commit(0, 2 * kLimit);
  for (const size_t offset : offsets) EXPECT_TRUE(holds(words(region, offset, kLimit), 1));
  EXPECT_TRUE(touch_raises_sigsegv(region.data() + (50 * kGiB)));
}

TEST_F(Library, ARefusalLosesNothing) {
  const Region region = Region::reserve(100 * kGiB);
  region.commit(0, kBeyondLimit);
  fill(words(region, 0, kBeyondLimit), 1);
  EXPECT_EQ(farfence_commit(region.data(), region.size()), FARFENCE_ERROR_CAPACITY);
  EXPECT_THROW(std::ignore = MemoryResource().allocate(100 * kGiB), std::bad_alloc);
  EXPECT_EQ(statistics().committed_bytes, kBeyondLimit);
  EXPECT_TRUE(holds(words(region, 0, kBeyondLimit), 1));
}

TEST_F(Library, BadArgumentsAreRefused) {
  const Region region = Region::allocate(kPage);
  void* address = nullptr;
  EXPECT_EQ(farfence_allocate(0, &address), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(farfence_allocate(kPage, nullptr), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(farfence_reserve(SIZE_MAX, &address), FARFENCE_ERROR_ADDRESS_SPACE);
  EXPECT_EQ(farfence_discard(region.data() + 1, 1), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(farfence_discard(region.data(), SIZE_MAX), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(farfence_free(region.data() - kPage, 2 * kPage), FARFENCE_ERROR_INVALID);
  EXPECT_EQ(farfence_commit(nullptr, kPage), FARFENCE_ERROR_INVALID);
  EXPECT_THROW(region.discard(kPage, 1), Error);
}

TEST_F(Library, DiscardingGivesZeros) {
  const Region region = filled_region(1);
  region.discard(kPage, kLimit);
  EXPECT_TRUE(holds(words(region, 0, kPage), 1));
  EXPECT_TRUE(holds(words(region, kPage, kLimit), 0));
  EXPECT_TRUE(holds(words(region, kPage + kLimit), 1));
}

TEST_F(Library, FreeingGivesBackRoomAndLeavesNoData) {
  const void* freed = filled_region(1).data();
  EXPECT_EQ(statistics().committed_bytes, 0);
  EXPECT_TRUE(touch_raises_sigsegv(freed));
  EXPECT_TRUE(holds(words(Region::allocate(kBeyondLimit)), 0));
}

TEST_F(Library, ManySmallBlocksKeepLittleRoomOnceFreed) {
  std::vector<Region> blocks(kBeyondLimit / (16 * kPage));
  for (Region& block : blocks) block = Region::allocate(16 * kPage);
  blocks.clear();
  EXPECT_LE(statistics().committed_bytes, 8 * kMiB);
}

TEST_F(Library, HintsChangeNothingAndTakeAnyAddress) {
  const Region region = filled_region(1);
  const Region reserved = Region::reserve(kGiB);
  std::vector<const void*> addresses{nullptr, &region, reserved.data()};
  EXPECT_EQ(farfence_fetch(addresses.data(), addresses.size()), 1);
  for (size_t page = 0; page < kBeyondLimit / kPage; page += 7)
    addresses.push_back(region.data() + (page * kPage));
  EXPECT_GT(farfence_fetch(addresses.data(), addresses.size()), 1);
  farfence_fetch_for_write(addresses.data(), addresses.size());
  EXPECT_TRUE(holds(words(region), 1));
}

TEST_F(Library, APrefetchBringsPagesInUntouched) {
  const Region region = filled_region(1);
  std::vector<const void*> absent;
  for (size_t offset = 0; offset < kBeyondLimit && absent.size() < 3; offset += 37 * kPage) {
    if (!farfence_is_resident(region.data() + offset)) absent.push_back(region.data() + offset);
  }
  ASSERT_EQ(absent.size(), 3);
  while (!std::ranges::all_of(absent, farfence_is_resident))
    farfence_prefetch(absent.data(), absent.size(), true);
  EXPECT_TRUE(holds(words(region), 1));
}

TEST_F(Library, AHintBringsThePageIn) {
  const Region region = filled_region(1);
  // Which pages have left is the policy's choice.
  size_t offset = kBeyondLimit / 2;
  while (offset + kPage < kBeyondLimit && farfence_is_resident(region.data() + offset)) offset += kPage;
  const void* address = region.data() + offset;
  ASSERT_FALSE(farfence_is_resident(address));
  while (farfence_fetch(&address, 1) != 0) continue;
  const uint64_t misses = statistics().misses;
  EXPECT_TRUE(holds(words(region, offset, kPage), 1));
  EXPECT_EQ(statistics().misses, misses);
}

// With more threads than the channel has slots for, and the latest writes on their way out.
TEST_F(Library, ReadsCopyTheLatestBytesOfAnyRange) {
  const Region region = filled_region(1);
  constexpr size_t kThreads = 12;
  constexpr size_t kPart = kBeyondLimit / 16;
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      const Words part = words(region, thread * kPart, kPart);
      std::vector<uint64_t> mirror(part.begin(), part.end());
      std::mt19937_64 dice(thread);
      for (std::array<uint64_t, 1024> copy{}; dice() % 100 != 0 || statistics().misses < 20'000;) {
        const size_t count = dice() % (dice() % 8 == 0 ? copy.size() : 16);
        const size_t first = dice() % (part.size() - count);
        farfence_read(copy.data(), &part[first], count * 8);
        ASSERT_TRUE(std::equal(copy.begin(), copy.begin() + count, &mirror[first]));
        if (dice() % 4 == 0) part[first] = mirror[first] = dice();
      }
    });
  }
}

TEST_F(Library, WritesAfterHintsAreKept) {
  const Region region = filled_region(1);
  constexpr size_t kThreads = 4;
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t step = thread; step < kBeyondLimit / kPage; step += kThreads) {
        const Words page = words(region, step * 7919 * kPage % kBeyondLimit, kPage);
        const void* address = page.data();
        (thread % 2 == 0 ? farfence_fetch : farfence_fetch_for_write)(&address, 1);
        fill(page, 2);
      }
    });
  }
  threads.clear();
  EXPECT_TRUE(holds(words(region), 2));
}

TEST_F(Library, ContainersLiveInFarMemory) {
  MemoryResource far;
  std::pmr::vector<uint64_t> numbers(&far);
  constexpr uint64_t kCount = kBeyondLimit / 16;
  for (uint64_t i = 0; i < kCount; ++i) numbers.push_back(i);
  EXPECT_EQ(std::reduce(numbers.begin(), numbers.end()), kCount * (kCount - 1) / 2);
  EXPECT_GT(statistics().pages_read, 0);
}

}  // namespace
}  // namespace farfence
