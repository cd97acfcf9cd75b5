#pragma once

#include <deque>

#include "host/paging/evicting/eviction.h"
#include "host/paging/fetching/loader.h"

namespace farfence::host {

// Finds frames for the pages that the policy wants early, and hands them to the loader.
//
// A batch-class scan sleeps on its marker until the batch before it is in, rather than catch up with every
// message and be woken by the next. Its batches wait here for frames, so a scan that rewrites goes at the
// pace of its write-backs. Any other read-ahead that finds no frame is dropped.
class Prefetch {
 public:
  Prefetch(Context& context, Loader& loader, Eviction& eviction)
      : context_(context), loader_(loader), eviction_(eviction) {
    context.policy.set_stored_test([&table = context.table](Page page) { return table.version(page) != 0; });
  }

  // Whether the fault that led to `ahead` is for start_batch.
  [[nodiscard]] bool is_batch(const ReadAhead& ahead) const {
    return ahead.batch_end && !context_.run.latency_class && !context_.frozen();
  }
  // Takes a frame for the marker.
  void start_batch(const Fault& marker, const ReadAhead& ahead, Instant now);
  void start(const ReadAhead& ahead);
  // Call it when frames may have come free.
  void resume();

  // Whether anything was queued since the last call.
  bool take_queued() { return std::exchange(queued_, false); }

 private:
  struct Wish {
    Page page = 0;
    bool write = false;
    bool stored_only = false;
    bool marker = false;  // It has its frame.
  };

  void enlist(const ReadAhead& ahead);
  void ask_for_frames(uint64_t pages);
  // False if it needs a frame and finds none.
  bool grant(Wish wish, bool may_dirty, uint64_t& free_frames);
  void grant_waiting();
  void warm();

  Context& context_;
  Loader& loader_;
  Eviction& eviction_;
  std::deque<Wish> waiting_;
  bool queued_ = false;
};

}  // namespace farfence::host
