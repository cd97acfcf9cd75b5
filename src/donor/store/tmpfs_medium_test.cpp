#include "donor/store/tmpfs_medium.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/proc_files.h"
#include "donor/store/store.h"
#include "donor/store/store_file.h"

namespace farfence::donor {
namespace {

constexpr uint32_t kSlots = 8;
constexpr size_t kLength = layout::bytes_for(kSlots);

class MediumTest : public testing::Test {
 protected:
  ~MediumTest() override {
    std::filesystem::remove(path);
    std::filesystem::remove(second_name_of(path));
  }

  void open(const layout::Claim& claim = {}) {
    close();
    medium = TmpfsMedium::open(path, {.length = kLength, .claim = claim}).value();
    store = Store::open(*medium, {kSlots, 1, 1, claim});
    for (int idle = 0; idle < 2;) idle = medium->map_next() || store->tend_memory() ? 0 : idle + 1;
  }
  void close() {
    store.reset();
    medium.reset();
  }

  [[nodiscard]] Fd file() const { return Fd(::open(path.c_str(), O_RDWR | O_CLOEXEC)); }
  [[nodiscard]] size_t bytes_held() const { return stat_of(file()).st_blocks * S_BLKSIZE; }

  const std::filesystem::path path = fmt::format("/dev/shm/farfence-medium-test-{}", getpid());
  std::unique_ptr<TmpfsMedium> medium;
  std::unique_ptr<Store> store;
};

TEST_F(MediumTest, ItIsMappedInHugePagesOrSaysHowMuchIsNot) {
  for (int start = 0; start < 2; ++start) {
    open();
    const uint64_t huge = 1024 * number_in("/proc/self/smaps_rollup", "ShmemPmdMapped:");
    EXPECT_EQ(huge + medium->bytes_in_small_pages(), kLength / (2 << 20) * (2 << 20));
    EXPECT_GE(bytes_held(), kLength);
  }
}

bool kernel_gives_a_huge_page() {
  const Mapping room = Mapping::reserved(2 * kHugePageBytes);
  std::byte* const start =
      room.bytes().data() + (-reinterpret_cast<uintptr_t>(room.bytes().data()) % kHugePageBytes);
  FARFENCE_CHECK(mmap(start, kHugePageBytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED | MAP_POPULATE, -1, 0) == start);
  return madvise(start, kHugePageBytes, kMadvCollapse) == 0;
}

TEST_F(MediumTest, ItHasHugePagesAfterEachStartIfTheKernelGivesAny) {
  if (!kernel_gives_a_huge_page()) GTEST_SKIP() << "needs huge pages";
  for (int start = 0; start < 2; ++start) {
    open();
    EXPECT_GT(number_in("/proc/self/smaps_rollup", "ShmemPmdMapped:"), 0);
  }
}

TEST_F(MediumTest, HolesAreFilledAgain) {
  open();
  punch(file(), layout::offset_of_body(1), 3 * kExtentBytes);
  medium->map_next();
  while (medium->map_next()) continue;
  EXPECT_GE(bytes_held(), kLength);
  close();
  punch(file(), layout::offset_of_body(1), 3 * kExtentBytes);
  medium = TmpfsMedium::open(path, {.length = kLength}).value();
  EXPECT_GE(bytes_held(), medium->bytes().size());
}

TEST_F(MediumTest, ALookFindsEachCutOnce) {
  open();
  for (const uint32_t slots_left : {5, 2}) {
    const uint64_t before = store->generation({});
    ASSERT_EQ(ftruncate(file().get(), static_cast<off_t>(layout::offset_of_body(slots_left))), 0);
    store->look_for_holes();
    const uint64_t after = store->generation({});
    EXPECT_NE(after, before);
    store->look_for_holes();
    EXPECT_EQ(store->generation({}), after);
  }
}

TEST_F(MediumTest, ALookTakesNoResizingForACut) {
  open();
  std::jthread looker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) store->look_for_holes();
  });
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(store->resize(kSlots - 1 + round % 2));
    while (store->tend_memory()) continue;
  }
  looker = {};
  EXPECT_EQ(medium->holes_found(), 0U);
}

TEST_F(MediumTest, AStoreOfALaterFormatIsRefused) {
  open();
  EXPECT_TRUE(TmpfsMedium::check(path, {.length = kLength}));
  layout::Header& header = layout::View(*medium).front().header;
  ++header.format_version;
  header.check = layout::check_of(header);
  close();
  EXPECT_NE(TmpfsMedium::check(path, {.length = kLength}).error().find("format version"), std::string::npos);
  EXPECT_NE(TmpfsMedium::open(path, {}).error().find("format version"), std::string::npos);
}

TEST_F(MediumTest, AStoreTakesANewKeyOrANewAddressButNotBothAtOnce) {
  const auto claim = [](uint8_t key, uint32_t port) { return claim_of({key}, {1, port}, "rack9"); };
  open(claim(1, 1));
  close();
  EXPECT_NE(TmpfsMedium::open(path, {.claim = claim(2, 2)}).error().find("store of rack9"),
            std::string::npos);
  open(claim(2, 1));
  open(claim(2, 2));
  EXPECT_TRUE(is_store_of(file(), {1, 2}));
  EXPECT_FALSE(is_store_of(file(), {1, 1}));
}

}  // namespace
}  // namespace farfence::donor
