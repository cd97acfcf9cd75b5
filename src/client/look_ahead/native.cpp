#include "client/look_ahead/native.h"

#include <algorithm>
#include <bit>

#include "client/look_ahead/operations.h"

namespace farfence::client::look {
namespace {

using enum Register;
using Shortcut = Memory::Shortcut;

constexpr ZydisMnemonic kMov = ZYDIS_MNEMONIC_MOV, kLea = ZYDIS_MNEMONIC_LEA, kOr = ZYDIS_MNEMONIC_OR;

bool fits_instruction(uint64_t constant) {
  return constant == static_cast<uint64_t>(static_cast<int32_t>(constant));
}

// Writes the code of one operation. It has a value's bits in ax, and which of them are unknown in dx.
class Form {
 public:
  Form(const Op& op, size_t stored_at, uint8_t bytes, ZydisMnemonic mnemonic, bool sets_flags, Output& out)
      : op_(op),
        stored_at_(stored_at),
        bytes_(bytes),
        mnemonic_(mnemonic),
        sets_flags_(sets_flags),
        out_(out) {}

  void call() { call(out_.usual); }

  void move() {
    if (op_.b != kZeros) {
      get(op_.b);
    } else {
      add(kMov, {in(ax, bytes_), immediate()});
      add(ZYDIS_MNEMONIC_XOR, {in(dx, 4), in(dx, 4)});
    }
    put(bytes_);
  }

  void widen() {
    for (const auto& [to, from] : {std::pair(ax, bits_of(op_.b, bytes_)), {dx, unknown_of(op_.b, bytes_)}})
      mnemonic_ == kMov ? read(to, from) : add(mnemonic_, {in(to), from});
    put(8);
  }

  void combine() {
    const bool is_and = mnemonic_ == ZYDIS_MNEMONIC_AND;
    const bool carries = !is_and && mnemonic_ != kOr && mnemonic_ != ZYDIS_MNEMONIC_XOR;
    get(op_.a);
    if (op_.b != kZeros && op_.b != op_.a) add(kOr, {in(dx, bytes_), unknown_of(op_.b, bytes_)});
    if (op_.b == kZeros && is_and) add(mnemonic_, {in(dx, bytes_), immediate()});
    if (carries && op_.to != kUnused) spread_upward();
    if (mnemonic_ == ZYDIS_MNEMONIC_IMUL && op_.b == kZeros) {
      add(mnemonic_, {in(ax, bytes_), in(ax, bytes_), immediate()});
    } else {
      add(mnemonic_, {in(ax, bytes_), op_.b == kZeros ? immediate() : bits_of(op_.b, bytes_)});
    }
    put(bytes_);
    if (sets_flags_) put_flags();
  }

  void shift() {
    if (op_.b != kZeros) return call();
    get(op_.a);
    for (const Register each : {ax, dx}) add(mnemonic_, {in(each, bytes_), number(op_.immediate & 63)});
    put(bytes_);
  }

  void take_address() {
    get_address(op_.a, op_.constant, bytes_);
    read(dx, unknown_of(op_.a, bytes_));
    if (op_.index != kZeros) add(kOr, {in(dx, bytes_), unknown_of(op_.index, bytes_)});
    if (op_.a != kZeros || op_.index != kZeros) spread_upward();
    put(bytes_);
  }

  void load() {
    with_shortcut(op_.a, op_.constant, offsetof(Shortcut, for_loads), [&] { load_through_shortcut(); });
  }

  void store() {
    with_shortcut(op_.a, op_.constant, offsetof(Shortcut, for_stores),
                  [&] { store_through_shortcut(immediate().number); });
  }

  void push() {
    if (op_.b != kZeros && op_.constant != 0) return call();
    with_shortcut(kRsp, -8, offsetof(Shortcut, for_stores), [&] {
      store_through_shortcut(static_cast<int64_t>(op_.constant));
      add(kMov, {bits_of(kRsp), in(ax)});
    });
  }

  void pop() {
    with_shortcut(kRsp, 0, offsetof(Shortcut, for_loads), [&] {
      add(ZYDIS_MNEMONIC_ADD, {bits_of(kRsp), number(static_cast<int64_t>(8 + op_.constant))});
      load_through_shortcut();
    });
  }

 private:
  void add(ZydisMnemonic mnemonic, std::initializer_list<Argument> arguments = {}) {
    out_.usual.add(mnemonic, arguments);
  }

  void call(Assembler& out) const {
    out.add(kMov, {in(di), in(Bases::kMachine)});
    out.add(kLea, {in(si), at(Bases::kCode, static_cast<int64_t>(stored_at_))});
    out.add(ZYDIS_MNEMONIC_CALL, {at(si, offsetof(Op, run))});
  }

  [[nodiscard]] Argument immediate() const {
    return number(bytes_ == 1   ? static_cast<int8_t>(op_.immediate)
                  : bytes_ == 2 ? static_cast<int16_t>(op_.immediate)
                                : op_.immediate);
  }

