// For tests: messages as other releases would write them.
#pragma once

#include "wire/codec.h"

namespace farfence::wire {

// Each part of a well-formed message is longer by so many words, or shorter. Added words are not zero. A
// later release also adds a part of its own.
inline std::vector<std::byte> with_parts_resized(Bytes message, int words) {
  std::vector<std::byte> other;
  const auto append = [&](Bytes bytes) { other.insert(other.end(), bytes.begin(), bytes.end()); };
  const auto append_run = [&](Run run, Bytes parts, size_t their_bytes) {
    append(std::as_bytes(std::span(&run, 1)));
    for (size_t index = 0; index < run.count; ++index) {
      const size_t end = other.size() + run.part_bytes;
      append(parts.subspan(index * their_bytes, their_bytes));
      other.resize(end, std::byte{0xa5});
    }
  };
  for (Run run; run.is_last == 0;) {
    run = resized<Run>(message);
    const auto part_bytes = static_cast<uint16_t>(std::max(run.part_bytes + 8 * words, 8));
    append_run({part_bytes, run.count, words > 0 ? 0 : run.is_last}, message.subspan(sizeof run),
               run.part_bytes);
    message = message.subspan(sizeof run + size_t{run.part_bytes} * run.count);
  }
  if (words > 0) append_run({.part_bytes = 16, .count = 1, .is_last = 1}, {}, 0);
  append(message);
  return other;
}

}  // namespace farfence::wire
