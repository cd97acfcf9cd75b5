// The bytes of a store, as docs/store-format.md describes them.
//
// A record counts once its check word is stored. That is one instruction, and comes last.
// Spare words are zero. A release may give one a meaning, in which zero stands for "not known".
#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>

#include "donor/store/medium.h"
#include "wire/messages.h"

namespace farfence::donor::layout {

inline constexpr auto kMagic = std::to_array({'f', 'a', 'r', 'f', 'e', 'n', 'c', 'e'});
inline constexpr uint64_t kFormatVersion = 3;
inline constexpr uint64_t kDraining = 0x676e696e69617264;  // "draining"

// Every format version starts with the first four fields. The others change in one header after the other.
struct Header {
  std::array<char, 8> magic{};
  uint64_t format_version = 0;
  uint64_t identity = 0;
  uint64_t check = 0;
  uint64_t draining = 0;  // kDraining, or anything else for no.
  // An operator's size, in extents, in the low half. It holds while the configured one is the high half.
  uint64_t resized = 0;
  uint64_t records = 0;  // So many may be in use, or one for each slot if that is more.
  std::array<uint64_t, 25> spare{};

  // Covers all the rest. To 0.6.0 it is a spare word, which that copies and does not keep up to date.
  [[nodiscard]] uint64_t& whole_check() { return spare.back(); }
  [[nodiscard]] uint64_t whole_check() const { return spare.back(); }
};

// The donor that last opened the store.
struct Claim {
  uint64_t fleet = 0;    // Derives from the cluster key.
  uint64_t address = 0;  // A hash of where it listens.
  Name name;
  std::array<uint64_t, 5> spare{};
  uint64_t check = 0;

  // In the first spare words: a hash of the machine's boot id, and its uptime in nanoseconds. An earlier
  // release sets both to zero.
  [[nodiscard]] uint64_t kernel_boot() const { return spare[0]; }
  [[nodiscard]] uint64_t opened_at() const { return spare[1]; }
};

// The latest that was taken in one of a host's histories. See net/history.h.
struct LastStep {
  uint64_t history = 0;
  uint64_t number = 0;
  uint32_t answers = 0;
  uint32_t mark = 0;
};

// Never changed in place: its successor is written before it is erased.
struct OwnerRecord {
  CallerId id{};
  Name name;
  uint64_t home = 0;
  uint64_t incarnation = 0;
  uint64_t rescue_salt = 0;  // Zero if every rescue may have been listed. See rescues.cpp.
  wire::Reserved reserved;
  std::array<uint64_t, 14> spare{};
  uint64_t check = 0;

  // In the first spare words, the latest first. A host has a history for each address of the donor.
  using Steps = std::array<LastStep, 2>;
  [[nodiscard]] Steps steps() const {
    Steps steps;
    std::memcpy(static_cast<void*>(&steps), spare.data(), sizeof steps);
    return steps;
  }
  void set_steps(const Steps& steps) { std::memcpy(spare.data(), &steps, sizeof steps); }
};

inline constexpr uint32_t kNoBody = UINT32_MAX;

// A body's time with one copy, or with clones that have not parted. Both its labels and its copies' records
// bear the salt, since a backup of a store in use can pair a record with the pages of another time.
struct Tenancy {
  uint32_t body = kNoBody;
  uint32_t read_only = 0;    // Of the copy. See wire::Sharing.
  uint64_t salt = 0;         // Random.
  uint64_t former_salt = 0;  // A label has this one if a kill came before its turn to be changed.
};

struct CopyRecord {
  CallerId owner{};
  wire::CopyId copy = 0;
  uint64_t ticket = 0;
  std::array<uint64_t, 3> spare{};
  std::array<Tenancy, 2> tenancies{};  // Only one counts, so that the other can be made ready.
  uint64_t check = 0;                  // Its lowest bit says which.

