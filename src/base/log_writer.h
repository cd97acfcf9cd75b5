// A log that nobody reads must not stop a daemon. Worse, a program that faults in `write` holds the lock of
// its pipe, file or terminal. If the log goes there too, a thread that wrote a line itself could wait for a
// page that only it can fetch.
#pragma once

namespace farfence {

// From now on another thread writes the log. No caller waits for its line, so one may log under any lock.
void start_log_writer();
// Before a kill or an exit, which should come after its reason. It waits a second at most, and not at all
// once the log has been stuck for that long.
void await_log();

}  // namespace farfence
