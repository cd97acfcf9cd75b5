#include "client/look_ahead/libc_functions.h"

#include <malloc.h>

#include <utility>

#include "client/look_ahead/arithmetic.h"
#include "client/look_ahead/strings.h"

namespace farfence::client::look {
namespace {

void give(Machine& machine, Value result) { machine.slots.set(kRax, result); }

void as_memmove(Machine& machine, const Op& /*op*/) {
  copy(machine, machine.slots[kRdi], machine.slots[kRsi], length_of(machine.slots[kRdx]));
  give(machine, machine.slots[kRdi]);
}

void as_memset(Machine& machine, const Op& /*op*/) {
  fill(machine, machine.slots[kRdi], machine.slots[kRsi], 0, length_of(machine.slots[kRdx]));
  give(machine, machine.slots[kRdi]);
}

// What is unknown is guessed to be equal, as when a hash table has found its key.
template <bool kIsBounded, bool kEndsAtZero>
void as_comparison(Machine& machine, const Op& /*op*/) {
  const Value limit = kIsBounded ? machine.slots[kRdx] : Value{UINT64_MAX};
  for (size_t done = 0; done < kMostStringBytes; ++done) {
    if (limit.unknown == 0 && done == limit.bits) return give(machine, {});
    const auto first = machine.load<uint8_t>(past(machine.slots[kRdi], done));
    const auto second = machine.load<uint8_t>(past(machine.slots[kRsi], done));
    if ((first.unknown | second.unknown | limit.unknown) != 0) break;
    if (first.bits != second.bits || (kEndsAtZero && first.bits == 0))
      return give(machine, {static_cast<uint32_t>(first.bits - second.bits)});
  }
  machine.has_guessed = true;
  give(machine, {});
}

// The address of the first byte that is `wanted`, or null.
Value search(Machine& machine, Partly<uint8_t> wanted, Value limit, bool ends_at_zero) {
  for (size_t done = 0; done < kMostStringBytes; ++done) {
    if (limit.unknown == 0 && done == limit.bits) return {};
    const Value address = past(machine.slots[kRdi], done);
    const auto byte = machine.load<uint8_t>(address);
    if ((byte.unknown | wanted.unknown | limit.unknown) != 0) break;
    if (byte.bits == wanted.bits) return address;
    if (ends_at_zero && byte.bits == 0) return {};
  }
  return Value::none();
}

void as_memchr(Machine& machine, const Op& /*op*/) {
  give(machine, search(machine, machine.get<uint8_t>(kRsi), machine.slots[kRdx], false));
}

void as_strchr(Machine& machine, const Op& /*op*/) {
  give(machine, search(machine, machine.get<uint8_t>(kRsi), {UINT64_MAX}, true));
}

void as_strlen(Machine& machine, const Op& /*op*/) {
  give(machine, past(search(machine, {}, {UINT64_MAX}, true), -machine.slots[kRdi].bits));
}

// The allocator's own work is long, and a guess in it soon leads to a system call. So blocks are imagined,
// each after its size.
constexpr uint64_t kSizeBytes = 16;

uint64_t room_for(Value bytes) {
  return bytes.unknown == 0 ? (std::min<uint64_t>(bytes.bits, 1 << 30) + 15) / 16 * 16 : 256;
}
bool is_imagined(Value block) { return block.unknown == 0 && block.bits >= Memory::kImagined; }
Value size_of(Machine& machine, Value block) {
  return is_imagined(block) ? machine.load<uint64_t>(past(block, -kSizeBytes)) : Value::none();
}

Value allocate(Machine& machine, Value bytes) {
  const Value start{std::exchange(machine.imagined_end, machine.imagined_end + kSizeBytes + room_for(bytes))};
  machine.store(start, bytes);
  return past(start, kSizeBytes);
}

void as_malloc(Machine& machine, const Op& /*op*/) { give(machine, allocate(machine, machine.slots[kRdi])); }

void as_calloc(Machine& machine, const Op& /*op*/) {
  const Value bytes = multiply(machine.slots.flags, machine.slots[kRdi], machine.slots[kRsi]);
  give(machine, allocate(machine, bytes));
  fill(machine, machine.slots[kRax], {}, 0, length_of(bytes));
}

void as_free(Machine& machine, const Op& /*op*/) {
  const Value block = machine.slots[kRdi];
  if (is_imagined(block) && block.bits + room_for(size_of(machine, block)) == machine.imagined_end)
    machine.imagined_end = block.bits - kSizeBytes;
}

void as_malloc_usable_size(Machine& machine, const Op& /*op*/) {
  give(machine, size_of(machine, machine.slots[kRdi]));
}

// The old block's size may be unknown, so it copies only what is nearly sure to be there.
void as_realloc(Machine& machine, const Op& /*op*/) {
  constexpr uint64_t kFirstBytes = 16;
  const Value before = size_of(machine, machine.slots[kRdi]);
  give(machine, allocate(machine, machine.slots[kRsi]));
  copy(machine, machine.slots[kRax], machine.slots[kRdi],
       std::min(before.unknown == 0 ? before.bits : kFirstBytes, length_of(machine.slots[kRsi])));
}

}  // namespace

// The dynamic linker gives this library the same variant of each function as it gives the program.
Op::Run libc_function_at(uintptr_t address) {
  const auto is = [&](auto* function) { return reinterpret_cast<uintptr_t>(function) == address; };
  if (is(&std::memmove) || is(&std::memcpy)) return as_memmove;
  if (is(&malloc)) return as_malloc;
  if (is(&calloc)) return as_calloc;
  if (is(&realloc)) return as_realloc;
  if (is(&free)) return as_free;
  if (is(&malloc_usable_size)) return as_malloc_usable_size;
  if (is(&std::memset)) return as_memset;
  if (is(&std::memcmp)) return as_comparison<true, false>;
  if (is(&std::strcmp)) return as_comparison<false, true>;
  if (is(&std::strncmp)) return as_comparison<true, true>;
  if (is(static_cast<const void* (*)(const void*, int, size_t)>(&std::memchr))) return as_memchr;
  if (is(static_cast<const char* (*)(const char*, int)>(&std::strchr))) return as_strchr;
  return is(&std::strlen) ? as_strlen : nullptr;
}

}  // namespace farfence::client::look
