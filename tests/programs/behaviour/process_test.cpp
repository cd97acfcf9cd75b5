// What daemons do to their own process: descriptors, signals, privileges and exec.
#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Process);

constexpr int kOrdinaryUser = 65534;

// Paging, mapping and forking all still work.
void expect_served(Bytes block) {
  EXPECT_TRUE(succeeds(start_child([&] { expect_paged(block, 1); })));
  expect_paged(block, 1);
  unmap(map_filled(8 * kMiB, 2));
}

TEST_P(Process, ClosesEveryDescriptor) {
  const Bytes block = placed_block(1);
  must(close_range(3, ~0U, 0));
  for (int fd = 3; fd < 1024; ++fd) syscall(SYS_close, fd);
  for (int fd = 3; fd < 256; ++fd) must(dup2(STDERR_FILENO, fd));
  expect_served(block);
}

TEST(Descriptors, NoHiddenCopyKeepsAPipeOpen) {
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const pid_t child = start_child([&] {
    close(ends[1]);
    pollfd reader{ends[0], POLLIN, 0};
    EXPECT_EQ(poll(&reader, 1, 10'000), 1);
  });
  close(ends[1]);
  EXPECT_TRUE(succeeds(child));
}

TEST(Descriptors, ProgramSeesOnlyItsOwn) {
  const auto count = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  EXPECT_EQ(count(), 4);
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_EQ(count(), 4); })));
}

sigset_t every_signal() {
  sigset_t signals;
  sigfillset(&signals);
  return signals;
}

TEST_P(Process, BlocksEverySignal) {
  const sigset_t signals = every_signal();
  must(sigprocmask(SIG_BLOCK, &signals, nullptr));
  const Bytes block = placed_block(1);
  must(kill(getpid(), SIGTERM));
  EXPECT_EQ(sigwaitinfo(&signals, nullptr), SIGTERM);
  expect_served(block);
}

TEST_P(Process, HandlesEverySignalAndGetsNone) {
  for (int number = 1; number < NSIG; ++number) {
    if (number != SIGCHLD) signal(number, [](int caught) { _exit(128 + caught); });
  }
  expect_served(placed_block(1));
}

Bytes storms_block;
std::atomic<size_t> signals_handled;

void rewrite_next_page(int) { fill(pages(storms_block, signals_handled++ * 37 % kBlockPages), 1); }

TEST_P(Process, PagesUnderAStormOfSignalsOnAFarStack) {
  const Bytes stack = placed_block(3);
  const stack_t alternate{stack.data(), 0, stack.size()};
  must(sigaltstack(&alternate, nullptr));
  const Bytes block = placed_block(1);
  storms_block = map_apart(kBlockPages * kPage);
  fill(storms_block, 1);
  place(storms_block);
  struct sigaction action{};
  action.sa_handler = rewrite_next_page;
  action.sa_flags = SA_ONSTACK;
  const itimerval each_millisecond{{0, 1000}, {0, 1000}};
  for (const auto& [number, timer] : {std::pair{SIGPROF, ITIMER_PROF}, std::pair{SIGALRM, ITIMER_REAL}}) {
    must(sigaction(number, &action, nullptr));
    must(setitimer(timer, &each_millisecond, nullptr));
  }
  expect_served(block);
  while (signals_handled == 0) press();
  EXPECT_HOLDS(storms_block, 1);
}

TEST(Signals, StopAndContinueDuringFaults) {
  const pid_t child = start_child([] { EXPECT_HOLDS(map_filled(kBeyondQuota, 1), 1); });
  siginfo_t event{};
  do {
    usleep(2000);
    kill(child, SIGSTOP);
    must(waitid(P_PID, child, &event, WSTOPPED | WEXITED | WNOWAIT));
    kill(child, SIGCONT);
  } while (event.si_code == CLD_STOPPED);
  EXPECT_TRUE(succeeds(child));
}

