#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/time.h"
#include "channel/channel.h"

namespace farfence::host {

class Userfault;

// The daemon's side of channel::Keepers: which thread each keeper follows, and the wake-ups left to them.
// Nothing here is needed for a right answer, and a wake-up that a keeper took is repeated in any case.
class Keepers {
 public:
  Keepers(channel::Channel& channel, const std::atomic<int>& pid) : channel_(channel), pid_(pid) {}
  ~Keepers();

  // Any lane.
  void on_fault(int tid, Page page);
  // The keeper of the thread that waits for the page, if it is awake.
  channel::Keeper* keeper_for(Page page);
  // Whether it took the wake-up.
  bool hand_over(channel::Keeper& keeper, Page page);

  // The demand thread. Keepers work only while it polls, and so while the host has cores to spare. Returns
  // when to call again.
  Instant tend(Userfault& arena, bool polling, Instant now);

 private:
  struct Seat {
    alignas(64) std::atomic<int> follows;
    std::atomic<uint32_t> awaited;  // A page plus one, as is the next.
    std::atomic<uint32_t> handed;
    std::atomic<Instant> handed_at;
    std::atomic<bool> faulted;
    Instant faulted_at{};
    Instant placed_at{};
    Instant place_by = kNever;
    int cpu = -1;
  };

  Seat* seat_of(int tid);
  void seat(int tid, Instant now);
  void place(size_t index, Instant now);
  [[nodiscard]] bool is_own_thread(int tid) const;
  [[nodiscard]] std::optional<int> last_cpu_of(int tid) const;

  channel::Channel& channel_;
  const std::atomic<int>& pid_;
  std::array<Seat, channel::kMostKeepers> seats_{};
  std::atomic<bool> polling_ = false;
  std::atomic<int> unseated_ = 0;  // A thread that faulted, and has no keeper.
  unsigned unseated_faults_ = 0;
  Instant counting_since_{};
  Instant faulted_at_{};
};

}  // namespace farfence::host
