// least_filter thread|refusal|misses
// Does that under a filter which allows only its own calls, and those that docs/compatibility.md asks for.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>
#include <vector>

#include "support/memory.h"

int main(int /*count*/, char** words) {
  using namespace behaviour;
  const Bytes memory = map(32 * kMiB);
  std::vector<sock_filter> rules{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  const auto allow = [&](uint32_t call) {
    rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    rules.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  };
  for (const int manuals : {SYS_mmap, SYS_munmap, SYS_mprotect, SYS_madvise, SYS_brk, SYS_futex,
                            SYS_nanosleep, SYS_getpid, SYS_gettid, SYS_rt_sigaction, SYS_rt_sigprocmask})
    allow(manuals);
  for (const int own :
       {SYS_clone, SYS_clone3, SYS_rseq, SYS_set_robust_list, SYS_getrandom, SYS_exit, SYS_exit_group})
    allow(own);
  rules.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS));
  const sock_fprog filter{static_cast<uint16_t>(rules.size()), rules.data()};
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));

  const std::string_view step = words[1];
  if (pthread_t thread{}; step == "thread") {
    must(-pthread_create(&thread, nullptr, [](void* nothing) { return nothing; }, nullptr));
    must(-pthread_join(thread, nullptr));
  }
  if (step == "refusal")
    _exit(mmap(nullptr, 8192 * kMiB, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED ? 0 : 1);
  for (size_t touch = 0; step == "misses" && touch < 30'000; ++touch)
    fill(pages(memory, touch * 1237 % 8192, 1), 1);
  _exit(0);
}