TEST(Children, NoneButTheProgramsOwn) {
  EXPECT_FAILS(waitpid(-1, nullptr, __WALL), ECHILD);
  EXPECT_TRUE(succeeds(start_child([] { EXPECT_FAILS(waitpid(-1, nullptr, __WALL), ECHILD); })));
  EXPECT_FAILS(waitpid(-1, nullptr, __WALL), ECHILD);
}

void drop_privileges() {
  must(setgroups(0, nullptr));
  must(setgid(kOrdinaryUser));
  must(setuid(kOrdinaryUser));
}

TEST_P(Process, DropsPrivileges) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const Bytes block = placed_block(1);
  drop_privileges();
  expect_served(block);
}

long status_field(const std::filesystem::path& task, const std::string& name) {
  std::ifstream status(task / "status");
  std::string word;
  while (status >> word && word != name) continue;
  status >> word;
  return std::stol(word);
}

TEST(Privileges, AnyThreadThatKeepsThemIsConfined) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  drop_privileges();
  const long own_filters = status_field("/proc/self", "Seccomp_filters:");
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    EXPECT_TRUE(status_field(task, "Uid:") == kOrdinaryUser ||
                status_field(task, "Seccomp_filters:") > own_filters);
  }
}

TEST(Privileges, ForkAfterChrootWorksOrFailsOrStopsLoudly) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const Bytes block = map_filled(kMiB, 1);
  evict(block);
  must(chroot("."));
  const pid_t child = fork();
  if (child == 0) _exit(mismatch(block, 1).empty() ? 0 : 1);
  EXPECT_TRUE(child < 0 || succeeds(child));
  expect_paged(block, 1);
}

// Becomes another case, which checks that the new program's heap is far.
void exec_heap_check(char** environment) {
  must(execle("/proc/self/exe", "behaviour", "--gtest_filter=Heap.BlocksMadeInsideLibcAreFar", nullptr,
              environment));
}

TEST(Exec, StaysFarWithAnotherEnvironment) {
  std::string quota = "QUOTA_BYTES=" + std::to_string(quota_bytes());
  exec_heap_check(std::array<char*, 2>{quota.data(), nullptr}.data());
}

void expect_exec_to_fault(const char* bad) {
  const std::array<const char*, 2> good{"false", nullptr};
  const std::array<const char*, 3> with_bad{"A=1", bad, nullptr};
  const int root = static_cast<int>(must(open("/", O_PATH)));
  EXPECT_FAILS(syscall(SYS_execveat, root, bad, good.data(), good.data(), 0), EFAULT);
  for (const void* list : std::array<const void*, 2>{bad, with_bad.data()}) {
    EXPECT_FAILS(syscall(SYS_execve, "/bin/false", list, good.data()), EFAULT);
    EXPECT_FAILS(syscall(SYS_execve, "/bin/false", good.data(), list), EFAULT);
  }
}

TEST(Exec, FailsOnPointersThatLeadNowhere) {
  const Bytes block = map(2 * kPage);
  std::ranges::fill(block, std::byte{'x'});
  protect(pages(block, 1), PROT_NONE);
  const auto* edge = reinterpret_cast<const char*>(pages(block, 1).data());
  expect_exec_to_fault(edge);
  expect_exec_to_fault(edge - 3);
}

TEST_P(Process, ExecReadsUpToTheEndOfAMapping) {
  EXPECT_TRUE(succeeds(start_child([&] {
    const Bytes block = map(4 * kPage);
    auto* entry = reinterpret_cast<char*>(pages(block, 1).data()) - sizeof "A=1";
    auto* list = reinterpret_cast<char**>(pages(block, 3).data()) - 2;
    list[0] = strcpy(entry, "A=1");
    protect(pages(block, 1), PROT_NONE);
    protect(pages(block, 3), PROT_NONE);
    place(pages(block, 0));
    place(pages(block, 2));
    must(execle("/bin/sh", "sh", "-c", "test $A = 1", nullptr, list));
  })));
}

// Container runtimes refuse this call by default.
TEST(Exec, StaysFarWithoutTheUserfaultfdCall) {
  std::array<sock_filter, 4> filter = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_userfaultfd, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program));
  exec_heap_check(environ);
}

}  // namespace
}  // namespace behaviour
