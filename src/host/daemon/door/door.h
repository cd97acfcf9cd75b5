#pragma once

#include <future>
#include <list>
#include <map>
#include <set>

#include "base/running_clock.h"
#include "host/daemon/door/handshake.h"
#include "host/state/remains.h"

namespace farfence::host {

// The socket at which processes attach. Any local user may come, with only so many handshakes at once.
// A caller has a thread only while the daemon works on its message, so none delays another, and a silent one
// costs no thread.
class Door {
 public:
  // Callers queue at this socket until the door is opened on it.
  static Result<Fd> listen_at(const std::filesystem::path& path, const Remains& remains);
  static Result<std::unique_ptr<Door>> open(Fd listening, const Handshake::Parts& host);
  ~Door();

 private:
  struct Awaited {
    std::unique_ptr<Handshake> handshake;
    Instant until;
  };

  Door(Fd socket, Fd device, Fd epoll, const Handshake::Parts& host);
  void attend();
  void accept_caller(std::unique_lock<std::mutex>& lock);
  // These three are under the lock.
  bool add_porter();
  void await_message(std::unique_ptr<Handshake> handshake);
  void hang_up_on_the_silent();

  Fd socket_;
  Fd device_;
  Fd epoll_;  // Has the socket, and each caller that owes a message.
  Handshake::Parts host_;

  // A porter is a thread that accepts callers and takes their handshakes' steps. One at least is idle.
  std::mutex mutex_;
  std::list<std::future<void>> porters_;
  unsigned idle_porters_ = 0;
  std::multiset<uint32_t> users_;   // One for each handshake under way.
  std::map<int, Awaited> awaited_;  // By socket.
  RunningClock clock_;
  bool closed_ = false;
};

}  // namespace farfence::host
