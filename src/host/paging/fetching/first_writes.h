#pragma once

#include <absl/container/inlined_vector.h>

#include "host/paging/plain_context.h"

namespace farfence::host {

// Lifts the protection of clean pages outside the partition's lock, since each call flushes the TLB of every
// CPU that runs the process. One turn of one thread claims pages, calls `lift`, and finishes. The first
// step and the last need the gate or the lock.
//
// A late call must not unprotect a page's next, clean, life. So a page that is `unprotecting` is not evicted,
// and a discard, a flush or a fork waits for it. If the process drops it meanwhile, it stays `installing` to
// the end. Repair counts it as clean, as the next daemon would if the call were never made.
class FirstWrites {
 public:
  explicit FirstWrites(PlainContext& context) : context_(context) {}

  [[nodiscard]] bool empty() const { return lifts_.empty(); }
  // For a write to a clean page. With `look_ahead`, a thread that writes in order gets the next few pages
  // too.
  // False if the page is clean no more.
  [[nodiscard]] bool claim(const Fault& fault, bool look_ahead, PageState from = PageState::clean);
  void lift();
  void finish();
  // For the pages that have not become dirty.
  void wake_the_rest();

  // All three steps under the lock, for a page that is stuck or a process that is about to fork. If it fails,
  // the thread sleeps on.
  [[nodiscard]] static bool lift_at_once(PlainContext& context, const Fault& fault, PageState from);

 private:
  struct Lift {
    PageRange pages;
    bool stuck = false;
    bool done = false;
  };

  [[nodiscard]] PageRange run_from(Page first) const;
  // Returns whether the page is now dirty.
  bool enter(Page page, const Lift& lift);

  PlainContext& context_;
  absl::InlinedVector<Lift, 8> lifts_;
  std::vector<Page> rest_;
};

}  // namespace farfence::host
