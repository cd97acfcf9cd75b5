// metrics: one Prometheus exporter for the whole fleet. The daemons themselves speak no HTTP.
#include "cli/fleet/metrics.h"

#include <httplib.h>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/health.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

constexpr size_t kThreads = 4;

Result<int> serve(Address address, const std::function<std::string()>& scrape) {
  httplib::Server server;
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server.set_payload_max_length(0).set_keep_alive_max_count(1);
  // The library's default, SO_REUSEPORT, would let two exporters share a port unnoticed.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  });
  std::mutex one_at_a_time;
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    const std::scoped_lock lock(one_at_a_time);
    response.set_content(scrape(), "text/plain; version=0.0.4");
  });

  const std::string ip = inet_ntoa(net::to_sockaddr(address).sin_addr);
  const int port = address.port == 0                       ? server.bind_to_any_port(ip)
                   : server.bind_to_port(ip, address.port) ? address.port
                                                           : -1;
  if (port < 0) return fail_errno("cannot listen on {}", address);
  say(fmt::format("Serving http://{}:{}/metrics", ip, port));
  server.listen_after_bind();
  return fail_errno("cannot accept connections on {}", address);
}

Result<int> metrics(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const auto scrape = [&] { return to_metrics(report_on(fleet->survey())); };
  if (!call.settings.flag("once")) return serve(call.settings.get<Address>("listen"), scrape);
  fmt::print("{}", scrape());
  return 0;
}

}  // namespace

Command metrics_command() {
  const Options options{
      {"listen", Type::address, "Where to serve /metrics, to anyone who can connect", "127.0.0.1:7402"},
      {"once", Type::flag, "Print the metrics, and exit"}};
  return {"metrics", "Export the fleet's status to Prometheus", operator_options() + options, metrics};
}

}  // namespace farfence::cli
