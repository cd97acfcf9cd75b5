#pragma once

#include <absl/container/flat_hash_map.h>

#include "crypto/page_seal.h"
#include "host/replicas/extent_map.h"

namespace farfence::host {

// The seals of pages that were mapped writable on a guess, by which one that leaves unchanged need not be
// sent.
//
// Repair does not keep a dirty page's old version. So its copies count only if the extent had two complete
// ones and no third, both when the page came and now, and no copy anywhere has been added or mended between.
class Originals {
 public:
  using Seal = decltype(wire::SealedPage::seal);

  explicit Originals(const ExtentMap& map) : map_(map) {}

  void note(Page page, wire::Version version, const Seal& seal) {
    if (map_.settled(extent_of(page))) originals_[page] = {version, map_.revision(), seal};
  }

  // For a page that has moved out, with its version in the table. What is sealed again here is never sent.
  bool donors_have(Page page, wire::Version version, const std::byte* contents, const PageSealer& sealer) {
    const auto entry = originals_.extract(page);
    if (!entry || entry.mapped().version != version || entry.mapped().revision != map_.revision() ||
        !map_.settled(extent_of(page))) {
      return false;
    }
    wire::SealedPage again;
    sealer.seal(page, version, contents, again);
    return again.seal == entry.mapped().seal;
  }

 private:
  struct Original {
    wire::Version version;
    uint64_t revision;
    Seal seal;
  };

  const ExtentMap& map_;
  absl::flat_hash_map<Page, Original> originals_;
};

}  // namespace farfence::host