  [[nodiscard]] const Tenancy& tenancy() const { return tenancies[check % 2]; }
};

struct PageLabel {
  wire::Version version;  // Zero while the page is absent or being written.
  std::array<std::byte, 16> seal;
  uint64_t placed_checksum;  // Plus the offset and the salt, so that a page in the wrong place is damaged.
};

struct Body {
  std::array<PageLabel, kExtentPages> labels;
  std::array<std::array<std::byte, kPageBytes>, kExtentPages> pages;
};

inline constexpr uint32_t kMaxOwners = 4096;

struct Front {
  alignas(kPageBytes) Header header;
  alignas(kPageBytes / 4) Claim claim;
  alignas(kPageBytes / 2) Header spare_header;
  alignas(kPageBytes) std::array<OwnerRecord, kMaxOwners> owners;
};

// Records and bodies alternate, so that a store grows and shrinks at its end. The last group may be short.
inline constexpr uint32_t kGroupSlots = 64;
inline constexpr uint32_t kSlotRecords = 16;  // For clones that take no room.
inline constexpr uint32_t kGroupRecords = kGroupSlots * kSlotRecords;
struct Group {
  std::array<CopyRecord, kGroupRecords> copies;
  std::array<Body, kGroupSlots> bodies;
};

// Unused. They give a store a length that other files are unlikely to have.
inline constexpr size_t kTrailingBytes = 1237;

constexpr size_t groups_for(uint32_t slots) { return (size_t{slots} + kGroupSlots - 1) / kGroupSlots; }

// A *slot* is the room for one body and its records. A store has one for each extent that it lends.
constexpr size_t bytes_for(uint32_t slots) {
  return sizeof(Front) + groups_for(slots) * sizeof(Group::copies) + slots * sizeof(Body) + kTrailingBytes;
}

constexpr uint32_t slots_in(size_t bytes) {
  const size_t in_groups = std::max(bytes, bytes_for(0)) - bytes_for(0);
  const size_t in_last = std::max(in_groups % sizeof(Group), sizeof(Group::copies)) - sizeof(Group::copies);
  return in_groups / sizeof(Group) * kGroupSlots + in_last / sizeof(Body);
}

constexpr size_t offset_of_record(uint32_t index) {
  return sizeof(Front) + index / kGroupRecords * sizeof(Group) + index % kGroupRecords * sizeof(CopyRecord);
}

constexpr size_t offset_of_body(uint32_t slot) {
  return sizeof(Front) + slot / kGroupSlots * sizeof(Group) + sizeof(Group::copies) +
         slot % kGroupSlots * sizeof(Body);
}

// The check word that a record should have. Never zero.
uint64_t check_of(const Header& header);
uint64_t whole_check_of(const Header& header);
uint64_t check_of(const Claim& claim);
uint64_t check_of(const OwnerRecord& record);
uint64_t check_of(const CopyRecord& record, size_t tenancy);

template <typename Record>
bool is_intact(const Record& record) {
  return record.check != 0 && record.check == check_of(record);
}
inline bool is_intact(const CopyRecord& record) {
  return record.check != 0 && record.check == check_of(record, record.check % 2);
}

// What the two say, less any damage. They lie in the same places in every format version.
std::optional<Header> intact_header(const Front& front);

// The rest are never read.
inline uint32_t records_in_use(const Header& header, uint32_t slots) {
  return std::clamp<uint64_t>(header.records, slots, uint64_t{slots} * kSlotRecords);
}

// Stores a word after everything before it and before everything after it, as a killed process is seen.
inline void store_in_order(uint64_t& word, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(word).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// If nothing that the old check word covers differs from what is in place, the record is valid throughout.
template <typename Record>
void write_record(Record& place, const Record& record, uint64_t check) {
  std::memcpy(static_cast<void*>(&place), &record, offsetof(Record, check));
  store_in_order(place.check, check);
}

template <typename T>
std::span<std::byte> bytes_of(T& part) {
  return std::as_writable_bytes(std::span(&part, 1));
}

// Finds the parts of a store in its medium.
class View {
 public:
  explicit View(const Medium& medium) : medium_(medium), start_(medium.bytes().data()) {}

  [[nodiscard]] Front& front() const { return *reinterpret_cast<Front*>(start_); }
  [[nodiscard]] uint32_t slots() const { return slots_in(medium_.bytes().size()); }
  [[nodiscard]] uint32_t most_slots() const { return slots_in(medium_.most_bytes()); }
  [[nodiscard]] uint32_t records() const { return records_in_use(front().header, slots()); }
  [[nodiscard]] CopyRecord& copy(uint32_t index) const {
    return *reinterpret_cast<CopyRecord*>(start_ + offset_of_record(index));
  }
  [[nodiscard]] Body& body(uint32_t slot) const {
    return *reinterpret_cast<Body*>(start_ + offset_of_body(slot));
  }

 private:
  const Medium& medium_;
  std::byte* start_;
};

}  // namespace farfence::donor::layout
