#pragma once

#include <future>
#include <list>
#include <set>

#include "host/daemon/processes/admission.h"
#include "host/daemon/processes/memory_cgroups.h"
#include "host/daemon/wait_watch.h"

namespace farfence::host {

// The socket at which processes attach: the daemon's side of channel/attach.h. Any local user may come.
// Each handshake has a thread and a deadline, and each user only so many at once, so none delays another.
class Door {
 public:
  struct Parts {
    Admission& admission;
    Processes& processes;
    MemoryCgroups& cgroups;
    WaitWatch& waits;
    RefusalLog& refusals;
  };

  // Callers queue at this socket until the door is opened on it.
  static Result<Fd> listen_at(const std::filesystem::path& path);
  static Result<std::unique_ptr<Door>> open(Fd listening, const Parts& host);
  ~Door();

 private:
  class Connection;
  using Outcome = tl::expected<void, Refused>;

  Door(Fd socket, Fd device, const Parts& host);
  [[nodiscard]] bool add_porter();  // Under the lock.
  void attend();
  Outcome begin_handshake(uint32_t user);
  Outcome greet(const Connection& connection);
  Outcome admit(const Connection& connection, const channel::Hello& hello);
  Outcome attach(const Connection& connection, std::shared_ptr<Run> run);
  Outcome adopt(const Connection& connection, uint64_t ticket);

  Fd socket_;
  Fd device_;  // /dev/userfaultfd, which lets an ordinary user's faults inside system calls be served.
  Parts host_;

  // A porter is a thread that accepts a connection and carries out its handshake. One at least is idle.
  std::mutex mutex_;
  std::list<std::future<void>> porters_;
  unsigned idle_porters_ = 0;
  std::multiset<uint32_t> users_;  // One for each handshake under way.
  bool closed_ = false;
};

}  // namespace farfence::host
