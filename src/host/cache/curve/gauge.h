#pragma once

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "host/cache/curve/miss_curve.h"

namespace farfence::host {

enum class Behaviour : uint8_t { reusing, filling, scanning, idle };

// Measures one process: whether it scans, and what it would miss at other sizes.
//
// It sees no hits. Above the process's size it learns from how soon victims come back. Below, it has a few
// resident pages evicted at random, as probes, and learns from how soon those come back.
class Gauge {
 public:
  static constexpr uint64_t kVictimsWatchedPerPass = 512;
  // Once so many of a trial's pages have come back out of order, the rest are fetched unasked.
  static constexpr uint64_t kMissesPerTrial = 24;

  Gauge(uint64_t seed, Instant now) : dice_(seed), born_(now), last_return_(now), last_read_(now) {}

  // ---- By the partition, under its lock. Only the sampled events take the gauge's own lock.

  void count_miss() { add(misses_, 1); }
  void count_streamed(uint64_t pages, bool fresh) { add(fresh ? filled_ : scanned_, pages); }
  void count_freed() { add(freed_, 1); }
  void set_sizes(uint64_t reusable, uint64_t spent);
  void set_written(uint64_t pages) { written_.store(pages, std::memory_order_relaxed); }
  void note_need(uint64_t frames) {
    if (frames > need_.load(std::memory_order_relaxed)) need_.store(frames, std::memory_order_relaxed);
  }
  [[nodiscard]] bool values_spent_pages() const { return values_spent_.load(std::memory_order_relaxed); }
  bool take_probe() { return take(probes_due_); }
  // A trial evicts one run of spent pages. If they come back in order, the process is a scan that fits.
  bool take_trial_page() { return take(trial_pages_due_); }

  void watch_victim(Page page);
  void watch_probe(Page page, Instant now);
  void on_return(Page page, Instant now);
  void stop_watching(Page page, Instant now);

  // ---- By the controller.

  // How many frames count as used, without evidence, for each purpose.
  struct Trust {
    uint64_t buffers = 0;  // Memory that it soon frees.
    uint64_t filled = 0;   // New memory, and read-ahead.
    uint64_t scanned = 0;
    uint64_t peak = 0;  // What it had a few seconds ago.
  };
  // Misses a second by resident pages.
  struct Reading {
    Curve presumed;   // A page is taken to be used until probes show otherwise.
    Curve witnessed;  // It is not, and pages that a scan fetches count at every size.
  };

  // All that the program's own threads have used so far, or zero if that is not known.
  [[nodiscard]] bool wants_processor_time(Instant now) const { return now >= next_timing_; }
  void note_processor_time(Duration total, Instant now);
  // For any thread. The next reading includes their time, and the one after it may.
  void note_assistants() { spoilt_readings_.store(2, std::memory_order_relaxed); }
  // Cheap enough for every tick.
  void classify(Instant now, const Trust& trust);
  // True if it has made probes due. A process whose frames nobody else wants gets few, or none.
  bool schedule_probes(Duration elapsed, bool frames_contested);
  // Evidence fades over about `memory`.
  Reading read(Instant now, Duration memory);

  [[nodiscard]] Behaviour behaviour() const { return behaviour_; }
  // Hardly any probe comes back, but so few are out that it may still use all its pages.
  [[nodiscard]] bool is_too_quiet_to_measure() const { return is_too_quiet_; }
  // It has long used no processor time, and has not faulted since.
  [[nodiscard]] bool is_asleep() const { return is_asleep_; }
  // The resident pages that may be used again, as opposed to those that a scan has left behind.
  [[nodiscard]] uint64_t valued_pages() const { return valued_pages_; }
  // What it has lately needed beyond its pages: for read-ahead, and for memory that it soon freed.
  [[nodiscard]] uint64_t passing_frames() const { return passing_frames_; }
  // The frames that count as used, for any purpose.
  [[nodiscard]] uint64_t claimed_frames() const {
    return std::max(valued_pages_ + passing_frames_, peak_pages_);
  }
  // All that hold something, resident or not.
  [[nodiscard]] uint64_t written_pages() const { return written_; }
  [[nodiscard]] double miss_rate() const { return miss_rate_; }

 private:
  using Counter = std::atomic<uint64_t>;
  struct Traffic {
    uint64_t misses = 0;
    uint64_t scanned = 0;
    uint64_t filled = 0;
    bool operator==(const Traffic&) const = default;
  };

  static void add(Counter& counter, uint64_t count) {
    counter.store(counter.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }
  static bool take(Counter& due) { return due.load(std::memory_order_relaxed) > 0 && due-- > 0; }
  [[nodiscard]] double victim_clock() const { return static_cast<double>(misses_) / Evidence::kMisses; }
  [[nodiscard]] double probe_clock(Instant now) const { return to_seconds(now - born_) / Evidence::kSeconds; }

  Counter misses_;  // That no scan's read-ahead could have saved, and that no probe caused.
  Counter scanned_;
  Counter filled_;
  Counter freed_;
  Counter written_;
  Counter reusable_;
  Counter spent_;
  Counter need_;  // The most since the last tick.
  Counter probes_due_;
  Counter trial_pages_due_;
  std::atomic<bool> values_spent_;

  std::mutex mutex_;
  Dice dice_;
  const Instant born_;
  ReturnTimes victims_;
  ReturnTimes probes_;
  Instant last_return_;
  uint64_t probes_unanswered_ = 0;
  uint64_t lack_of_answers_ = 0;  // Rises with each probe, and falls faster with each timely return.
  double probes_out_ = 0;         // Since that was last zero.
  // How many of those one random touch a second would have found, since the last return.
  double exposure_ = 0;

  // The controller's own.
  Traffic total_;
  Traffic recent_;
  uint64_t total_freed_ = 0;
  uint64_t refillable_ = 0;  // Freed pages, whose place new ones may take without its `filling`.
  Instant freeing_until_;
  Instant filling_until_;
  Instant last_traffic_;
  Duration processor_time_{};
  Instant next_timing_;
  Instant last_ran_;
  std::atomic<int> spoilt_readings_ = 0;
  bool is_too_quiet_ = false;
  bool is_asleep_ = false;
  Behaviour behaviour_ = Behaviour::reusing;
  uint64_t valued_spent_ = 0;
  uint64_t valued_pages_ = 0;
  uint64_t passing_frames_ = 0;
  uint64_t most_passing_ = 0;  // Lately, trusted or not.
  Instant passing_until_;
  uint64_t peak_pages_ = 0;
  Instant peak_until_;
  Instant last_read_;
  Traffic at_last_read_;
  double pages_at_last_read_ = 1;
  double miss_rate_ = 0;
  double touch_rate_ = 0;  // A lower bound.
  double probe_credit_ = 0;
  bool is_trusted_ = false;  // It gets no trial: only probes may show that its pages are not used.
  bool ever_contested_ = false;
  Instant last_trial_ = Instant::min();
};

}  // namespace farfence::host
