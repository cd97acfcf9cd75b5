// The instructions that looks have met, as native code, in pieces that end at a jump. Nothing tells it when
// the program changes its code, so its user clears it now and then. Outdated code can only give wrong hints.
#pragma once

#include "client/look_ahead/guesses.h"
#include "client/look_ahead/native.h"

namespace farfence::client::look {

// It is made in zeroed memory, which it takes only as it fills.
class Code {
 public:
  static constexpr size_t kRoomBytes = 8 << 20;

  // The room must be both writable and executable.
  explicit Code(std::span<std::byte, kRoomBytes> room);

  // For about so many jumps back or to computed addresses, or up to an instruction that is new. Returns false
  // once the machine can go no further, as at a system call.
  bool run(Machine& machine, int jumps);

  [[nodiscard]] uint64_t pieces_made() const { return pieces_made_; }
  [[nodiscard]] bool is_full() const;
  void clear();

 private:
  static constexpr uint32_t kEntryBits = 15;
  static constexpr uint32_t kMostPieces = (1 << kEntryBits) / 2;

  struct Entry {
    uintptr_t address;
    uint32_t offset;
    uint32_t clearing;  // It is empty unless this is the latest.
  };

  // Where native code returns for its target to be found. Those that aim at it are then aimed at the target.
  struct Exit {
    uintptr_t target;  // Zero for an end.
    std::array<std::byte*, 2> aiming;
    bool is_usual_end;
  };

  // A piece that a computed jump has lately gone to.
  struct Recent {
    uintptr_t address;
    const std::byte* piece;
  };

  template <typename T, size_t kMost>
  struct List {
    T& add(const T& item) { return items[count++] = item; }
    [[nodiscard]] std::span<const std::byte> room() const {
      return std::as_bytes(std::span(items).subspan(count));
    }

    size_t count = 0;
    std::array<T, kMost> items;
  };

  using Enter = Exit* (*)(void* bits, void* unknown, const void* shortcuts, Code*, Machine*,
                          const std::byte*);

  Entry& entry_for(uintptr_t address);
  const std::byte* find_made(uintptr_t address);
  const std::byte* find(uintptr_t address, Machine& machine);
  void take_memory_ahead();
  void link(const Exit& exit, Machine& machine);
  static const std::byte* follow(Machine& machine, Exit& exit, Code& code, Slot slot);

  void write_piece(uintptr_t address, std::span<const Op> ops);
  void write_branch(uintptr_t address, const Op& op);
  void write_computed_jump(const Op& op);
  Exit& write_exit(uintptr_t target);
  void write_call(Assembler& out, const void* function, const void* record);
  [[nodiscard]] Argument own(const void* member, uint8_t bytes = 8) const;

  std::span<std::byte, kRoomBytes> room_;
  Encodings encodings_;
  Output out_;
  const std::byte* leave_ = nullptr;
  Enter enter_ = nullptr;
  std::byte* first_piece_ = nullptr;
  uint32_t clearings_ = 0;
  uint32_t piece_count_ = 0;
  uint64_t pieces_made_ = 0;
  std::array<Recent, 512> recents_;                // By the remainder of the address.
  std::array<const std::byte*, 5> taken_until_{};  // For each part that grows.
  std::array<Entry, 1 << kEntryBits> entries_;
  List<Habit, kMostPieces> habits_;
  List<Exit, 3 * kMostPieces> exits_;
  List<Op, 1 << 17> ops_;
};

}  // namespace farfence::client::look
