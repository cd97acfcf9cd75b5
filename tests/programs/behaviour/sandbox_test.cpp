// Programs that put a filter of their own on all their threads, and so on ours.
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <random>

#include "client/os/seccomp.h"
#include "support/inline_call.h"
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

// As the unprivileged half of sshd has.
TEST(Sandbox, MemoryCallsGoOnUnderAFilterOnSigaction) {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigaction, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
  EXPECT_EQ(inline_call(SYS_munmap, map_filled(kPage, 1).data(), kPage), 0);
}

}  // namespace
}  // namespace behaviour
