// Keeps the programs that a run starts inside it.
#pragma once

#include "client/evictor/daemon_socket.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// `invitation` must last. `library` is the path by which this library was preloaded.
void prepare_for_exec(const Invitation& invitation, std::string_view run_entry, const char* library);

// Whether the kernel could read the path and both lists. Nothing else may read them before this has.
bool is_exec_readable(const SystemCall& call);

// For execve and execveat. Puts back the variables that the program has dropped. Under the run's filter,
// fails with EPERM and a message where the new program could be neither paged nor left alone. It may be in a
// child of vfork.
long handle_exec(const SystemCall& call);

}  // namespace farfence::client
