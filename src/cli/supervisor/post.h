// What a supervisor shares with the host daemon and its successor, which are its children.
//
// The daemon is the child that holds the turn. The kernel passes that on as the holder begins to die, long
// before its memory and its files are released. That only wakes the successor: the lock on the state is what
// keeps two daemons apart.
//
// The daemon also leaves a note here for its successors. See legacy.h.
#pragma once

#include <pthread.h>

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/fd.h"
#include "base/mapping.h"
#include "base/time.h"
#include "cli/supervisor/supervision.h"

namespace farfence::cli {

class Post {
 public:
  // A supervisor outlasts upgrades, so no field ever moves.
  struct Shared {
    std::atomic<pid_t> supervisor;
    std::atomic<pid_t> standing_by;  // Has made its checks, and waits for the turn.
    std::atomic<pid_t> holder;
    std::atomic<pid_t> serving;    // The last holder that has finished its start.
    std::atomic<Instant> well_at;  // Moves while the holder does not hang.
    alignas(64) pthread_mutex_t turn;
    // Release 0.7.0 knows none of the rest.
    std::atomic<pid_t> fallen_back;  // Stands by only thanks to the note, since some file is spoilt.
    std::atomic<Cover> cover;
    std::atomic<uint64_t> notes;  // How many have been left.
  };

  // For the supervisor. The programs that it starts from then on find it.
  static Result<Post> create();
  // For those. Nothing if this process has no supervisor. Otherwise it is killed when that ends.
  static Result<std::optional<Post>> join();

  [[nodiscard]] Shared& shared() const { return *mapping_.as<Shared>(); }

  // These two are for the main thread, which must live as long as the process.
  [[nodiscard]] bool try_turn() const;
  void await_turn() const;
  void report_serving() const;

  // None once the kernel has passed the turn on.
  [[nodiscard]] pid_t holder() const;
  // Does what the kernel does at the death of `holder`, which must run no more of its program.
  void pass_turn_on(pid_t holder) const;

  // For the holder, and one thread at a time. The note is replaced in one step. One that is too long is
  // empty.
  void leave_note(std::span<const uint8_t> note) const;
  // Empty if a daemon has served since that left none.
  [[nodiscard]] std::vector<uint8_t> note() const;

 private:
  struct Note;

  Post(Fd file, Mapping mapping) : file_(std::move(file)), mapping_(std::move(mapping)) {}
  [[nodiscard]] bool take_turn(int outcome_of_lock) const;
  void wake_supervisor() const;
  [[nodiscard]] Note& slot_of(uint64_t note) const;

  Fd file_;
  Mapping mapping_;
};

}  // namespace farfence::cli
