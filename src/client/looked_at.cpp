#include "client/looked_at.h"

#include <span>

#include "client/attachment.h"

namespace farfence::client {
namespace {

constexpr uint64_t kLookMicroseconds = 100;
constexpr timespec kNapForLook{.tv_sec = 0, .tv_nsec = 50'000};

std::span<const LookedAt> looks_so_far() {
  const LookTable* const table = farfence_process_8.looks;
  if (table == nullptr) return {};
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return std::span(table->looks).first(table->used);
}

bool is_looked_at(uintptr_t address, size_t bytes) {
  return std::ranges::any_of(looks_so_far(), [&](const LookedAt& look) {
    return std::ranges::any_of(std::span(look.pages).first(look.count),
                               [&](uintptr_t page) { return page - address < bytes; });
  });
}

}  // namespace

void await_looks_at(uintptr_t address, size_t bytes) {
  while (!looks_soon_leave(address, bytes)) sleep_while(Word(), 0, &kNapForLook);
}

bool looks_soon_leave(uintptr_t address, size_t bytes) {
  if (!is_looked_at(address, bytes)) return true;
  for (const SpinBudget spin(kLookMicroseconds); spin.pause();) {
    if (!is_looked_at(address, bytes)) return true;
  }
  return false;
}

void await_present_looks() {
  for (const LookedAt& look : looks_so_far()) {
    for (const uint32_t turns = look.turns; turns % 2 != 0 && look.turns == turns;)
      sleep_while(look.turns, turns, &kNapForLook);
  }
}

}  // namespace farfence::client
