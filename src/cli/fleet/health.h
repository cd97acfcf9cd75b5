// Verdicts on a survey. Silence is never taken for good news.
#pragma once

#include "cli/fleet/survey.h"

namespace farfence::cli {

// What `farfence status --json` prints. docs/monitoring.md lists its keys and the problems' codes.
Json report_on(const Survey& survey);

}  // namespace farfence::cli
