#pragma once

#include <string>

#include "admin/protocol.h"

namespace farfence::cli {

// The result of report_on, in Prometheus's text format. docs/monitoring.md lists the metrics.
std::string to_metrics(const admin::Json& report);

}  // namespace farfence::cli
