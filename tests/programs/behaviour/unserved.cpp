// Leaves a child in far memory that has no partition. The child prints its pid, waits for a line, and gives
// an evicted text to echo. The status is the signal that killed it. Usage:
//   unserved fork    a child of a fork that the daemon did not expect
//   unserved vfork   a child that shares memory
//   unserved reader  the same, but it prints the text itself
//   unserved clone   so does this one, whose parent is not suspended
//   unserved pair    the same, but it has a second thread
//   unserved address no child; it prints the text's address, and waits
//   unserved threads no child, but many threads that print the text, and may outlast the evictor
//   unserved lookalike FILE  no far memory, but this file and a large range under a userfaultfd
// With LARGE in the environment, the text is on one of many stripes.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <thread>

#include "base/geometry.h"
#include "base/linux.h"
#include "client/memory/window.h"
#include "client/os/kernel.h"
#include "support/memory.h"

namespace behaviour {
namespace {

using farfence::client::kWindowAddress;
using farfence::client::kWindowBytes;
using farfence::client::sys;

constexpr size_t kBeyondLimit = 64 * kMiB;

char* text = nullptr;
alignas(16) std::array<std::byte, 64 << 10> stack;

// Local memory only.
void announce_and_await_line() {
  std::array<char, 16> line{};
  must(write(STDOUT_FILENO, line.data(), std::snprintf(line.data(), line.size(), "%d\n", getpid())));
  must(read(STDIN_FILENO, line.data(), line.size()));
}

int echo_text(void* /*unused*/) {
  announce_and_await_line();
  return execl("/bin/echo", "echo", "text:", text, nullptr);
}

int print_text(void* /*unused*/) {
  announce_and_await_line();
  const char first = *text;
  return write(STDOUT_FILENO, &first, 1) == 1 ? 0 : 1;
}

int print_text_beside_a_thread(void* /*unused*/) {
  alignas(16) static std::array<std::byte, 16 << 10> second_stack;
  const auto idle = [](void*) { return static_cast<int>(sys(SYS_pause)); };
  must(clone(idle, second_stack.end(), CLONE_VM | CLONE_THREAD | CLONE_SIGHAND, nullptr));
  return print_text(nullptr);
}

[[noreturn]] void print_from_threads() {
  constexpr int kThreads = 32;
  static std::atomic<bool> started = false;
  for (int i = 0; i < kThreads; ++i) {
    std::thread([page = text] {
      started.wait(false);
      must(write(STDOUT_FILENO, page, 1));
    }).detach();
  }
  announce_and_await_line();
  started = true;
  started.notify_all();
  for (;;) pause();
}

int look_like_an_orphan(const char* channel) {
  using farfence::client::sys_mmap;
  must(sys_mmap(0, kMiB, PROT_READ, MAP_SHARED, must(open(channel, O_RDONLY))));
  const uintptr_t range = must(sys_mmap(0, farfence::kArenaBytes, PROT_NONE, farfence::client::kAnonymous));
  const long userfaultfd = must(sys(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API};
  uffdio_register registration{.range = {range, kPage}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  must(sys(SYS_ioctl, userfaultfd, UFFDIO_API, &api));
  must(sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &registration));
  announce_and_await_line();
  return 0;
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  if (std::string_view(argv[1]) == "lookalike") return look_like_an_orphan(argv[2]);
  if (std::getenv("LARGE") != nullptr) map(160 * kMiB);
  const Bytes page = map_apart(kPage);
  text = std::strcpy(reinterpret_cast<char*>(page.data()), "far");
  const Bytes other = map(kBeyondLimit);
  fill(other, 1);
  // Taking writing away evicts the page. Scans alone would take twenty passes to.
  for (const int protection : {PROT_READ, PROT_READ | PROT_WRITE})
    must(mprotect(page.data(), kPage, protection));
  while (resident_pages(page) != 0) fill(other, 1);

  if (std::string_view(argv[1]) == "threads") print_from_threads();
  if (std::string_view(argv[1]) == "address") {
    must(dprintf(STDOUT_FILENO, "%p\n", static_cast<void*>(text)));
    return pause();
  }
  if (std::string_view(argv[1]) == "pair") {
    must(clone(print_text_beside_a_thread, stack.end(), CLONE_VM | SIGCHLD, nullptr));
  } else if (std::string_view(argv[1]) == "vfork") {
    must(clone(echo_text, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr));
  } else if (std::string_view(argv[1]) == "reader") {
    must(clone(print_text, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr));
  } else if (std::string_view(argv[1]) == "clone") {
    must(clone(print_text, stack.end(), CLONE_VM | SIGCHLD, nullptr));
  } else {
    sys(SYS_madvise, kWindowAddress, kWindowBytes, MADV_DOFORK);  // As another thread's fork does.
    if (must(sys(SYS_clone, SIGCHLD, 0, 0, 0, 0)) == 0) _exit(echo_text(nullptr));
  }
  int status = 0;
  must(wait(&status));
  return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
}
