#include "cli/fleet/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <span>

#include "cli/terminal.h"

namespace farfence::cli {
namespace {

using prometheus::Labels;

// A number in the report. A name that ends in _total is a counter's.
struct Metric {
  const char* key;
  std::string_view name;
  const char* help;
};

constexpr auto kFleetMetrics = std::to_array<Metric>({
    {"single_copy_bytes", "single_copy_bytes", "Far memory not known to have two live copies."},
    {"missing_third_bytes", "missing_third_bytes",
     "Far memory that should have three live copies, and has fewer."},
    {"lost_bytes", "lost_bytes", "Far memory with no copy left."},
    {"ended_boot_bytes", "ended_boot_bytes", "Far memory that donors keep for hosts' ended boots."},
    {"latency_room_bytes", "latency_room_bytes", "Far memory that services can still get."},
    {"batch_room_bytes", "batch_room_bytes", "Far memory that batch work can still get."},
    {"reserved_room_bytes", "reserved_room_bytes",
     "Far memory that runs have reserved room for, and not committed."},
});

constexpr auto kDonorMetrics = std::to_array<Metric>({
    {"capacity_bytes", "donor_capacity_bytes", "Memory lent."},
    {"committed_bytes", "donor_committed_bytes", "Memory promised to hosts."},
});

constexpr auto kHostMetrics = std::to_array<Metric>({
    {"cache_bytes", "host_cache_bytes", "Size of the local cache."},
    {"committed_bytes", "host_committed_bytes", "Far memory allocated."},
    {"single_copy_bytes", "host_single_copy_bytes", "Far memory without two live copies."},
    {"three_copy_bytes", "host_three_copy_bytes", "Far memory that should have three copies."},
    {"missing_third_bytes", "host_missing_third_bytes",
     "Far memory that should have three live copies, and has fewer."},
    {"unchecked_bytes", "host_unchecked_bytes",
     "Far memory with a copy whose donor has yet to check its pages."},
    {"lost_bytes_total", "host_lost_bytes_total", "Far memory lost since the host booted."},
    {"repaired_bytes_total", "host_repaired_bytes_total", "Far memory given a new copy."},
});

constexpr auto kPartitionMetrics = std::to_array<Metric>({
    {"reserved_bytes", "partition_reserved_bytes", "Cache that no neighbour can take."},
    {"quota_bytes", "partition_quota_bytes", "Cache allowed now."},
    {"resident_bytes", "partition_resident_bytes", "Cache in use."},
    {"committed_bytes", "partition_committed_bytes", "Far memory allocated."},
    {"lost_bytes", "partition_lost_bytes", "Far memory with no copy left."},
    {"faults", "partition_faults_total", "Page faults of every kind."},
    {"write_protect_faults", "partition_write_protect_faults_total",
     "First writes to pages that were cached clean."},
    {"misses", "partition_misses_total", "Pages waited for from a donor."},
    {"stall_seconds", "partition_stall_seconds_total", "Time that threads waited for farfence."},
    {"pages_read", "partition_read_pages_total", "Pages read from donors."},
    {"pages_ahead_used", "partition_read_ahead_used_pages_total", "Pages read ahead and used, as estimated."},
    {"pages_ahead_wasted", "partition_read_ahead_wasted_pages_total",
     "Pages read ahead in vain, as estimated."},
    {"pages_written", "partition_written_pages_total", "Pages written to donors."},
});

constexpr auto kReplicaMetrics = std::to_array<Metric>({
    {"quota_bytes", "replica_quota_bytes", "Cache allowed now."},
    {"resident_bytes", "replica_resident_bytes", "Cache in use."},
    {"committed_bytes", "replica_committed_bytes", "Far memory allocated."},
    {"misses", "replica_misses_total", "Pages waited for from a donor."},
    {"stall_seconds", "replica_stall_seconds_total", "Time that threads waited for farfence."},
});

constexpr Metric kPartitionWaits{"wait_seconds", "partition_wait_seconds_total",
                                 "The stall, by what the threads were doing."};
constexpr Metric kServiceWaits{"service_wait_seconds", "host_service_wait_seconds_total",
                               "Time that services' threads waited."};
constexpr Metric kHostSaturation{"saturated_seconds", "host_saturated_seconds_total",
                                 "Use of a pool, the link or the cores. A rate of 1 is all of it."};
constexpr Metric kDonorSaturation{"saturated_seconds", "donor_saturated_seconds_total",
                                  "Use of the threads that serve reads. A rate of 1 is all of them."};

class Exposition {
 public:
  // Values with the same labels add up, as those of one run's processes do.
  void add(std::string_view name, const char* help, const Labels& labels, double value) {
    const auto add_to = [&](auto& families, auto builder) {
      auto*& family = families[name];
      if (family == nullptr)
        family = &builder.Name("farfence_" + std::string(name)).Help(help).Register(registry_);
      family->Add(labels).Increment(value);
    };
    if (name.ends_with("_total")) {
      add_to(counters_, prometheus::BuildCounter());
    } else {
      add_to(gauges_, prometheus::BuildGauge());
    }
  }

  void add(std::span<const Metric> metrics, const Labels& labels, const Json& object) {
    for (const Metric& metric : metrics) {
      const Json value = object.value(metric.key, Json());
      if (!value.is_null()) add(metric.name, metric.help, labels, value);
    }
  }

