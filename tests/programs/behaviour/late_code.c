// Maps code after its start. That code sets a handler for SIGSYS, discards a page and asks for a ring, all by
// inline calls. It is also built as the library that it loads.
//   late_code WAY ADDRESS LIBRARY_OR_DESTINATION
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef long Call(long, long, long, long, long number);
Call inline_call;
__asm__(
    ".text; .globl inline_call; inline_call: .cfi_startproc; mov %r8, %rax; mov %rcx, %r10; syscall; ret;"
    ".cfi_endproc; .fill 64, 1, 0x90");

static void ignore(int number) { (void)number; }

static Call* place(const char* way, char** argv) {
  if (strcmp(way, "in place") == 0) return inline_call;
  if (strcmp(way, "dlopen") == 0) return (Call*)dlsym(dlopen(argv[3], RTLD_NOW), "inline_call");
  const int later = strstr(way, "later") != NULL;
  const int flags = (strstr(way, "fixed") ? MAP_FIXED : 0) | (strstr(way, "32") ? MAP_32BIT : 0);
  void* code = mmap((void*)strtoul(argv[2], NULL, 0), 4096, PROT_READ | PROT_WRITE | (later ? 0 : PROT_EXEC),
                    MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  if (code == MAP_FAILED) exit(errno);
  memcpy(code, (void*)inline_call, 16);
  if (later && mprotect(code, 4096, PROT_READ | PROT_EXEC) != 0) exit(errno);
  if (strcmp(way, "moved") == 0)
    code = mremap(code, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, (void*)strtoul(argv[3], NULL, 0));
  return (Call*)code;
}

int main(int argc, char** argv) {
  if (argc < 2) return 1;
  Call* call = place(argv[1], argv);
  volatile char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *page = 7;
  long action[4];
  signal(SIGUSR1, ignore);
  call(SIGUSR1, 0, (long)action, 8, SYS_rt_sigaction);
  action[0] = (long)ignore;
  call(SIGSYS, (long)action, 0, 8, SYS_rt_sigaction);
  const long result = call((long)page, 4096, MADV_DONTNEED, 0, SYS_madvise);
  const long ring = call(1, (long)(char[120]){0}, 0, 0, SYS_io_uring_setup);
  printf("result %ld, byte %d, ring %s\n", result, *page, ring >= 0 ? "yes" : "no");
}
