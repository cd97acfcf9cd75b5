// A process's one attachment to its host daemon.
#pragma once

#include "client/evictor/host_link.h"
#include "client/looked_at.h"
#include "client/memory/memory_calls.h"

namespace farfence::client {

struct Attachment {
  // False in a child of vfork.
  [[nodiscard]] bool is_own_process() const { return sys(SYS_getpid) == process_id; }

  long process_id = sys(SYS_getpid);
  Invitation invitation;
  HostLink host;
  Arena arena{host};
  MemoryCalls calls{arena};
};

// It has a page to itself. With the library alone, a child of fork finds that page zeroed, however it forked.
struct alignas(kPageBytes) ProcessState {
  std::atomic<Attachment*> attachment = nullptr;  // Once it has joined the daemon.
  Mutex attaching;
  bool has_arena = false;  // With the library alone.
  // Under `farfence run`, what farfence_attach does with the program's options.
  MaybeFailure (*attach_in_run)(const Invitation&) = nullptr;
  LookTable* looks = nullptr;  // Under `farfence run --look-ahead`.
};

// Every copy of the library exports it, and the dynamic linker gives them all the first, which in a run is
// the preloaded one. GCC makes an inline variable a unique symbol, so that holds for plugins with RTLD_LOCAL
// too. The suffix changes with the layout of anything in it, or in an Attachment.
extern "C" {
[[gnu::visibility("default")]] inline constinit ProcessState farfence_process_8;
}

inline Attachment* current_attachment() {
  return farfence_process_8.attachment.load(std::memory_order_acquire);
}

// In place of any earlier one. It is never destroyed: far memory is in use until the last instruction.
Attachment& make_attachment();

// Joins the daemon, and makes this the current attachment. After a failure it may be called again.
MaybeFailure join(Attachment& attachment, const Invitation& invitation);

}  // namespace farfence::client
