#include "donor/directory.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

Address address_of(uint64_t donor) { return {{0xfd00ULL << 48, donor}, 7400}; }

struct Node {
  explicit Node(uint64_t number)
      : info{.listens_at = address_of(number), .identity = number, .configured_extents = 9} {}

  void hear(Node& other) {
    directory.add_seed(other.info.listens_at);
    other.info.row_version = other.directory.describe_self(wire::row_of(other.info), {});
    const Directory::Listing listing = other.directory.listing(0);
    directory.on_reply(other.info.listens_at, other.info, listing.addresses, listing.rows, {});
  }

  wire::DonorInfo info;
  Members members;
  Directory directory{info.listens_at, {}, members};
};

TEST(Directory, ARowGoesRoundACutAndOutweighsWhatItsDonorSaidBeforeARestart) {
  Node cut_off(1);
  Node between(2);
  Node leaver(3);
  cut_off.hear(leaver);
  leaver.info.draining = 1;
  between.hear(leaver);
  between.hear(cut_off);
  cut_off.hear(between);
  ASSERT_NE(cut_off.directory.drains(), 0);

  Node restarted(3);
  between.hear(restarted);
  restarted.hear(between);
  between.hear(restarted);
  between.hear(cut_off);
  cut_off.hear(between);
  EXPECT_EQ(cut_off.directory.drains(), 0);
  EXPECT_EQ(cut_off.directory.listing(0).digest, between.directory.listing(0).digest);
}

TEST(Directory, AHostsHearsayLeavesRoomForRealDonors) {
  Node node(1);
  for (uint64_t made_up = 0; made_up < Directory::kMaxDonors; ++made_up)
    node.directory.on_introduction(address_of(100 + made_up));
  node.directory.on_heartbeat({address_of(2)}, 1, {});
  EXPECT_EQ(node.directory.entries().size(), 1);
}

TEST(Directory, AListTooLongForOneMessageComesWholeInPages) {
  constexpr uint64_t kDonors = 2 * wire::kMaxDonorsPerMessage + 1;
  Members members;
  Directory directory(address_of(0), {}, members);
  for (uint64_t donor = 1; donor < kDonors; ++donor) directory.on_heartbeat({address_of(donor)}, 0, {});

  uint64_t listed = 0;
  Directory::Listing page{.more = true};
  while (page.more) {
    page = directory.listing(page.digest);
    ASSERT_EQ(page.rows.size(), page.addresses.size());
    ASSERT_LT(std::span(page.addresses).size_bytes() + std::span(page.rows).size_bytes(),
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
