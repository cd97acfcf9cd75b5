// What a supervisor shares with the host daemon and its successor, which are its children.
//
// The daemon is the child that holds the turn. The kernel passes that on as the holder begins to die, long
// before its memory and its files are released. That only wakes the successor: the lock on the state is what
// keeps two daemons apart.
#pragma once

#include <pthread.h>

#include <atomic>
#include <optional>

#include "base/fd.h"
#include "base/mapping.h"
#include "base/time.h"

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

 private:
  Post(Fd file, Mapping mapping) : file_(std::move(file)), mapping_(std::move(mapping)) {}
  [[nodiscard]] bool take_turn(int outcome_of_lock) const;
  void wake_supervisor() const;

  Fd file_;
  Mapping mapping_;
};

}  // namespace farfence::cli
