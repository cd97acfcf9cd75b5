#include "donor/partners.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

using wire::PartnerTags;

TEST(Partners, AreRankedByWhatAllHostsLastSaid) {
  Partners partners;
  EXPECT_EQ(partners.note({1}, {{{7, 30}, {8, 20}}}), (PartnerTags{7, 8}));
  EXPECT_EQ(partners.note({2}, {{{9, 40}, {8, 25}}}), (PartnerTags{8, 9, 7}));
  EXPECT_EQ(partners.note({1}, {{{7, 30}}}), (PartnerTags{9, 7, 8}));
  partners.forget({2});
  EXPECT_EQ(partners.note({3}, {}), (PartnerTags{7}));
}

}  // namespace
}  // namespace farfence::donor
