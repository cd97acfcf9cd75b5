// Names a signal stack, reuses that memory without saying so, and makes an inline call. It handles no signal,
// so Linux never writes there. Prints what has changed.
#include <sys/syscall.h>

#include <csignal>
#include <cstdio>

#include "support/inline_call.h"
#include "support/memory.h"

int main() {
  using namespace behaviour;
  const Bytes reused = map(16 * kPage);
  const stack_t stack{.ss_sp = reused.data(), .ss_size = reused.size()};
  must(sigaltstack(&stack, nullptr));
  fill(reused, 1);
  must(inline_call(SYS_madvise, map_filled(kPage, 1).data(), kPage, MADV_DONTNEED));
  std::fputs(mismatch(reused, 1).c_str(), stdout);
}
