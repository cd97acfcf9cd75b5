// Makes an inline call where its trap does harm, and prints any bytes that are wrong afterwards. Usage:
//   awkward_trap stack    after reusing the memory of its signal stack, to which Linux would never write
//   awkward_trap blocked  after blocking every signal by an inline call
#include <sys/syscall.h>

#include <csignal>
#include <cstdio>
#include <string_view>

#include "support/inline_call.h"
#include "support/memory.h"

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  const Bytes data = map(16 * kPage);
  const Bytes discarded = map_filled(kPage, 1);
  if (std::string_view(argv[1]) == "stack") {
    const stack_t stack{.ss_sp = data.data(), .ss_size = data.size()};
    must(sigaltstack(&stack, nullptr));
  } else {
    const uint64_t all = ~uint64_t{0};
    must(inline_call(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, sizeof all));
  }
  fill(data, 1);
  must(inline_call(SYS_madvise, discarded.data(), kPage, MADV_DONTNEED));
  std::fputs((mismatch(data, 1) + mismatch(discarded, kZeros)).c_str(), stdout);
}
