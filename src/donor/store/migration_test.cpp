// Stores that earlier releases wrote must open whole.
#include "donor/store/migration.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include "donor/store/store.h"
#include "donor/store/store_file.h"
#include "donor/store/tmpfs_medium.h"
#include "donor/test_pages.h"

namespace farfence::donor {
namespace {

// Equal 8-byte words. The rest of a store is zeros.
struct Words {
  size_t first;
  size_t count;
  uint64_t value;
};

// Each was written by its release's own code. The host {1} has four copies on a draining donor: one with two
// pages, its clone, one with a single page, and an empty one.
const std::vector<Words> kStoreOf030{{0, 1, 0x65636e6566726166},
                                     {1, 1, 0x1},
                                     {2, 1, 0x1234567},
                                     {3, 1, 0x91d4b0c73fb71d9c},
                                     {4, 1, 0x676e696e69617264},
                                     {512, 1, 0x1},
                                     {516, 1, 0x74736f68},
                                     {524, 1, 0x3},
                                     {525, 1, 0x5},
                                     {527, 1, 0xb957f6efaa254b5e},
                                     {66048, 1, 0x1},
                                     {66052, 1, 0x3},
                                     {66053, 1, 0x1},
                                     {66054, 1, 0x7},
                                     {66055, 1, 0xc58b786d00000000},
                                     {66056, 1, 0x1},
                                     {66060, 1, 0x3},
                                     {66061, 1, 0x2},
                                     {66062, 1, 0x7},
                                     {66063, 1, 0x8b63ece900000000},
                                     {66064, 1, 0x1},
                                     {66068, 2, 0x3},
                                     {66070, 1, 0x7},
                                     {66071, 1, 0xcc5f482700000001},
                                     {66072, 1, 0x1},
                                     {66076, 1, 0x3},
                                     {66077, 1, 0x4},
                                     {66078, 1, 0x7},
                                     {66079, 1, 0xd629d9acffffffff},
                                     {66560, 2, 0xa},
                                     {66563, 1, 0x461edcd0e061cf4f},
                                     {70652, 2, 0xb},
                                     {70655, 1, 0xe6acc5abea9b6c2a},
                                     {70656, 512, 0x7979797979797979},
                                     {594432, 512, 0x6d6d6d6d6d6d6d6d},
                                     {594972, 2, 0xc},
                                     {594975, 1, 0x950109e5cd8d22ca},
                                     {602624, 512, 0xbcbcbcbcbcbcbcbc}};
const std::vector<Words> kStoreOf040{{0, 1, 0x65636e6566726166},
                                     {1, 1, 0x1},
                                     {2, 1, 0x1234567},
                                     {3, 1, 0x91d4b0c73fb71d9c},
                                     {4, 1, 0x676e696e69617264},
                                     {512, 1, 0x1},
                                     {516, 1, 0x74736f68},
                                     {524, 1, 0x3},
                                     {525, 1, 0x5},
                                     {527, 1, 0xb957f6efaa254b5e},
                                     {66048, 1, 0x1},
                                     {66052, 1, 0x3},
                                     {66053, 1, 0x1},
                                     {66054, 1, 0x40000},
                                     {66055, 1, 0xdb90c93600000000},
                                     {66056, 1, 0x1},
                                     {66060, 1, 0x3},
                                     {66061, 1, 0x2},
                                     {66062, 1, 0x40000},
                                     {66063, 1, 0xcc60055500000000},
                                     {66064, 1, 0x1},
                                     {66068, 2, 0x3},
                                     {66070, 1, 0x40000},
                                     {66071, 1, 0xd13b523900000001},
                                     {66072, 1, 0x1},
                                     {66076, 1, 0x3},
                                     {66077, 1, 0x4},
                                     {66078, 1, 0x40000},
                                     {66079, 1, 0xa05fde68ffffffff},
                                     {66560, 2, 0xa},
                                     {66563, 1, 0x461edcd0e061cf4f},
                                     {70652, 2, 0xb},
                                     {70655, 1, 0xe6acc5abea9b6c2a},
                                     {70656, 512, 0x7979797979797979},
                                     {594432, 512, 0x6d6d6d6d6d6d6d6d},
                                     {594972, 2, 0xc},
                                     {594975, 1, 0x950109e5cd8d22ca},
                                     {602624, 512, 0xbcbcbcbcbcbcbcbc}};

// This one also has a copy of an ended boot, a rescue, and a label that is one tenancy behind.
const std::vector<Words> kStoreOf050{{0, 1, 0x65636e6566726166},
                                     {1, 1, 0x2},
                                     {2, 1, 0x1234567},
                                     {3, 1, 0xd2c9c6882c0b2f97},
                                     {4, 1, 0x676e696e69617264},
                                     {256, 1, 0x65636e6566726166},
                                     {257, 1, 0x2},
                                     {258, 1, 0x1234567},
                                     {259, 1, 0xd2c9c6882c0b2f97},
                                     {260, 1, 0x676e696e69617264},
                                     {512, 1, 0x1},
                                     {516, 1, 0x74736f68},
                                     {524, 1, 0x3},
                                     {525, 1, 0x700000005},
                                     {528, 1, 0x1},
                                     {532, 1, 0x74736f68},
                                     {540, 1, 0x3},
                                     {541, 1, 0x700000005},
                                     {542, 1, 0x528bbb6dbfaaa791},
                                     {543, 1, 0xcc19620c12f59062},
                                     {66048, 1, 0x1},
                                     {66052, 1, 0x2},
                                     {66053, 1, 0x1},
                                     {66054, 1, 0x40000},
                                     {66055, 1, 0xc8e2e5bb71000000},
                                     {66056, 1, 0x1},
                                     {66060, 1, 0x3},
                                     {66061, 1, 0x1},
                                     {66062, 1, 0x40000},
                                     {66063, 1, 0xe899a4eb64000001},
                                     {66064, 1, 0x1},
                                     {66068, 1, 0x3},
                                     {66069, 1, 0x2},
                                     {66070, 1, 0x40000},
                                     {66071, 1, 0xd906eddb64000001},
                                     {66072, 1, 0x1},
                                     {66076, 2, 0x3},
                                     {66078, 1, 0x40000},
                                     {66079, 1, 0xd8dfc28c83000002},
                                     {66080, 1, 0x1},
                                     {66084, 1, 0x3},
                                     {66085, 1, 0x4},
                                     {66086, 1, 0x40000},
                                     {66087, 1, 0xa05fde68ffffffff},
                                     {66088, 1, 0x1},
                                     {66092, 1, 0x3},
                                     {66093, 1, 0xfbaf15cc167b},
                                     {66094, 1, 0x40002},
                                     {66095, 1, 0xea43ab2ef5000003},
                                     {66580, 2, 0x9},
                                     {66583, 1, 0x1158031948468cb8},
                                     {73216, 512, 0xd7d7d7d7d7d7d7d7},
                                     {594944, 2, 0xa},
                                     {594947, 1, 0xf37800c7ec7914d5},
                                     {599036, 2, 0xb},
                                     {599039, 1, 0x9405e9a2f6b2b1b0},
                                     {599040, 512, 0x7979797979797979},
                                     {1122816, 512, 0x6d6d6d6d6d6d6d6d},
                                     {1123356, 2, 0xc},
                                     {1123359, 1, 0xb367b9efefd47f95},
                                     {1123360, 2, 0xe},
                                     {1123363, 1, 0x7d2772251ae22d5a},
                                     {1131008, 512, 0xbcbcbcbcbcbcbcbc},
                                     {1131520, 512, 0x2929292929292929},
                                     {1651716, 2, 0xd},
                                     {1651719, 1, 0x8b20965d7db8ec8f},
                                     {1656320, 512, 0xd1d1d1d1d1d1d1d1}};

constexpr CallerId kEarlierHost{1};
constexpr off_t kEarlierLength = 129 * kPageBytes + kPageBytes + 64 * sizeof(layout::Body);

void expect_page(const Store& store, wire::CopyId copy, uint16_t offset, wire::Version version,
                 const CallerId& owner = kEarlierHost) {
  wire::PageItem item{.copy = copy, .offset = offset};
  wire::SealedPage page{};
  store.read(owner, 0, item, page);
  EXPECT_TRUE(is_page(page, version)) << copy << " at " << offset;
}

class EarlierStore : public testing::TestWithParam<std::string_view> {
 protected:
  EarlierStore() { write_it(); }
  ~EarlierStore() override {
    std::filesystem::remove(path);
    std::filesystem::remove(second_name_of(path));
    std::filesystem::remove(migration_draft_of(path));
  }

