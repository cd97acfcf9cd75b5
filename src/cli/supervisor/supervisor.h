// `farfence host` runs the daemon as a child, and keeps a second child ready to succeed it.
//
//   The daemon is killed, crashes or stops    Its successor takes over, and gets a successor of its own
//   It hangs                                  It is killed
//   It exits with an error                    The supervisor ends with the same status
//   SIGUSR2                                   A successor is started from the file that is installed now.
//   Once
//                                             that is ready, the daemon is stopped in order
//   SIGTERM, SIGINT or SIGUSR1                The daemon gets the signal, and has no successor
//   The supervisor is killed                  So are both children
#pragma once

#include "base/result.h"

namespace farfence::cli {

// The children have this process's command line. Returns the exit status.
Result<int> supervise();

}  // namespace farfence::cli
