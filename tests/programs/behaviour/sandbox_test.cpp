// Programs that put a filter of their own on all their threads, and so on ours.
#include <sched.h>
#include <unistd.h>

#include <random>

#include "client/os/seccomp.h"
#include "support/paged.h"

namespace behaviour {
namespace {

// As QEMU's `-sandbox on,spawn=deny` does.
long forbid_other_clones_than_glibcs() {
  using namespace farfence::client;
  constexpr uint32_t kThread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                               CLONE_SYSVSEM | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  filter.add(SYS_clone, SECCOMP_RET_KILL_PROCESS, {differs(lower_half(0), kThread)});
  return filter.install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_TSYNC);
}

TEST(Sandbox, PagingGoesOnUnderAFilterOnClone) {
  constexpr uid_t kNobody = 65534;
  if (getuid() == 0) must(setuid(kNobody));  // Root's evictor has a filter that the other threads lack.
  EXPECT_TRUE(succeeds(start_child([] {
    ASSERT_EQ(forbid_other_clones_than_glibcs(), 0);
    const Bytes block = map_filled(kBeyondQuota, 1);
    std::minstd_rand random;
    for (int touches = 0; touches < 5'000; ++touches)
      ASSERT_HOLDS(pages(block, random() % page_count(block)), 1);
  })));
}

}  // namespace
}  // namespace behaviour
