// The harness's waits, each of which an interrupt ends with an exception, and its progress messages.
#pragma once

#include <functional>
#include <string_view>

#include "base/time.h"

namespace farfence::bench {

void pause_for(Duration duration);
// `what` completes "gave up waiting for ...".
void await(std::string_view what, const std::function<bool()>& done);

// One line on standard error, with the time since the first.
void show_progress(std::string_view step);

}  // namespace farfence::bench
