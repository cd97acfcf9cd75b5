#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <optional>

#include "base/mapping.h"
#include "host/replicas/copy.h"

namespace farfence::host {

// What Repair and ReadBack have yet to see to, of one map's extents.
class Agenda {
 public:
  Agenda();
  ~Agenda();

  void add_changed(Extent extent);
  // Those that somebody waits for come first.
  std::optional<Extent> take_changed();
  [[nodiscard]] bool has_changed() const { return !changed_.empty(); }

  void add_waiter(Extent extent, Waiter waiter) { notes(extent).waiters |= static_cast<uint8_t>(waiter); }
  [[nodiscard]] bool waited_for(Extent extent, Waiter waiter) const {
    return (notes(extent).waiters & static_cast<uint8_t>(waiter)) != 0;
  }
  void clear_waiters(Extent extent) { notes(extent).waiters = 0; }

  // The copy that a move is to replace, or zero. It is kept only if there is no other.
  [[nodiscard]] wire::CopyId leaving(Extent extent) const { return notes(extent).leaving; }
  void set_leaving(Extent extent, wire::CopyId id) { notes(extent).leaving = id; }

  void note_stray(Extent extent) { notes(extent).has_new_stray = true; }
  bool take_news_of_stray(Extent extent) { return std::exchange(notes(extent).has_new_stray, false); }

  void ask_for_read_back(Extent extent, wire::CopyId id);
  std::optional<CopyOfExtent> take_read_back();
  [[nodiscard]] bool wants_read_back() const { return !to_read_back_.empty(); }

  // For one that has been closed, and is among the changed.
  void forget(Extent extent) { notes(extent) = {.changed = true}; }

 private:
  struct Notes {
    wire::CopyId leaving;
    bool changed;
    bool has_new_stray;
    uint8_t waiters;
  };

  [[nodiscard]] Notes& notes(Extent extent) const { return notes_.as<Notes>()[extent]; }

  Mapping notes_ = Mapping::zeroed(sizeof(Notes) * kArenaExtents);
  std::deque<Extent> changed_;  // An entry is stale if its extent's flag is clear.
  absl::btree_set<CopyOfExtent> to_read_back_;
};

}  // namespace farfence::host
