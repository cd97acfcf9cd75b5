#pragma once

#include <list>

#include "sim/model/process.h"

namespace farfence::sim {

// The pages that programs use: two stretches, each across the boundary of two extents.
inline constexpr uint32_t kUsedPerExtent = 72;

constexpr PageRange used_pages(Extent extent) {
  return {first_page_of(extent) + (extent % 2 == 0 ? kExtentPages - kUsedPerExtent : 0), kUsedPerExtent};
}

// A few threads that read, write, scan and hint at random, and check every word that they read. Now and then
// one of them commits, discards, releases, protects, pins, forks or exits.
class Program {
 public:
  explicit Program(Process& process);

  // Each thread does about this many more things.
  void give_work(uint32_t operations);
  // Reads or writes every committed page once. Only while idle.
  void touch_everything(bool write);
  // Only while idle. `done` is given the daemon's answer.
  void commit(Extent first, Extent end, std::function<void(channel::Refusal)> done = {});
  // Only while idle. It keeps its last extent.
  void release_one();
  // Only while idle. The extents before `end` are clean by then.
  void flush_and_fork(Extent end);
  // Forks if it is free to, and stands still once the donors have made the clones.
  void stop_inside_fork(Instant until);
  // The first thing that a child does, if its snapshot may have had one copy.
  void await_copies();
  [[nodiscard]] bool idle() const;
  [[nodiscard]] bool is_flushing() const { return call_ && call_->kind == channel::Call::flush; }
  // Or may be about to.
  [[nodiscard]] bool is_forking() const {
    return forking_ || is_flushing() || (call_ && call_->kind == channel::Call::fork_begin);
  }
  [[nodiscard]] std::string what_it_waits_for() const;

  // The mailbox has an answer, or the daemon has read the report of a fork.
  void wake_caller() { caller_.wake(); }

  // Its threads catch the signal, and give up their work.
  void fail_writes(Page page);

  bool may_fork = false;
  Duration longest_read{};
  Duration longest_write{};
  Duration longest_unless_forking{};  // Of either, but for writes that a resumed fork held.

 private:
  struct Access {
    Page page = 0;
    bool write = false;
  };
  struct Thread {
    explicit Thread(Program& program);
    // One whose write has failed has no plan left, but sleeps until its next step.
    [[nodiscard]] bool waits_for_a_page() const { return asleep && !plan.empty(); }

    Actor actor;
    uint32_t operations = 0;
    std::vector<Access> plan;  // Last first.
    bool asleep = false;
    bool may_await_room = false;  // Such a wait has a bound of its own.
    bool held_by_fork = false;
    Instant waiting_since = kNever;
  };
  struct Call {
    channel::Call kind;
    PageRange pages;
    std::function<void(channel::Refusal)> done;
  };

  // A discard that the process does by itself, in its turn: see channel::Drops.
  struct Drop {
    PageRange pages;
    bool unmapped = false;
  };

  Instant step(Thread& thread);
  void choose(Thread& thread);
  [[nodiscard]] bool allowed(Access access) const;
  bool perform(Access access, Thread& thread);
  Page random_page();
  void hint(Page page, bool write);
  void pin(Page page);

  void choose_call();
  void ask(channel::Call kind, PageRange pages, std::function<void(channel::Refusal)> done = {});
  Instant take_answer();
  void discard(PageRange pages, channel::Call kind);
  bool start_drop(PageRange pages);
  Instant continue_drop();
  [[nodiscard]] bool may_be_dirty(PageRange pages) const;
  void toggle_protection(PageRange pages);
  void freeze(PageRange pages);
  void hold_in_vain(PageRange pages);
  void begin_fork(Instant stop_until = {});
  void fork();
  void renew_snapshot(channel::Call kind);
  void end_fork(std::function<void(channel::Refusal)> done = {});
  void wake_held_threads();
  void set_on_touch(Extent extent, bool on_touch);
  void set_writable(PageRange pages, bool writable);

  Process& process_;
  Stage& stage_;
  std::list<Thread> threads_;
  Actor caller_;
  std::optional<Call> call_;
  std::optional<Drop> drop_;
  Actor dropper_;
  bool forking_ = false;
  bool fork_was_resumed_ = false;
  bool awaits_child_ = false;
  Instant fork_at_ = kNever;
  uint32_t forks_ = 0;
  double write_share_;
  std::bitset<kExtents> only_read_;  // For now, so that forks find some extents clean.
  std::vector<Page> pinned_;
};

}  // namespace farfence::sim
