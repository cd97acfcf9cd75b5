#include "client/look_ahead/code.h"

#include <algorithm>

#include "client/look_ahead/operations.h"
#include "client/look_ahead/own_memory.h"
#include "client/look_ahead/translation.h"

namespace farfence::client::look {
namespace {

constexpr size_t kUsualBytes = Code::kRoomBytes / 4 * 3;
constexpr size_t kMostBytesOfPiece = 128 * kPieceOps;

constexpr std::array kBases{Bases::kBits, Bases::kUnknown, Bases::kShortcuts, Bases::kCode, Bases::kMachine};
constexpr std::array kArguments{Register::di, Register::si, Register::dx, Register::cx, Register::r8};

// Only the signed conditions need the processor's own flags. Returns the jump that follows if it holds.
ZydisMnemonic write_condition(int condition, Assembler& out) {
  if (condition < kFirstSigned) {
    out.add(ZYDIS_MNEMONIC_TEST, {kFlagBits, number(static_cast<int16_t>(flags_read_by(condition)))});
    return condition % 2 == 0 ? ZYDIS_MNEMONIC_JNZ : ZYDIS_MNEMONIC_JZ;
  }
  out.add(ZYDIS_MNEMONIC_MOVZX, {in(Register::ax, 4), kFlagBits});
  out.add(ZYDIS_MNEMONIC_AND, {in(Register::ax, 1), number(kOverflow)});
  out.add(ZYDIS_MNEMONIC_ADD, {in(Register::ax, 1), number(INT8_MAX)});
  out.add(ZYDIS_MNEMONIC_SAHF);
  constexpr std::array kSigned{ZYDIS_MNEMONIC_JL, ZYDIS_MNEMONIC_JNL, ZYDIS_MNEMONIC_JLE,
                               ZYDIS_MNEMONIC_JNLE};
  return kSigned[condition - kFirstSigned];
}

// Every loop has such a jump, so no code can keep the machine running.
bool may_lead_back(uintptr_t address, const Op& op) {
  return op.kind == Op::Kind::jump_to_value ||
         ((op.kind == Op::Kind::jump || op.kind == Op::Kind::branch) && op.constant <= address);
}

}  // namespace

// Five pushes also align the stack for calls.
Code::Code(std::span<std::byte, kRoomBytes> room)
    : room_(room),
      out_{Assembler(room.first<kUsualBytes>(), encodings_),
           Assembler(room.subspan<kUsualBytes>(), encodings_)} {
  Assembler& out = out_.usual;
  leave_ = out.here();
  for (size_t i = kBases.size(); i-- != 0;) out.add(ZYDIS_MNEMONIC_POP, {in(kBases[i])});
  out.add(ZYDIS_MNEMONIC_RET);
  enter_ = reinterpret_cast<Enter>(out.here());
  for (size_t i = 0; i < kBases.size(); ++i) {
    out.add(ZYDIS_MNEMONIC_PUSH, {in(kBases[i])});
    out.add(ZYDIS_MNEMONIC_MOV, {in(kBases[i]), in(kArguments[i])});
  }
  out.add(ZYDIS_MNEMONIC_JMP, {in(Register::r9)});
  first_piece_ = out.here();
  take_memory(std::as_bytes(std::span(entries_)));
  clear();
}

bool Code::run(Machine& machine, int jumps) {
  const std::byte* const start = machine.next != 0 ? find(machine.next, machine) : nullptr;
  machine.next = 0;
  if (start == nullptr) return false;
  Registers& registers = machine.slots;
  registers.jumps_left = jumps;
  Exit* const exit = enter_(reinterpret_cast<std::byte*>(&registers) + Bases::kMiddle,
                            reinterpret_cast<std::byte*>(&registers.unknown) + Bases::kMiddle,
                            &machine.memory.shortcuts(), this, &machine, start);
  if (exit->target == 0) {
    machine.is_at_usual_end = exit->is_usual_end |= !machine.has_guessed;
    return false;
  }
  if (exit->aiming[0] != nullptr) link(*exit, machine);
  machine.next = exit->target;
  return !machine.memory.is_full();
}

bool Code::is_full() const {
  return piece_count_ == kMostPieces || ops_.count + kPieceOps > ops_.items.size() ||
         std::min(out_.usual.room().size(), out_.rare.room().size()) < kMostBytesOfPiece ||
         out_.usual.has_failed() || out_.rare.has_failed();
}

void Code::clear() {
  out_ = {Assembler({first_piece_, &room_[kUsualBytes]}, encodings_),
          Assembler(room_.subspan<kUsualBytes>(), encodings_)};
  ++clearings_;
  for (size_t i = 0; i < recents_.size(); ++i) recents_[i] = {.address = i + 1};  // No address matches.
  piece_count_ = habits_.count = exits_.count = ops_.count = 0;
}

Code::Entry& Code::entry_for(uintptr_t address) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  size_t place = (address * kGoldenRatio) >> (64 - kEntryBits);
  while (entries_[place].clearing == clearings_ && entries_[place].address != address)
    place = (place + 1) % entries_.size();
  return entries_[place];
}