  // One series for each member of `object[key]`.
  void add_each(const Metric& metric, const char* label, Labels labels, const Json& object) {
    for (const Json values = object.value(metric.key, Json::object());
         const auto& [name, value] : values.items()) {
      labels[label] = printable(name);
      add(metric.name, metric.help, labels, value);
    }
  }

  void add_miss_times(const Labels& labels, const Json& bounds, const Json& partition) {
    prometheus::BuildHistogram()
        .Name("farfence_partition_miss_seconds")
        .Help("Time from a fault to its page's arrival.")
        .Register(registry_)
        .Add(labels, bounds.get<std::vector<double>>())
        .ObserveMultiple(partition.at("miss_counts").get<std::vector<double>>(),
                         partition.value("/wait_seconds/miss"_json_pointer, partition.at("stall_seconds")));
  }

  [[nodiscard]] std::vector<prometheus::MetricFamily> families() const { return registry_.Collect(); }

 private:
  prometheus::Registry registry_;
  // It is slow to find these.
  std::map<std::string_view, prometheus::Family<prometheus::Counter>*> counters_;
  std::map<std::string_view, prometheus::Family<prometheus::Gauge>*> gauges_;
};

Labels with_container(Labels labels, const Json& partition) {
  if (!partition.contains("container")) return labels;
  for (const char* label : {"container", "pod"})
    labels[std::string("workload_") + label] = printable(partition.value(label, ""));
  return labels;
}

// For each process, since a sum would fall whenever one of them ends.
void add_replica(Exposition& out, Labels labels, const Json& partition) {
  for (const char* label : {"replica", "pid"}) labels[label] = partition.at(label).dump();
  out.add(kReplicaMetrics, with_container(labels, partition), partition);
}

void add_host(Exposition& out, const Json& host) {
  const std::string name = printable(text_of(host, "name"));
  const Labels labels{{"host", name}};
  out.add("host_up", "Whether the host answers.", labels, host.at("state") == "up");
  if (host.at("state") != "up") return;
  out.add(kHostMetrics, labels, host);
  out.add_each(kServiceWaits, "cause", labels, host);
  out.add_each(kHostSaturation, "part", labels, host);
  out.add("host_blocked", "Whether programs wait for missing donors.", labels,
          host.value("blocked_reason", Json()).is_string());
  for (const auto& [cause, count] : host.at("refusals").items()) {
    out.add("host_refusals_total", "Allocations, forks and starts refused.",
            {{"host", name}, {"cause", cause}}, count);
  }
  out.add("host_runs_waiting_for_room", "Runs that stand in line for room on donors.", labels,
          host.value("room_line", Json::array()).size());
  out.add("host_unmet_reservation_bytes", "Reserved cache that runs without series of their own lack.",
          labels, host.value("others_unmet_bytes", 0.0));
  for (const char* list : {"partitions", "ended"}) {
    for (const Json& partition : host.at(list)) {
      const Labels own{{"host", name}, {"partition", printable(text_of(partition, "name"))}};
      out.add(kPartitionMetrics, own, partition);
      if (partition.value("class", "") == "latency") {
        out.add("partition_service_processes", "Processes of the latency class.", own,
                partition.value("processes", 1));
        if (partition.contains("replica")) add_replica(out, own, partition);
      }
      if (partition.contains("container")) {
        out.add("partition_container_processes", "Paged processes in that container and pod.",
                with_container(own, partition), 1);
      }
      out.add_each(kPartitionWaits, "kind", own, partition);
      out.add_miss_times(own, host.at("miss_bounds_seconds"), partition);
    }
  }
}

}  // namespace

Json counters_of(const Json& partition) {
  Json counters{{"miss_counts", partition.at("miss_counts")}};
  if (partition.contains(kPartitionWaits.key))
    counters[kPartitionWaits.key] = partition.at(kPartitionWaits.key);
  for (const Metric& metric : kPartitionMetrics) {
    if (metric.name.ends_with("_total")) counters[metric.key] = partition.at(metric.key);
  }
  return counters;
}

std::vector<prometheus::MetricFamily> to_metrics(const Json& report) {
  Exposition out;
  for (const char* verdict : {"ok", "warn", "error"}) {
    out.add("health", "One for the current verdict.", {{"verdict", verdict}}, report.at("health") == verdict);
  }
  for (const Json& problem : report.at("problems")) {
    out.add("problem", "One for each problem in the status.", {{"code", problem.at("code")}}, 1);
  }
  out.add(kFleetMetrics, {}, report);
  for (const Json& host : report.at("hosts")) add_host(out, host);
  for (const Json& donor : report.at("donors")) {
    const Labels labels{{"donor", printable(text_of(donor, "name"))}};
    out.add("donor_up", "Whether the donor answers.", labels, donor.at("state") != "down");
    out.add("donor_draining", "Whether the donor is being emptied.", labels, donor.at("state") == "draining");
    if (donor.at("state") != "down") out.add(kDonorMetrics, labels, donor);
    out.add_each(kDonorSaturation, "part", labels, donor);
  }
  return out.families();
}

}  // namespace farfence::cli
