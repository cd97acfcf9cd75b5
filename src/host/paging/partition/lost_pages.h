#pragma once

#include "host/paging/fetching/loader.h"

namespace farfence::host {

// Tells repair which versions it must keep, and gives up the pages that it has proved lost.
class LostPages final : public StoredPages {
 public:
  LostPages(Context& context, Loader& loader) : context_(context), loader_(loader) {}

  void relied_on(Extent extent, ExtentVersions& versions) const override;
  void lose(Page page, wire::Version version) override;
  bool revive(Extent extent) override { return context_.table.revive(extent); }

 private:
  Context& context_;
  Loader& loader_;
};

}  // namespace farfence::host
