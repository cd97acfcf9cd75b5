// Whether a fleet that is short of processor time, or of packets, comes to rest again.
#pragma once

#include <nlohmann/json.hpp>

#include "model/world.h"

namespace farfence::scale {

struct Upset {
  Duration lasts = 5s;
  // In an overload, of their processor time.
  double donors_keep = 0.1;
  size_t weak_donors = SIZE_MAX;  // The others keep all.
  double hosts_keep = 0.1;
  double stolen = 0;  // From those donors and from all hosts. See Processor.
  Toll toll;          // On the links of those donors.
};

// From an "overload", a "start" of all hosts at once, or a "restart" of all donors. It is watched for `limit`
// after that has ended. Rates are in messages a second, replies included.
nlohmann::ordered_json recover_from(const std::string& kind, const Upset& upset, const WorldOptions& options,
                                    Duration limit);

}  // namespace farfence::scale
