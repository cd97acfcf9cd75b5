#include "client/traps/go_runtime.h"

#include "client/os/pages.h"

// In Go's convention: four arguments and then the result lie above the return address, and no register is
// kept. Go's stack may have no room, so the signal mask takes the first argument's place.
asm(R"(
  .text
  .hidden farfence_go_sigaction
farfence_go_sigaction:
  mov 8(%rsp), %r8
  xor %r9d, %r9d
  movq $1 << (31 - 1), 8(%rsp)  # SIGSYS
  mov $1, %edi                  # SIG_UNBLOCK
  .macro change_mask_if_sigsys
  cmp $31, %r8
  jne 1f
  lea 8(%rsp), %rsi
  mov %rsi, %rdx
  mov $8, %r10d
  mov $14, %eax                 # rt_sigprocmask
  syscall
1:
  .endm
  change_mask_if_sigsys
  mov %r8, %rdi
  mov 16(%rsp), %rsi
  mov 24(%rsp), %rdx
  mov 32(%rsp), %r10
  mov $13, %eax                 # rt_sigaction
  syscall
  mov %eax, 40(%rsp)
  mov $2, %edi                  # SIG_SETMASK
  change_mask_if_sigsys
  ret
)");

extern "C" void farfence_go_sigaction();

namespace farfence::client {
namespace {

// All of runtime.rt_sigaction.
constexpr std::array<uint8_t, 32> kGoSigaction{
    0x48, 0x8b, 0x7c, 0x24, 0x08, 0x48, 0x8b, 0x74, 0x24, 0x10, 0x48, 0x8b, 0x54, 0x24, 0x18, 0x4c,
    0x8b, 0x54, 0x24, 0x20, 0xb8, 0x0d, 0x00, 0x00, 0x00, 0x0f, 0x05, 0x89, 0x44, 0x24, 0x28, 0xc3};
constexpr uintptr_t kFunctionAlignment = 16;

struct [[gnu::packed]] Jump {
  uint16_t move_to_r11 = 0xbb49;
  void (*target)() = farfence_go_sigaction;
  std::array<uint8_t, 3> jump_to_r11{0x41, 0xff, 0xe3};
};

// It comes a few short functions before the handler. Returns null if it is not there.
uint8_t* find_go_sigaction(uintptr_t handler) {
  const uintptr_t last = (handler / kFunctionAlignment * kFunctionAlignment) - kGoSigaction.size();
  const auto at = [](uintptr_t address) { return reinterpret_cast<uint8_t*>(address); };
  if (handler < kPageBytes || !is_readable(at(handler))) return nullptr;
  const uintptr_t first = is_readable(at(handler - kPageBytes)) ? handler - kPageBytes : page_start(handler);
  for (uintptr_t address = last; address >= first; address -= kFunctionAlignment) {
    if (std::memcmp(at(address), kGoSigaction.data(), kGoSigaction.size()) == 0) return at(address);
  }
  return nullptr;
}

}  // namespace

bool is_undiverted_go(uintptr_t handler) { return find_go_sigaction(handler) != nullptr; }

void divert_go_sigaction(uintptr_t handler) {
  uint8_t* function = find_go_sigaction(handler);
  if (function == nullptr) return;
  const uintptr_t page = page_start(reinterpret_cast<uintptr_t>(function));
  if (sys(SYS_mprotect, page, kPageBytes, kReadWrite | PROT_EXEC) < 0) return;
  __m128i start = _mm_load_si128(reinterpret_cast<__m128i*>(function));
  const Jump jump;
  std::memcpy(&start, &jump, sizeof jump);
  *reinterpret_cast<volatile __m128i*>(function) = start;  // In one store, as a child may be running.
  sys(SYS_mprotect, page, kPageBytes, PROT_READ | PROT_EXEC);
}

}  // namespace farfence::client
