#include "donor/store/store.h"

#include <gtest/gtest.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "donor/joining.h"
#include "donor/store/memory_medium.h"
#include "donor/store/store_file.h"
#include "donor/store/tmpfs_medium.h"
#include "donor/test_pages.h"

namespace farfence::donor {
namespace {

using wire::CopyId;
using wire::Status;
using wire::Version;

constexpr CallerId kHost{1};
constexpr uint32_t kCapacity = 8;

// A store with one host joined.
struct Rig {
  explicit Rig(Medium& on) : medium(on) {
    restart();
    settle();
    join_host(*store, kHost, {.name = Name::from("host"), .home = 7}, 1);
  }

  void restart() {
    store.reset();
    ++starts;
    store = Store::open(medium, {size, starts, starts << 32});
  }

  void settle() const {
    for (int idle = 0; idle < 2;) idle = store->tend_memory() ? 0 : idle + 1;
  }

  Status grant(CopyId copy, CopyId clone_of = 0, uint32_t ceiling = wire::kFullCeiling,
               wire::Sharing sharing = {}) const {
    wire::GrantItem item{.copy = copy, .clone_of = clone_of, .sharing = sharing};
    store->grant(kHost, {.ticket = 7, .ceiling_millionths = ceiling, .knows_of_drain = 1}, {&item, 1});
    return item.status;
  }

  Status write(CopyId copy, uint16_t offset, Version version) const {
    wire::PageItem item{.copy = copy, .version = version, .offset = offset};
    const auto page = make_page(version);
    store->write(kHost, {&item, 1}, {&page, 1});
    return item.status;
  }

  [[nodiscard]] Version read(CopyId copy, uint16_t offset) const {
    wire::PageItem item{.copy = copy, .offset = offset};
    wire::SealedPage page;
    store->read(kHost, 0, item, page);
    EXPECT_TRUE(item.status != Status::ok || is_page(page, item.version));
    return item.version;
  }

  Medium& medium;
  uint32_t size = kCapacity;
  uint64_t starts = 0;
  std::unique_ptr<Store> store;
};

class StoreTest : public testing::Test {
 protected:
  MemoryMedium medium{kCapacity};
  layout::View view{medium};
  Rig rig{medium};
};

// Does something in the middle of copying a body.
struct Interrupted : MemoryMedium {
  using MemoryMedium::MemoryMedium;
  bool offer_core() override {
    if (meanwhile) std::exchange(meanwhile, {})();
    return false;
  }
  std::function<void()> meanwhile;
};

TEST(Store, ASecondResizeDoesNotShrinkItBelowWhatIsGranted) {
  Interrupted medium(kCapacity);
  const Rig rig(medium);
  for (CopyId copy = 1; copy <= 5; ++copy) {
    rig.grant(copy);
    for (uint16_t offset = 0; offset < 64; ++offset) rig.write(copy, offset, 1);
  }
  for (CopyId copy = 1; copy <= 4; ++copy) rig.store->free({kHost, copy});
  for (CopyId copy = 6; copy <= 8; ++copy) rig.grant(copy);
  ASSERT_TRUE(rig.store->resize(4));
  medium.meanwhile = [&] { EXPECT_TRUE(rig.store->resize(1)); };
  rig.settle();
  EXPECT_EQ(std::tuple(rig.store->size_extents(), rig.store->extents_with_memory()), std::tuple(1, 4));
}

// Of the processor time that a shrinking store takes to find the copies at its end, the largest part for
// which one free has waited. Time for which either thread lacks a core between frees does not count.
double longest_wait_beside_shrinking() {
  constexpr uint32_t kCopies = 4096;
  MemoryMedium medium(kCopies);
  medium.grow_to(layout::bytes_for(kCapacity));
  const Rig rig(medium);
  EXPECT_TRUE(rig.store->resize(kCopies));
  rig.settle();
  for (CopyId copy = 1; copy <= kCopies; ++copy) {
    rig.grant(copy);
    rig.write(copy, 0, 1);
  }
  for (CopyId copy = 1; copy <= kCopies / 2; ++copy) rig.store->free({kHost, copy});
  EXPECT_TRUE(rig.store->resize(kCopies / 2));

  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  const auto worked = [&] {
    timespec time{};
    clock_gettime(clock, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  };
  std::atomic<Duration> longest{-1ns};
  std::jthread host([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Duration before = worked();
      rig.store->free({kHost, 1});
      longest = std::max(longest.load(), worked() - before);
      std::this_thread::sleep_for(50us);
    }
  });
  while (longest.load() < 0ns) std::this_thread::sleep_for(1ms);
  const Duration before = worked();
  while (rig.store->tend_memory()) continue;
  const Duration whole = worked() - before;
  host = {};
  return to_seconds(longest) / to_seconds(whole);
}

TEST(Store, RequestsDoNotWaitWhileAShrinkingStoreLooksThroughItsCopies) {
  double least = 1;  // A free may lose its core too.
  for (int tries = 0; tries < 8; ++tries) least = std::min(least, longest_wait_beside_shrinking());
  EXPECT_LT(least, 0.5);
}

TEST(Store, ACloneIsGrantedWhileItsOriginalIsBeingCopied) {
  Interrupted medium(kCapacity);
  const Rig rig(medium);
  rig.grant(1);
  for (uint16_t offset = 0; offset < 64; ++offset) rig.write(1, offset, 5);
  rig.grant(2, 1);
  medium.meanwhile = [&] { EXPECT_EQ(rig.grant(3, 1), Status::ok); };
  EXPECT_EQ(rig.write(2, 0, 6), Status::ok);
  EXPECT_EQ(rig.write(1, 0, 7), Status::ok);
  EXPECT_EQ((std::array{rig.read(1, 0), rig.read(2, 0), rig.read(3, 0)}), (std::array<Version, 3>{7, 6, 5}));
}

class TmpfsTest : public testing::Test {
 protected:
  ~TmpfsTest() override { std::filesystem::remove_all(directory); }

