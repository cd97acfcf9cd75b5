// A process's one attachment to its host daemon.
#pragma once

#include "client/evictor/host_link.h"
#include "client/memory/memory_calls.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

struct Attachment {
  Invitation invitation;
  HostLink host;
  Arena arena{host};
  MemoryCalls calls{arena};
};

// Null until the process has attached. Both libraries export it, so that the dynamic linker gives a program
// that has both the preloaded one. The suffix changes with the layout of anything in an Attachment.
extern "C" [[gnu::visibility("default")]] std::atomic<Attachment*> farfence_attachment_3;

inline Attachment* current_attachment() { return farfence_attachment_3.load(std::memory_order_acquire); }

// One thread at a time, until it succeeds. From then on libc's memory calls and forks go to `handler`, and so
// do its `extra_calls` and all trapped calls. `filter` is for a process that has not inherited a run's.
// unblock_traps must follow, with the thread's signal mask as the program had it.
MaybeFailure attach(const Invitation& invitation, CallHandler handler, std::span<const int> extra_calls,
                    ProgramFilter* filter);

// Serves memory calls, forks and what traps need, once the process has attached.
std::optional<long> handle_system_call(SystemCall& call);

}  // namespace farfence::client
