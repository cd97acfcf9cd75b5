#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "base/time.h"
#include "host/paging/run_terms.h"

namespace farfence::host {

// Whose turn is next. Of the processes that are due, it is the one whose run has had the least of the pool's
// time, so a run gains nothing by having many processes. The latency class has a head start, and its time
// counts for less; it cannot starve the rest, who may owe it frames.
class TurnQueue {
  struct Share {
    Duration used{};
    unsigned processes = 0;
  };

 public:
  // One process's place.
  class Place {
   public:
    explicit Place(const RunTerms& run) : run_(run) {}
    [[nodiscard]] bool latency_class() const { return run_.latency_class.load(std::memory_order_relaxed); }

   private:
    friend TurnQueue;

    const RunTerms& run_;
    Share* share_ = nullptr;
    Instant timer_ = kNever;
    bool ready_ = false;
  };

  void add(Place& place);
  void remove(Place& place);

  void make_ready(Place& place);
  // Replaces the place's timer. It stays ready if it is.
  void set_timer(Place& place, Instant due);
  // It is neither ready nor timed afterwards.
  void withdraw(Place& place);

  [[nodiscard]] Instant next_due() const;
  // Withdraws the place whose turn it is, if any is due.
  Place* take_next(Instant now);
  static void charge(Place& place, Duration time);

 private:
  absl::node_hash_map<const RunTerms*, Share> shares_;
  std::vector<Place*> ready_;  // In order of arrival.
  absl::btree_multimap<Instant, Place*> timers_;
  Duration level_{};  // What the run last served had used. A run that was idle starts from here.
};

}  // namespace farfence::host