  std::unique_ptr<TmpfsMedium> open(const std::string& name = "store") const {
    std::filesystem::create_directory(directory);
    return TmpfsMedium::open(directory / name, {.length = layout::bytes_for(kCapacity)}).value();
  }

  // It has room for three copies.
  [[nodiscard]] bool mount_small() const {
    std::filesystem::create_directory(directory);
    return unshare(CLONE_NEWNS) == 0 && mount("", "/", "", MS_REC | MS_PRIVATE, "") == 0 &&
           mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=16M") == 0;
  }

  std::filesystem::path directory = fmt::format("/dev/shm/farfence-store-test-{}", getpid());
};

TEST_F(StoreTest, AnAuditOfLabelsReadsOnlyTheFirstAndLastPagesUnlessOneIsDamaged) {
  const auto digest = [&](wire::Depth depth) {
    return rig.store->audit(kHost, {.last_version = 3, .depth = depth}, {.copy = 1, .wanted = {0b111}})
        .digest;
  };
  ASSERT_EQ(rig.grant(1), Status::ok);
  for (const uint16_t torn : {0, 1, 2}) {
    for (const uint16_t offset : {0, 1, 2}) rig.write(1, offset, offset + 1);
    const uint64_t whole = digest(wire::Depth::pages);
    view.body(view.copy(0).tenancy().body).pages[torn][0] ^= std::byte{1};
    rig.restart();
    EXPECT_EQ(digest(wire::Depth::labels) == whole, torn == 1);
    EXPECT_NE(digest(wire::Depth::pages), whole);
  }
}

TEST_F(StoreTest, KeepsTheNewestVersion) {
  rig.grant(1);
  EXPECT_EQ(rig.write(1, 3, 20), Status::ok);
  EXPECT_EQ(rig.write(1, 3, 10), Status::ok);
  EXPECT_EQ(rig.read(1, 3), 20);
  EXPECT_EQ(rig.write(2, 3, 30), Status::no_such_copy);
  EXPECT_EQ(rig.write(1, kExtentPages, 30), Status::malformed);
}

TEST_F(StoreTest, ACopyIsNotGrantedAgainForAnotherExtent) {
  rig.grant(1);
  wire::GrantItem item{.copy = 1, .tag = 1};
  rig.store->grant(kHost, {.ticket = 7, .ceiling_millionths = wire::kFullCeiling}, {&item, 1});
  EXPECT_EQ(item.status, Status::no_such_copy);
}

TEST_F(StoreTest, GrantsStopAtTheCeilingAndWhileDraining) {
  for (CopyId copy = 1; copy <= 4; ++copy) EXPECT_EQ(rig.grant(copy, 0, 500'000), Status::ok);
  EXPECT_EQ(rig.grant(5, 0, 500'000), Status::no_room);
  EXPECT_EQ(rig.grant(4, 0, 0), Status::ok);
  rig.store->set_draining(true);
  rig.restart();
  EXPECT_EQ(rig.grant(5), Status::no_room);
  rig.store->set_draining(false);
  for (CopyId copy = 5; copy <= kCapacity; ++copy) EXPECT_EQ(rig.grant(copy, 1, UINT32_MAX), Status::ok);
  EXPECT_EQ(rig.grant(99, 0, UINT32_MAX), Status::no_room);
}

TEST_F(StoreTest, ItLendsWhatItHasTaken) {
  ASSERT_TRUE(rig.store->resize(1));
  rig.settle();
  medium.room = layout::bytes_for(2);
  ASSERT_TRUE(rig.store->resize(kCapacity));
  EXPECT_TRUE(rig.store->taking_memory());
  EXPECT_EQ(rig.grant(1), Status::ok);
  EXPECT_EQ(rig.grant(2), Status::no_room);
  rig.settle();
  EXPECT_FALSE(rig.store->taking_memory());
  EXPECT_EQ(rig.store->capacity_extents(), 2);
  EXPECT_EQ(rig.grant(2), Status::ok);
  EXPECT_EQ(rig.grant(3), Status::no_room);
  medium.room = SIZE_MAX;
  rig.settle();
  EXPECT_EQ(rig.store->capacity_extents(), kCapacity);
}

TEST_F(StoreTest, ItShrinksOnceItsCopiesFitAndKeepsThem) {
  for (CopyId copy = 1; copy < kCapacity; ++copy) {
    rig.grant(copy);
    rig.write(copy, 3, copy);
  }
  rig.grant(8, 7);
  ASSERT_TRUE(rig.store->resize(3));
  for (const CopyId copy : {1, 3, 4, 5}) rig.store->free({kHost, copy});
  rig.settle();
  EXPECT_EQ(std::tuple(rig.store->capacity_extents(), view.slots()), std::tuple(3, kCapacity));
  EXPECT_EQ(rig.grant(9), Status::no_room);
  rig.store->free({kHost, 2});
  rig.settle();
  rig.restart();
  EXPECT_EQ(std::tuple(rig.store->size_extents(), view.slots()), std::tuple(3, 3));
  EXPECT_EQ(std::tuple(rig.read(6, 3), rig.read(7, 3), rig.read(8, 3)), std::tuple(6, 7, 7));
  rig.size = 5;  // A change of the configured size has the last word.
  rig.restart();
  rig.settle();
  EXPECT_EQ(std::tuple(rig.store->capacity_extents(), rig.store->committed_extents()), std::tuple(5, 3));
}

TEST_F(StoreTest, WritesRacingWithMovesAreKept) {
  for (CopyId copy = 1; copy <= 40; ++copy) {
    ASSERT_TRUE(rig.store->resize(kCapacity));
    rig.settle();
    for (const CopyId each : {CopyId{99}, copy}) {
      rig.grant(each);
      for (uint16_t offset = 0; offset < 128; ++offset) rig.write(each, offset, 1);
    }
    rig.store->free({kHost, 99});
    {
      const std::jthread writer([&](const std::stop_token& stop) {
        for (Version version = 2; !stop.stop_requested(); ++version) {
          EXPECT_EQ(rig.read(copy, version % 128), version < 130 ? 1 : version - 128);
          EXPECT_EQ(rig.write(copy, version % 128, version), Status::ok);
        }
      });
      ASSERT_TRUE(rig.store->resize(1));
      while (view.slots() > 1) rig.store->tend_memory();
    }
    rig.store->free({kHost, copy});
  }
  EXPECT_EQ(rig.store->damaged_pages(), 0);
}

TEST_F(StoreTest, DamageThatNoAuditCanHaveMissedCallsForNoOther) {
  rig.grant(1);
  rig.write(1, 0, 1);
  view.body(0).pages[0][9] ^= std::byte{1};
  rig.restart();
  const uint64_t generation = rig.store->generation(kHost);
  const std::array<Version, kExtentPages> wanted{1};
  EXPECT_EQ(rig.store->lacking({kHost, 1}, wanted), PageSet(1));
  EXPECT_EQ(rig.store->damaged_pages(), 1);
  EXPECT_EQ(rig.store->generation(kHost), generation);
}

class SharedRoom : public StoreTest {
 protected:
  static constexpr CopyId kRelatives = 40;

  // Their body lies in the last slot.
  SharedRoom() {
    for (CopyId copy = kCapacity; copy != 0; --copy) {
      rig.grant(copy);
      rig.write(copy, 0, 5);
    }
    for (CopyId copy = 2; copy <= kCapacity; ++copy) rig.store->free({kHost, copy});
    for (CopyId copy = 2; copy <= kRelatives; ++copy) EXPECT_EQ(share(copy), Status::ok);
  }

  Status share(CopyId clone) { return rig.grant(clone, 1, 0, wire::Sharing::share); }
  Status part(CopyId copy, uint32_t ceiling) {
    return rig.grant(copy, kRelatives, ceiling, wire::Sharing::part);
  }
  void fill_up() {
    for (CopyId copy = 1000; rig.grant(copy) == Status::ok; ++copy) continue;
  }
};

TEST_F(SharedRoom, LastsThroughShrinkingAndARestart) {
  ASSERT_TRUE(rig.store->resize(4));
  rig.settle();
  rig.restart();
  EXPECT_EQ(std::tuple(view.slots(), rig.store->committed_extents()), std::tuple(4, 1));
  for (CopyId copy = 1; copy <= kRelatives; ++copy) EXPECT_EQ(rig.read(copy, 0), 5);
}

TEST_F(SharedRoom, IsLeftToTheLastWhoParts) {
  EXPECT_EQ(part(2, 0), Status::no_room);
  EXPECT_EQ(part(2, wire::kFullCeiling), Status::ok);
  for (CopyId copy = 3; copy <= kRelatives; ++copy) rig.store->free({kHost, copy});
  EXPECT_EQ(part(1, 0), Status::ok);
  EXPECT_EQ(rig.store->committed_extents(), 2);
  EXPECT_EQ(share(3), Status::no_such_copy);  // A late request.
}

TEST_F(SharedRoom, TakesNoWriteInAFullStore) {
  fill_up();
  EXPECT_EQ(rig.write(2, 0, 6), Status::no_room);
  rig.store->free({kHost, 1000});
  EXPECT_EQ(rig.write(2, 0, 6), Status::ok);
  EXPECT_EQ(std::tuple(rig.read(1, 0), rig.read(2, 0)), std::tuple(5, 6));
}

TEST_F(SharedRoom, LeavesRecordsForAllFreeRoom) {
  for (CopyId clone = kRelatives + 1; share(clone) == Status::ok; ++clone) continue;
  fill_up();
  EXPECT_EQ(rig.store->committed_extents(), kCapacity);
  EXPECT_EQ(rig.store->count_copies(kHost), kCapacity * layout::kSlotRecords);
}

TEST_F(StoreTest, ClonesShareMemoryUntilWritten) {
  rig.grant(1);
  rig.write(1, 0, 1);
  rig.write(1, 1, 2);
  EXPECT_EQ(rig.grant(2, 1), Status::ok);
  EXPECT_EQ(rig.grant(3, 9), Status::no_such_copy);
  EXPECT_EQ(view.copy(1).tenancy().body, view.copy(0).tenancy().body);
  rig.restart();
  rig.write(1, 0, 3);
  rig.write(2, 1, 4);
  EXPECT_EQ(std::tuple(rig.read(1, 0), rig.read(1, 1), rig.read(2, 0), rig.read(2, 1)),
            std::tuple(3, 2, 1, 4));
}

TEST_F(StoreTest, FreedCopiesLeaveNothingBehindAndTheStoreKeepsItsMemory) {
  for (CopyId copy = 1; copy < 200; ++copy) {
    ASSERT_EQ(rig.grant(copy), Status::ok);
    ASSERT_EQ(rig.write(copy, copy, copy), Status::ok);
    ASSERT_EQ(rig.read(copy, copy - 1), 0);
    rig.store->free({kHost, copy});
  }
  rig.settle();
  EXPECT_EQ(view.slots(), kCapacity);
}

TEST_F(StoreTest, OlderIncarnationsStayOut) {
  rig.grant(1);
  EXPECT_EQ(join_host(*rig.store, kHost, {.home = 7}, 2), Status::ok);
  rig.restart();
  EXPECT_EQ(join_host(*rig.store, kHost, {.home = 7}, 1), Status::not_joined);
  EXPECT_TRUE(rig.store->joined(kHost, 2));
  EXPECT_EQ(rig.store->committed_extents(), 1);
}

TEST_F(StoreTest, ASyncShowsUpAnotherCopysPagesAndLeavesThemToAClone) {
  rig.grant(1);
  for (uint16_t offset = 0; offset < 4; ++offset) rig.write(1, offset, 5 + offset);
  rig.grant(2, 1);
  wire::Sync sync{.copy = 1, .ticket = 9, .last_version = 7, .wanted = {5, 5, 0, 5}};
  rig.store->forget_foreign_pages(kHost, sync);
  EXPECT_EQ(rig.read(1, 1), 6);  // That was for another extent.
  sync.ticket = 7;
  rig.store->forget_foreign_pages(kHost, sync);
  EXPECT_EQ((std::array{rig.read(1, 0), rig.read(1, 1), rig.read(1, 2), rig.read(1, 3)}),
            (std::array<Version, 4>{5, 0, 7, 8}));
  EXPECT_EQ(rig.read(2, 1), 6);
}

TEST_F(StoreTest, PagesFromABackupDoNotPassForALaterCopysAfterAStop) {
  rig.grant(1);
  rig.write(1, 0, 9);
  const std::vector backup(medium.bytes().data(), reinterpret_cast<std::byte*>(&view.body(1)));
  rig.store->free({kHost, 1});
  rig.grant(2);
  rig.write(2, 0, 5);  // In the same body.
  std::ranges::copy(backup, medium.bytes().data());
  rig.store->prepare_to_close();
  rig.restart();
  EXPECT_EQ(rig.store->versions({kHost, 2})[0], 0);
}

TEST_F(StoreTest, AnOldRecordDoesNotClaimTheBodyThatItsCloneKept) {
  rig.grant(1);
  rig.write(1, 0, 5);
  rig.grant(2, 1);
  const layout::CopyRecord backup = view.copy(0);
  rig.write(1, 1, 6);
  rig.write(2, 2, 7);
  view.copy(0) = backup;
  view.copy(1) = {};
  rig.restart();
  rig.restart();
  EXPECT_EQ(rig.store->holdings_after({kHost, 0}).at(0).digest, 0);
  EXPECT_EQ(rig.read(1, 2), 0);
}

TEST_F(StoreTest, AnOldRecordDoesNotClaimABodyThatWasUsedAgain) {
  rig.grant(1);
  rig.write(1, 0, 5);
  const layout::CopyRecord backup = view.copy(0);
  rig.store->free({kHost, 1});
  rig.grant(2);
  rig.write(2, 0, 6);
  ASSERT_EQ(std::exchange(view.copy(0), backup).tenancy().body, backup.tenancy().body);
  rig.restart();
  EXPECT_EQ(rig.read(1, 0), 0);
}

TEST_F(StoreTest, NorDoesItHoweverOftenTheBodyHasChangedHands) {
  rig.grant(1);
  rig.write(1, 0, 5);
  const layout::CopyRecord backup = view.copy(0);
  for (CopyId copy = 2; copy < 600; ++copy) {
    rig.store->free({kHost, 1});
    rig.grant(copy);
    rig.write(copy, 0, 6);
    ASSERT_EQ(std::exchange(view.copy(0), backup).tenancy().body, backup.tenancy().body);
    rig.restart();
    ASSERT_EQ(rig.read(1, 0), 0) << copy;
  }
}

TEST_F(StoreTest, PagesOutlastAnyNumberOfTenanciesAndAKillAsEachBegins) {
  rig.grant(1);
  rig.write(1, 0, 1);
  rig.write(1, 1, 2);
  for (Version version = 3; version < 600; ++version) {
    rig.grant(2, 1);
    rig.store->free({kHost, 2});
    ASSERT_EQ(rig.read(1, 1), 2);
    const layout::PageLabel before = view.body(0).labels[1];
    rig.write(1, 2, version);
    view.body(0).labels[1] = before;
    rig.restart();
  }
  EXPECT_EQ(std::tuple(rig.read(1, 0), rig.read(1, 2), rig.store->damaged_pages()), std::tuple(1, 599, 0));
}

TEST_F(StoreTest, ACopyThatPartsAsItsTenancyBeginsKeepsItsPages) {
  rig.grant(1);
  rig.write(1, 0, 1);
  for (CopyId clone = 2; clone < 1000; ++clone) {
    rig.grant(clone, 1, 0, wire::Sharing::share);
    rig.store->free({kHost, clone});
    const uint64_t check = view.copy(0).check;
    const uint64_t salt = view.copy(0).tenancy().salt;
    {
      const std::jthread writer([&] { rig.write(1, 1, clone); });
      while (std::atomic_ref(view.copy(0).check) == check) std::this_thread::yield();
      rig.store->make_writable({kHost, 1});
    }
    ASSERT_NE(view.copy(0).tenancy().salt, salt);
  }
  rig.restart();
  EXPECT_EQ(rig.read(1, 0), 1);
}

TEST_F(StoreTest, ADamagedPageIsForgottenAndChangesTheGeneration) {
  rig.grant(1);
  for (uint16_t offset = 0; offset < 3; ++offset) rig.write(1, offset, 10);
  view.body(0).pages[0][5] ^= std::byte{1};
  view.body(0).labels[1].version = 0;
  const uint64_t before = rig.store->generation(kHost);
  view.body(0).labels[2].version = UINT64_MAX;
  EXPECT_EQ(rig.write(1, 2, 11), Status::ok);
  EXPECT_NE(rig.store->generation(kHost), before);
  const std::array<Version, kExtentPages> wanted{10, 10, 11};
  EXPECT_EQ(rig.store->lacking({kHost, 1}, wanted), PageSet(0b011));
}

TEST_F(StoreTest, TheScrubFindsDamageThatNobodyReads) {
  for (CopyId copy = 1; copy <= 3; ++copy) {
    rig.grant(copy);
    rig.write(copy, 9, copy);
  }
  view.body(1).labels[9] = {};
  view.body(2).pages[9][0] ^= std::byte{1};
  for (int i = 0; i < 3; ++i) rig.store->scrub_next();
  EXPECT_EQ(rig.store->damaged_pages(), 2);
}

TEST_F(StoreTest, TheScrubGoesRoundWhileNewCopiesKeepComing) {
  rig.grant(1);
  rig.write(1, 0, 1);
  rig.store->scrub_next();
  view.body(0).pages[0][0] ^= std::byte{1};
  for (CopyId copy = 100; copy < 100 + kCapacity; ++copy) {
    rig.grant(copy);
    rig.write(copy, 0, copy);
    rig.store->free({kHost, copy - 1});
    rig.store->scrub_next();
  }
  EXPECT_EQ(rig.store->damaged_pages(), 1);
}

TEST_F(SharedRoom, HasOneTurnOfTheScrub) {
  rig.grant(99);
  rig.write(99, 0, 1);
  view.body(0).pages[0][0] ^= std::byte{1};
  for (int turn = 0; turn < 2; ++turn) rig.store->scrub_next();
  EXPECT_EQ(rig.store->damaged_pages(), 1);
}

TEST_F(StoreTest, ACopyThatMovesBehindTheScrubIsCheckedOnItsWay) {
  for (CopyId copy = 1; copy <= 2; ++copy) {
    rig.grant(copy);
    rig.write(copy, 0, copy);
  }
  rig.store->scrub_next();
  rig.store->free({kHost, 1});
  view.body(1).pages[0][0] ^= std::byte{1};
  rig.grant(3, 2);
  rig.write(2, 1, 3);
  EXPECT_EQ(rig.store->damaged_pages(), 1);
}

TEST_F(SharedRoom, OutlastsDamageToAnyWordOfEitherHeader) {
  ASSERT_TRUE(rig.store->resize(4));
  rig.store->set_draining(true);
  for (layout::Header* header : {&view.front().header, &view.front().spare_header}) {
    for (size_t at = 0; at < sizeof *header; at += sizeof(uint64_t)) {
      layout::bytes_of(*header)[at] ^= std::byte{0x21};
      rig.restart();
      ASSERT_EQ(std::tuple(rig.store->count_copies(kHost), rig.store->size_extents(), rig.store->draining()),
                std::tuple(kRelatives, 4, true))
          << at;
    }
  }
}

TEST_F(SharedRoom, OutlastsDamageToEitherHeaderOfAnEarlierRelease) {
  ASSERT_TRUE(rig.store->resize(4));
  rig.store->set_draining(true);
  for (layout::Header* header : {&view.front().header, &view.front().spare_header}) {
    view.front().header.whole_check() = view.front().spare_header.whole_check() = 0;
    header->draining = header->resized = header->records = 0;
    rig.restart();
    ASSERT_EQ(std::tuple(rig.store->count_copies(kHost), rig.store->size_extents(), rig.store->draining()),
              std::tuple(kRelatives, 4, true));
  }
}

TEST_F(StoreTest, OnlyTheLossOfBothHeadersEmptiesIt) {
  rig.grant(1);
  layout::Header& header = view.front().header;
  layout::Header& spare = view.front().spare_header;
  for (layout::Header* damaged : {&header, &spare, &header}) {
    damaged->identity ^= 1 << 20;
    rig.restart();
    EXPECT_EQ(std::tuple(rig.store->identity(), rig.store->committed_extents()), std::tuple(1, 1));
  }
  header.identity = spare.identity = 0;
  rig.restart();
  EXPECT_EQ(std::tuple(rig.store->identity(), rig.store->committed_extents()), std::tuple(rig.starts, 0));
}

TEST_F(StoreTest, TheScrubWritesDamagedRecordsAgain) {
  rig.grant(1);
  rig.write(1, 0, 5);
  view.front() = {};
  view.copy(7) = std::exchange(view.copy(0), {});
  view.copy(7).check = layout::check_of(view.copy(7), 0);
  rig.store->scrub_next();
  rig.restart();
  EXPECT_TRUE(rig.store->joined(kHost, 1));
  EXPECT_EQ(std::tuple(rig.store->identity(), rig.read(1, 0), view.copy(7).check), std::tuple(1, 5, 0));
}

TEST_F(StoreTest, APageThatWasPutBackIsDamageWhetherOlderOrNewer) {
  rig.grant(1);
  rig.write(1, 0, 20);
  rig.write(1, 1, 21);
  rig.write(1, 2, 22);
  const auto backup = std::make_unique<layout::Body>(view.body(0));
  rig.store->free({kHost, 1});
  rig.grant(2);
  rig.write(2, 0, 10);
  rig.write(2, 1, 30);
  view.body(0) = *backup;
  const std::array<Version, kExtentPages> wanted{10, 30};
  EXPECT_EQ(rig.store->lacking({kHost, 2}, wanted), PageSet(0b11));
  EXPECT_EQ(std::tuple(rig.read(2, 2), rig.store->damaged_pages()), std::tuple(0, 2));
}

// A mark has 16 bits, so some changes to a label must leave it as it is.
TEST_F(StoreTest, NoChangeToALabelPassesForALaterVersion) {
  rig.grant(1);
  const std::array<Version, kExtentPages> wanted{1};
  rig.write(1, 0, 1);
  layout::PageLabel& label = view.body(view.copy(0).tenancy().body).labels[0];
  const layout::PageLabel right = label;
  const auto mark = [](uint64_t version, uint64_t checksum) {
    return static_cast<uint16_t>(scramble(scramble(version) + checksum));
  };
  Version unmarked = 2;
  while (mark(unmarked, right.placed_checksum) != mark(1, right.placed_checksum)) ++unmarked;
  for (const auto& [version, checksum] :
       {std::pair(Version{2}, right.placed_checksum - 1), {unmarked, right.placed_checksum}}) {
    rig.write(1, 0, 1);
    label = {version, right.seal, checksum};
    EXPECT_EQ(rig.store->lacking({kHost, 1}, wanted), PageSet(1)) << version;
  }
}

TEST_F(StoreTest, APageInAnotherBodyIsDamageAfterARestartToo) {
  for (CopyId copy = 1; copy <= 2; ++copy) {
    rig.grant(copy);
    rig.write(copy, 0, copy);
  }
  view.body(0) = view.body(1);
  rig.restart();
  const std::array<Version, kExtentPages> wanted{1};
  EXPECT_EQ(rig.store->lacking({kHost, 1}, wanted), PageSet(1));
}

TEST_F(StoreTest, CopiesOutliveTheirOwnersRecord) {
  rig.grant(1);
  rig.write(1, 0, 5);
  view.front().owners[0].name = {};
  rig.restart();
  EXPECT_FALSE(rig.store->joined(kHost, 0));
  EXPECT_EQ(join_host(*rig.store, kHost, {}, 1), Status::ok);
  EXPECT_EQ(rig.read(1, 0), 5);
}

TEST(Store, RandomDamageLosesPagesButNeverChangesOne) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    MemoryMedium medium(kCapacity);
    Rig rig(medium);
    for (CopyId copy = 1; copy <= kCapacity; ++copy) {
      rig.grant(copy);
      rig.write(copy, 0, copy);
    }
    for (std::byte* page : medium.used_pages()) {
      if (dice.chance(0.2)) page[dice.below(512)] = static_cast<std::byte>(dice.next());
    }
    rig.restart();
    for (CopyId copy = 1; copy <= kCapacity; ++copy) {
      const Version version = rig.read(copy, 0);
      ASSERT_TRUE(version == 0 || version == copy) << seed;
    }
  }
}

// Each clone must be a snapshot, and no write may be lost to a body that its copy was just leaving.
TEST_F(StoreTest, WritesRacingWithClonesAreKept) {
  rig.grant(1);
  std::atomic<bool> stop = false;
  std::vector<std::jthread> writers;
  for (uint16_t offset = 0; offset < 3; ++offset) {
    rig.write(1, offset, 1);
    writers.emplace_back([&, offset] {
      for (Version version = 2; !stop; ++version) {
        EXPECT_EQ(rig.write(1, offset, version), Status::ok);
        EXPECT_EQ(rig.read(1, offset), version);
        std::this_thread::yield();
      }
    });
  }
  for (CopyId clone = 2; clone < 500; ++clone) {
    const Version before = rig.read(1, 0);
    EXPECT_EQ(rig.grant(clone, 1), Status::ok);
    const Version snapshot = rig.read(clone, 0);
    rig.write(clone, 1, UINT64_MAX);
    EXPECT_GE(snapshot, before);
    EXPECT_EQ(rig.read(clone, 0), snapshot);
    rig.store->free({kHost, clone});
  }
  stop = true;
}

TEST_F(TmpfsTest, RefusesOtherFileSystemsAndASecondDonor) {
  EXPECT_NE(TmpfsMedium::open("/proc/store", {}).error().find("not on tmpfs"), std::string::npos);
  const auto first = open();
  EXPECT_EQ(TmpfsMedium::open(directory / "store", {}).error(), "another donor is using it");
}

TEST_F(TmpfsTest, AStoreWithoutItsHeaderStartsEmpty) {
  Rig(*open()).grant(1);
  std::fstream(directory / "store") << std::string(kPageBytes, 'x');
  EXPECT_EQ(Rig(*open()).store->committed_extents(), 0);
}

TEST_F(TmpfsTest, ATruncatedFileKeepsWhatIsLeft) {
  {
    const auto medium = open();
    const Rig rig(*medium);
    for (CopyId copy = 1; copy <= 2; ++copy) {
      rig.grant(copy);
      rig.write(copy, 0, copy);
    }
  }
  std::filesystem::resize_file(directory / "store", layout::bytes_for(1) + 40'000);
  const auto medium = open();
  const Rig rig(*medium);
  EXPECT_EQ(std::tuple(rig.read(1, 0), rig.read(2, 0)), std::tuple(1, 0));
}

TEST_F(TmpfsTest, TruncationUnderARunningDonorOnlyLosesPages) {
  const auto medium = open();
  const Rig rig(*medium);
  rig.grant(1);
  rig.write(1, 0, 1);
  const auto outlives_it = [&] {
    medium->survive_bus_errors();
    std::filesystem::resize_file(directory / "store", 0);
    return rig.read(1, 0) == 0 && rig.store->damaged_pages() == 1 && rig.write(1, 0, 2) == Status::ok;
  };
  EXPECT_EXIT(_exit(outlives_it() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(TmpfsTest, AWriteThatMeetsACutChangesTheGenerationAndLeavesAStoreThatOpens) {
  {
    const auto medium = open();
    const Rig rig(*medium);
    rig.grant(1);
    const auto tells = [&] {
      medium->survive_bus_errors();
      const uint64_t generation = rig.store->generation(kHost);
      std::filesystem::resize_file(directory / "store", 0);
      rig.write(1, 0, 1);
      return rig.store->generation(kHost) != generation;
    };
    EXPECT_EXIT(_exit(tells() ? 0 : 1), testing::ExitedWithCode(0), "");
  }
  EXPECT_TRUE(TmpfsMedium::open(directory / "store", {}));
}

TEST_F(TmpfsTest, ACutThatSparesTheLabelsChangesTheGenerationAndFailsTheNextCheck) {
  const auto medium = open();
  const Rig rig(*medium);
  rig.grant(1);
  for (uint16_t offset = 0; offset < 3; ++offset) rig.write(1, offset, 1);
  const uint64_t generation = rig.store->generation(kHost);
  std::filesystem::resize_file(directory / "store",
                               layout::offset_of_body(0) + sizeof(layout::Body::labels) + kPageBytes);
  for (int idle = 0; idle < 2;) idle = medium->map_next() ? 0 : idle + 1;
  EXPECT_NE(rig.store->generation(kHost), generation);
  const std::array<Version, kExtentPages> wanted{1, 1, 1};
  EXPECT_EQ(rig.store->lacking({kHost, 1}, wanted), PageSet(0b110));
}

TEST_F(TmpfsTest, ADonorThatWasKilledWhileItGrewKeepsTheMemoryThatItHad) {
  Rig(*open()).grant(1);
  std::filesystem::resize_file(directory / "store", layout::bytes_for(kCapacity + 4));
  EXPECT_EQ(open()->bytes().size(), layout::bytes_for(kCapacity));
}

// The kernel's signal is simulated.
TEST_F(TmpfsTest, APageThatTheHardwareHasPoisonedIsDamaged) {
  const auto medium = open();
  const Rig rig(*medium);
  rig.grant(1);
  rig.write(1, 0, 1);
  rig.write(1, 1, 2);
  const auto outlives_it = [&] {
    medium->survive_bus_errors();
    const wire::SealedPage page = make_page(1);
    siginfo_t error{.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
    error.si_addr =
        memmem(medium->bytes().data(), medium->bytes().size(), page.ciphertext.data(), kPageBytes);
    syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGBUS, &error);
    return rig.read(1, 0) == 0 && rig.read(1, 1) == 2 && rig.store->damaged_pages() == 1 &&
           rig.write(1, 0, 3) == Status::ok && rig.read(1, 0) == 3;
  };
  EXPECT_EXIT(_exit(outlives_it() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(TmpfsTest, WhatWasGrantedCanBeWrittenOnAFullFileSystemEvenAfterARestart) {
  if (!mount_small()) GTEST_SKIP() << "needs permission to mount a small tmpfs of its own";
  const auto medium = open();
  Rig rig(*medium);
  rig.grant(1);
  rig.write(1, 0, 1);
  rig.grant(2, 1);
  rig.grant(3);
  const auto fill_up = [&] {
    std::ofstream(directory / "stranger", std::ios::app) << std::string(16 << 20, 'x');
  };
  fill_up();
  rig.restart();
  fill_up();
  rig.settle();
  EXPECT_EQ(rig.grant(4), Status::no_room);
  rig.store->free({kHost, 3});
  EXPECT_EQ(rig.grant(4), Status::ok);
  for (const CopyId copy : {1, 2, 4}) {
    for (uint16_t offset = 0; offset < kExtentPages; ++offset)
      ASSERT_EQ(rig.write(copy, offset, 2), Status::ok);
  }
  umount2(directory.c_str(), MNT_DETACH);
}

TEST_F(TmpfsTest, AFullStoreMovesBackToItsPathOnAFullFileSystem) {
  if (!mount_small()) GTEST_SKIP() << "needs permission to mount a small tmpfs of its own";
  auto medium = open();
  std::optional<Rig> rig(*medium);
  CopyId copies = 0;
  while (rig->grant(copies + 1) == Status::ok)
    ASSERT_EQ(rig->write(++copies, kExtentPages - 1, 5), Status::ok);
  ASSERT_NE(copies, 0);
  const uint64_t identity = rig->store->identity();
  rig.reset();
  std::ofstream(directory / "stranger") << std::string(16 << 20, 'x');
  for (const auto& name : {directory / "store", second_name_of(directory / "store")})
    std::filesystem::remove(name);
  ASSERT_TRUE(medium->leave_at_path(identity));
  medium.reset();
  std::filesystem::remove(directory / "stranger");
  medium = open();
  rig.emplace(*medium);
  for (CopyId copy = 1; copy <= copies; ++copy) EXPECT_EQ(rig->read(copy, kExtentPages - 1), 5);
  umount2(directory.c_str(), MNT_DETACH);
}

// The child writes rising versions round the pages of a copy, and keeps moving that copy to a new body.
TEST_F(TmpfsTest, AKillAtAnyMomentLosesOnlyThePageBeingOverwritten) {
  constexpr Version kPages = 16;
  const auto medium = open();
  {
    const Rig takes_its_memory(*medium);
  }
  const auto progress = open("progress");
  auto& finished = *reinterpret_cast<std::atomic<Version>*>(progress->bytes().data());
  Dice dice(1);
  for (int kill_count = 0; kill_count < 100; ++kill_count) {
    const Version before = finished;
    const pid_t child = fork();
    if (child == 0) {
      const Rig rig(*medium);
      rig.grant(1);
      for (Version version = finished + 1;; finished = version++) {
        if (version % 50 == 0) rig.grant(2, 1);
        if (rig.write(1, version % kPages, version) != Status::ok) _exit(1);
        rig.store->free({kHost, 2});
      }
    }
    while (finished < before + kPages) ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
    std::this_thread::sleep_for(dice.below(300) * 1us);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    const Rig rig(*medium);
    for (Version version = finished + 2 - kPages; version <= finished; ++version) {
      ASSERT_EQ(rig.read(1, version % kPages), version);
    }
    static_cast<void>(rig.read(1, (finished + 1) % kPages));
    ASSERT_EQ(rig.store->damaged_pages(), 0);
  }
}

}  // namespace
}  // namespace farfence::donor
