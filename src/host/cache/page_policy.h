#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::host {

enum class Arrival : uint8_t {
  demanded,  // Read from a donor for a thread that waits.
  fresh,     // Zero-filled, inherited, or found resident after a restart.
  ahead,     // Read from a donor by read-ahead.
};

// Why a page that a thread needs is not mapped.
enum class Absence : uint8_t {
  remote,    // It is on the donors.
  fresh,     // It was never written, so it and any read-ahead of it are filled with zeros.
  arriving,  // It is already on its way.
};

struct ReadAhead {
  std::vector<PageRange> ranges;  // Nearest first. The pager skips what is resident or not committed.
  // If the fault is a scan's: a page that has been asked for, now or before, and that it may as well wait
  // for.
  std::optional<Page> batch_end;
  bool for_write = false;    // The stream rewrites its pages, so spare it their second fault.
  bool stored_only = false;  // Pages that were never written are more likely gaps than zeros to be read.
  bool patient = false;      // These are a scan's, and worth waiting for frames.

  void clear() {
    ranges.clear();
    *this = {.ranges = std::move(ranges)};
  }
};

// Pages that were read from donors ahead of need. Their sum is counted, and its division is estimated.
struct ReadAheadTotals {
  uint64_t used = 0;
  uint64_t wasted = 0;
};

// Whether the donors hold a page, as opposed to its being zeros.
using IsStored = std::function<bool(Page)>;
// False if they hold none of an extent.
using HasStored = std::function<bool(Extent)>;

// Which of one partition's pages come early and which leave next. Called under the partition's lock, on the
// fault path. It knows exactly the pages that were admitted and have not since been chosen or forgotten.
class PagePolicy {
 public:
  virtual ~PagePolicy() = default;

  // It is called only from on_absent. Until there is one, every page counts as stored.
  virtual void set_stored_test(IsStored test) = 0;
  // The page is about to be named in a call, so what is known of it may be brought into the CPU's cache.
  virtual void anticipate(Page page) const = 0;
  // A thread needs a page. Comes before that page's admit. Fills `ahead`, which comes in empty.
  virtual void on_absent(Page page, Absence absence, bool write, Instant now, ReadAhead& ahead) = 0;
  // Frames to keep free for the next read-ahead, on top of eviction_slack.
  [[nodiscard]] virtual uint64_t headroom() const = 0;
  [[nodiscard]] virtual ReadAheadTotals read_ahead_totals() const = 0;
  // Adds up to `most` pages to fetch into frames that the process has gained. False once none are left.
  virtual bool choose_to_warm(uint64_t most, const HasStored& has_stored, ReadAhead& ahead) = 0;
  // A thread writes to a clean page.
  virtual void on_first_write(Page page) = 0;

  virtual void admit(Page page, Arrival arrival) = 0;
  // Takes the next page to evict out of the queue.
  virtual std::optional<Page> choose_victim() = 0;
  // A guess at a page that will be chosen soon, for the CPU's cache.
  [[nodiscard]] virtual Page likely_victim() const { return 0; }
  // As choose_victim, for a page that should leave now although frames are free, so that its next use can be
  // timed. Due in small batches, after a wake. Cheap when none is due.
  virtual std::optional<Page> choose_probe(Instant now) = 0;
  // A chosen page could not leave. It comes up again only after the others.
  virtual void keep(Page page) = 0;
  // A chosen page only had to wait for a moment. That is no sign of reuse, so a scan's page stays a scan's.
  virtual void put_back(Page page) = 0;
  // The program discarded an admitted page.
  virtual void forget(Page page) = 0;
};

}  // namespace farfence::host
