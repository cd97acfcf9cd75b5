// fork, and the other ways to start a process.
#include <pthread.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Fork);

// Holds one process back until another opens it.
class Gate {
 public:
  Gate() { must(pipe(ends_.data())); }
  void open() { must(write(ends_[1], "", 1)); }
  void wait() {
    char byte = 0;
    must(read(ends_[0], &byte, 1));
  }

 private:
  std::array<int, 2> ends_{};
};

TEST_P(Fork, EachSideSeesOnlyItsOwnWrites) {
  const Bytes block = placed_block(1);
  const Bytes parents = pages(block, 0, 128);
  const Bytes childs = pages(block, 128, 128);
  Gate parent_wrote;
  const pid_t child = start_child([&] {
    fill(childs, 3);
    evict(block);
    parent_wrote.wait();
    EXPECT_HOLDS(parents, 1);
    EXPECT_HOLDS(childs, 3);
  });
  fill(parents, 2);
  evict(block);
  parent_wrote.open();
  EXPECT_TRUE(succeeds(child));
  EXPECT_HOLDS(childs, 1);
  expect_paged(parents, 2);
}

TEST_P(Fork, BothSidesWriteTheSamePages) {
  const Bytes block = placed_block(1);
  const auto rewrite = [&](Version version) {
    fill(block, version);
    expect_paged(block, version);
  };
  const pid_t child = start_child([&] { rewrite(2); });
  rewrite(3);
  EXPECT_TRUE(succeeds(child));
}

TEST_P(Fork, SnapshotOutlastsTheParentsMapping) {
  const Bytes block = placed_block(1);
  Gate parent_unmapped;
  const pid_t child = start_child([&] {
    parent_unmapped.wait();
    expect_paged(block, 1);
  });
  advise(pages(block, 0, 100), MADV_DONTNEED);
  unmap(block);
  evict(map_filled(block.size(), 2));
  parent_unmapped.open();
  EXPECT_TRUE(succeeds(child));
}

TEST_P(Fork, ChildsDiscardLeavesTheParentAlone) {
  const Bytes block = placed_block(1);
  EXPECT_TRUE(succeeds(start_child([&] {
    advise(block, MADV_DONTNEED);
    expect_paged(block, kZeros);
  })));
  expect_paged(block, 1);
}

// Each generation rewrites one more page, so that the last reads from every ancestor's snapshot.
void descend(Bytes block, size_t depth) {
  for (size_t page = 0; page < depth; ++page) EXPECT_HOLDS(pages(block, page), 2 + page);
  EXPECT_HOLDS(block.subspan(depth * kPage), 1);
  if (depth == 3) return;
  fill(pages(block, depth), 2 + depth);
  evict(block);
  EXPECT_TRUE(succeeds(start_child([&] { descend(block, depth + 1); })));
  EXPECT_HOLDS(block.subspan((depth + 1) * kPage), 1);
}

TEST_P(Fork, GenerationsInherit) {
  const Bytes block = placed_block(1);
  EXPECT_TRUE(succeeds(start_child([&] { descend(block, 0); })));
}

TEST_P(Fork, DaemonOutlivesItsParent) {
  must(prctl(PR_SET_CHILD_SUBREAPER, 1));
  Gate parent_gone;
  EXPECT_TRUE(succeeds(start_child([&] {
    const Bytes block = placed_block(1);
    must(daemon(0, 1));
    parent_gone.wait();
    expect_paged(block, 1);
  })));
  parent_gone.open();
  EXPECT_TRUE(succeeds(-1));
  EXPECT_FAILS(waitpid(-1, nullptr, __WALL), ECHILD);
}

