// Stores that earlier releases wrote must open whole.
#include <gtest/gtest.h>

#include "donor/joining.h"
#include "donor/store/memory_medium.h"
#include "donor/store/store.h"
#include "donor/test_pages.h"

namespace farfence::donor {
namespace {

// Equal 8-byte words. The rest of a store is zeros.
struct Words {
  size_t first;
  size_t count;
  uint64_t value;
};

// Each was written by its release's own code. The host {1} has four copies on a draining donor: one with two
// pages, its clone, one with a single page, and an empty one.
const std::vector<Words> kStoreOf030{{0, 1, 0x65636e6566726166},
                                     {1, 1, 0x1},
                                     {2, 1, 0x1234567},
                                     {3, 1, 0x91d4b0c73fb71d9c},
                                     {4, 1, 0x676e696e69617264},
                                     {512, 1, 0x1},
                                     {516, 1, 0x74736f68},
                                     {524, 1, 0x3},
                                     {525, 1, 0x5},
                                     {527, 1, 0xb957f6efaa254b5e},
                                     {66048, 1, 0x1},
                                     {66052, 1, 0x3},
                                     {66053, 1, 0x1},
                                     {66054, 1, 0x7},
                                     {66055, 1, 0xc58b786d00000000},
                                     {66056, 1, 0x1},
                                     {66060, 1, 0x3},
                                     {66061, 1, 0x2},
                                     {66062, 1, 0x7},
                                     {66063, 1, 0x8b63ece900000000},
                                     {66064, 1, 0x1},
                                     {66068, 2, 0x3},
                                     {66070, 1, 0x7},
                                     {66071, 1, 0xcc5f482700000001},
                                     {66072, 1, 0x1},
                                     {66076, 1, 0x3},
                                     {66077, 1, 0x4},
                                     {66078, 1, 0x7},
                                     {66079, 1, 0xd629d9acffffffff},
                                     {66560, 2, 0xa},
                                     {66563, 1, 0x461edcd0e061cf4f},
                                     {70652, 2, 0xb},
                                     {70655, 1, 0xe6acc5abea9b6c2a},
                                     {70656, 512, 0x7979797979797979},
                                     {594432, 512, 0x6d6d6d6d6d6d6d6d},
                                     {594972, 2, 0xc},
                                     {594975, 1, 0x950109e5cd8d22ca},
                                     {602624, 512, 0xbcbcbcbcbcbcbcbc}};
const std::vector<Words> kStoreOf040{{0, 1, 0x65636e6566726166},
                                     {1, 1, 0x1},
                                     {2, 1, 0x1234567},
                                     {3, 1, 0x91d4b0c73fb71d9c},
                                     {4, 1, 0x676e696e69617264},
                                     {512, 1, 0x1},
                                     {516, 1, 0x74736f68},
                                     {524, 1, 0x3},
                                     {525, 1, 0x5},
                                     {527, 1, 0xb957f6efaa254b5e},
                                     {66048, 1, 0x1},
                                     {66052, 1, 0x3},
                                     {66053, 1, 0x1},
                                     {66054, 1, 0x40000},
                                     {66055, 1, 0xdb90c93600000000},
                                     {66056, 1, 0x1},
                                     {66060, 1, 0x3},
                                     {66061, 1, 0x2},
                                     {66062, 1, 0x40000},
                                     {66063, 1, 0xcc60055500000000},
                                     {66064, 1, 0x1},
                                     {66068, 2, 0x3},
                                     {66070, 1, 0x40000},
                                     {66071, 1, 0xd13b523900000001},
                                     {66072, 1, 0x1},
                                     {66076, 1, 0x3},
                                     {66077, 1, 0x4},
                                     {66078, 1, 0x40000},
                                     {66079, 1, 0xa05fde68ffffffff},
                                     {66560, 2, 0xa},
                                     {66563, 1, 0x461edcd0e061cf4f},
                                     {70652, 2, 0xb},
                                     {70655, 1, 0xe6acc5abea9b6c2a},
                                     {70656, 512, 0x7979797979797979},
                                     {594432, 512, 0x6d6d6d6d6d6d6d6d},
                                     {594972, 2, 0xc},
                                     {594975, 1, 0x950109e5cd8d22ca},
                                     {602624, 512, 0xbcbcbcbcbcbcbcbc}};

constexpr CallerId kHost{1};

void expect_page(const Store& store, wire::CopyId copy, uint16_t offset, wire::Version version) {
  wire::PageItem item{.copy = copy, .offset = offset};
  wire::SealedPage page{};
  store.read(kHost, 0, item, page);
  EXPECT_TRUE(is_page(page, version)) << copy << " at " << offset;
}

class EarlierStore : public testing::TestWithParam<std::string_view> {
 protected:
  EarlierStore() {
    for (const Words& words : GetParam() == "0.3.0" ? kStoreOf030 : kStoreOf040)
      std::fill_n(reinterpret_cast<uint64_t*>(medium.bytes().data()) + words.first, words.count, words.value);
  }

