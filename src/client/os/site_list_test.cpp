#include "client/os/site_list.h"

#include <gtest/gtest.h>

namespace farfence::client {
namespace {

constexpr std::array kCalls{SYS_mlockall, SYS_chroot};

// Only a search tells the numbers.
bool were_searched(const LibcSites& sites) { return sites.calls.all().front().number != Site().number; }

TEST(SiteList, GivesWhatASearchFinds) {
  LibcSites searched;
  LibcSites listed;
  ASSERT_TRUE(find_libc_sites(kCalls, {}, searched));
  ASSERT_TRUE(find_libc_sites(kCalls, list_libc_sites(kCalls).view(), listed));
  EXPECT_FALSE(were_searched(listed));
  const auto place = [](const Site& site) { return std::pair(site.displaced.data(), site.displaced.size()); };
  EXPECT_TRUE(std::ranges::equal(searched.calls.all(), listed.calls.all(), {}, place, place));
  EXPECT_TRUE(std::ranges::equal(searched.stores.all(), listed.stores.all(), {}, place, place));
  EXPECT_TRUE(std::ranges::equal(searched.loaders_calls.all(), listed.loaders_calls.all(), {}, place, place));
}

TEST(SiteList, IsIgnoredIfItIsCutShortOrForOtherCalls) {
  const std::string whole(list_libc_sites(kCalls).view());
  const std::string other(list_libc_sites(std::span(kCalls).first(1)).view());
  for (const std::string& list : {whole.substr(0, whole.size() - 3), other, std::string("nonsense")}) {
    LibcSites sites;
    ASSERT_TRUE(find_libc_sites(kCalls, list, sites));
    EXPECT_TRUE(were_searched(sites));
  }
}

}  // namespace
}  // namespace farfence::client
