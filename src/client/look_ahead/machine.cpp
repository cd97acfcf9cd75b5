#include "client/look_ahead/machine.h"

namespace farfence::client::look {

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
  slots.flags = {static_cast<uint16_t>((saved(REG_EFL) << 8) | ((saved(REG_EFL) >> kOverflowBit) & 1))};
  has_guessed = is_at_usual_end = false;
  imagined_end = Memory::kImagined;
  ++finds;
  memory.forget_stores();
  next = saved(REG_RIP);
}

}  // namespace farfence::client::look
