// To other threads and to the kernel, a memory call has either not begun or has ended.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <random>

#include "client/os/kernel.h"
#include "support/paged.h"

namespace behaviour {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTablePages = 200;
constexpr size_t kTableBytes = kTablePages * kPage;
constexpr int kMoveTo = MREMAP_MAYMOVE | MREMAP_FIXED;

// Repeats `step` on a thread of its own while it lives.
std::jthread repeating(const std::function<void()>& step) {
  std::atomic<bool> started = false;
  std::jthread thread([step, &started](const std::stop_token& stop) {
    started = true;
    while (!stop.stop_requested()) step();
  });
  while (!started) std::this_thread::yield();
  return thread;
}

// Calls `round` with 1, 2 and so on, for so many rounds or for two seconds.
void in_rounds(uint64_t most, const std::function<void(uint64_t)>& round) {
  const auto end = std::chrono::steady_clock::now() + 2s;
  for (uint64_t number = 1; number <= most && std::chrono::steady_clock::now() < end; ++number) round(number);
}

std::atomic_ref<uint64_t> first_word(Bytes bytes, size_t page) {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(pages(bytes, page).data()));
}

Bytes stamped(Bytes table, uint64_t stamp) {
  for (size_t page = 0; page < page_count(table); ++page) first_word(table, page) = stamp;
  return table;
}

void map_file_over(Bytes bytes, int file) {
  must(reinterpret_cast<long>(mmap(bytes.data(), bytes.size(), kReadWrite, MAP_SHARED | MAP_FIXED, file, 0)));
}

void remap_over(Bytes from, Bytes to, int flags = 0) {
  must(reinterpret_cast<long>(mremap(from.data(), from.size(), to.size(), kMoveTo | flags, to.data())));
}

// Reads a table whose stamps only ever rise.
class Reader {
 public:
  explicit Reader(Bytes table) : table_(table), thread_(repeating([this] { read(); })) {}
  ~Reader() {
    thread_ = {};
    EXPECT_EQ(older_reads_, 0) << "reads gave a stamp that had been replaced, or was never there";
  }

 private:
  void read() {
    const uint64_t stamp = first_word(table_, random_() % page_count(table_));
    if (stamp < latest_) ++older_reads_;
    latest_ = std::max(latest_, stamp);
  }

  Bytes table_;
  std::minstd_rand random_;
  uint64_t latest_ = 0;
  uint64_t older_reads_ = 0;
  std::jthread thread_;
};

// Its parameter says whether pages are being evicted meanwhile.
class OneStep : public testing::TestWithParam<bool> {
 protected:
  OneStep() {
    if (GetParam()) pressure_.emplace();
  }

 private:
  std::optional<Pressure> pressure_;
};
INSTANTIATE_TEST_SUITE_P(, OneStep, testing::Bool(),
                         [](const auto& one) { return one.param ? "pressed" : "calm"; });

TEST_P(OneStep, MremapReplacesATable) {
  const Bytes live = stamped(map(kTableBytes), 1);
  const Reader reader(live);
  in_rounds(200, [&](uint64_t round) {
    const Bytes next = stamped(map(kTableBytes), round);
    if (round % 4 == 0) protect(next, PROT_READ);
    remap_over(next, live);
  });
}

TEST_P(OneStep, OtherCallsGoOnBesideALongMremap) {
  constexpr size_t kBytes = 24 << 20;
  const Bytes live = stamped(map(kBytes), 1);
  const Reader reader(live);
  const auto churn = [](bool moves) {
    return repeating([moves] {
      Bytes own = stamped(map(8 * kPage), 1000);
      if (moves) {
        const Bytes former = std::exchange(own, map(8 * kPage));
        remap_over(former, own);
      }
      protect(own, PROT_READ);
      EXPECT_EQ(first_word(own, 7).load(), 1000);
      must(munmap(own.data(), own.size()));
    });
  };
  const std::array others{churn(false), churn(false), churn(true)};
  in_rounds(5, [&](uint64_t round) {
    remap_over(stamped(map(kBytes), round), live);
    for (size_t page = 0; page < page_count(live); ++page) ASSERT_EQ(first_word(live, page).load(), round);
  });
}

TEST_P(OneStep, MremapReplacesALocalTable) {
  const Bytes live = stamped(map(kTableBytes, kReadWrite, MAP_32BIT), 1);
  const Reader reader(live);
  in_rounds(100, [&](uint64_t round) { remap_over(stamped(map(kTableBytes), round), live); });
}

