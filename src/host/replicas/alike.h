#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/replicas/extent_map.h"

namespace farfence::host {

// Asks a question about an extent's copies only once for all extents that are alike. The map's view must not
// change meanwhile.
template <typename Question>
class Alike {
 public:
  using Answer = std::invoke_result_t<Question, Extent>;

  Alike(const ExtentMap& map, Question question) : map_(map), question_(std::move(question)) {}

  Answer operator()(Extent extent) {
    const uint64_t likeness = is_first_ ? 0 : map_.likeness(extent);
    is_first_ = false;  // Most ranges are of one extent.
    if (likeness == 0) return question_(extent);
    const auto [known, is_new] = answers_.try_emplace(likeness);
    if (is_new) known->second = question_(extent);
    return known->second;
  }

 private:
  const ExtentMap& map_;
  Question question_;
  absl::flat_hash_map<uint64_t, Answer> answers_;
  bool is_first_ = true;
};

}  // namespace farfence::host
