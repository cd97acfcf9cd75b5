#pragma once

#include <atomic>

#include "base/time.h"

namespace farfence {

// Of the times that several threads give, the earliest stays.
inline void bring_forward(std::atomic<Instant>& time, Instant to) {
  for (Instant was = time; to < was && !time.compare_exchange_weak(was, to);) continue;
}

}  // namespace farfence
