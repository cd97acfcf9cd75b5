// A program that faults in `write` holds the lock of its pipe, file or terminal. If the log goes there too, a
// thread that wrote a line itself could wait for a page that only it can fetch.
#pragma once

namespace farfence::host {

// From now on another thread writes the log. A caller waits a second at most for its line, and not at all
// while an earlier one is stuck.
void start_log_writer();

}  // namespace farfence::host
