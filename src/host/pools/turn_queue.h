#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "base/time.h"
#include "host/paging/run_terms.h"

namespace farfence::host {

// Whose turn is next. Of the processes that are due, it is the one whose run has had the least of the pool's
// time, so a run gains nothing by having many processes. One that was idle has a head start.
class TurnQueue {
  struct Share {
    std::atomic<Duration::rep> used = 0;
    unsigned processes = 0;
  };

 public:
  // One process's place.
  class Place {
   public:
    explicit Place(const RunTerms& run) : run_(run) {}
    virtual ~Place() = default;
    // When the next turn is wanted, if nothing else happens.
    [[nodiscard]] virtual Instant due() const = 0;
    // For any thread. A timer that is too early needs nothing, since it is put off when it comes.
    [[nodiscard]] bool timer_is_late() const { return due() < timer_.load(); }

   private:
    friend TurnQueue;

    const RunTerms& run_;
    Share* share_ = nullptr;
    std::atomic<Instant> timer_ = kNever;
    bool ready_ = false;
  };

  void add(Place& place);
  void remove(Place& place);

  void make_ready(Place& place);
  void update_timer(Place& place);
  // Puts off the timers that are too early, until next_due is exact.
  void update_first_timer();

  [[nodiscard]] Instant next_due() const;
  // Withdraws the place whose turn it is, if any is due.
  Place* take_next(Instant now);
  // For any thread.
  static void charge(Place& place, Duration time) { place.share_->used += time.count(); }

 private:
  void set_timer(Place& place, Instant due);

  absl::node_hash_map<const RunTerms*, Share> shares_;
  std::vector<Place*> ready_;  // In order of arrival.
  absl::btree_multimap<Instant, Place*> timers_;
  Duration::rep level_ = 0;  // What the run last served had used. A run that was idle starts from here.
};

}  // namespace farfence::host
