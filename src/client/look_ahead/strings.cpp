#include "client/look_ahead/strings.h"

#include <utility>

#include "client/look_ahead/arithmetic.h"

namespace farfence::client::look {
namespace {

// Of a longer string, only the first pages are touched, and nothing is stored.
constexpr size_t kMostBytes = 1024;
constexpr size_t kMostTouchedPages = 8;

Value past(Value address, uint64_t bytes) { return {address.bits + bytes, address.unknown}; }

void touch_start(Machine& machine, Value address, uint64_t bytes) {
  const size_t end = address.unknown == 0 ? std::min(bytes, bytes_of(kMostTouchedPages)) : 0;
  for (size_t done = 0; done < end; done += kPageBytes) machine.memory.touch(address.bits + done);
}

uint64_t length_of(Value bytes) { return bytes.unknown == 0 ? bytes.bits : 1; }

void copy(Machine& machine, Value to, Value from, uint64_t bytes) {
  if (bytes > kMostBytes) return touch_start(machine, from, bytes), touch_start(machine, to, bytes);
  const bool is_backward = to.bits - from.bits < bytes;
  const auto copy_one = [&]<typename T>(T, size_t done) {
    const size_t offset = is_backward ? bytes - done - sizeof(T) : done;
    machine.store(past(to, offset), machine.load<T>(past(from, offset)));
    return sizeof(T);
  };
  size_t done = 0;
  while (bytes - done >= 8) done += copy_one(uint64_t{}, done);
  if (bytes - done >= 4) done += copy_one(uint32_t{}, done);
  while (done < bytes) done += copy_one(uint8_t{}, done);
}

// With the lowest 2^scale bytes of `element`.
void fill(Machine& machine, Value to, Value element, int scale, uint64_t bytes) {
  if (bytes > kMostBytes) return touch_start(machine, to, bytes);
  const uint64_t mask = UINT64_MAX >> (64 - (8 << scale));
  Value word{(element.bits & mask) * (UINT64_MAX / mask), (element.unknown & mask) * (UINT64_MAX / mask)};
  size_t done = 0;
  for (; bytes - done >= 8; done += 8) machine.store(past(to, done), word);
  for (; done < bytes; ++done, word = {word.bits >> 8, word.unknown >> 8})
    machine.store(past(to, done), word.as<uint8_t>());
}

Value string_bytes(const Machine& machine, const Op& op) {
  const Value count = machine.second<uint64_t>(op);
  return {count.bits << op.scale, count.unknown};
}

void advance(Machine& machine, Slot slot, Value bytes) {
  const Value address = machine.slots[slot];
  machine.slots.set(slot, {address.bits + bytes.bits, and_above(address.unknown | bytes.unknown)});
}

Op* giving(Machine& machine, Op& op, Value result) {
  machine.slots.set(kRax, result);
  return &op + 1;
}

Op* as_memmove(Machine& machine, Op& op) {
  copy(machine, machine.slots[kRdi], machine.slots[kRsi], length_of(machine.slots[kRdx]));
  return giving(machine, op, machine.slots[kRdi]);
}

Op* as_memset(Machine& machine, Op& op) {
  fill(machine, machine.slots[kRdi], machine.slots[kRsi], 0, length_of(machine.slots[kRdx]));
  return giving(machine, op, machine.slots[kRdi]);
}

// What is unknown is guessed to be equal, as when a hash table has found its key.
template <bool kIsBounded, bool kEndsAtZero>
Op* as_comparison(Machine& machine, Op& op) {
  const Value limit = kIsBounded ? machine.slots[kRdx] : Value{UINT64_MAX};
  for (size_t done = 0; done < kMostBytes; ++done) {
    if (limit.unknown == 0 && done == limit.bits) return giving(machine, op, {});
    const auto first = machine.load<uint8_t>(past(machine.slots[kRdi], done));
    const auto second = machine.load<uint8_t>(past(machine.slots[kRsi], done));
    if ((first.unknown | second.unknown | limit.unknown) != 0) break;
    if (first.bits != second.bits || (kEndsAtZero && first.bits == 0))
      return giving(machine, op, {static_cast<uint32_t>(first.bits - second.bits)});
  }
  machine.has_guessed = true;
  return giving(machine, op, {});
}

// The address of the first byte that is `wanted`, or null.
Value search(Machine& machine, Partly<uint8_t> wanted, Value limit, bool ends_at_zero) {
  for (size_t done = 0; done < kMostBytes; ++done) {
    if (limit.unknown == 0 && done == limit.bits) return {};
    const Value address = past(machine.slots[kRdi], done);
    const auto byte = machine.load<uint8_t>(address);
    if ((byte.unknown | wanted.unknown | limit.unknown) != 0) break;
    if (byte.bits == wanted.bits) return address;
    if (ends_at_zero && byte.bits == 0) return {};
  }
  return Value::none();
}

Op* as_memchr(Machine& machine, Op& op) {
  return giving(machine, op, search(machine, machine.get<uint8_t>(kRsi), machine.slots[kRdx], false));
}

Op* as_strchr(Machine& machine, Op& op) {
  return giving(machine, op, search(machine, machine.get<uint8_t>(kRsi), {UINT64_MAX}, true));
}

Op* as_strlen(Machine& machine, Op& op) {
  return giving(machine, op, past(search(machine, {}, {UINT64_MAX}, true), -machine.slots[kRdi].bits));
}

}  // namespace

Op* move_string(Machine& machine, Op& op) {
  const Value bytes = string_bytes(machine, op);
  const bool reads_own_stores = machine.slots[kRdi].bits - machine.slots[kRsi].bits < bytes.bits;
  copy(machine, machine.slots[kRdi], reads_own_stores ? Value::none() : machine.slots[kRsi],
       length_of(bytes));
  advance(machine, kRdi, bytes);
  advance(machine, kRsi, bytes);
  return &op + 1;
}

Op* store_string(Machine& machine, Op& op) {
  const Value bytes = string_bytes(machine, op);
  fill(machine, machine.slots[kRdi], machine.slots[kRax], op.scale, length_of(bytes));
  advance(machine, kRdi, bytes);
  return &op + 1;
}

// The dynamic linker gives this library the same variant of each function as it gives the program.
Op::Run string_function_at(uintptr_t address) {
  const auto is = [&](auto* function) { return reinterpret_cast<uintptr_t>(function) == address; };
  if (is(&std::memmove) || is(&std::memcpy)) return as_memmove;
  if (is(&std::memset)) return as_memset;
  if (is(&std::memcmp)) return as_comparison<true, false>;
  if (is(&std::strcmp)) return as_comparison<false, true>;
  if (is(&std::strncmp)) return as_comparison<true, true>;
  if (is(static_cast<const void* (*)(const void*, int, size_t)>(&std::memchr))) return as_memchr;
  if (is(static_cast<const char* (*)(const char*, int)>(&std::strchr))) return as_strchr;
  return is(&std::strlen) ? as_strlen : nullptr;
}

}  // namespace farfence::client::look
