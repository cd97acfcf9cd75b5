// Any bytes as registers, code and data. The interpreter must not trap, read outside its page, or write
// there.
#include <sys/mman.h>

#include "client/look_ahead/test_machine.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace farfence::client;
  using farfence::kPageBytes;
  static auto* const page =
      static_cast<std::byte*>(mmap(nullptr, bytes_of(3), PROT_NONE, kAnonymous, -1, 0)) + kPageBytes;
  static const auto subject = std::make_unique<look::TestMachine>();
  subject->readable = {{page, kPageBytes}};
  if (size < NGREG) return 0;

  mprotect(page, kPageBytes, kReadWrite);
  for (size_t at = 0; at < kPageBytes; ++at) page[at] = std::byte{data[(NGREG + at) % size]};
  mprotect(page, kPageBytes, PROT_READ);
  _libc_fpstate vectors{};
  ucontext_t context{.uc_mcontext = {.fpregs = &vectors}};
  for (int name = 0; name < NGREG; ++name) {
    const auto small = static_cast<int8_t>(data[name]);
    context.uc_mcontext.gregs[name] =
        small % 2 != 0 ? small / 2 : reinterpret_cast<greg_t>(page) + (17L * data[name]);
  }
  context.uc_mcontext.gregs[REG_RIP] = reinterpret_cast<greg_t>(page);

  subject->code->clear();
  subject->machine.memory.forget_pages();
  subject->machine.start_at(context, reinterpret_cast<uintptr_t>(page));
  for (int slices = 0; slices < 100 && subject->code->run(subject->machine, 8); ++slices) continue;
  return 0;
}
