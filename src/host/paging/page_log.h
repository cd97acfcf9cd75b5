#pragma once

#include <atomic>
#include <vector>

#include "base/geometry.h"
#include "base/handover.h"
#include "base/prefetch.h"
#include "host/paging/run_waits.h"

namespace farfence::host {

struct PageEvent {
  enum class Kind : uint8_t {
    missed,        // A thread needs a page from a donor.
    touched,       // A thread needs a page that was never written.
    missed_again,  // Another fault, on a page that is on its way.
    mapped,
    written,  // A clean page has become dirty.
  };

  Instant time{};
  Instant due{};  // Of a miss: when to ask for it, or to ask again.
  RoughDuration
      unread{};  // How long a spinning thread's miss, or a mapped page's reply, waited for a worker.
  RoughDuration earlier{};  // All that a miss waited before `time`, or that reply's time on the link.
  Page page = 0;
  DonorIndex donor = 0;
  Kind kind{};
  bool write : 1 = false;
  bool asked : 1 = false;    // Of a miss: a request has gone to `donor`.
  bool studied : 1 = false;  // Of a miss: the policy knows of it already.
  bool stored : 1 = false;   // Of a mapped page: it came from a donor.
  bool awaited : 1 = false;  // Of a mapped page: a thread waited for it.
};

// What workers have done without the partition's lock, in order. Any thread adds, and the lock's holder
// reads. It feeds the policy, the hedges and the statistics. No page's contents rest on it.
class PageLog {
 public:
  void add(const PageEvent& event) {
    uint32_t number = added_.load(std::memory_order_relaxed);
    do {
      if (static_cast<int32_t>(number - read_.load(std::memory_order_acquire)) >= kSlots)
        return overflow_.put({&event, 1});
    } while (!added_.compare_exchange_weak(number, number + 1));
    Slot& slot = slots_[number % kSlots];
    slot.event = event;
    slot.end.store(number + 1, std::memory_order_release);
  }

  // Starts to bring what `add` needs into the CPU's cache.
  void anticipate() const { prefetch_for_write(&added_); }

  // Returns false if it stopped at an event that is still being written.
  // `anticipate` is told of each page a little before its event is read.
  template <typename Anticipate, typename Reader>
  bool read(Anticipate anticipate, Reader reader) {
    constexpr uint32_t kLookAhead = 8;
    const uint32_t end = added_;
    uint32_t number = read_.load(std::memory_order_relaxed);
    for (; number != end && is_whole(number); ++number) {
      if (is_whole(number + kLookAhead)) anticipate(slots_[(number + kLookAhead) % kSlots].event.page);
      reader(slots_[number % kSlots].event);
    }
    read_.store(number, std::memory_order_release);
    for (const PageEvent& event : overflow_.take()) reader(event);
    return number == end;
  }

 private:
  static constexpr int32_t kSlots = 2048;

  struct Slot {
    PageEvent event;
    std::atomic<uint32_t> end = 0;  // One past the event's number, once it is whole.
  };

  [[nodiscard]] bool is_whole(uint32_t number) const {
    return slots_[number % kSlots].end.load(std::memory_order_acquire) == number + 1;
  }

  std::vector<Slot> slots_{kSlots};
  Handover<PageEvent> overflow_;  // These may be read out of order.
  alignas(64) std::atomic<uint32_t> added_ = 0;
  std::atomic<uint32_t> read_ = 0;
};

}  // namespace farfence::host
