#include <gtest/gtest.h>

#include "donor/directory.h"

namespace farfence::donor {
namespace {

TEST(Directory, AListTooLongForOneMessageComesWholeInPages) {
  constexpr uint64_t kDonors = 2 * wire::kMaxDonorsPerMessage + 1;
  const auto address_of = [](uint64_t donor) { return Address{{0xfd00ULL << 48, donor}, 7400}; };
  Members members;
  Directory directory(address_of(0), {}, members);
  for (uint64_t donor = 1; donor < kDonors; ++donor) directory.on_heartbeat({address_of(donor)}, {});

  uint64_t listed = 0;
  Directory::Listing page{.more = true};
  while (page.more) {
    page = directory.listing(page.digest);
    ASSERT_EQ(page.sizes.size(), page.addresses.size());
    ASSERT_LT(std::span(page.addresses).size_bytes() + std::span(page.sizes).size_bytes(),
              kMaxMessageBytes - 1024);
    for (const Address address : page.addresses) ASSERT_EQ(address, address_of(listed++));
  }
  EXPECT_EQ(listed, kDonors);
  EXPECT_TRUE(directory.listing(page.digest).addresses.empty());

  directory.forget(address_of(kDonors - 1));
  EXPECT_EQ(directory.listing(page.digest).addresses.at(0), address_of(0));
}

}  // namespace
}  // namespace farfence::donor
