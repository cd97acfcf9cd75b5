// Correct programs that ask more of a pager than most. The argument names one. It exits with 0 if all is as
// in Linux, and otherwise says what is not.
#include <dirent.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <functional>
#include <latch>
#include <map>
#include <set>
#include <thread>

#include "base/dice.h"
#include "base/fd.h"
#include "base/time.h"
#include "client/os/seccomp.h"
#include "support/inline_call.h"
#include "support/memory.h"

namespace behaviour {
namespace {

using namespace std::chrono_literals;

// Touches no far memory, which may be out of reach just then.
[[noreturn]] void conclude(bool right, std::string_view complaint) {
  if (!right) must(write(STDERR_FILENO, complaint.data(), complaint.size()));
  _exit(right ? 0 : 1);
}

bool comes_true(const std::function<bool()>& condition, farfence::Duration patience) {
  const farfence::Instant deadline = farfence::clock_now() + patience;
  while (!condition() && farfence::clock_now() < deadline) std::this_thread::sleep_for(10ms);
  return condition();
}

void start_threads(size_t count, const std::function<void(size_t)>& work) {
  static std::latch together(static_cast<ptrdiff_t>(count) + 1);
  for (size_t index = 0; index < count; ++index) {
    std::thread([=] {
      together.arrive_and_wait();
      work(index);
    }).detach();
  }
  together.arrive_and_wait();
}

pid_t fork_and_reap() {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  if (child > 0) must(waitpid(child, nullptr, 0));
  return child;
}

void repeat_beside_faults(void (*step)(), int times) {
  static const Bytes table = map(64 * kMiB);
  static std::atomic<int> steps = 0;
  std::ranges::fill(table, std::byte{7});
  start_threads(501, [=](size_t index) {
    for (; index == 0; ++steps) step();
    for (farfence::Dice dice(index);;) {
      if (*static_cast<volatile std::byte*>(&table[dice.below(table.size())]) != std::byte{7})
        conclude(false, "a read was wrong");
    }
  });
  conclude(comes_true([=] { return steps >= times; }, 40s), "the call does not return");
}

void fork_beside_faults() {
  repeat_beside_faults([] { must(fork_and_reap()); }, 40);
}

void map_over_local_memory_beside_faults() {
  static const Bytes place = map(kMiB, PROT_NONE);
  const auto map_both = [] {
    if (mmap(place.data(), place.size(), kReadWrite, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) ==
        MAP_FAILED)
      conclude(false, "mmap failed");
    map_over(place);
  };
  repeat_beside_faults(map_both, 300);
}

void copy_between_pages() {
  constexpr size_t kThreads = 600;
  constexpr size_t kBlock = 16 << 10;
  static const Bytes blocks = map(2 * kThreads * kBlock);
  static std::atomic<size_t> copied = 0;
  fill(blocks, 1);
  start_threads(kThreads, [](size_t index) {
    std::byte* to = &blocks[index * kBlock];
    const std::byte* from = &blocks[(kThreads + index) * kBlock];
    size_t size = kBlock;
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
    ++copied;
  });
  for (size_t seen = 0; seen < kThreads; seen = copied) {
    if (!comes_true([&] { return copied > seen; }, 5s)) conclude(false, "the copies do not end");
  }
  conclude(true, "");
}

// Until its input ends.
void count_children() {
  sigset_t only_children;
  sigemptyset(&only_children);
  sigaddset(&only_children, SIGCHLD);
  sigprocmask(SIG_BLOCK, &only_children, nullptr);
  must(write(STDOUT_FILENO, "\n", 1));
  for (const farfence::Fd input(STDIN_FILENO); !input.readable();) {
    const pid_t child = fork_and_reap();
    siginfo_t signal{};
    const timespec no_wait{};
    if (sigtimedwait(&only_children, &signal, &no_wait) == SIGCHLD && signal.si_pid != child)
      conclude(false, "SIGCHLD names a child that fork never gave");
  }
}

// At the end of its input. The first child is the namespace's init, so the fork cannot be repeated.
void fork_into_new_namespace() {
  must(unshare(CLONE_NEWPID));
  must(write(STDOUT_FILENO, "\n", 1));
  char unused = 0;
  must(read(STDIN_FILENO, &unused, 1));
  conclude(fork_and_reap() > 0, "fork failed");
}

// Writes to its pages in a fixed order, and keeps the count in local memory.
class Scribe {
 public:
  static constexpr uint64_t kPages = 4096;

  [[noreturn]] void write_for_ever() {
    for (uint64_t step = 1;; ++step) {
      *word_of(step) = step;
      done_ = step;
      std::ignore = *word_of(step + (kPages / 2));  // So that some pages are clean.
    }
  }

  // In a child. Looks at the pages that were written last, that were to come next, and at some others.
  [[nodiscard]] bool shows_one_instant() const {
    const uint64_t done = done_;
    for (uint64_t age = 0; age < kPages; age += age < 24 || age >= kPages - 48 ? 1 : 97) {
      const uint64_t found = *word_of(done - age);
      const bool was_being_written = age == kPages - 1 && found == done + 1;
      if (found != (age < done ? done - age : 0) && !was_being_written) return false;
    }
    return true;
  }

