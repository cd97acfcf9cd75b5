// Mapping calls that go round libc's wrappers. Each is honoured, or stops the program with a message.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>

#include "support/paged.h"

namespace behaviour {
namespace {

using Caller = long (*)(long number, const void* address, long, long, long, long);

long through_syscall(long number, const void* address, long second, long third, long fourth, long fifth) {
  return syscall(number, address, second, third, fourth, fifth, 0);
}

long inline_instruction(long number, const void* address, long second, long third, long fourth, long fifth) {
  asm volatile("mov %4, %%r10; mov %5, %%r8; xor %%r9d, %%r9d; syscall"
               : "+a"(number)
               : "D"(address), "S"(second), "d"(third), "r"(fourth), "r"(fifth)
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

constexpr long kBytes = kBlockPages * kPage;

void check_discard(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_madvise, block.data(), kBytes, MADV_DONTNEED, 0, 0), 0);
  expect_paged(block, kZeros);
}

void check_unmap(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_munmap, block.data(), kBytes, 0, 0, 0), 0);
  EXPECT_TRUE(read_faults(block));
  expect_paged(map(kBytes), kZeros);
}

void check_fixed(Caller call, Bytes block) {
  ASSERT_GT(call(SYS_mmap, block.data(), kBytes, kReadWrite, kAnonymous | MAP_FIXED, -1), 0);
  expect_paged(block, kZeros);
}

void check_remap(Caller call, Bytes block) {
  const long moved = call(SYS_mremap, block.data(), kBytes / 2, 2 * kBytes, MREMAP_MAYMOVE, 0);
  ASSERT_GT(moved, 0);
  expect_paged(bytes_at(reinterpret_cast<void*>(moved), kBytes / 2), 1, block.data());
}

void check_protect(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_mprotect, block.data(), kBytes, PROT_READ, 0, 0), 0);
  evict(block);
  EXPECT_TRUE(write_faults(block));
  EXPECT_HOLDS(block, 1);
}

PAGED_SUITE(Syscall);
TEST_P(Syscall, Discards) { check_discard(through_syscall, placed_block(1)); }
TEST_P(Syscall, Unmaps) { check_unmap(through_syscall, placed_block(1)); }
TEST_P(Syscall, MapsOver) { check_fixed(through_syscall, placed_block(1)); }
TEST_P(Syscall, Remaps) { check_remap(through_syscall, placed_block(1)); }
TEST_P(Syscall, Protects) { check_protect(through_syscall, placed_block(1)); }

PAGED_SUITE(InlineCall);
TEST_P(InlineCall, DiscardsOrStopsLoudly) { check_discard(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, UnmapsOrStopsLoudly) { check_unmap(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, MapsOverOrStopsLoudly) { check_fixed(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, RemapsOrStopsLoudly) { check_remap(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, ProtectsOrStopsLoudly) { check_protect(inline_instruction, placed_block(1)); }

TEST_P(Syscall, ProcessMadviseDiscardsOrFailsOrStopsLoudly) {
  const Bytes block = placed_block(1);
  const iovec range{block.data(), block.size()};
  const long self = must(syscall(SYS_pidfd_open, getpid(), 0));
  const bool discarded = syscall(SYS_process_madvise, self, &range, 1, MADV_DONTNEED, 0) == kBytes;
  EXPECT_HOLDS(block, discarded ? kZeros : 1);
}

TEST_P(Syscall, PosixMadviseNeverDiscards) {
  const Bytes block = placed_block(1);
  EXPECT_EQ(posix_madvise(block.data(), block.size(), POSIX_MADV_DONTNEED), 0);
  EXPECT_HOLDS(block, 1);
}

// The child must see the snapshot or die. It must not read zeros.
void check_fork(pid_t (*fork_call)(), Bytes block) {
  const pid_t child = start_child([&] { EXPECT_HOLDS(block, 1); }, fork_call);
  EXPECT_TRUE(succeeds(child));
  expect_paged(block, 1);
}

TEST_P(Syscall, ForksWithoutHandlersOrStopsLoudly) { check_fork(_Fork, placed_block(1)); }

TEST_P(Syscall, ClonesOrStopsLoudly) {
  check_fork([] { return static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)); }, placed_block(1));
}

TEST_P(InlineCall, ForksOrStopsLoudly) {
  check_fork([] { return static_cast<pid_t>(inline_instruction(SYS_fork, nullptr, 0, 0, 0, 0)); },
             placed_block(1));
}

}  // namespace
}  // namespace behaviour
