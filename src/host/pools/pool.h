#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/pools/load.h"
#include "host/pools/roster.h"
#include "host/pools/watch_list.h"

namespace farfence::host {

// A few threads that do one job for every process: docs/architecture.md, "The pools". Safe for any thread.
//
// A worker *visits* a process, to take a reply or a turn. A visit can block for as long as that process
// likes. So a worker that has not been seen for a while is *held up*: another takes its duty, the others read
// its socket, and if it is blocked nobody else visits that process until it is back. It keeps its lane, and
// its claim on the pages that it was mapping.
//
// The lock is taken only when work has to wait. A worker that finds a reply, or one process with faults and
// no queue, goes straight in.
class Pool {
 public:
  struct Staffing {
    unsigned most = 1;  // On duty.
    double margin = 0;  // For Load::threads_needed.
  };

  struct Settings {
    Staffing staffing;
    Staffing beside_services = staffing;
    Staffing behind_services = beside_services;  // While their reads pass its traffic on the network.
    Duration memory{};                           // Of the load.
    Duration patience{};                         // With a worker that is not seen.
    Duration linger{};                           // How long a worker on duty stays awake after its last work.
    double polls_from = INFINITY;  // With this many visits a second, it stays awake all the time.
    bool keeps_a_poller = false;   // One does so with no core to spare, unless the machine is overloaded.
  };

  struct Signal {
    uint32_t number = 0;  // The member's.
    Stripes stripes = 0;
  };
  using Signals = absl::InlinedVector<Signal, 16>;

  // What a pool needs of the system. No call blocks.
  class System {
   public:
    virtual ~System() = default;
    virtual Instant now() = 0;
    // The members whose descriptors have become readable since the last call.
    virtual Signals take_signals() = 0;
    // Somebody should call needs_worker soon.
    virtual void on_short_handed() = 0;
  };

  // What a worker does when it has found no work. Asleep, it also wakes for its socket and for a ring.
  struct Rest {
    bool sleep = false;
    bool retire = false;  // It is no longer needed, and must not call again unless it is added again.
    bool listen = false;  // Whether it wakes for the processes' descriptors too.
    Instant until = kNever;
  };

  // It is beside services while any of those pools has work.
  Pool(const Settings& settings, System& system, std::vector<const Pool*> of_services = {})
      : settings_(settings), system_(system), of_services_(std::move(of_services)) {}

  // The worker's own thread calls these two. A step makes one visit, and is false if there was none to make.
  bool step(Worker& worker);
  Rest rest(Worker& worker, bool may_spin, bool is_overloaded = false);

  // Relieves the workers that are held up. Those on duty do so too, but they may all be held up.
  void supervise(Instant now);
  [[nodiscard]] bool needs_worker();
  void set_marks_work(bool work) { marks_work_ = work; }
  // It starts asleep. Even after it has retired, it must last as long as the pool.
  void add(Worker& worker);
  [[nodiscard]] bool is_asleep() const;
  [[nodiscard]] uint64_t visits() const { return totals().visits; }
  // How long its work would have kept all the workers that it may have busy.
  [[nodiscard]] Duration saturated() const { return saturated_; }
  [[nodiscard]] unsigned polling() const { return roster_.polling(); }

  // `number` is that of the process in its requests and signals.
  void add(PoolMember& member, uint32_t number);
  // Closes the member, and returns the workers that may still be using it. Repeat it until there are none.
  std::vector<Worker*> close(PoolMember& member);
  void remove(PoolMember& member);

  // Gives the member a turn soon.
  void wake(PoolMember& member, Stripes signalled = 0);
  void limit_visitors(PoolMember& member, unsigned most);
  [[nodiscard]] unsigned visitors(const PoolMember& member);

 private:
  using Rings = Roster::Rings;

  void report_for_work(Worker& worker, Instant now);
  bool take_reply(Worker& worker, Worker& socket_owner, Instant now);
  void wake_for_due_turn(Instant now);
  bool help_out(Worker& worker, Instant now);
  bool leaves_turns_to_another(Worker& worker, Instant now) const;
  Signals look_for_work(Worker& worker, Instant now);
  bool take_turn(Worker& worker, const Signals& found, Instant now);
  PoolMember* enter_at_once(Worker& worker, uint32_t number);
  PoolMember* enter_next(Worker& worker, const Signals& found, Stripes& signalled, Instant now);
  void note_batch(size_t pages, Instant now);
  void end_visit(Worker& worker, PoolMember& member, Instant began);
  void follow_load_unless_locked(Instant now);
  [[nodiscard]] Load::Totals totals() const;

  // Under the lock.
  [[nodiscard]] PoolMember* find(uint32_t number) const;
  [[nodiscard]] static bool admits(const PoolMember& member);
  void enter(Worker& worker, PoolMember& member, Instant now, Rings& rings);
  Rest fall_asleep_on_duty(Worker& worker, Instant now);
  void set_blocked_in(Worker& worker, uint32_t number);
  void set_held_up(Worker& worker, bool held_up, Instant now, Rings& rings);
  void make_ready(PoolMember& member, Stripes signalled);
  void review_entry(PoolMember& member);
  [[nodiscard]] Staffing staffing_at(Instant now) const;
  void follow_load(Instant now, Rings& rings);
  void adjust_patience();
  template <typename Predicate>
  void stop_watching(Predicate&& unwanted);
  [[nodiscard]] Instant next_look_at_sockets(Instant now) const;
  void publish();

  const Settings settings_;
  System& system_;
  const std::vector<const Pool*> of_services_;
  WatchList watched_;

  // What idle workers read, over and over.
  alignas(64) std::atomic<Instant> next_due_ = kNever;
  alignas(64) std::atomic<Instant> window_ends_{};
  std::atomic<Instant> in_use_until_{};
  // For each number of workers beyond the first, until when batches call for it.
  std::array<std::atomic<Instant>, 2> batches_need_until_{};
  std::atomic<uint64_t> closings_ = 0;
  std::atomic<bool> worth_polling_ = false;
  std::atomic<bool> marks_work_ = false;
  std::atomic<Duration> patience_ = settings_.patience;
  alignas(64) std::atomic<Instant> supervise_at_{};
  std::atomic<Instant> woke_for_turn_at_{};
  alignas(64) Roster roster_;

  alignas(64) SpinningMutex mutex_;
  unsigned reliefs_ = 0;  // In this window.
  Duration busy_counted_{};
  std::atomic<Duration> saturated_{};
  TurnQueue queue_;
  Load load_{settings_.memory};
  absl::flat_hash_map<uint32_t, PoolMember*> members_;
};

}  // namespace farfence::host
