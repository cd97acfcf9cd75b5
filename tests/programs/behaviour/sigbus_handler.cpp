// sigbus_handler skip|chain|jump|retry|none write|read|file
// Makes an access that fails, under a handler with that habit. `write` fills memory until it is refused.
// `read` fills it, waits for a line, and reads it. `file` reads beyond the end of a file at far addresses.
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <csetjmp>
#include <csignal>
#include <iostream>
#include <string_view>

namespace {

constexpr size_t kBytes = 64 << 20;
constexpr size_t kPageBytes = 4096;
constexpr int kAccessBytes = 2;  // Of either instruction.

std::string_view habit;
char* memory;
sigjmp_buf way_out;
struct sigaction replaced;

void store(size_t at) { asm volatile("movb %%al, (%%rdi)" : : "a"(1), "D"(memory + at) : "memory"); }
void load(size_t at) { asm volatile("movb (%%rdi), %%al" : : "D"(memory + at) : "rax", "memory"); }

void on_sigbus(int /*signal*/, siginfo_t* /*info*/, void* context) {
  if (habit == "jump") siglongjmp(way_out, 1);
  if (habit == "retry") {
    madvise(memory, kBytes, MADV_DONTNEED);
  } else {
    static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP] += kAccessBytes;
  }
}

void handle_by(void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, &replaced);
}

// False if the handler has jumped out.
bool sweep(void (*access)(size_t)) {
  if (sigsetjmp(way_out, 1) != 0) return false;
  for (size_t at = 0; at < kBytes; at += kPageBytes) access(at);
  return true;
}

}  // namespace

int main(int /*count*/, char** words) {
  habit = words[1];
  const std::string_view task = words[2];
  memory =
      static_cast<char*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (task == "read") {
    sweep(store);
    std::cout << "ready\n" << std::flush;
    std::cin.get();
  }
  if (task == "file" &&
      mmap(memory, kPageBytes, PROT_READ, MAP_SHARED | MAP_FIXED, memfd_create("empty", 0), 0) != memory)
    return 1;
  if (habit != "none") handle_by(on_sigbus);
  if (habit == "chain") {  // A second handler, set after the first failure, calls the first.
    habit = "jump";
    sweep(load);
    handle_by(
        [](int signal, siginfo_t* info, void* context) { replaced.sa_sigaction(signal, info, context); });
    sleep(2);  // It must work whether or not the evictor has seen it by then.
  }
  std::cout << (sweep(task == "write" ? store : load) ? "went on\n" : "jumped\n");
}
