#include "client/traps/programs_filter.h"

#include <gtest/gtest.h>

#include <vector>

#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

constexpr sock_filter kAllow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
constexpr sock_filter kKill = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS);

constexpr sock_filter load(uint32_t offset) { return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset); }
constexpr sock_filter skip_if(uint16_t comparison, uint32_t value) {
  return {.code = static_cast<uint16_t>(BPF_JMP | comparison | BPF_K), .jt = 1, .jf = 0, .k = value};
}

bool allows(std::vector<sock_filter> code, int number) {
  const sock_fprog filter{static_cast<uint16_t>(code.size()), code.data()};
  return always_allows(&filter, number);
}

TEST(ProgramsFilter, IsFollowedThroughEachComparison) {
  for (const uint16_t comparison : std::to_array<uint16_t>({BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JSET})) {
    const std::vector code{load(offsetof(seccomp_data, arch)),
                           skip_if(BPF_JEQ, AUDIT_ARCH_X86_64),
                           kKill,
                           load(offsetof(seccomp_data, nr)),
                           skip_if(comparison, 12),
                           kKill,
                           kAllow};
    EXPECT_FALSE(allows(code, 3));
    EXPECT_EQ(allows(code, 12), comparison != BPF_JGT);
    EXPECT_EQ(allows(code, 16), comparison == BPF_JGE || comparison == BPF_JGT);
  }
}

TEST(ProgramsFilter, MayForbidACallWhoseArgumentsItReads) {
  EXPECT_FALSE(allows({load(lower_half(0)), skip_if(BPF_JEQ, 17), kAllow, kKill}, SYS_rt_sigaction));
}

TEST(ProgramsFilter, AllowsNothingIfItIsMalformed) {
  EXPECT_FALSE(always_allows(nullptr, 0));
  const sock_fprog unreadable{1, reinterpret_cast<sock_filter*>(8)};
  EXPECT_FALSE(always_allows(&unreadable, 0));
  EXPECT_FALSE(allows({BPF_STMT(BPF_JMP | BPF_JA, UINT32_MAX), kAllow}, 0));
}

}  // namespace
}  // namespace farfence::client
