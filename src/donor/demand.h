#pragma once

#include <map>
#include <mutex>
#include <set>

#include "wire/messages.h"

namespace farfence::donor {

// The extents that each host has in the whole fleet. When copies have been lost, this shows the room that
// hosts will need, even while they are paused.
//
// Only a host can count them, and its last word may be its last for long. So that counts only as far as this
// donor's own copies bear it out: it falls as they are freed, and lapses if there are none and the host is
// away. A host that is away repairs nothing. Safe for any thread.
class Demand {
 public:
  struct Extents {
    uint64_t committed = 0;
    uint64_t unsafe = 0;
    uint64_t thirds = 0;
    uint64_t hosts_to_repair = 0;  // They have not said that all is safe since a store was last lost.
  };

  // The host has so many `copies` here. Returns the other hosts' totals.
  Extents note(const CallerId& id, const wire::Heartbeat& beat, uint32_t copies, Instant now);
  void note_copies(const CallerId& id, uint32_t copies);
  void note_loss_of_store(Instant now);
  void tick(Instant now);
  void forget(const CallerId& id);

  [[nodiscard]] bool some_host_repairs() const;
  [[nodiscard]] wire::Holders largest_beside(const CallerId& id) const;

 private:
  struct Host {
    [[nodiscard]] uint64_t borne_out(uint64_t extents) const;
    [[nodiscard]] Extents counted() const;

    Extents told;
    wire::Holder largest;
    uint32_t copies_when_told = 0;
    uint32_t copies = 0;
    Instant heard;
    bool is_away = false;
  };

  // Keeps the totals right.
  void change(const CallerId& id, Host& host, const std::invocable auto& make_change);

  mutable std::mutex mutex_;
  std::map<CallerId, Host> hosts_;
  std::set<std::pair<uint64_t, CallerId>> by_largest_;
  Extents total_;
  Instant loss_known_at_{};  // To every host that runs.
};

}  // namespace farfence::donor
