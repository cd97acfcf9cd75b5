// A donor's answers to the Rescuers of the others: what room it has, and which offered pages it takes.
// Safe for any thread.
#pragma once

#include <map>
#include <mutex>

#include "donor/host_progress.h"
#include "donor/syncer.h"
#include "donor/wants.h"

namespace farfence::donor {

// In extents. Negative if hosts' repairs have begun to use what is kept for them.
int64_t room_for_rescues(const Store& store);

class Taker {
 public:
  Taker(const Name& failure_domain, Store& store, const HostProgress& progress, Syncer& syncer)
      : failure_domain_(failure_domain), store_(store), progress_(progress), syncer_(syncer) {}

  [[nodiscard]] wire::Surveyed describe(const wire::Absentee& host, Instant now) const;
  // Starts to pull, from `source`, those of the offered pages that it lacks and has a place for.
  wire::OfferAnswer take(const wire::Absentee& host, const wire::Offer& offer, Address source, Instant now);

  // By all but that host. Rescues also need what they must leave free.
  [[nodiscard]] wire::Wanted wanted(Instant now, std::optional<CallerId> except = {}) const;
  // Or would, if so much more were taken.
  [[nodiscard]] bool second_lacks_room(Instant now, int64_t taken = 0) const;

  Wants hosts_wants;
  Wants rescuers_wants;

 private:
  [[nodiscard]] bool has_room_for(const wire::Offer& offer, Instant now) const;
  // False if it has to wait for the rescue of a clone, which it is to share.
  bool add_rescue(const wire::Absentee& host, const wire::Offer& offer);

  const Name failure_domain_;
  Store& store_;
  const HostProgress& progress_;
  Syncer& syncer_;
  std::mutex mutex_;
  std::map<std::pair<CallerId, uint64_t>, uint64_t> first_tickets_;  // Of read-only copies, by their digest.
};

}  // namespace farfence::donor