TEST_P(OneStep, FilesAndFarMemoryReplaceEachOther) {
  const Bytes live = stamped(map(kTableBytes), 1);
  const Bytes contents = map(kTableBytes);
  const Reader reader(live);
  in_rounds(150, [&](uint64_t round) {
    if (round % 3 == 0) return remap_over(stamped(map(kTableBytes), round), live);
    const int file = file_holding(stamped(contents, round));
    map_file_over(live, file);
    close(file);
  });
}

TEST_P(OneStep, FreshMemoryOverAFileIsPaged) {
  const Bytes live = map(kTableBytes);
  const int file = file_holding(live);
  std::jthread writer =
      repeating([&, page = size_t{0}]() mutable { ++first_word(live, ++page % kTablePages); });
  in_rounds(200, [&](uint64_t) {
    map_file_over(live, file);
    map_over(live);
  });
  writer = {};
  fill(live, 1);
  expect_paged(live, 1);
}

TEST_P(OneStep, MremapTakesCountersAwayWithEveryAddition) {
  const Bytes live = map(kTableBytes);
  uint64_t added = 0;
  uint64_t counted = 0;
  const auto count = [&](Bytes counters) {
    for (size_t page = 0; page < kTablePages; ++page) counted += first_word(counters, page);
  };
  std::jthread adder = repeating([&] { ++first_word(live, ++added * 7 % kTablePages); });
  in_rounds(200, [&](uint64_t round) {
    std::this_thread::sleep_for(500us);
    const Bytes taken = map(kTableBytes);
    if (round % 2 == 0) unmap(taken);
    remap_over(live, taken, MREMAP_DONTUNMAP);
    count(taken);
    unmap(taken);
  });
  adder = {};
  count(live);
  EXPECT_EQ(counted, added);
}

// As a profiler does. Returns whether the word was within reach.
bool access_by_kernel(decltype(process_vm_readv) call, std::byte* address, uint64_t& word) {
  const iovec here{&word, sizeof word};
  const iovec there{address, sizeof word};
  return call(getpid(), &here, 1, &there, 1, 0) > 0;
}

TEST_P(OneStep, MovedPagesAreReadOrRefused) {
  const std::array places{map_apart(kTableBytes), map_apart(kTableBytes)};
  stamped(places[0], 1);
  protect(places[1], PROT_NONE);
  uint64_t zeros = 0;
  std::jthread reader = repeating([&, random = std::minstd_rand()]() mutable {
    uint64_t word = 0;
    if (access_by_kernel(process_vm_readv, pages(places[random() % 2], random() % kTablePages).data(), word))
      zeros += word == 0 ? 1 : 0;
  });
  in_rounds(200, [&](uint64_t round) {
    remap_over(places[(round + 1) % 2], places[round % 2]);
    map_over(places[(round + 1) % 2], PROT_NONE);
  });
  reader = {};
  EXPECT_EQ(zeros, 0);
}

// The writer keeps to the time in which the block is being freed.
TEST_P(OneStep, AccessDuringMunmapLeavesNothingBehind) {
  constexpr size_t kStride = 64 * kPage;
  for (const size_t size : {kMiB, 16 * kMiB}) {
    const Bytes block = map_apart(size);
    std::atomic<bool> freeing = false;
    std::atomic<bool> writing = false;
    const std::jthread writer = repeating([&, offset = size_t{0}]() mutable {
      uint64_t word = 1;
      writing = true;
      if (freeing) access_by_kernel(process_vm_writev, &block[(offset += kStride) % (4 * kStride)], word);
      writing = false;
    });
    in_rounds(300, [&](uint64_t) {
      freeing = true;
      map_over(block, PROT_NONE);
      unmap(pages(block, 1));  // The rest stays reserved for the next round.
      freeing = false;
      while (writing) continue;
      map_over(block);
      for (size_t offset = 0; offset < 4 * kStride; offset += kStride)
        ASSERT_HOLDS(block.subspan(offset, kPage), kZeros);
    });
  }
}

