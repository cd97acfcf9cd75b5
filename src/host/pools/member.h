#pragma once

#include <climits>

#include "host/paging/lane.h"
#include "host/pools/stripes.h"
#include "host/pools/turn_queue.h"
#include "host/pools/visitors.h"

namespace farfence::host {

// One process, as one pool sees it. Several workers may visit it at once.
class PoolMember : public TurnQueue::Place {
 public:
  using Place::Place;
  PoolMember(const PoolMember&) = delete;

  // A thread polls hint_mark, so the process need not fault to be served.
  [[nodiscard]] bool watched() const { return watched_; }

 private:
  friend class Pool;
  friend class WatchList;

  // These two may block for as long as the process likes. The `signalled` descriptors have become
  // readable.
  virtual void take_turn(Lane& lane, Stripes signalled, Instant now) = 0;
  virtual void take_reply(Lane& lane, Instant now) = 0;

  // The rest never block.
  // Copies a reply into the lane, for take_reply.
  virtual void open_reply(Bytes reply, Lane& lane) = 0;
  // For a reply that comes while no worker may visit.
  virtual void keep_reply(Bytes reply) = 0;
  virtual void count_visit(Duration /*time*/, Instant /*now*/) {}
  [[nodiscard]] virtual bool takes_hints() const { return true; }
  // Changes whenever the process posts a hint.
  [[nodiscard]] virtual uint64_t hint_mark() const { return 0; }

  // Under the pool's lock.
  uint32_t number_ = 0;
  unsigned most_visitors_ = UINT_MAX;
  unsigned blocked_visitors_ = 0;  // While there is one, nobody else enters.
  bool turn_owed_ = false;         // One was due while nobody could enter.
  bool known_ = false;             // To some worker.
  Stripes signalled_ = 0;
  std::atomic<bool> watched_ = false;

  alignas(64) std::atomic<uint64_t> seen_mark_ = 0;
  std::atomic<Instant> watched_timer_ = kNever;  // It may be early.
  alignas(64) Visitors visitors_;
  std::atomic<Instant> visited_at_{};
  std::array<std::byte, 48> padding_ [[maybe_unused]]{};  // Pollers read what a subclass adds.
};

}  // namespace farfence::host
