#pragma once

#include <variant>

#include "host/daemon/door/attach_waits.h"
#include "host/daemon/door/connection.h"
#include "host/daemon/door/room_line.h"
#include "host/daemon/processes/admission.h"
#include "host/daemon/processes/heir.h"
#include "host/daemon/processes/memory_cgroups.h"
#include "host/daemon/processes/processes.h"

namespace farfence::host {

// The daemon's side of channel/attach.h, for one caller. It takes a step for each of the caller's messages,
// and never waits for one.
class Handshake {
 public:
  struct Parts {
    Admission& admission;
    Processes& processes;
    MemoryCgroups& cgroups;
    AttachWaits& waits;
    RefusalLog& refusals;
    RoomLine& room_line;
  };

  // `device` is /dev/userfaultfd, which lets an ordinary user's faults inside system calls be served.
  Handshake(Connection connection, const Parts& host, int device);
  Handshake(const Handshake&) = delete;
  ~Handshake();

  [[nodiscard]] const Connection& connection() const { return connection_; }

  // Call when the caller has spoken or hung up. Returns whether it owes another message.
  bool step();

 private:
  using Outcome = tl::expected<void, Refused>;
  // The callers that have greeted, and have yet to say that they are ready.
  struct Newcomer {
    std::shared_ptr<Run> run;
    ClientLink link;
  };
  using Child = std::shared_ptr<ServedProcess>;
  using Inheritor = std::unique_ptr<Heir>;
  struct Readiness {
    channel::Ready ready;
    Fd userfaultfd;
    Task evictor;
  };

  Outcome proceed(std::monostate before_greeting);
  Outcome proceed(Newcomer newcomer);
  Outcome proceed(const Child& child);
  Outcome proceed(Inheritor heir);
  Outcome inherit(uint64_t ticket);
  Outcome admit(const channel::Hello& hello);
  Outcome adopt(const channel::Hello& hello);
  void note_refused_exec(const channel::Hello& hello);
  [[nodiscard]] Result<Readiness> receive_readiness() const;
  void conclude(const Outcome& outcome);

  Connection connection_;
  Parts host_;
  int device_;
  std::variant<std::monostate, Newcomer, Child, Inheritor> greeted_;
  channel::Standing standing_;                     // Of the run that the caller has joined.
  std::optional<AttachWaits::Handshake> watched_;  // Unless the caller is a fork's child.
};

}  // namespace farfence::host