  // It clears the rest of the register.
  void read(Register to, Argument from) {
    add(from.bytes < 4 ? ZYDIS_MNEMONIC_MOVZX : kMov, {in(to, std::max<uint8_t>(from.bytes, 4)), from});
  }

  void get(Slot slot) {
    read(ax, bits_of(slot, bytes_));
    read(dx, unknown_of(slot, bytes_));
  }

  // It leaves the processor's flags. A slot is always stored whole, since a wider load would wait otherwise.
  void put(uint8_t bytes) {
    if (op_.to == kUnused) return;
    for (const auto& [to, from] : {std::pair(bits_of(op_.to), ax), {unknown_of(op_.to), dx}}) {
      if (bytes < 4) {
        add(kMov, {in(cx), to});
        add(kMov, {in(cx, bytes), in(from, bytes)});
      }
      add(kMov, {to, in(bytes < 4 ? cx : from)});
    }
  }

  void put_flags() {
    add(ZYDIS_MNEMONIC_LAHF);
    add(ZYDIS_MNEMONIC_SETO, {in(ax, 1)});
    add(kMov, {kFlagBits, in(ax, 2)});
    add(ZYDIS_MNEMONIC_NEG, {in(dx)});
    add(ZYDIS_MNEMONIC_SBB, {in(dx, 4), in(dx, 4)});
    add(kMov, {kUnknownFlags, in(dx, 2)});
  }

  // As and_above does.
  void spread_upward() {
    add(kMov, {in(cx), in(dx)});
    add(ZYDIS_MNEMONIC_NEG, {in(cx)});
    add(kOr, {in(dx, bytes_), in(cx, bytes_)});
  }

  void get_address(Slot base, uint64_t constant, uint8_t bytes) {
    const bool is_added = base != kZeros && constant != 0;
    add(kMov, {in(ax), base == kZeros ? number(static_cast<int64_t>(constant)) : bits_of(base)});
    if (op_.index != kZeros) add(kMov, {in(cx), bits_of(op_.index)});
    if (op_.index == kZeros && !is_added && bytes == 8) return;
    add(kLea, {in(ax, bytes), at(ax, cx, op_.index != kZeros ? 1 << op_.scale : 0,
                                 is_added ? static_cast<int64_t>(constant) : 0)});
  }

  // With the address in ax, and its shortcut's two distances in cx and dx. The first byte chooses the
  // shortcut, and the last must be in its block, so one that crosses blocks has none. The function does the
  // rest.
  template <typename Access>
  void with_shortcut(Slot base, uint64_t constant, size_t block_at, Access access) {
    constexpr int kBlockBits = std::countr_zero(Memory::kBlockBytes);
    const auto part = [](size_t offset) {
      return at(Bases::kShortcuts, cx, 1, static_cast<int64_t>(offset));
    };
    get_address(base, constant, 8);
    add(kMov, {in(cx, 4), in(ax, 4)});
    add(ZYDIS_MNEMONIC_SHR, {in(cx, 4), number(kBlockBits - std::countr_zero(sizeof(Shortcut)))});
    add(ZYDIS_MNEMONIC_AND, {in(cx, 4), number(sizeof(Memory::Shortcuts) - sizeof(Shortcut))});
    add(kLea, {in(dx), at(ax, bytes_ - 1)});
    add(ZYDIS_MNEMONIC_SHR, {in(dx), number(kBlockBits)});
    add(ZYDIS_MNEMONIC_XOR, {in(dx), part(block_at)});
    for (const Slot slot : {base, op_.index}) {
      if (slot != kZeros) add(kOr, {in(dx), unknown_of(slot)});
    }
    out_.usual.jump(ZYDIS_MNEMONIC_JNZ, out_.rare.here());
    add(kMov, {in(dx), part(offsetof(Shortcut, to_unknown))});
    add(kMov, {in(cx), part(offsetof(Shortcut, to_bits))});
    access();
    call(out_.rare);
    out_.rare.jump(ZYDIS_MNEMONIC_JMP, out_.usual.here());
  }

  void load_through_shortcut() {
    read(dx, at(dx, ax, 1, 0, bytes_));
    read(ax, at(cx, ax, 1, 0, bytes_));
    put(8);
  }

  // Of `b`, or of the constant if there is none.
  void store_through_shortcut(int64_t constant) {
    add(ZYDIS_MNEMONIC_ADD, {in(cx), in(ax)});
    add(kMov, {in(si), op_.b == kZeros ? number(constant) : bits_of(op_.b)});
    add(kMov, {at(cx, 0, bytes_), in(si, bytes_)});
    add(kMov, {in(cx), unknown_of(op_.b)});
    add(kMov, {at(dx, ax, 1, 0, bytes_), in(cx, bytes_)});
  }

