#include "client/memory/region_map.h"

namespace farfence::client {

RegionMap::RegionMap()
    : regions_(decltype(regions_)::allocator_type(pool_)), holes_(decltype(holes_)::allocator_type(pool_)) {
  insert({{0, kArenaPages}, {}});
}

Region RegionMap::at(Page page) const { return std::prev(regions_.upper_bound(page))->second; }

void RegionMap::assign(PageRange pages, Usage usage) {
  if (pages.count == 0) return;
  // Takes in the neighbours too: each is either joined, or put back without its part in `pages`.
  const Region before = at(std::max(pages.first, Page{1}) - 1);
  const Region after = at(std::min(pages.end(), kArenaPages - 1));
  for (Page page = before.pages.first; page < after.pages.end();) {
    const Region old = regions_.find(page)->second;
    erase(old);
    page = old.pages.end();
  }
  const Page first = before.usage == usage ? before.pages.first : pages.first;
  const Page end = after.usage == usage ? after.pages.end() : pages.end();
  insert({{before.pages.first, first - before.pages.first}, before.usage});
  insert({{first, end - first}, usage});
  insert({{end, after.pages.end() - end}, after.usage});
}

std::optional<PageRange> RegionMap::find_free(uint32_t count) const {
  const auto hole = holes_.lower_bound(Hole{count, 0});
  if (hole == holes_.end()) return std::nullopt;
  const auto [length, first] = *hole;
  const Page top = first + length - count;
  const Page aligned = first_page_of(extent_of(top));
  return PageRange{count % kExtentPages == 0 && aligned >= first ? aligned : top, count};
}

void RegionMap::insert(const Region& region) {
  if (region.pages.count == 0) return;
  regions_.emplace(region.pages.first, region);
  if (region.usage.is_free()) holes_.emplace(region.pages.count, region.pages.first);
}

void RegionMap::erase(const Region& region) {
  regions_.erase(region.pages.first);
  if (region.usage.is_free()) holes_.erase({region.pages.count, region.pages.first});
}

}  // namespace farfence::client
