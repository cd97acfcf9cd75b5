#pragma once

#include "bench/floors/crowd.h"
#include "bench/scenarios/full_host.h"

namespace farfence::bench {

struct Floor {
  Duration p50{}, p67{}, p99{};
};
using Floors = std::map<Wait, Floor>;

// The phases' figures beside their targets, and a summary. A target is left out if what it is compared with
// was not measured.
Results judge_full_host(const Setup& setup, const FullHost& host, const Floors& floors,
                        const std::vector<Trial>& trials);

}  // namespace farfence::bench