  std::unique_ptr<Store> open() { return Store::open(medium, {8, 1, 1}).value(); }

  MemoryMedium medium{8};
  const layout::View view{medium};
};

TEST_P(EarlierStore, OpensWholeAndStaysSo) {
  for (int start = 0; start < 2; ++start) {
    const auto store = open();
    EXPECT_EQ(std::tuple(store->identity(), store->committed_extents()), std::tuple(0x1234567, 4));
    EXPECT_TRUE(store->draining() && store->joined(kHost, 5));
    EXPECT_TRUE(store->separate({kHost, 2}));
    for (const wire::CopyId copy : {1, 2}) {
      expect_page(*store, copy, 0, 10);
      expect_page(*store, copy, 1023, 11);
    }
    expect_page(*store, 3, 7, 12);
    EXPECT_EQ(store->damaged_pages(), 0);
  }
}

// The earlier release knows nothing of the spare header, and needs every other byte as it left it.
TEST_P(EarlierStore, StaysAsItsReleaseWroteIt) {
  const std::vector before(medium.bytes().begin(), medium.bytes().end());
  const auto store = open();
  for (int copy = 0; copy < 4; ++copy) store->scrub_next();
  view.front().spare_header = {};
  EXPECT_TRUE(std::memcmp(before.data(), medium.bytes().data(), before.size()) == 0);
}

TEST_P(EarlierStore, KeepsItsFormatUntilItsReleasesCopiesAreGone) {
  constexpr CallerId kUpgraded{2};
  constexpr uint32_t kThirdBody = 2;
  auto store = open();
  join_host(*store, kUpgraded, {.home = 7}, 1);
  wire::GrantItem granted{.copy = 1};
  store->set_draining(false);
  store->grant(kUpgraded, {.ticket = 2, .ceiling_millionths = wire::kFullCeiling}, {&granted, 1});
  wire::PageItem item{.copy = 1, .version = 20};
  const wire::SealedPage page = make_page(20);
  store->write(kUpgraded, {&item, 1}, {&page, 1});
  // The earlier release's scrub would take a salted page for damaged.
  EXPECT_EQ(view.body(kThirdBody).labels[0].placed_checksum, page.checksum);
  EXPECT_EQ(view.front().header.format_version, 1);

  store->forget(kHost);
  store.reset();
  store = open();
  EXPECT_EQ(view.front().header.format_version, layout::kFormatVersion);
  EXPECT_EQ(store->versions({kUpgraded, 1})[0], 20);
  EXPECT_NE(view.body(kThirdBody).labels[0].placed_checksum, page.checksum);
}

INSTANTIATE_TEST_SUITE_P(Releases, EarlierStore, testing::Values("0.3.0", "0.4.0"));

}  // namespace
}  // namespace farfence::donor
