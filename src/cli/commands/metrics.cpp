// metrics: one Prometheus exporter for the whole fleet. The daemons themselves speak no HTTP.
#include "cli/fleet/metrics.h"

#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <mutex>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/health.h"
#include "cli/fleet/past_counts.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// Surveys the fleet at each scrape.
class FleetCollector : public prometheus::Collectable {
 public:
  explicit FleetCollector(Fleet fleet) : fleet_(std::move(fleet)) {}

  void follow_seeds() {
    resolver_ = net::keep_resolving(fleet_.seed_names(), [this](Address seed) { add_seed(seed); });
  }

  // On the web server's thread, where an exception would end the program. The alerts notice an empty scrape.
  std::vector<prometheus::MetricFamily> Collect() const override try {
    return survey();
  } catch (const std::exception& error) {
    complain(fmt::format("cannot survey the fleet: {}", error.what()));
    return {};
  }

  std::vector<prometheus::MetricFamily> survey() const {
    const std::scoped_lock lock(mutex_);
    Json report = report_on(fleet_.survey());
    past_counts_.add_to(report);
    return to_metrics(report);
  }

 private:
  void add_seed(Address seed) {
    const std::scoped_lock lock(mutex_);
    fleet_.add_seed(seed);
  }

  mutable std::mutex mutex_;
  mutable Fleet fleet_;
  mutable PastCounts past_counts_;
  std::jthread resolver_;  // A scrape never waits for a name server.
};

Result<std::unique_ptr<prometheus::Exposer>> listen_on(Address address) {
  try {
    return std::make_unique<prometheus::Exposer>(std::vector<std::string>{
        "listening_ports", net::to_string(address), "num_threads", "4", "request_timeout_ms", "5000"});
  } catch (const std::exception&) {
    return fail("cannot listen on {}: it is in use, or not this machine's; choose another with --listen",
                address);
  }
}

Result<int> metrics(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const auto collector = std::make_shared<FleetCollector>(std::move(*fleet));
  if (call.settings.flag("once")) {
    fmt::print("{}", prometheus::TextSerializer().Serialize(collector->survey()));
    return 0;
  }
  const auto wanted = call.settings.resolve("listen");
  FARFENCE_TRY(wanted);
  Address address = *wanted;
  const auto exposer = listen_on(address);
  FARFENCE_TRY(exposer);
  collector->follow_seeds();
  (*exposer)->RegisterCollectable(collector);
  address.port = (*exposer)->GetListeningPorts().front();
  say(fmt::format("Serving http://{}/metrics", address));
  for (;;) pause();
}

}  // namespace

Command metrics_command() {
  const Options options{
      {"listen", Type::address, "Where to serve /metrics, to anyone who can connect", "127.0.0.1:7402"},
      {"once", Type::flag, "Print the metrics, and exit"}};
  return {"metrics", "Export the fleet's status to Prometheus", operator_options() + options, metrics};
}

}  // namespace farfence::cli
