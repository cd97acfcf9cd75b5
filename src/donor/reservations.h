#pragma once

#include <map>
#include <mutex>

#include "donor/store/store.h"

namespace farfence::donor {

// The room that each host last said it had reserved in the whole fleet. The store keeps it through a restart.
// Safe for any thread.
class Reservations {
 public:
  explicit Reservations(Store& store) : store_(store) {
    for (const OwnerSummary& owner : store.owners()) total_ += hosts_[owner.id].reserved = owner.reserved;
  }

  // A host numbers its requests in order, so one that was held up changes nothing.
  void note(const CallerId& id, uint64_t request, const wire::Reserved& reserved) {
    std::unique_lock lock(mutex_);
    Host& host = hosts_[id];
    if (request < host.request) return;
    host.request = request;
    const bool grows = reserved.copies() > host.reserved.copies();
    replace(id, host, reserved);
    lock.unlock();
    if (grows) const std::lock_guard grant_under_way(granting_);
  }

  void forget(const CallerId& id) {
    const std::lock_guard lock(mutex_);
    if (const auto known = hosts_.extract(id)) replace(id, known.mapped(), {});
  }

  struct Shares {
    wire::Reserved own;
    wire::Reserved others;
  };
  [[nodiscard]] Shares of(const CallerId& id) const {
    const std::lock_guard lock(mutex_);
    Shares shares{.others = total_};
    if (const auto known = hosts_.find(id); known != hosts_.end())
      shares.others -= shares.own = known->second.reserved;
    return shares;
  }

  // Calls `carry_out` with the ceiling lowered by what others have reserved that its host had not heard of. A
  // heartbeat that reserves more waits for it, so that the answer counts every copy that did not make way for
  // it.
  void grant(const CallerId& id, wire::Grant grant, const std::invocable<wire::Grant> auto& carry_out) {
    const std::lock_guard granting(granting_);
    const uint64_t reserved = of(id).others.for_each_of_two();
    const uint64_t capacity = std::max(store_.capacity_extents(), 1U);
    const uint64_t unheard = std::min(capacity, reserved - std::min(reserved, grant.reserved_heard));
    const auto part = static_cast<uint32_t>((unheard * wire::kFullCeiling + capacity - 1) / capacity);
    grant.ceiling_millionths -= std::min(part, grant.ceiling_millionths);
    carry_out(grant);
  }

 private:
  struct Host {
    uint64_t request = 0;
    wire::Reserved reserved;
  };

  void replace(const CallerId& id, Host& host, const wire::Reserved& reserved) {
    if (reserved == host.reserved) return;
    total_ -= std::exchange(host.reserved, reserved);
    total_ += reserved;
    store_.revise_owner(id, [&](std::optional<OwnerSummary> known) -> Store::Revision {
      if (!known) return tl::unexpected(wire::Status::not_joined);
      known->reserved = reserved;
      return *known;
    });
  }

  Store& store_;
  std::mutex granting_;
  mutable std::mutex mutex_;
  std::map<CallerId, Host> hosts_;
  wire::Reserved total_;
};

}  // namespace farfence::donor
