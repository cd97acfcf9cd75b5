#include "client/memory/region_map.h"

namespace farfence::client {

RegionMap::RegionMap()
    : regions_(decltype(regions_)::allocator_type(pool_)), holes_(decltype(holes_)::allocator_type(pool_)) {
  recent_ = insert(regions_.end(), {{0, kArenaPages}, {}});
}

RegionMap::Place RegionMap::holding(Page page) const {
  if (!recent_->second.pages.contains(page)) recent_ = std::prev(regions_.upper_bound(page));
  return recent_;
}

void RegionMap::assign(PageRange pages, Usage usage) {
  if (pages.count == 0) return;
  Place next = holding(pages.first);
  if (next->first == pages.first && pages.first != 0 && std::prev(next)->second.usage == usage) --next;
  const Region before = next->second;
  Region after;
  // Takes in equal neighbours too. The first and the last region are joined, or put back without `pages`.
  do {
    after = next->second;
    next = erase(next);
  } while (next != regions_.end() &&
           (next->first < pages.end() || (next->first == pages.end() && next->second.usage == usage)));

  const Page first = before.usage == usage ? before.pages.first : pages.first;
  const Page end = after.usage == usage ? after.pages.end() : pages.end();
  insert(next, {{before.pages.first, first - before.pages.first}, before.usage});
  recent_ = insert(next, {{first, end - first}, usage});
  insert(next, {{end, after.pages.end() - end}, after.usage});
}

std::optional<PageRange> RegionMap::find_free(uint32_t count) const {
  const auto hole = holes_.lower_bound(Hole{count, 0});
  if (hole == holes_.end()) return std::nullopt;
  const auto [length, first] = *hole;
  const Page top = first + length - count;
  const Page aligned = first_page_of(extent_of(top));
  return PageRange{count % kExtentPages == 0 && aligned >= first ? aligned : top, count};
}

RegionMap::Place RegionMap::insert(Place next, const Region& region) {
  if (region.pages.count == 0) return next;
  if (region.usage.is_hole()) holes_.emplace(region.pages.count, region.pages.first);
  return regions_.emplace_hint(next, region.pages.first, region);
}

RegionMap::Place RegionMap::erase(Place place) {
  const Region& region = place->second;
  if (region.usage.is_hole()) holes_.erase({region.pages.count, region.pages.first});
  return regions_.erase(place);
}

}  // namespace farfence::client