const std::byte* Code::find_made(uintptr_t address) {
  const Entry& entry = entry_for(address);
  return entry.clearing == clearings_ ? &room_[entry.offset] : nullptr;
}

const std::byte* Code::find(uintptr_t address, Machine& machine) {
  if (const std::byte* const made = find_made(address); made != nullptr || is_full()) return made;
  take_memory_ahead();
  const std::span ops = std::span(ops_.items).subspan(ops_.count).first<kPieceOps>();
  const size_t count = translate(address, machine.memory, ops);
  if (count == 0) return nullptr;
  ops_.count += count;
  ++piece_count_;
  ++pieces_made_;
  const std::byte* const start = out_.usual.here();
  write_piece(address, ops.first(count));
  if (out_.usual.has_failed() || out_.rare.has_failed()) return nullptr;
  entry_for(address) = {address, static_cast<uint32_t>(start - room_.data()), clearings_};
  return start;
}

void Code::take_memory_ahead() {
  const std::array<std::span<const std::byte>, 5> rooms{out_.usual.room(), out_.rare.room(), habits_.room(),
                                                        exits_.room(), ops_.room()};
  for (size_t i = 0; i < rooms.size(); ++i) {
    const auto next = [&](size_t bytes) { return rooms[i].first(std::min(bytes, rooms[i].size())); };
    if (std::to_address(next(kMostBytesOfPiece).end()) <= taken_until_[i]) continue;
    take_memory(next(4 * kMostBytesOfPiece));
    taken_until_[i] = std::to_address(next(4 * kMostBytesOfPiece).end());
  }
}

// A new piece takes the place of a jump to it that ends the last one.
void Code::link(const Exit& exit, Machine& machine) {
  const bool is_last = exit.aiming[1] == nullptr && exit.aiming[0] == out_.usual.here();
  if (is_last && find_made(exit.target) == nullptr) {
    std::byte* const jump = exit.aiming[0] - Assembler::kJumpBytes;
    std::array<std::byte, Assembler::kJumpBytes> saved;
    std::ranges::copy(std::span(jump, saved.size()), saved.begin());
    out_.usual.go_back_to(jump);
    if (find(exit.target, machine) != nullptr) return;
    std::ranges::copy(saved, jump);
    out_.usual.go_back_to(exit.aiming[0]);
  } else if (const std::byte* const target = find(exit.target, machine)) {
    for (std::byte* const jump : exit.aiming) {
      if (jump != nullptr) Assembler::aim(jump, target);
    }
  }
}

// If its target is unknown, it goes where it last went. Returns null if that has no piece yet.
const std::byte* Code::follow(Machine& machine, Exit& exit, Code& code, Slot slot) {
  const Value target = machine.slots[slot];
  machine.has_guessed |= target.unknown != 0;
  if (target.unknown == 0) exit.target = target.bits;
  const std::byte* const piece = code.find_made(exit.target);
  if (piece != nullptr) code.recents_[exit.target % code.recents_.size()] = {exit.target, piece};
  return piece;
}

void Code::write_piece(uintptr_t address, std::span<const Op> ops) {
  if (std::ranges::any_of(ops, [&](const Op& op) { return may_lead_back(address, op); })) {
    out_.usual.add(ZYDIS_MNEMONIC_DEC, {among_registers(offsetof(Registers, jumps_left), 4)});
    out_.usual.jump(ZYDIS_MNEMONIC_JS, out_.rare.here());
    write_exit(address);
  }
  std::array<bool, kPieceOps> are_flags_needed{};
  for (size_t i = ops.size(); i-- != 0;)
    are_flags_needed[i] = i + 1 == ops.size() || needs_flags(ops[i + 1], are_flags_needed[i + 1]);
  for (size_t i = 0; i < ops.size(); ++i) {
    const Op& op = ops[i];
    switch (op.kind) {
      case Op::Kind::plain:
        compile(op, own(&op).number, are_flags_needed[i], out_);
        break;
      case Op::Kind::branch:
        write_branch(address, op);
        break;
      case Op::Kind::jump: {
        std::byte* const jump = out_.usual.jump(ZYDIS_MNEMONIC_JMP, out_.rare.here());
        write_exit(op.constant).aiming = {jump};
        break;
      }
      case Op::Kind::jump_to_value:
        write_computed_jump(op);
        break;
      case Op::Kind::stop:
        out_.usual.jump(ZYDIS_MNEMONIC_JMP, out_.rare.here());
        write_exit(0);
    }
  }
}