  void write_it() const {
    const Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    ASSERT_EQ(ftruncate(file.get(), kEarlierLength), 0);
    for (const Words& words : GetParam() == "0.3.0"   ? kStoreOf030
                              : GetParam() == "0.4.0" ? kStoreOf040
                                                      : kStoreOf050) {
      const std::vector<uint64_t> run(words.count, words.value);
      ASSERT_GT(pwrite(file.get(), run.data(), 8 * run.size(), static_cast<off_t>(8 * words.first)), 0);
    }
  }

  void open() {
    store.reset();
    medium.reset();
    medium = TmpfsMedium::open(path, {.unbacked = true}).value();
    store = Store::open(*medium, {8, 1, 1});
  }

  void expect_whole() {
    open();
    const bool is_latest = GetParam() == "0.5.0";
    EXPECT_EQ(std::tuple(store->identity(), store->committed_extents()),
              std::tuple(0x1234567, is_latest ? 6 : 4));
    EXPECT_TRUE(store->draining() && store->joined(kEarlierHost, 5));
    store->separate({kEarlierHost, 2});
    for (const wire::CopyId copy : {1, 2}) {
      expect_page(*store, copy, 0, 10);
      expect_page(*store, copy, 1023, 11);
    }
    expect_page(*store, 3, 7, 12);
    if (is_latest) {
      const wire::Holding rescue = store->holdings_after({kEarlierHost, 4}).at(0);
      EXPECT_EQ(rescue.ticket, 0x40002);
      expect_page(*store, rescue.copy, 1, 13);
      const OwnerSummary ended = store->owners().at(1);
      EXPECT_EQ(std::tuple(ended.name.view(), ended.copies), std::tuple("host", 1));
      expect_page(*store, 1, 5, 9, ended.id);
    }
    EXPECT_EQ(store->damaged_pages(), 0);
    store.reset();
    medium.reset();
  }