// A late fault on a freed page can have it poisoned. Here it is opened behind farfence's back for a real one.
TEST(LateFault, LeavesNoPoisonForAChild) {
  if (!runs_far()) return;
  const Bytes block = map_apart(32 * kMiB);
  const Bytes freed = pages(block, page_count(block) / 4);
  const Bytes reserved = pages(block, page_count(block) / 4 * 3);
  map_over(block, PROT_NONE);
  unmap(freed);
  for (const Bytes page : {freed, reserved}) {
    uint64_t word = 0;
    const iovec here{&word, sizeof word};
    const iovec there{page.data(), sizeof word};
    must(farfence::client::sys(SYS_mprotect, page.data(), kPage, PROT_READ));
    EXPECT_FAILS(process_vm_readv(getpid(), &here, 1, &there, 1, 0), EFAULT);
    must(farfence::client::sys(SYS_mprotect, page.data(), kPage, PROT_NONE));
  }
  const auto use_both = [&] {
    map_over(freed);
    protect(reserved, kReadWrite);
    for (const Bytes page : {freed, reserved}) EXPECT_HOLDS(page, kZeros);
  };
  EXPECT_TRUE(succeeds(start_child(use_both)));
  use_both();
}

TEST(WriteBarrier, PagesThatWereBeingWrittenStillLeave) {
  constexpr size_t kSegments = 12;
  const Bytes memory = map_apart(kSegments * kTableBytes);
  std::atomic<size_t> current = 0;
  const auto write = [&, page = size_t{0}]() mutable {
    uint64_t word = 1;
    access_by_kernel(process_vm_writev,
                     pages(memory, (current * kTablePages) + (++page % kTablePages)).data(), word);
  };
  {
    const std::array writers{repeating(write), repeating(write), repeating(write)};
    for (size_t segment = 0; segment < kSegments; ++segment) {
      current = segment;
      std::this_thread::sleep_for(10ms);
      protect(pages(memory, segment * kTablePages, kTablePages), PROT_READ);
    }
  }
  evict(memory);
}

TEST(MremapDuringDirectRead, KeepsTheReadOrFails) {
  constexpr size_t kBytes = 2 * kMiB;
  const Bytes source = map_filled(kBytes, 1);
  const int file = file_holding(source, O_DIRECT);
  aio_context_t context = 0;
  must(syscall(SYS_io_setup, 1, &context));
  in_rounds(200, [&](uint64_t) {
    const Bytes buffer = map_filled(kBytes, 2);
    iocb request{.aio_lio_opcode = IOCB_CMD_PREAD,
                 .aio_fildes = static_cast<uint32_t>(file),
                 .aio_buf = reinterpret_cast<uintptr_t>(buffer.data()),
                 .aio_nbytes = kBytes};
    iocb* requests = &request;
    must(syscall(SYS_io_submit, context, 1, &requests));
    void* moved = mremap(buffer.data(), kBytes, kBytes, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr);
    EXPECT_TRUE(moved != MAP_FAILED || errno == EBUSY);
    io_event event{};
    must(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr));
    EXPECT_EQ(event.res, kBytes);
    EXPECT_HOLDS(moved != MAP_FAILED ? bytes_at(moved, kBytes) : buffer, 1, source.data());
    if (moved != MAP_FAILED) unmap(bytes_at(moved, kBytes));
    unmap(buffer);
  });
}

// Moves a block with about `room` bytes of its stack's page left.
[[gnu::noinline]] void move_near_page_end(Bytes from, Bytes to, size_t room) {
  const auto here = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  auto* padding = static_cast<volatile char*>(alloca(((here - room) % kPage) + kPage));
  *padding = 1;
  remap_over(from, to);
  *padding = 2;
}

// The block is so large that the stack's pages are evicted during each move.
void move_at_many_depths() {
  Bytes block = map_filled(kBeyondQuota / 2, 1);
  const void* origin = block.data();
  in_rounds(64, [&](uint64_t round) {
    const Bytes place = map(block.size());
    move_near_page_end(std::exchange(block, place), place, round * 592 % kPage);
  });
  EXPECT_HOLDS(block, 1, origin);
}

TEST(FarStack, MremapEndsWhileOtherThreadsWaitForFrames) {
  const Bytes table = map_filled(kBeyondQuota, 1);
  std::array<std::jthread, 64> readers;
  for (unsigned seed = 0; std::jthread & reader : readers) {
    reader = repeating([table, random = std::minstd_rand(++seed)]() mutable {
      touch(pages(table, random() % page_count(table)));
      std::this_thread::sleep_for(5ms);
    });
  }
  const Bytes stack = map(kMiB);
  ucontext_t coroutine;
  ucontext_t back;
  getcontext(&coroutine);
  coroutine.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  coroutine.uc_link = &back;
  makecontext(&coroutine, move_at_many_depths, 0);
  swapcontext(&back, &coroutine);
}

}  // namespace
}  // namespace behaviour
