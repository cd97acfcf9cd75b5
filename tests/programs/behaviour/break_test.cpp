// The program break, as libc and inline calls see it. UCX, which MPI libraries use, mixes the two.
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

std::byte* inline_brk(const void* address) {
  return reinterpret_cast<std::byte*>(inline_call(SYS_brk, address));
}

TEST(Break, IsTheSameForLibcAndAnInlineCall) {
  const auto agree = [] { return sbrk(0) == inline_brk(nullptr); };
  EXPECT_TRUE(agree());
  for (const intptr_t step : {3 << 20, 24, -24, -(3 << 20)}) {
    sbrk(step);
    EXPECT_TRUE(agree());
  }
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_TRUE(agree()); })));
}

TEST(Break, MovedInlineIsPagedAndComesBackEmpty) {
  auto* const before = static_cast<std::byte*>(sbrk(0));
  const size_t padding = -reinterpret_cast<uintptr_t>(before) % kPage;
  const Bytes block = bytes_at(before + padding, kMiB);
  std::byte* const end = block.data() + block.size();
  for (Version version = 1; version <= 2; ++version) {
    ASSERT_EQ(inline_brk(end), end);
    ASSERT_EQ(inline_brk(nullptr), end);
    EXPECT_HOLDS(block, kZeros);
    fill(block, version);
    expect_paged(block, version);
    ASSERT_EQ(inline_brk(before), before);
  }
}

TEST(Break, LeavesTheCommandLineAlone) {
  sbrk(kPage);
  std::string first_word;
  std::getline(std::ifstream("/proc/self/cmdline"), first_word, '\0');
  EXPECT_EQ(first_word, program_invocation_name);
}

}  // namespace
}  // namespace behaviour