TEST_P(Fork, SpawningLeavesMemoryAlone) {
  const Bytes block = placed_block(1);
  EXPECT_EQ(WEXITSTATUS(system("echo 7 | cat | (read status; exit $status)")), 7);
  std::string name = "true";
  const std::array<char*, 2> arguments = {name.data(), nullptr};
  pid_t child = 0;
  ASSERT_EQ(posix_spawnp(&child, "true", nullptr, nullptr, arguments.data(), environ), 0);
  EXPECT_TRUE(succeeds(child));
  EXPECT_TRUE(succeeds(start_child([&] { must(execvp("true", arguments.data())); })));
  EXPECT_FAILS(execv("/nonexistent", arguments.data()), ENOENT);
  expect_paged(block, 1);
}

TEST_P(Fork, VforkChildSharesMemory) {
  const Bytes block = placed_block(1);
  const pid_t child = vfork();  // NOLINT(*vfork*,*unsafe*): the subject of the case.
  if (child == 0) {
    fill(block, 2);  // NOLINT(*Vfork*)
    _exit(0);
  }
  EXPECT_TRUE(succeeds(child));
  expect_paged(block, 2);
}

// Libraries register handlers before the preloaded one can, and theirs then run closest to the fork.
Bytes handlers_block;
void check_in_handler() { EXPECT_HOLDS(handlers_block, 1); }
void register_handlers() { pthread_atfork(check_in_handler, check_in_handler, check_in_handler); }
[[gnu::used, gnu::section(".preinit_array")]] void (*const register_first)() = register_handlers;

TEST(ForkHandlers, MayTouchMoreThanTheQuota) {
  handlers_block = map_filled(kBeyondQuota, 1);
  register_handlers();
  EXPECT_TRUE(succeeds(start_child([] {})));
}

TEST(LargeFork, BringsNothingIn) {
  const Bytes block = map_filled(kBeyondQuota, 1);
  evict(block);
  const size_t resident = resident_pages(block);
  EXPECT_TRUE(succeeds(start_child([&] {
    EXPECT_EQ(resident_pages(block), resident);
    EXPECT_HOLDS(block, 1);
  })));
  EXPECT_EQ(resident_pages(block), resident);
}

// A writer raises the version of each page in turn, so a snapshot is a run of v followed by a run of v - 1.
TEST(LargeFork, IsOneInstantWhileAThreadWrites) {
  const Bytes block = map(kBeyondQuota / 2);
  const auto version_of = [&](size_t page) {
    return reinterpret_cast<volatile Version*>(&block[page * kPage]);
  };
  const size_t count = page_count(block);
  const std::jthread writer([&](const std::stop_token& stop) {
    for (size_t step = 0; !stop.stop_requested(); ++step) *version_of(step % count) = 1 + step / count;
  });
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(succeeds(start_child([&] {
      const Version newest = *version_of(0);
      for (size_t page = 1; page < count; ++page) {
        ASSERT_LE(*version_of(page), *version_of(page - 1)) << page;
        ASSERT_GE(*version_of(page) + 1, newest) << page;
      }
    })));
  }
}

TEST(ManyForks, FromThreadsThatAllocate) {
  in_threads(4, [](unsigned thread) {
    for (size_t round = 1; round <= 10; ++round) {
      std::vector<std::byte> bytes(round * 20'000);
      fill(bytes, thread + 1);
      EXPECT_TRUE(succeeds(start_child([&] {
        std::vector<std::byte> copy = bytes;
        EXPECT_HOLDS(copy, thread + 1, bytes.data());
      })));
    }
  });
}

TEST(ManyForks, KilledInMidFaultLeaveTheParentRight) {
  const Bytes block = map_filled(kBeyondQuota / 2, 1);
  Gate child_runs;
  for (unsigned round = 0; round < 250; ++round) {
    const pid_t child = start_child([&] {
      child_runs.open();
      fill(block, 2);
      pause();
    });
    child_runs.wait();
    usleep(round);
    kill(child, SIGKILL);
    must(waitpid(child, nullptr, 0));
  }
  EXPECT_HOLDS(block, 1);
}

}  // namespace
}  // namespace behaviour
