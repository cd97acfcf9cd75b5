// `farfence host` runs the daemon as a child, and keeps a second child ready to succeed it.
//
//   The daemon dies or stops    Its successor takes over, and gets a successor of its own
//   It hangs                    It is killed
//   It serves, and then fails   The supervisor ends with the same status
//   No successor can serve      The supervisor ends with 1
//   SIGUSR2                     Once a child from the installed file is ready, the daemon is stopped in order
//   SIGTERM or SIGINT           The daemon gets the signal, and has no successor
//   SIGUSR1                     Each daemon gets it, until one has outlasted the programs
//   The supervisor is killed    So are its children
#pragma once

#include "base/result.h"

namespace farfence::cli {

// The children have this process's command line. Returns the exit status.
Result<int> supervise();

}  // namespace farfence::cli