void Code::write_branch(uintptr_t address, const Op& op) {
  auto& [usual, rare] = out_;
  const Habit& habit = habits_.add({.leads_back = may_lead_back(address, op)});
  const std::byte* const exits_code = rare.here();
  Exit& exit = write_exit(op.constant);

  usual.add(ZYDIS_MNEMONIC_TEST, {kUnknownFlags, number(static_cast<int16_t>(flags_read_by(op.scale)))});
  usual.jump(ZYDIS_MNEMONIC_JNZ, rare.here());
  usual.add(ZYDIS_MNEMONIC_INC, {own(&habit.met, 4)});
  exit.aiming[0] = usual.jump(write_condition(op.scale, usual), exits_code);
  usual.add(ZYDIS_MNEMONIC_INC, {own(&habit.passed, 4)});

  write_call(rare, reinterpret_cast<const void*>(guess_if_taken), &habit);
  rare.add(ZYDIS_MNEMONIC_TEST, {in(Register::ax, 1), in(Register::ax, 1)});
  exit.aiming[1] = rare.jump(ZYDIS_MNEMONIC_JNZ, exits_code);
  rare.jump(ZYDIS_MNEMONIC_JMP, usual.here());
}

void Code::write_computed_jump(const Op& op) {
  using enum Register;
  auto& [usual, rare] = out_;
  const std::byte* const exits_code = rare.here();
  const Exit& exit = write_exit(0);
  const auto recent = [&](const void* member) { return at(Bases::kCode, cx, 8, own(member).number); };
  usual.add(ZYDIS_MNEMONIC_MOV, {in(ax), bits_of(op.b)});
  usual.add(ZYDIS_MNEMONIC_LEA, {in(cx, 4), at(ax, ax, 1, 0)});
  usual.add(ZYDIS_MNEMONIC_AND, {in(cx, 4), number((2 * recents_.size()) - 1)});
  usual.add(ZYDIS_MNEMONIC_MOV, {in(dx), recent(&recents_[0].address)});
  usual.add(ZYDIS_MNEMONIC_XOR, {in(dx), in(ax)});
  usual.add(ZYDIS_MNEMONIC_OR, {in(dx), unknown_of(op.b)});
  usual.jump(ZYDIS_MNEMONIC_JNZ, rare.here());
  usual.add(ZYDIS_MNEMONIC_MOV, {own(&exit.target), in(ax)});
  usual.add(ZYDIS_MNEMONIC_JMP, {recent(&recents_[0].piece)});

  rare.add(ZYDIS_MNEMONIC_MOV, {in(dx), in(Bases::kCode)});
  rare.add(ZYDIS_MNEMONIC_MOV, {in(cx, 4), number(op.b)});
  write_call(rare, reinterpret_cast<const void*>(follow), &exit);
  rare.add(ZYDIS_MNEMONIC_TEST, {in(ax), in(ax)});
  rare.jump(ZYDIS_MNEMONIC_JZ, exits_code);
  rare.add(ZYDIS_MNEMONIC_JMP, {in(ax)});
}

Code::Exit& Code::write_exit(uintptr_t target) {
  Exit& exit = exits_.add({target});
  out_.rare.add(ZYDIS_MNEMONIC_LEA, {in(Register::ax), own(&exit)});
  out_.rare.jump(ZYDIS_MNEMONIC_JMP, leave_);
  return exit;
}

// The function's first arguments are the machine and the record.
void Code::write_call(Assembler& out, const void* function, const void* record) {
  out.add(ZYDIS_MNEMONIC_MOV, {in(Register::di), in(Bases::kMachine)});
  out.add(ZYDIS_MNEMONIC_LEA, {in(Register::si), own(record)});
  out.add(ZYDIS_MNEMONIC_MOV, {in(Register::ax), number(reinterpret_cast<int64_t>(function))});
  out.add(ZYDIS_MNEMONIC_CALL, {in(Register::ax)});
}

Argument Code::own(const void* member, uint8_t bytes) const {
  return at(Bases::kCode, static_cast<const std::byte*>(member) - reinterpret_cast<const std::byte*>(this),
            bytes);
}

}  // namespace farfence::client::look
