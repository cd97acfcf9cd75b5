// How a host finds out, for many copies at once, whether they still have what it relies on.
#pragma once

#include "base/dice.h"
#include "wire/pages.h"

namespace farfence::wire {

inline constexpr size_t kMaxAuditsPerMessage = 32;

enum class Depth : uint32_t {
  pages,   // Each must fit its checksum. After a restart that takes a millisecond for a copy.
  labels,  // A page whose label has the wanted version is taken to be intact.
};

constexpr size_t copies_per_audit(Depth depth) { return depth == Depth::labels ? kMaxAuditsPerMessage : 4; }

// One of labels is answered at once, and one of pages gets `working` until its turn has come.
struct Audit {
  Version last_version = 0;  // The host's, when it noted what it wants.
  Depth depth = Depth::pages;
  uint32_t unused = 0;
};

struct AuditItem {
  CopyId copy = 0;
  PageBits wanted{};
  uint64_t needs_room = 0;  // As in a sync.
};

struct AuditResult {
  CopyId copy = 0;      // Zero if there is no such copy.
  PageBits later{};     // The wanted places that have an intact page from after `last_version`.
  uint64_t digest = 0;  // The sum of `audit_term` over the other wanted places.
};

// An empty place has version zero.
constexpr uint64_t audit_term(uint32_t offset, Version version) {
  return scramble(version + offset * 0x9e3779b97f4a7c15);
}

constexpr bool has_bit(const PageBits& bits, uint32_t offset) {
  return (bits[offset / 64] >> offset % 64 & 1) != 0;
}
constexpr void set_bit(PageBits& bits, uint32_t offset) { bits[offset / 64] |= uint64_t{1} << offset % 64; }

}  // namespace farfence::wire