  const Op& op_;
  size_t stored_at_;
  uint8_t bytes_;
  ZydisMnemonic mnemonic_;
  bool sets_flags_;
  Output& out_;
};

// What an operation does to the flags, and what its form can do.
enum class OnFlags : uint8_t {
  keeps,
  sets,      // All of them.
  replaces,  // All of them, but its form cannot.
  changes,   // Some of them, or only at times. Its form cannot.
};

struct Known {
  Op::Run run;
  void (Form::*write)();
  uint8_t bytes;
  OnFlags on_flags = OnFlags::keeps;
  ZydisMnemonic mnemonic = kMov;
};

template <typename T, auto kFunction>
constexpr Known combining(ZydisMnemonic mnemonic, OnFlags on_flags = OnFlags::sets) {
  return {compute<T, kFunction>, &Form::combine, sizeof(T), on_flags, mnemonic};
}

template <typename T, Shift kShift>
constexpr std::array<Known, 2> shifting(ZydisMnemonic mnemonic) {
  return {{{compute<T, shift<kShift>>, &Form::shift, sizeof(T), OnFlags::changes, mnemonic},
           {compute<T, keeping<shift<kShift>>>, &Form::shift, sizeof(T), OnFlags::keeps, mnemonic}}};
}

template <size_t... kCounts>
constexpr auto joined(const std::array<Known, kCounts>&... parts) {
  std::array<Known, (kCounts + ...)> all{};
  auto end = all.begin();
  ((end = std::ranges::copy(parts, end).out), ...);
  return all;
}

template <typename T>
constexpr auto kOfAnySize = std::to_array<Known>({
    {compute<T, move>, &Form::move, sizeof(T)},
    {load<T>, &Form::load, sizeof(T)},
    {store<T>, &Form::store, sizeof(T)},
    combining<T, add>(ZYDIS_MNEMONIC_ADD),
    combining<T, subtract>(ZYDIS_MNEMONIC_SUB),
    combining<T, bit_and>(ZYDIS_MNEMONIC_AND),
    combining<T, bit_or>(kOr),
    combining<T, bit_xor>(ZYDIS_MNEMONIC_XOR),
});

template <typename T>
constexpr auto kOfNarrow = std::to_array<Known>({
    {compute<uint64_t, extend<T>>, &Form::widen, sizeof(T)},
    {compute<uint64_t, extend<std::make_signed_t<T>>>, &Form::widen, sizeof(T), OnFlags::keeps,
     sizeof(T) == 4 ? ZYDIS_MNEMONIC_MOVSXD : ZYDIS_MNEMONIC_MOVSX},
});

template <typename T>
constexpr auto kOfWide = joined(
    std::to_array<Known>({{take_address<T>, &Form::take_address, sizeof(T)},
                          combining<T, multiply>(ZYDIS_MNEMONIC_IMUL, OnFlags::replaces),
                          combining<T, keeping<bit_xor>>(ZYDIS_MNEMONIC_XOR, OnFlags::keeps),
                          combining<T, keeping<add, kCarry>>(ZYDIS_MNEMONIC_ADD, OnFlags::changes),
                          combining<T, keeping<subtract, kCarry>>(ZYDIS_MNEMONIC_SUB, OnFlags::changes)}),
    shifting<T, Shift::left>(ZYDIS_MNEMONIC_SHL), shifting<T, Shift::right>(ZYDIS_MNEMONIC_SHR),
    shifting<T, Shift::signed_right>(ZYDIS_MNEMONIC_SAR), shifting<T, Shift::around_left>(ZYDIS_MNEMONIC_ROL),
    shifting<T, Shift::around_right>(ZYDIS_MNEMONIC_ROR));

constexpr auto kKnown =
    joined(std::to_array<Known>({{push, &Form::push, 8}, {pop, &Form::pop, 8}}), kOfAnySize<uint64_t>,
           kOfAnySize<uint32_t>, kOfAnySize<uint16_t>, kOfAnySize<uint8_t>, kOfWide<uint64_t>,
           kOfWide<uint32_t>, kOfNarrow<uint32_t>, kOfNarrow<uint16_t>, kOfNarrow<uint8_t>);

// A form adds no immediate to a slot, and no long constant to an address.
const Known* find_known(const Op& op) {
  if ((op.b != kZeros && op.immediate != 0) || (op.a != kZeros && !fits_instruction(op.constant)))
    return nullptr;
  const auto* const known = std::ranges::find(kKnown, op.run, &Known::run);
  return known != kKnown.end() ? known : nullptr;
}

}  // namespace

void compile(const Op& op, size_t stored_at, bool are_flags_needed, Output& out) {
  const Known* const known = find_known(op);
  if (known == nullptr || (are_flags_needed && known->on_flags >= OnFlags::replaces))
    return Form(op, stored_at, 0, kMov, false, out).call();
  const bool sets_flags = are_flags_needed && known->on_flags == OnFlags::sets;
  (Form(op, stored_at, known->bytes, known->mnemonic, sets_flags, out).*known->write)();
}

bool needs_flags(const Op& op, bool are_needed_after) {
  const Known* const known = find_known(op);
  return known == nullptr ||
         (are_needed_after && known->on_flags != OnFlags::sets && known->on_flags != OnFlags::replaces);
}

}  // namespace farfence::client::look
