// What an order asks for. The daemon may be rewriting one that no thread has claimed.
#pragma once

#include <span>

#include "channel/channel.h"

namespace farfence::client {

inline std::span<const channel::Step> steps_of(const channel::Order& order) {
  return std::span(order.steps).first(std::min(order.step_count, channel::kOrderSteps));
}

inline size_t count_steps(channel::Action action, const channel::Order& order) {
  return std::ranges::count(steps_of(order), action, &channel::Step::action);
}

// Its pages, or zero if any step has another action.
inline size_t pages_if_only(channel::Action action, const channel::Order& order) {
  size_t pages = 0;
  for (const channel::Step& step : steps_of(order)) {
    if (step.action != action) return 0;
    pages += step.pages.count;
  }
  return pages;
}

}  // namespace farfence::client