  // False if it made fewer calls than that.
  [[nodiscard]] bool kill_migration_at_call(int number) const {
    const pid_t child = fork();
    if (child == 0) {
      spdlog::set_level(spdlog::level::warn);
      Fd file = open_locked(path).value();
      ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
      raise(SIGSTOP);
      _exit(migrate(path, std::move(file)) ? 0 : 1);
    }
    int status = 0;
    for (int stops = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status); ++stops) {
      if (stops == 2 * number) kill(child, SIGKILL);
      ptrace(PTRACE_SYSCALL, child, nullptr, nullptr);
    }
    EXPECT_TRUE(WIFSIGNALED(status) || status == 0);
    return WIFSIGNALED(status);
  }

  const std::filesystem::path path = fmt::format("/dev/shm/farfence-migration-test-{}", getpid());
  std::unique_ptr<TmpfsMedium> medium;
  std::unique_ptr<Store> store;
};

TEST_P(EarlierStore, OpensWholeAndStaysSo) {
  for (int start = 0; start < 2; ++start) expect_whole();
  EXPECT_FALSE(std::filesystem::exists(migration_draft_of(path)));
}

TEST_P(EarlierStore, OnlyTicketsThatManyExtentsSharedAreChanged) {
  open();
  const auto held = store->holdings_after({kEarlierHost, 0});
  EXPECT_EQ(held.at(0).ticket == held.at(2).ticket, GetParam() != "0.3.0");
  EXPECT_EQ(held.at(0).ticket == 0x40000, GetParam() != "0.3.0");
}

INSTANTIATE_TEST_SUITE_P(Releases, EarlierStore, testing::Values("0.3.0", "0.4.0", "0.5.0"));

using LatestEarlierStore = EarlierStore;

TEST_P(LatestEarlierStore, SurvivesAKillAtEachSystemCallOfItsMigration) {
  int call = 0;
  for (; kill_migration_at_call(call) && !HasFailure(); ++call) {
    SCOPED_TRACE(call);
    expect_whole();
    write_it();
  }
  EXPECT_GT(call, 30);
}

TEST_P(LatestEarlierStore, ADamagedPageDoesNotBecomeASoundOne) {
  constexpr off_t kFirstPage = 130 * kPageBytes + sizeof(layout::Body) + sizeof(layout::Body::labels);
  ASSERT_EQ(pwrite(open_locked(path)->get(), "x", 1, kFirstPage), 1);
  open();
  EXPECT_EQ(store->versions({kEarlierHost, 1})[0], 0);
  expect_page(*store, 1, 1023, 11);
}

INSTANTIATE_TEST_SUITE_P(Releases, LatestEarlierStore, testing::Values("0.5.0"));

}  // namespace
}  // namespace farfence::donor
