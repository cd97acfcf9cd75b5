// metrics: one Prometheus exporter for the whole fleet. The daemons themselves speak no HTTP.
#include "cli/fleet/metrics.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/health.h"
#include "cli/fleet/named_runs.h"
#include "cli/fleet/past_counts.h"
#include "cli/terminal.h"
#include "cli/web_page.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// A survey has a few rounds, and Prometheus waits for 10 s. A stuck node must not hide the others.
constexpr Duration kLongestStatus = 1500ms;

// Surveys the fleet at each scrape.
class FleetCollector {
 public:
  FleetCollector(Fleet fleet, NamedRuns named_runs)
      : fleet_(std::move(fleet)), named_runs_(std::move(named_runs)) {}

  void follow_seeds() {
    resolver_ = net::keep_resolving(fleet_.seed_names(), [this](Address seed) { add_seed(seed); });
  }

  // On the web server's thread, where an exception would end the program. The alerts notice an empty scrape.
  std::string scrape() try { return survey(); } catch (const std::exception& error) {
    complain(fmt::format("cannot survey the fleet: {}", error.what()));
    return {};
  }

  std::string survey() {
    const std::scoped_lock lock(mutex_);
    Detail detail(Freshness::of_copies);
    detail.processes = [&](const Node& host, size_t hosts) {
      return named_runs_.choice_on(host.name, hosts);
    };
    Json report = report_on(fleet_.survey(detail));
    named_runs_.rename_others(report);
    past_counts_.add_to(report);
    return prometheus::TextSerializer().Serialize(to_metrics(report));
  }

 private:
  void add_seed(Address seed) {
    const std::scoped_lock lock(mutex_);
    fleet_.add_seed(seed);
  }

  std::mutex mutex_;
  Fleet fleet_;
  NamedRuns named_runs_;
  PastCounts past_counts_;
  std::jthread resolver_;  // A scrape never waits for a name server.
};

Result<int> metrics(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  if (!call.settings.flag("once")) fleet->limit_wait_for_status(kLongestStatus);
  FleetCollector collector(std::move(*fleet),
                           {call.settings.all("runs"), call.settings.get<uint64_t>("most-runs")});
  if (call.settings.flag("once")) {
    fmt::print("{}", collector.survey());
    return 0;
  }
  const auto addresses = net::own_addresses_of(call.settings.get("listen"));
  if (!addresses) return call.settings.blame("listen", addresses.error());
  std::signal(SIGPIPE, SIG_IGN);  // The end of its log's reader is no reason to stop serving.
  const WebPage page{"/metrics", "text/plain; version=0.0.4; charset=utf-8",
                     [&] { return collector.scrape(); }};
  for (const Address wanted : *addresses) {
    const auto address = serve_page(page, wanted);
    // Not by returning: an earlier address may be serving the page.
    if (!address) std::_Exit(stop(kExitFailure, address.error() + "; choose another address with --listen"));
    say(fmt::format("Serving http://{}/metrics", *address));
  }
  collector.follow_seeds();
  for (;;) pause();
}

}  // namespace

Command metrics_command() {
  const Options options{
      {"listen", Type::address, "Where to serve /metrics, to anyone who can connect", "127.0.0.1:7402"},
      {"runs", Type::text, "Runs that may have series of their own, as in 'graph-*'", "*", Form::list},
      {"most-runs", Type::count, "How many runs have them, shared out among the hosts", "2400"},
      {"once", Type::flag, "Print the metrics, and exit"}};
  return {"metrics", "Export the fleet's status to Prometheus", operator_options() + options, metrics};
}

}  // namespace farfence::cli
