#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "admin/protocol.h"

namespace farfence::cli {

// From the result of report_on. docs/monitoring.md lists the metrics.
std::vector<prometheus::MetricFamily> to_metrics(const admin::Json& report);
// The keys of a partition in that report whose metrics only rise.
admin::Json counters_of(const admin::Json& partition);

}  // namespace farfence::cli
