#pragma once

#include <array>

#include "host/replicas/extent_map.h"

namespace farfence::host {

using ExtentVersions = std::array<wire::Version, kExtentPages>;

// What repair needs to know of pages.
class StoredPages {
 public:
  virtual ~StoredPages() = default;
  // The version that the donors must hold of each page. Zero where the host relies on none.
  virtual void relied_on(Extent extent, ExtentVersions& versions) const = 0;
  // Every donor that could hold this version says that it does not.
  virtual void lose(Page page, wire::Version version) = 0;
  // Another holder has turned up. Returns whether lost pages are relied on again.
  virtual bool revive(Extent /*extent*/) { return false; }
};

}  // namespace farfence::host
