#include "donor/store/layout.h"

#include <xxhash.h>

namespace farfence::donor::layout {

static_assert(sizeof(OwnerRecord) == 128 && sizeof(CopyRecord) == 64 && sizeof(PageLabel) == 32);
static_assert(offsetof(Front, spare_header) == kPageBytes / 2);
static_assert(sizeof(Body) % kPageBytes == 0 && sizeof(Group) % kPageBytes == 0);

namespace {

template <typename Record>
uint64_t hash_fields(const Record& record, uint64_t seed) {
  return XXH3_64bits_withSeed(&record, offsetof(Record, check), seed) | uint64_t{1} << 63;
}

}  // namespace

Result<> check_format(const Header& header) {
  if (header.format_version >= kOldestFormatVersion && header.format_version <= kFormatVersion) return {};
  return fail(
      "it has format version {} and this program reads versions {} to {}; drain the donor with the program "
      "that wrote it, then remove the file",
      header.format_version, kOldestFormatVersion, kFormatVersion);
}

uint64_t salt_of_body(uint64_t store_identity, uint32_t slot, const CallerId& owner) {
  return XXH3_64bits_withSeed(owner.data(), owner.size(), store_identity + slot);
}

uint64_t check_of(const Header& header) { return hash_fields(header, 0); }

uint64_t check_of(const Peers& peers) { return hash_fields(peers, 0); }

uint64_t check_of(const OwnerRecord& record) { return hash_fields(record, 0); }

uint64_t check_of(const CopyRecord& record, uint32_t body, Tenancy tenancy) {
  const uint32_t low_half = body | uint32_t{tenancy} << kBodyBits;
  return (hash_fields(record, low_half) & ~uint64_t{UINT32_MAX}) | low_half;
}

}  // namespace farfence::donor::layout
