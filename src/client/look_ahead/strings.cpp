#include "client/look_ahead/strings.h"

#include "client/look_ahead/arithmetic.h"

namespace farfence::client::look {
namespace {

constexpr size_t kMostTouchedPages = 8;

void touch_start(Machine& machine, Value address, uint64_t bytes) {
  const size_t end = address.unknown == 0 ? std::min(bytes, bytes_of(kMostTouchedPages)) : 0;
  for (size_t done = 0; done < end; done += kPageBytes) machine.memory.touch(address.bits + done);
}

Value string_bytes(const Machine& machine, const Op& op) {
  const Value count = machine.second<uint64_t>(op);
  return {count.bits << op.scale, count.unknown};
}

void advance(Machine& machine, Slot slot, Value bytes) {
  const Value address = machine.slots[slot];
  machine.slots.set(slot, {address.bits + bytes.bits, and_above(address.unknown | bytes.unknown)});
}

}  // namespace

void copy(Machine& machine, Value to, Value from, uint64_t bytes) {
  if (bytes > kMostStringBytes) return touch_start(machine, from, bytes), touch_start(machine, to, bytes);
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

void fill(Machine& machine, Value to, Value element, int scale, uint64_t bytes) {
  if (bytes > kMostStringBytes) return touch_start(machine, to, bytes);
  const uint64_t mask = UINT64_MAX >> (64 - (8 << scale));
  Value word{(element.bits & mask) * (UINT64_MAX / mask), (element.unknown & mask) * (UINT64_MAX / mask)};
  size_t done = 0;
  for (; bytes - done >= 8; done += 8) machine.store(past(to, done), word);
  for (; done < bytes; ++done, word = {word.bits >> 8, word.unknown >> 8})
    machine.store(past(to, done), word.as<uint8_t>());
}

void move_string(Machine& machine, const Op& op) {
  const Value bytes = string_bytes(machine, op);
  const bool reads_own_stores = machine.slots[kRdi].bits - machine.slots[kRsi].bits < bytes.bits;
  copy(machine, machine.slots[kRdi], reads_own_stores ? Value::none() : machine.slots[kRsi],
       length_of(bytes));
  advance(machine, kRdi, bytes);
  advance(machine, kRsi, bytes);
}

void store_string(Machine& machine, const Op& op) {
  const Value bytes = string_bytes(machine, op);
  fill(machine, machine.slots[kRdi], machine.slots[kRax], op.scale, length_of(bytes));
  advance(machine, kRdi, bytes);
}

}  // namespace farfence::client::look