 private:
  [[nodiscard]] volatile uint64_t* word_of(uint64_t step) const {
    return reinterpret_cast<uint64_t*>(&pages_[step * 1237 % kPages * kPage]);
  }

  Bytes pages_ = map(kPages * kPage);
  std::atomic<uint64_t> done_ = 0;
};

// Until its input ends. One thread writes, and another reaps, as in a supervisor.
void* count_children_beside_a_reaper(void* /*unused*/) {
  static Scribe scribe;
  static std::atomic<size_t> reaped = 0;
  std::thread([] { scribe.write_for_ever(); }).detach();
  std::thread([] {
    for (int status = 0;; std::this_thread::sleep_for(100us)) {
      if (wait(&status) < 0) continue;
      if (WIFEXITED(status) && WEXITSTATUS(status) == 2) conclude(false, "a child has wrong memory");
      if (status != 0) conclude(false, "wait names a child that was killed, or that fork never gave");
      ++reaped;
    }
  }).detach();
  must(write(STDOUT_FILENO, "\n", 1));
  size_t forked = 0;
  for (const farfence::Fd input(STDIN_FILENO); !input.readable(); ++forked) {
    while (forked > reaped + 1) std::this_thread::sleep_for(100us);
    if (must(fork()) == 0) _exit(scribe.shows_one_instant() ? 0 : 2);
  }
  conclude(comes_true([&] { return reaped == forked; }, 30s), "not every child was reaped");
}

// The thread's own variables are far too.
void count_children_from_a_far_stack() {
  const Bytes stack = map(kMiB);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  pthread_t thread{};
  pthread_create(&thread, &attributes, count_children_beside_a_reaper, nullptr);
  pthread_join(thread, nullptr);
}

// No parent could foresee that its child's evictor will be refused this call.
void fork_a_child_that_cannot_be_served() {
  farfence::client::SeccompProgram filter(SECCOMP_RET_ALLOW);
  filter.add(SYS_close_range, farfence::client::failing_with(EPERM), {});
  must(filter.install(SECCOMP_RET_ALLOW, 0));
  const pid_t child = fork();
  if (must(child) == 0) _exit(0);
  int status = 0;
  if (wait(&status) != child || wait(nullptr) >= 0)
    conclude(false, "wait names a child that fork never gave");
  conclude(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL, "the child was not killed");
}

// From now on a child would have too few descriptors to join the daemon.
void starve_children() {
  constexpr rlimit kTooFew{5, 5};
  must(setrlimit(RLIMIT_NOFILE, &kTooFew));
}

void hide_the_daemon() { must(chroot("/proc/self/fdinfo")); }

void fail_to_fork_beside_a_listener(void (*hinder)()) {
  signal(SIGCHLD, [](int) { conclude(false, "SIGCHLD names a child that fork never gave"); });
  hinder();
  std::thread([] {
    for (int attempt = 0; attempt < 20; ++attempt) fork_and_reap();
  }).join();
}

void fail_to_fork_with_a_pidfd() {
  const auto lowest_free = [] { return farfence::Fd(dup(STDERR_FILENO)).get(); };
  const int before = lowest_free();
  starve_children();
  int pidfd = -1;
  if (syscall(SYS_clone, CLONE_PIDFD | SIGCHLD, 0, &pidfd, 0, 0) >= 0) conclude(false, "fork did not fail");
  conclude(lowest_free() == before, "a descriptor has leaked");
}

void fail_to_fork() {
  sigset_t only_children;
  sigemptyset(&only_children);
  sigaddset(&only_children, SIGCHLD);
  sigprocmask(SIG_BLOCK, &only_children, nullptr);
  const auto named_after_failure = [&] {
    if (fork() >= 0) conclude(false, "fork did not fail");
    siginfo_t signal{};
    const timespec no_wait{};
    return sigtimedwait(&only_children, &signal, &no_wait) == SIGCHLD ? signal.si_pid : 0;
  };
  const pid_t child = fork();
  if (must(child) == 0) _exit(0);
  siginfo_t ended{};
  must(waitid(P_PID, child, &ended, WEXITED | WNOWAIT));
  starve_children();
  std::thread([&] {
    if (named_after_failure() != child) conclude(false, "a pending SIGCHLD was swallowed");
  }).join();
  must(waitpid(child, nullptr, 0));
  conclude(named_after_failure() == 0, "SIGCHLD names a child that fork never gave");
}

void map_inline() {
  constexpr size_t kSize = 96 * kMiB;
  const long address =
      inline_call(SYS_mmap, 0, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  const Bytes memory(reinterpret_cast<std::byte*>(must(address)), kSize);
  fill(memory, 1);
  conclude(resident_pages(memory) * kPage < kSize / 2, "the mapping is not far");
}

void allocate_under_own_filter() {
  farfence::client::SeccompProgram filter(SECCOMP_RET_ALLOW);
  for (const int number : {SYS_prctl, SYS_sched_yield}) filter.add(number, SECCOMP_RET_KILL_PROCESS, {});
  must(filter.install(SECCOMP_RET_ALLOW, 0));
  for (int step = 0; step < 100; ++step) *static_cast<volatile char*>(sbrk(kMiB)) = 1;
  std::thread([] {}).join();
}

void signal_every_thread(bool (*send)(int thread)) {
  static std::atomic<int> answers = 0;
  signal(SIGRTMIN, [](int) { ++answers; });
  int asked = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
    asked += send(std::stoi(task.path().filename())) ? 1 : 0;
  conclude(comes_true([&] { return answers == asked; }, 2s), "a thread does not answer");
}

bool send_by_libc(int thread) { return tgkill(getpid(), thread, SIGRTMIN) == 0; }
bool send_inline(int thread) { return inline_call(SYS_tgkill, getpid(), thread, SIGRTMIN) == 0; }

// One entry at a time, so that some calls have none but farfence's to give.
std::set<int> numbers_in(const std::filesystem::path& folder) {
  const farfence::Fd list(static_cast<int>(must(open(folder.c_str(), O_DIRECTORY))));
  std::set<int> numbers;
  for (dirent64 entry{}; must(syscall(SYS_getdents64, list.get(), &entry, 32)) != 0;) {
    if (entry.d_name[0] != '.') numbers.insert(std::stoi(entry.d_name));
  }
  return numbers;
}

// As libpsx does, it heeds no error, and waits until each thread has answered or left the list.
void call_roll_until_all_answer() {
  constexpr size_t kThreads = 4;
  static std::atomic<size_t> answers = 0;
  signal(SIGRTMIN, [](int) { ++answers; });
  const Bytes ballast = map(32 * kMiB);
  start_threads(kThreads - 1, [&](size_t index) {
    for (size_t page = index;; page += 1237) ballast[page * kPage % ballast.size()] = {};
  });
  std::string namesakes = std::filesystem::temp_directory_path() / "threads-XXXXXX";
  if (mkdtemp(namesakes.data()) == nullptr) conclude(false, "cannot make a folder");
  const std::set<int> at_first = numbers_in("/proc/self/task");
  for (const int thread : at_first)
    std::filesystem::create_directory(namesakes + "/" + std::to_string(thread));

  const auto all_have_answered = [] {
    const auto by_libc = std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
    return answers == kThreads && numbers_in("/proc/self/task").size() == kThreads && by_libc == kThreads;
  };
  for (const int thread : at_first) syscall(SYS_tkill, thread, SIGRTMIN);
  const bool is_complete = comes_true(all_have_answered, 10s);
  const std::set<int> folders = numbers_in(namesakes);
  std::filesystem::remove_all(namesakes);
  if (folders != at_first) conclude(false, "another folder lacks an entry");
  conclude(is_complete, "a thread does not answer");
}

void die_with_own_robust_list() {
  struct Lock {
    robust_list link;
    int word;
  };
  auto* shared =
      static_cast<Lock*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  if (must(fork()) == 0) {
    const Bytes page = map_apart(kPage);
    static robust_list_head head{.futex_offset = offsetof(Lock, word)};
    *shared = {{&head.list}, gettid()};
    head.list.next = &(new (page.data()) Lock{{&shared->link}, gettid()})->link;
    must(syscall(SYS_set_robust_list, &head, sizeof head));
    for (const Bytes ballast = map(16 * kMiB); resident_pages(page) != 0;) fill(ballast, 1);
    raise(SIGKILL);
  }
  must(wait(nullptr));
  conclude((shared->word & FUTEX_OWNER_DIED) != 0, "the lock still names its dead owner");
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  const std::map<std::string, void (*)()> programs{
      {"fork", fork_beside_faults},
      {"replace", map_over_local_memory_beside_faults},
      {"copy", copy_between_pages},
      {"children", count_children},
      {"inline", map_inline},
      {"filter", allocate_under_own_filter},
      {"signal", [] { signal_every_thread(send_by_libc); }},
      {"raw-signal", [] { signal_every_thread(send_inline); }},
      {"roll-call", call_roll_until_all_answer},
      {"robust", die_with_own_robust_list},
      {"namespace", fork_into_new_namespace},
      {"unforked", fail_to_fork},
      {"pidfd", fail_to_fork_with_a_pidfd},
      {"reaper", [] { count_children_beside_a_reaper(nullptr); }},
      {"far-reaper", count_children_from_a_far_stack},
      {"unserved", fork_a_child_that_cannot_be_served},
      {"starved", [] { fail_to_fork_beside_a_listener(starve_children); }},
      {"overheard", [] { fail_to_fork_beside_a_listener(hide_the_daemon); }}};
  programs.at(argv[1])();
}
