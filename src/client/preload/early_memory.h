// The private memory that a small process gets before it attaches. It is local, and stays so until it is
// freed. Nothing is copied when the process attaches, so pins, locks and protections all hold.
//
// The break may only move up, so it lies at its far addresses from the start, and is foreign there later.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

class EarlyMemory {
 public:
  [[nodiscard]] bool holds(uintptr_t address) const;

  // ---- Until the process attaches, while it has one thread.

  void choose_place() { arena_address_ = random_arena_address(); }
  [[nodiscard]] uintptr_t arena_address() const { return arena_address_; }
  [[nodiscard]] uintptr_t bottom_of_break() const;
  [[nodiscard]] size_t break_bytes() const { return break_bytes_; }

  // What the process would have after this call, or zero unless that gets it more.
  [[nodiscard]] size_t bytes_after(const SystemCall& call) const;
  [[nodiscard]] bool would_be_outgrown_by(const SystemCall& call) const;
  [[nodiscard]] bool is_concerned_with(const SystemCall& call) const;
  // Returns nothing unless the call gets more such memory.
  std::optional<long> serve(const SystemCall& call);

  // ---- Afterwards, on any thread.

  // Whether a hint may be the work of an allocator that continues its heap from an early mapping.
  [[nodiscard]] bool is_continued_by(const SystemCall& call) const;

  // For every call. An early mapping that mremap enlarges becomes a far one, unless the kernel holds one of
  // its pages: that is EBUSY, as for far memory. Returns nothing for any other call, or if it must stay
  // local.
  std::optional<long> follow(Attachment& attachment, const SystemCall& call);

 private:
  struct Range {
    uintptr_t address = 0;
    size_t bytes = 0;
  };

  // One, or a part of one, that could be far. Others stay in mapped_bytes_ for good.
  struct Mapping {
    [[nodiscard]] bool overlaps(Range range) const {
      return bytes != 0 && (address - range.address < range.bytes || range.address - address < bytes);
    }

    std::atomic<uintptr_t> address = 0;
    std::atomic<size_t> bytes = 0;            // Zero if the entry is unused.
    std::atomic<bool> wipes_on_fork = false;  // The kernel cannot be asked.
  };

  [[nodiscard]] std::span<const Mapping> mappings() const { return std::span(mappings_).first(ever_used_); }
  [[nodiscard]] const Mapping* mapping_at(uintptr_t address) const;
  [[nodiscard]] bool is_known(uintptr_t address, size_t bytes) const;
  [[nodiscard]] size_t unused_entry() const;
  long move_break(uintptr_t address);
  long map(const Arguments& arguments);
  static std::array<Range, 2> changed_by(const SystemCall& call);
  // It takes no lock, and so says yes if another thread edits the entries meanwhile.
  [[nodiscard]] bool is_changed_by(const SystemCall& call) const;
  void note_change(const SystemCall& call);
  void note_wiping(Range range, bool wipes_on_fork);
  void forget(Range range);
  void cut_out(Range range);
  void remember(Range range, bool wipes_on_fork);

  uintptr_t arena_address_ = 0;
  size_t break_bytes_ = 0;
  size_t mapped_bytes_ = 0;
  uintptr_t lowest_ = UINTPTR_MAX;  // These two bound the mappings whose place the kernel chose.
  uintptr_t highest_ = 0;
  std::array<Mapping, 512> mappings_{};
  std::atomic<size_t> ever_used_ = 0;
  Word edit_edges_ = 0;                                   // Odd during an edit.
  std::atomic<bool> any_is_protected_or_locked_ = false;  // Or once was.
};

}  // namespace farfence::client
