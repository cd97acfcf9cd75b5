#include "donor/demand.h"

namespace farfence::donor {
namespace {

void add(Demand::Extents& total, const Demand::Extents& part, int sign) {
  total.committed += sign * part.committed;
  total.unsafe += sign * part.unsafe;
  total.thirds += sign * part.thirds;
  total.hosts_to_repair += sign * part.hosts_to_repair;
}

}  // namespace

uint64_t Demand::Host::borne_out(uint64_t extents) const {
  if (copies < copies_when_told) return extents * copies / copies_when_told;
  return is_away && copies == 0 ? 0 : extents;
}

Demand::Extents Demand::Host::counted() const {
  const uint64_t committed = borne_out(told.committed);
  return {committed, is_away ? 0 : told.unsafe, borne_out(told.thirds),
          committed == 0 ? 0 : told.hosts_to_repair};
}

void Demand::change(const CallerId& id, Host& host, const std::invocable auto& make_change) {
  add(total_, host.counted(), -1);
  by_largest_.erase({host.borne_out(host.largest.extents), id});
  make_change();
  add(total_, host.counted(), +1);
  if (const uint64_t extents = host.borne_out(host.largest.extents)) by_largest_.emplace(extents, id);
}

Demand::Extents Demand::note(const CallerId& id, const wire::Heartbeat& beat, uint32_t copies, Instant now) {
  const std::lock_guard lock(mutex_);
  Host& host = hosts_[id];
  if (beat.extents != wire::kNotCounted) {
    const bool has_repaired = beat.unsafe_extents == 0 && now >= loss_known_at_;
    change(id, host, [&] {
      host = {.told = {beat.extents, beat.unsafe_extents, beat.thirds,
                       has_repaired ? 0 : host.told.hosts_to_repair},
              .largest = beat.largest,
              .copies_when_told = copies,
              .copies = copies,
              .heard = now};
    });
  }
  Extents others = total_;
  add(others, host.counted(), -1);
  return others;
}

void Demand::note_copies(const CallerId& id, uint32_t copies) {
  const std::lock_guard lock(mutex_);
  if (const auto host = hosts_.find(id); host != hosts_.end())
    change(id, host->second, [&] { host->second.copies = copies; });
}

void Demand::note_loss_of_store(Instant now) {
  const std::lock_guard lock(mutex_);
  loss_known_at_ = now + wire::kDonorDownAfter;
  for (auto& entry : hosts_)
    change(entry.first, entry.second, [&] { entry.second.told.hosts_to_repair = 1; });
}

void Demand::tick(Instant now) {
  const std::lock_guard lock(mutex_);
  for (auto& entry : hosts_) {
    Host& host = entry.second;
    if (!host.is_away && now - host.heard >= wire::kHostAwayAfter)
      change(entry.first, host, [&] { host.is_away = true; });
  }
}

void Demand::forget(const CallerId& id) {
  const std::lock_guard lock(mutex_);
  if (const auto known = hosts_.extract(id)) change(id, known.mapped(), [&] { known.mapped() = {}; });
}

bool Demand::some_host_repairs() const {
  const std::lock_guard lock(mutex_);
  return total_.unsafe != 0;
}

wire::Holders Demand::largest_beside(const CallerId& id) const {
  const std::lock_guard lock(mutex_);
  wire::Holders largest{};
  size_t count = 0;
  for (auto next = by_largest_.rbegin(); next != by_largest_.rend() && count < largest.size(); ++next) {
    if (next->second == id) continue;
    largest[count] = hosts_.at(next->second).largest;
    largest[count++].extents = next->first;
  }
  return largest;
}

}  // namespace farfence::donor
