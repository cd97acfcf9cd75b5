// Does something that involves a signal which it never asked for, and prints any bytes that are wrong
// afterwards.
//   awkward_trap disabled  an inline call, after disabling its signal stack and reusing that memory
//   awkward_trap blocked   an inline call, after blocking every signal by an inline call
//   awkward_trap fs        an inline call, after pointing %fs at data of its own, as Go without cgo does
//   awkward_trap enabled   an inline call beside a signal stack that is enabled
//   awkward_trap reused    an inline call, after reusing its signal stack without disabling it
//   awkward_trap setuid    another thread's setuid, after reusing its signal stack without disabling it
//   awkward_trap threads   starts threads until an ignored signal has interrupted another thread's call
#include <asm/prctl.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string_view>
#include <thread>

#include "support/inline_call.h"
#include "support/memory.h"

namespace {

[[noreturn]] void start_threads_until_interrupted() {
  std::thread([] {
    epoll_event event{};
    _exit(epoll_wait(epoll_create1(0), &event, 1, -1) < 0 && errno == EINTR ? 0 : 1);
  }).detach();
  std::thread([] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (usleep(200) == 0) kill(getpid(), SIGCHLD);
  }).detach();
  for (;;) std::thread([] {}).join();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  const std::string_view setting = argv[1];
  if (setting == "threads") start_threads_until_interrupted();
  const Bytes data = map(18 * kPage);
  const Bytes discarded = map_filled(kPage, 1);
  const Bytes on_stack = pages(data, 1, 16);
  if (setting == "blocked") {
    const uint64_t all = ~uint64_t{0};
    must(inline_call(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, sizeof all));
  } else if (setting != "fs") {
    stack_t stack{.ss_sp = on_stack.data(), .ss_size = on_stack.size()};
    must(sigaltstack(&stack, nullptr));
    stack.ss_flags = SS_DISABLE;
    if (setting == "disabled") must(sigaltstack(&stack, nullptr));
  }
  fill(data, 1);
  if (setting == "setuid") std::thread([] { must(setuid(getuid())); }).join();
  uintptr_t thread = 0;
  must(inline_call(SYS_arch_prctl, ARCH_GET_FS, &thread));
  if (setting == "fs") inline_call(SYS_arch_prctl, ARCH_SET_FS, on_stack.data());
  const long result = inline_call(SYS_madvise, discarded.data(), kPage, MADV_DONTNEED);
  inline_call(SYS_arch_prctl, ARCH_SET_FS, thread);
  must(result);
  if (setting == "enabled") fill(on_stack, 1);  // That much is the system's.
  std::fputs((mismatch(data, 1) + mismatch(discarded, kZeros)).c_str(), stdout);
}
