#pragma once

namespace farfence::bench {

// From now on SIGINT, SIGTERM and SIGHUP only make interrupted() true.
void catch_interrupts();
bool interrupted();

}  // namespace farfence::bench
