#include "donor/store/layout.h"

#include <xxhash.h>

namespace farfence::donor::layout {

static_assert(sizeof(Header) == 256 && sizeof(Claim) == 128 && offsetof(Front, spare_header) == 2048);
static_assert(sizeof(OwnerRecord) == 256 && sizeof(CopyRecord) == 128 && sizeof(PageLabel) == 32);
static_assert(sizeof(Body) % kPageBytes == 0 && sizeof(Group) % kPageBytes == 0);
static_assert(slots_in(bytes_for(64)) == 64 && slots_in(bytes_for(65) - 1) == 64 && slots_in(0) == 0);

namespace {

constexpr uint64_t kTopBit = uint64_t{1} << 63;

template <typename Record>
uint64_t hash_fields(const Record& record) {
  return XXH3_64bits(&record, offsetof(Record, check)) | kTopBit;
}

}  // namespace

uint64_t check_of(const Header& header) { return hash_fields(header); }

uint64_t whole_check_of(const Header& header) {
  return XXH3_64bits(&header, sizeof header - sizeof(uint64_t)) | kTopBit;
}

uint64_t check_of(const Claim& claim) { return hash_fields(claim); }

uint64_t check_of(const OwnerRecord& record) { return hash_fields(record); }

uint64_t check_of(const CopyRecord& record, size_t tenancy) {
  const uint64_t of_tenancy = XXH3_64bits(&record.tenancies[tenancy], sizeof(Tenancy));
  return XXH3_64bits_withSeed(&record, offsetof(CopyRecord, tenancies), of_tenancy) << 1 | kTopBit | tenancy;
}

std::optional<Header> intact_header(const Front& front) {
  const auto begins_well = [](const Header& header) { return header.magic == kMagic && is_intact(header); };
  Header first = front.header;
  const Header& spare = front.spare_header;
  if (!begins_well(first)) return begins_well(spare) ? std::optional(spare) : std::nullopt;
  if (!begins_well(spare) || spare.check != first.check || first.whole_check() == whole_check_of(first))
    return first;
  if (spare.whole_check() == whole_check_of(spare)) return spare;
  // An earlier release wrote them, so either may be the damaged one. These choices drop no copy and no room.
  first.records = std::max(first.records, spare.records);
  first.resized = std::max(first.resized, spare.resized);
  if (spare.draining == kDraining) first.draining = kDraining;
  return first;
}

}  // namespace farfence::donor::layout
