#pragma once

#include <cstdint>

namespace farfence::host {

// How far a partition has come with a fork. Only its Snapshot changes this. The stages follow in order,
// except that a donor's failure or refusal leads back to `repairing`, and any stage can be called off.
enum class ForkStage : uint8_t {
  none,
  repairing,    // Until every extent has two complete copies.
  copying,      // Until the child has all versions. Those that it has follow the parent's, up to `cloning`.
  draining,     // From here on no page leaves. Until the outbox is empty, or for a moment.
  cloning,      // Until the donors have cloned each copy. One of them may have failed.
  freezing,     // Until no other worker is mapping pages.
  frozen,       // The process has been told to fork. Until the kernel reports that it has.
  handed_over,  // The child has its table. Until the process says that the fork is over.
};

constexpr bool holds_orders(ForkStage stage) {
  return stage >= ForkStage::draining && stage <= ForkStage::frozen;
}

// Only the worker that will read the kernel's report may map pages. So the table, when it does read it, is
// exactly what the child got.
constexpr bool is_frozen(ForkStage stage) {
  return stage == ForkStage::freezing || stage == ForkStage::frozen;
}

}  // namespace farfence::host
