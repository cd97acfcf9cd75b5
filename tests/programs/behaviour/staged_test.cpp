// Cases that need the library's hints under `farfence run`, or something done from outside.
// test_staged.py runs each.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>
#include <iostream>
#include <random>

#include "client/os/seccomp.h"
#include "farfence.h"
#include "support/paged.h"

namespace behaviour {
namespace {

// It leaves the heap alone, which may be lost afterwards.
void await_event() {
  std::cout << "waiting" << std::endl;
  char byte = 0;
  must(read(STDIN_FILENO, &byte, 1));
}

TEST(Restart, LocalPagesAmongFarOnesKeepTheirContents) {
  const Bytes stack = pages(map(4 * kMiB), kBlockPages, kBlockPages);
  must(reinterpret_cast<long>(
      mmap(stack.data(), stack.size(), kReadWrite, kAnonymous | MAP_FIXED | MAP_STACK, -1, 0)));
  const Bytes code = pages(map(4 * kMiB), kBlockPages, kBlockPages);
  map_over(code, PROT_NONE);
  protect(code, kReadWrite | PROT_EXEC);
  protect(code, kReadWrite);
  fill(stack, 1);
  fill(code, 2);
  const Bytes far = map_filled(kMiB, 3);
  const auto check = [&] {
    evict(far);
    press();
    EXPECT_HOLDS(stack, 1);
    EXPECT_HOLDS(code, 2);
  };
  std::array<int, 2> restarted{};
  must(pipe(restarted.data()));
  const pid_t child = start_child([&] {
    char byte = 0;
    must(read(restarted[0], &byte, 1));
    check();
  });
  await_event();
  must(write(restarted[1], "", 1));
  check();
  EXPECT_TRUE(succeeds(child));
}

TEST(Loss, MremapFailsAndKeepsTheOtherPages) {
  const Bytes block = map_filled(kBeyondQuota + kPage, 1).first(kBeyondQuota);
  evict(block);
  const Bytes head = block.first(kMiB);
  must(mlock(head.data(), head.size()));
  fill(head, 2);
  await_event();
  must(munlock(head.data(), head.size()));
  const bool failed = mremap(block.data(), block.size(), 2 * block.size(), MREMAP_MAYMOVE) == MAP_FAILED;
  _exit(failed && errno == EFAULT && mismatch(head, 2).empty() ? 0 : 1);
}

TEST(Hints, ReadAFileAmongFarPages) {
  const Bytes table = map_filled(kBeyondQuota / 2, 1);
  const Bytes head = table.first(kMiB);
  must(reinterpret_cast<long>(
      mmap(head.data(), head.size(), kReadWrite, MAP_SHARED | MAP_FIXED, file_holding(head), 0)));
  std::minstd_rand random;
  for (int round = 0; round < 5'000; ++round) {
    const Bytes part = round % 2 == 0 ? head : table;
    const std::byte* address = pages(part, random() % page_count(part)).data();
    std::array<uint64_t, 1> word{};
    farfence_read(word.data(), address, sizeof word);
    ASSERT_HOLDS(std::as_writable_bytes(std::span(word)), 1, address);
  }
  EXPECT_TRUE(farfence_is_resident(head.data()));
}

TEST(Hints, AtABlockThatIsBeingFreedLeaveNoPoison) {
  const Bytes block = map_apart(16 * kMiB);
  const std::jthread hinter([&](const std::stop_token& stop) {
    for (size_t round = 0; !stop.stop_requested(); ++round) {
      const void* address = pages(block, round % 4 * 64).data();
      farfence_fetch(&address, 1);
    }
  });
  for (int round = 0; round < 500; ++round) {
    ASSERT_EQ(farfence_free(block.data(), block.size()), FARFENCE_OK);
    map_over(block);
    for (size_t page = 0; page < 256; page += 64) ASSERT_HOLDS(pages(block, page), kZeros);
  }
}

// With so many holes, they get guard marks.
TEST(Hints, AtFreedPagesTakeNoFrames) {
  constexpr size_t kPages = 24'000;
  const Bytes block = map_filled(kPages * kPage, 1);
  for (size_t page = 0; page < kPages; page += 2) unmap(pages(block, page));
  for (size_t page = 0; page < kPages; page += 2) {
    const std::array<const void*, 2> addresses{pages(block, page).data(),
                                               pages(block, page * 7919 % kPages | 1).data()};
    farfence_fetch(addresses.data(), addresses.size());
  }
  expect_paged(pages(block, 1), 1);
}

TEST(Traced, WritesFromPagesThatComeAndGo) {
  const Bytes block = map_filled(kBeyondQuota / 2, 1);
  const int sink = static_cast<int>(must(open("/dev/null", O_WRONLY)));
  const Pressure pressure;
  std::minstd_rand random;
  for (int round = 0; round < 5'000; ++round)
    must(write(sink, pages(block, random() % page_count(block)).data(), 8));
}

TEST(Stopped, ChildIsReadBeyondItsFreeFrames) {
  const Bytes block = map_apart(kBeyondQuota);
  const pid_t child = start_child([&] {
    fill(block, 1);
    evict(block);
    press();
    raise(SIGSTOP);
  });
  must(waitpid(child, nullptr, WUNTRACED));
  for (size_t index = 0; index < 320; ++index) {
    std::array<uint64_t, 1> word{};
    const iovec here{word.data(), sizeof word};
    const iovec there{pages(block, index * 7919 % page_count(block)).data(), sizeof word};
    must(process_vm_readv(child, &here, 1, &there, 1, 0));
    ASSERT_HOLDS(std::as_writable_bytes(std::span(word)), 1, there.iov_base);
  }
  kill(child, SIGCONT);
  EXPECT_TRUE(succeeds(child));
}

void expect_unpinned_inaccessible_pages_to_leave() {
  const Bytes block = map_filled(kMiB, 1);
  io_uring_params parameters{};
  const long ring = must(syscall(SYS_io_uring_setup, 1, &parameters));
  const iovec buffer{block.data(), block.size()};
  must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &buffer, 1));
  protect(block, PROT_NONE);
  must(syscall(SYS_io_uring_register, ring, IORING_UNREGISTER_BUFFERS, nullptr, 0));
  for (int round = 0; round < 8; ++round) press();
  EXPECT_LT(resident_pages(block), page_count(block)) << "none has left";
  protect(block, PROT_READ);
  EXPECT_HOLDS(block, 1);
}

TEST(Unpinned, InaccessiblePagesLeave) { expect_unpinned_inaccessible_pages_to_leave(); }

// Such a child may not open its own /proc/PID/mem.
TEST(ForkedAfterSetuid, InaccessiblePagesLeave) {
  constexpr uid_t kNobody = 65534;
  must(setuid(kNobody));
  EXPECT_TRUE(succeeds(start_child(expect_unpinned_inaccessible_pages_to_leave)));
}

TEST(DataLimit, ARobustMutexCanBeLocked) {
  const rlimit limit{200 * kMiB, 200 * kMiB};
  must(setrlimit(RLIMIT_DATA, &limit));
  const Bytes place = map(kPage);
  ASSERT_EQ(pthread_mutex_lock(robust_mutex_at(place)), 0);
  press();
  EXPECT_EQ(resident_pages(place), 1);
}

// Each works for longer than the daemon waits before it kills.
TEST(Workers, AreRefusedALockOrMayKeepIt) {
  std::array<pid_t, 24> workers{};
  for (pid_t& worker : workers) {
    worker = start_child([] {
      const Bytes locked = map_filled(3 * kMiB, 1);
      if (mlock(locked.data(), locked.size()) != 0) return;
      const Bytes other = map(kMiB);
      for (Version second = 1; second <= 5; ++second, sleep(1)) fill(other, second);
    });
  }
  for (const pid_t worker : workers) EXPECT_TRUE(succeeds(worker));
}

// Linux needs one mapping for each hole, and far memory two.
TEST(Holes, FortyThousandCanBeMadeAndFilled) {
  constexpr size_t kHoles = 40'000;
  const Bytes block = map(2 * kHoles * kPage);
  const Bytes last = block.last(kMiB);
  fill(last, 1);
  for (size_t hole = 0; hole < kHoles; ++hole) unmap(pages(block, 2 * hole));
  const auto is_unmapped = [](Bytes page) {
    return access(reinterpret_cast<const char*>(page.data()), F_OK) < 0 && errno == EFAULT;
  };
  const Bytes over_holes = pages(block, page_count(block) - page_count(last) - 8, 4);
  unmap(over_holes);
  EXPECT_TRUE(is_unmapped(pages(over_holes, 3)));
  for (size_t hole = 0; hole < page_count(last); hole += 2) {
    EXPECT_TRUE(is_unmapped(pages(last, hole)));
    ASSERT_HOLDS(pages(last, hole + 1), 1);
    const Bytes page = pages(last, hole);
    ASSERT_EQ(
        mmap(page.data(), kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
        page.data());
    ASSERT_EQ(std::ranges::count(page, std::byte{}), kPage);
    fill(page, 1);
  }
  unmap(block.first(block.size() - last.size()));
  press();
  EXPECT_HOLDS(last, 1);
}

TEST(Sandbox, AFilterThatForbidsMbindIsRefusedOrHarmless) {
  using namespace farfence::client;
  constexpr uid_t kNobody = 65534;
  must(setuid(kNobody));  // Root's evictor has a filter that the other threads lack.
  EXPECT_TRUE(succeeds(start_child([] {
    SeccompProgram filter(SECCOMP_RET_ALLOW);
    filter.add(SYS_mbind, failing_with(EPERM), {});
    if (filter.install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_TSYNC) != 0) return;
    EXPECT_HOLDS(map_filled(kBeyondQuota, 1), 1);
  })));
}

}  // namespace
}  // namespace behaviour
