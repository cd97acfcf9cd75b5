#include "host/daemon/commands/commands.h"

#include <spdlog/spdlog.h>

#include "base/names.h"
#include "host/daemon/commands/local_memory.h"
#include "host/daemon/commands/risks.h"
#include "host/daemon/commands/run_commands.h"
#include "host/daemon/commands/status.h"
#include "host/daemon/host_daemon.h"
#include "host/daemon/processes/admission.h"
#include "host/fleet/discovery.h"
#include "host/fleet/host_copies.h"
#include "members/members.h"
#include "net/address.h"

namespace farfence::host {
namespace {

using admin::Json;

Json forget(Fleet& fleet, const std::string& name, Address address) {
  const bool forgotten = fleet.discovery.forget(name, address);
  for (const DonorReport& donor : fleet.report()) {
    if (donor.view.up() && donor.view.address == address && same_name(donor.name, name))
      return admin::error("it still hears that donor");
  }
  return {{"forgotten", forgotten}};
}

Json forget_donor(const HostParts& host, const Json& request) {
  std::ignore = hear_from_donors(host.fleet);
  const auto address = net::parse_address(request.at("address").get<std::string>());
  if (!address) return admin::error(address.error());
  Json outcome = forget(host.fleet, request.at("donor"), *address);
  if (!outcome.contains("error")) host.members.forget(wire::Role::donor, *address);
  return outcome;
}

Json forget_unknown_donors(const HostParts& host) {
  std::ignore = hear_from_donors(host.fleet);
  host.fleet.copies.forget_unknown_donors();
  return {{"forgotten", true}};
}

Json set_host(const HostParts& host, const Json& request) {
  const CacheChange change{request.at("cache"), request.at("reserve"), request.at("unreserve")};
  const auto changed = host.admission.change_cache(host.cache, [&] { return host.options.revise(change); });
  if (!changed) return admin::error(changed.error());
  spdlog::info("an operator has changed the cache: {}", admin::to_text(request));
  for (const std::string& remark : *changed) spdlog::warn("{}", remark);
  return {{"remarks", *changed}};
}

}  // namespace

Json answer_command(const HostParts& host, const Json& request) {
  const auto command = request.at("command").get<std::string>();
  if (command == "status") return status_of_host(host, request);
  if (command == "at-risk") return at_risk(host, request.at("donors"));
  if (command == "local-memory") return describe_local_memory(host.runs, host.processes);
  if (command == "explain") return explain_run(host, request.at("name"));
  if (command == "set") return set_run(host, request);
  if (command == "set-host") return set_host(host, request);
  if (command == "forget") return forget_donor(host, request);
  if (command == "forget-unknown") return forget_unknown_donors(host);
  return admin::error("a host has no command " + command);
}

}  // namespace farfence::host
