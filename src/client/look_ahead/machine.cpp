#include "client/look_ahead/machine.h"

#include <utility>

#include "client/look_ahead/code.h"

// for (; op != nullptr;) op = op->run(*machine, *op), unrolled so that nearly each operation is called from a
// place of its own. A processor cannot predict one call with thousands of targets.
asm(R"(
  .text
  .hidden farfence_run_ops
  .type farfence_run_ops, @function
farfence_run_ops:
  .cfi_startproc
  push %rbx
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbx, 0
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  push %rax
  .cfi_adjust_cfa_offset 8
  mov %rdi, %rbx
  mov %rsi, %rax
  jmp 2f
1:
  .rept 8192
  mov %rbx, %rdi
  mov %rbp, %rsi
  call *(%rsi)
  add $32, %rbp
  cmp %rax, %rbp
  {disp32} jne 2f
  .endr
2:
  mov %rax, %rbp
  test %rax, %rax
  jz 3f
  shr $5, %eax
  and $8191, %eax
  imul $21, %eax
  lea 1b(%rip), %rcx
  add %rcx, %rax
  jmp *%rax
3:
  pop %rax
  .cfi_adjust_cfa_offset -8
  pop %rbp
  .cfi_adjust_cfa_offset -8
  pop %rbx
  .cfi_adjust_cfa_offset -8
  ret
  .cfi_endproc
  .size farfence_run_ops, . - farfence_run_ops
)");

extern "C" void farfence_run_ops(farfence::client::look::Machine* machine, farfence::client::look::Op* op);

namespace farfence::client::look {

static_assert(sizeof(Op) == 32 && offsetof(Op, run) == 0);

void Machine::start_at(const ucontext_t& context, uintptr_t thread_base) {
  constexpr std::array<int, kGeneralRegisters> kOrder{REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                                      REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                                      REG_R12, REG_R13, REG_R14, REG_R15};
  const auto saved = [&](int name) { return static_cast<uint64_t>(context.uc_mcontext.gregs[name]); };
  for (Slot slot = 0; slot < kGeneralRegisters; ++slot) slots.set(slot, {saved(kOrder[slot])});
  slots.set(kZeros, {});
  slots.set(kUnknown, Value::none());
  slots.set(kThreadBase, {thread_base});
  Slot slot = kFirstVector;
  for (const auto& [words] : context.uc_mcontext.fpregs->_xmm) {
    slots.set(slot++, {words[0] | (uint64_t{words[1]} << 32)});
    slots.set(slot++, {words[2] | (uint64_t{words[3]} << 32)});
  }
  while (slot < kFirstVector + (2 * kVectorRegisters)) slots.set(slot++, Value::none());
  constexpr int kOverflowBit = 11;
  flags = {static_cast<uint16_t>((saved(REG_EFL) << 8) | ((saved(REG_EFL) >> kOverflowBit) & 1))};
  has_guessed = false;
  ++finds;
  memory.forget();
  next = code.at(code.find(saved(REG_RIP), *this));
}

bool Machine::run(int jumps) {
  jumps_left = jumps;
  farfence_run_ops(this, std::exchange(next, nullptr));
  return next != nullptr && !memory.is_full();
}

}  // namespace farfence::client::look
