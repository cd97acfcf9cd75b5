#pragma once

#include <array>

#include "base/mapping.h"
#include "host/state/records.h"

namespace farfence::host {

class Fleet;

// All that a plain fault needs of an extent map. That publishes here, and workers read it without the lock.
class Routes {
 public:
  explicit Routes(const Fleet& fleet) : fleet_(fleet) {}

  // It changes only while the gate is closed.
  [[nodiscard]] bool committed(Extent extent) const { return route(extent).committed; }
  // The copy that is likeliest to answer, or a zero id. It may be outdated.
  [[nodiscard]] CopyRef first_to_read(Extent extent) const { return best_to_read(extent)[0]; }
  // That, and another that is as likely to. If there is no such other, both are the same.
  [[nodiscard]] std::array<CopyRef, 2> best_to_read(Extent extent) const;
  void anticipate(Extent extent) const { __builtin_prefetch(&route(extent)); }

  void set_committed(Extent extent, bool committed) { route(extent).committed = committed; }
  // `second` is one that is as good, or the same.
  void publish(Extent extent, CopyRef first, CopyRef second);

 private:
  struct alignas(32) Route {
    std::array<CopyRef, 2> best;  // Accessed atomically.
    bool committed;
  };

  [[nodiscard]] Route& route(Extent extent) const { return routes_.as<Route>()[extent]; }

  const Fleet& fleet_;
  Mapping routes_ = Mapping::zeroed(sizeof(Route) * kArenaExtents);
};

}  // namespace farfence::host
