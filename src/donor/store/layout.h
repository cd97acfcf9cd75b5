// The bytes of a store, as docs/store-format.md describes them.
//
// A record counts once its check word is stored. That is one instruction, and comes last.
#pragma once

#include <atomic>
#include <cstring>
#include <optional>

#include "base/result.h"
#include "donor/store/medium.h"
#include "wire/messages.h"

namespace farfence::donor::layout {

inline constexpr auto kMagic = std::to_array({'f', 'a', 'r', 'f', 'e', 'n', 'c', 'e'});
inline constexpr uint64_t kFormatVersion = 2;
inline constexpr uint64_t kOldestFormatVersion = 1;
inline constexpr uint64_t kDraining = 0x676e696e69617264;  // "draining"

// Every format version starts with the first four fields.
struct Header {
  std::array<char, 8> magic{};
  uint64_t format_version = 0;
  uint64_t identity = 0;
  uint64_t check = 0;
  uint64_t draining = 0;  // kDraining, or anything else for no.
};

// Never changed in place: its successor is written before it is erased.
struct OwnerRecord {
  CallerId id{};
  Name name;
  uint64_t boot = 0;
  uint32_t incarnation = 0;
  uint32_t home = 0;         // Zero if it is not known.
  uint64_t rescue_salt = 0;  // Zero if every rescue may have been listed. See rescues.cpp.
  uint64_t check = 0;
};

inline constexpr uint32_t kNoBody = UINT32_MAX;
inline constexpr int kBodyBits = 24;

// Counts the times that a body has changed hands, and wraps. Both its labels and its copies' records bear it,
// since a backup of a store in use can pair a record with the pages of another time.
using Tenancy = uint8_t;

struct CopyRecord {
  CallerId owner{};
  uint64_t boot = 0;
  wire::CopyId copy = 0;
  uint64_t ticket = 0;
  uint64_t check = 0;  // The low half is the body's index and tenancy, so that one store changes them.

  [[nodiscard]] uint32_t body() const { return check % (1U << kBodyBits); }
  [[nodiscard]] Tenancy tenancy() const { return static_cast<Tenancy>(check >> kBodyBits); }
};

struct PageLabel {
  wire::Version version;  // Zero while the page is absent or being written.
  std::array<std::byte, 16> seal;
  // Plus the offset and the body's salt, so that a page in the wrong place counts as damaged. A page that was
  // written in format 1 lacks the salt until it is next checked.
  uint64_t placed_checksum;
};

// It has the owner, since only within one host can an audit tell a foreign page by its version.
uint64_t salt_of_body(uint64_t store_identity, uint32_t slot, const CallerId& owner);
// Is added to that.
constexpr uint64_t salt_of_tenancy(Tenancy tenancy) { return uint64_t{tenancy} * kExtentPages; }

struct Body {
  std::array<PageLabel, kExtentPages> labels;
  std::array<std::array<std::byte, kPageBytes>, kExtentPages> pages;
};

inline constexpr uint32_t kMaxOwners = 4096;

// Some of the other donors, for a start at which no seed answers. The rest of the addresses are zero.
struct Peers {
  struct Ipv4Address {
    uint32_t ip = 0;
    uint32_t port = 0;

    bool operator==(const Ipv4Address&) const = default;
  };

  std::array<Ipv4Address, 120> addresses{};
  uint64_t check = 0;
};

struct Front {
  alignas(kPageBytes) Header header;
  alignas(kPageBytes / 4) Peers peers;
  alignas(kPageBytes / 2) Header spare_header;
  alignas(kPageBytes) std::array<OwnerRecord, kMaxOwners> owners;
};

// Records and bodies alternate, so that a store grows, or is cut short, without anything moving.
inline constexpr uint32_t kGroupSlots = kPageBytes / sizeof(CopyRecord);
struct Group {
  std::array<CopyRecord, kGroupSlots> copies;
  std::array<Body, kGroupSlots> bodies;
};

// Bodies beyond one for each copy: each thread may still hold one that was freed, or race to fill one.
inline constexpr uint32_t kSpareBodies = 16;

constexpr size_t bytes_for(uint32_t capacity_extents) {
  const size_t groups = (size_t{capacity_extents} + kSpareBodies + kGroupSlots - 1) / kGroupSlots;
  return sizeof(Front) + groups * sizeof(Group);
}

// How much of a medium of that size has memory behind it once `extents` copies are written.
constexpr uint64_t bytes_used(size_t medium_bytes, uint32_t extents) {
  const size_t groups = (medium_bytes - sizeof(Front)) / sizeof(Group);
  return sizeof(Front) + groups * sizeof(Group::copies) + extents * sizeof(Body);
}

// The check word that a record should have. Never zero.
uint64_t check_of(const Header& header);
uint64_t check_of(const Peers& peers);
uint64_t check_of(const OwnerRecord& record);
uint64_t check_of(const CopyRecord& record, uint32_t body, Tenancy tenancy = 0);

// The first of the two that is.
inline std::optional<Header> intact_header(const Front& front) {
  for (const Header& header : {front.header, front.spare_header}) {
    if (header.magic == kMagic && header.check == check_of(header)) return header;
  }
  return std::nullopt;
}

// Whether this program can read the store.
Result<> check_format(const Header& header);

// Stores a word after everything before it and before everything after it, as a killed process is seen.
inline void store_in_order(uint64_t& word, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(word).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// If only the check word differs from what is in place, the record is valid throughout.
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
  explicit View(const Medium& medium)
      : front_(reinterpret_cast<Front*>(medium.bytes().data())),
        groups_(reinterpret_cast<Group*>(front_ + 1),
                (medium.bytes().size() - sizeof(Front)) / sizeof(Group)) {}

  [[nodiscard]] Front& front() const { return *front_; }
  [[nodiscard]] std::span<Group> groups() const { return groups_; }
  // There are as many copy records as bodies.
  [[nodiscard]] uint32_t slots() const { return groups_.size() * kGroupSlots; }
  [[nodiscard]] CopyRecord& copy(uint32_t slot) const {
    return groups_[slot / kGroupSlots].copies[slot % kGroupSlots];
  }
  [[nodiscard]] Body& body(uint32_t slot) const {
    return groups_[slot / kGroupSlots].bodies[slot % kGroupSlots];
  }

 private:
  Front* front_;
  std::span<Group> groups_;
};

}  // namespace farfence::donor::layout
