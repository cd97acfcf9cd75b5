// habits HABIT [NUMBER]: an unmodified program with one uncommon habit. It aborts if a call fails.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <thread>

namespace {

constexpr size_t kFarBytes = 16 << 20;

char* far_memory() {
  void* const place = mmap(nullptr, kFarBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (place == MAP_FAILED) std::abort();
  return static_cast<char*>(place);
}

char await_input() {
  char byte = 0;
  return write(STDOUT_FILENO, "ok\n", 3) > 0 && read(STDIN_FILENO, &byte, 1) > 0 ? byte : '\0';
}

void write_for_ever(volatile char* memory) {
  for (size_t at = 0;; at = (at + 4096) % kFarBytes) memory[at] = static_cast<char>(memory[at] % 100 + 1);
}

int listen_for_clones() {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 1, 0),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)};
  const sock_fprog program{std::size(rules), rules};
  const long listener =
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
  if (listener < 0) std::abort();
  return static_cast<int>(listener);
}

// The supervisor is a thread, which logs each call in far memory before it allows it. If it `asks`, it then
// waits for a line of input, while another thread writes. It logs that too, unless it is empty.
void fork_under_own_supervisor(bool asks, size_t gap = 0) {
  if (asks) std::thread(write_for_ever, far_memory()).detach();
  static std::atomic<int> listener = -1;
  char* const first_entry = far_memory();
  std::thread([asks, gap, log = first_entry]() mutable {
    listener.wait(-1);
    for (seccomp_notif call{};; call = {}) {
      if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
      log = static_cast<char*>(mempcpy(log, &call, sizeof call)) + gap;
      if (asks && await_input() > '\n') log[kFarBytes / 2] = 1;
      seccomp_notif_resp consent{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &consent);
    }
  }).detach();
  listener = listen_for_clones();
  listener.notify_one();
  if (fork() == 0) _exit(reinterpret_cast<seccomp_notif*>(first_entry)->data.nr == SYS_clone ? 0 : 1);
  int status = 0;
  if (wait(&status) < 0 || status != 0) std::abort();
}

void map_at_input() {
  if (await_input() != 0) far_memory();
}

// The coroutine's stack has only so many bytes before a page that it has never touched.
void map_on_a_far_stack(size_t cached_bytes) {
  ucontext_t caller{}, coroutine{};
  getcontext(&coroutine);
  coroutine.uc_stack = {.ss_sp = far_memory(), .ss_size = kFarBytes / 2 + cached_bytes};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, map_at_input, 0);
  swapcontext(&caller, &coroutine);
}

}  // namespace

int main(int count, char** words) {
  const std::string_view habit = count > 1 ? words[1] : "";
  if (habit == "fork-under-own-supervisor") {
    fork_under_own_supervisor(/*asks=*/false);
  } else if (habit == "fork-under-wordy-supervisor") {
    fork_under_own_supervisor(/*asks=*/false, /*gap=*/1 << 20);
  } else if (habit == "fork-under-slow-supervisor") {
    fork_under_own_supervisor(/*asks=*/true);
  } else if (habit == "map-on-a-far-stack" && count == 3) {
    map_on_a_far_stack(std::atol(words[2]));
  } else {
    std::abort();
  }
  _exit(0);
}
