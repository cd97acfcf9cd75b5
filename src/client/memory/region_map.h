// What each page of the arena is used for. The kernel cannot say: to it, the whole arena is always mapped.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "base/geometry.h"
#include "client/memory/node_pool.h"

namespace farfence::client {

struct Usage {
  enum class Kind : uint8_t {
    free,
    far,
    foreign,  // A file, or other local memory, that the program has mapped at an arena address.
  };

  Kind kind = Kind::free;
  // The rest is for far pages, and for free ones that are filled ahead.
  uint8_t protection = 0;  // But see Arena::fill_ahead_as_writable.
  bool backed = false;     // May hold data, so its extents are committed. True of all accessible pages.
  bool locked = false;
  bool kept_from_child = false;
  bool wiped_in_child = false;
  bool ahead_of_break = false;     // Mapped for the break to grow into.
  bool unreachable_zeros = false;  // Inaccessible and empty, but filled ahead like writable pages.

  [[nodiscard]] bool is_free() const { return kind == Kind::free; }
  [[nodiscard]] bool is_hole() const { return is_free() && !backed; }
  [[nodiscard]] bool is_far() const { return kind == Kind::far; }
  [[nodiscard]] bool is_foreign() const { return kind == Kind::foreign; }
  bool operator==(const Usage&) const = default;
};

struct Region {
  PageRange pages;
  Usage usage;
};

// Regions cover the arena, and neighbours differ in usage. For one thread at a time, even to read.
class RegionMap {
 public:
  RegionMap();
  RegionMap(const RegionMap&) = delete;

  [[nodiscard]] Region at(Page page) const { return holding(page)->second; }
  [[nodiscard]] size_t size() const { return regions_.size(); }
  void assign(PageRange pages, Usage usage);

  // The top of the smallest hole that is long enough. The bottom of the arena so stays free for the program
  // break, and a whole number of extents is aligned to one where the hole allows.
  [[nodiscard]] std::optional<PageRange> find_free(uint32_t count) const;

  // Visits the regions in `pages`, clipped to it, until `test` is true. It may assign to the one it is given.
  template <typename Test>
  bool any_of(PageRange pages, Test test) const {
    for (Page page = pages.first; page < pages.end();) {
      const Region region = at(page);
      const PageRange part{page, std::min(region.pages.end(), pages.end()) - page};
      if (test(Region{part, region.usage})) return true;
      page = part.end();
    }
    return false;
  }
  template <typename Visit>
  void for_each(PageRange pages, Visit visit) const {
    any_of(pages, [&](const Region& region) { return visit(region), false; });
  }
  [[nodiscard]] bool all_free(PageRange pages) const {
    return !any_of(pages, [](const Region& region) { return !region.usage.is_free(); });
  }
  [[nodiscard]] bool any_free(PageRange pages) const {
    return any_of(pages, [](const Region& region) { return region.usage.is_free(); });
  }

 private:
  using Hole = std::pair<uint32_t, Page>;  // Length, then first page.
  using Regions = std::map<Page, Region, std::less<>, NodeAllocator<std::pair<const Page, Region>>>;
  using Place = Regions::const_iterator;

  [[nodiscard]] Place holding(Page page) const;
  Place insert(Place next, const Region& region);
  Place erase(Place place);

  NodePool pool_;
  Regions regions_;
  mutable Place recent_;  // One call asks about the same region several times.
  std::set<Hole, std::less<>, NodeAllocator<Hole>> holes_;
};

}  // namespace farfence::client
