// Hosts' histories outlast the donor's process, as their pages do. See net/history.h.
#include "donor/store/store.h"

namespace farfence::donor {

void Store::keep_step(const CallerId& owner, const layout::LastStep& step) {
  const std::shared_lock lock(catalog_mutex_);
  const std::lock_guard only_stepper(stepping_);
  catalog_.put_step(owner, step);
}

layout::LastStep Store::last_step(const CallerId& owner, uint64_t history) const {
  const std::shared_lock lock(catalog_mutex_);
  const std::lock_guard no_stepper(stepping_);
  if (const auto* known = catalog_.find(owner)) {
    for (const layout::LastStep& step : known->record.steps()) {
      if (step.history == history) return step;
    }
  }
  return {};
}

}  // namespace farfence::donor
