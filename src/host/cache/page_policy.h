#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::host {

enum class Arrival : uint8_t {
  demanded,  // Read from a donor for a thread that waits.
  fresh,     // Zero-filled, inherited, or found resident after a restart.
  ahead,     // Asked for by read-ahead.
};

struct ReadAhead {
  std::vector<PageRange> ranges;  // Nearest first. The pager skips what is resident or not committed.
  bool for_write = false;         // The stream rewrites its pages, so spare it their second fault.
};

// Which of one partition's pages come early and which leave next. Called under the partition's lock, on the
// fault path. It knows exactly the pages that were admitted and have not since been chosen or forgotten.
class PagePolicy {
 public:
  virtual ~PagePolicy() = default;

  // A thread needs a page that is absent, or on its way. Fills `ahead`, which comes in empty.
  virtual void on_absent(Page page, bool write, Instant now, ReadAhead& ahead) = 0;
  // A thread writes to a clean page.
  virtual void on_first_write(Page page) = 0;

  virtual void admit(Page page, Arrival arrival) = 0;
  // Takes the next page to evict out of the queue.
  virtual std::optional<Page> choose_victim() = 0;
  // A chosen page could not leave. It comes up again only after the others.
  virtual void keep(Page page) = 0;
  // The program discarded an admitted page.
  virtual void forget(Page page) = 0;
};

}  // namespace farfence::host
