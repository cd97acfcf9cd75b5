#include "donor/commands.h"

#include <unistd.h>

#include "admin/brief.h"
#include "base/release.h"
#include "net/address.h"

namespace farfence::donor {

using admin::Json;

namespace {

Json describe(const HostReport& host, Instant now) {
  return {{"name", host.name.view()},
          {"identity", net::identity_of(host.id)},
          {"address", host.heard ? Json(net::to_string(host.address)) : Json()},
          {"ended", host.ended},
          {"copies", host.copies},
          {"committed_bytes", host.copies * kExtentBytes},
          {"reserved_bytes", host.reserved.extents * kExtentBytes},
          {"reserved_three_copy_bytes", host.reserved.thirds * kExtentBytes},
          {"seconds_since_heard", host.heard ? Json(std::max(0.0, to_seconds(now - *host.heard))) : Json()}};
}

Json status(const Donor& donor, Instant now) {
  Store& store = donor.store();
  const DonorReport report = donor.report();
  Json donors = Json::array();
  for (const Directory::Entry& other : report.donors) {
    donors.push_back({{"name", other.name.view()},
                      {"address", net::to_string(other.address)},
                      {"draining", other.draining},
                      {"has_moved", other.has_moved},
                      {"seconds_since_heard", std::max(0.0, to_seconds(now - other.heard))}});
  }
  Json hosts = Json::array();
  for (const HostReport& host : report.hosts) hosts.push_back(describe(host, now));
  Json refused = Json::array();
  for (const auto& [name, address, cause] : donor.refused_hosts().list(now)) {
    refused.push_back({{"name", name.view()},
                       {"address", net::to_string(address)},
                       {"reason", wire::why_host_is_refused(cause)}});
  }
  Json refused_donors = Json::array();
  for (const RefusedHosts::Entry& other : donor.refused_donors().list(now))
    refused_donors.push_back({{"name", other.name.view()}, {"address", net::to_string(other.address)}});
  return {{"name", donor.config().name.view()},
          {"role", "donor"},
          {"release", kRelease},
          {"pid", getpid()},
          {"uptime_seconds", to_seconds(report.uptime)},
          {"listened_seconds", to_seconds(report.listened)},
          {"identity", fmt::format("{:016x}", store.identity())},
          {"failure_domain", donor.config().failure_domain.view()},
          {"state", store.draining() ? "draining" : "up"},
          {"drains_by_itself", store.drains_by_itself()},
          {"keeps_room_for_domain", donor.config().keeps_room_for_domain},
          {"capacity_bytes", store.capacity_extents() * kExtentBytes},
          {"committed_bytes", store.committed_extents() * kExtentBytes},
          {"set_aside_bytes", store.extents_with_memory() * kExtentBytes},
          {"size_bytes", store.size_extents() * kExtentBytes},
          {"taking_memory", store.taking_memory()},
          {"small_page_bytes", store.bytes_in_small_pages()},
          {"donors", std::move(donors)},
          {"hosts", std::move(hosts)},
          {"members", donor.config().members->to_json()},
          {"members_error", donor.config().members->trouble()},
          {"refused_hosts", std::move(refused)},
          {"refused_donors", std::move(refused_donors)},
          {"syncs_pending", report.syncs_pending},
          {"saturated_seconds",
           {{"urgent", donor.services_readers.seconds()}, {"urgent-batch", donor.batch_readers.seconds()}}},
          {"counters",
           {{"pages_read", report.pages_read},
            {"pages_written", report.pages_written},
            {"pages_pulled", report.pages_pulled},
            {"pages_damaged", store.damaged_pages()},
            {"host_heartbeats", report.host_heartbeats},
            {"grants_refused", report.grants_refused},
            {"malformed_requests", report.malformed_requests}}}};
}

Json drain(const Donor& donor, const Json& request) {
  donor.store().set_draining(!request.value("cancel", false));
  return {{"state", donor.store().draining() ? "draining" : "up"}};
}

Json resize(const Donor& donor, const Json& request) {
  const uint64_t extents = request.at("bytes").get<uint64_t>() / kExtentBytes;
  const Result<> done = donor.store().resize(std::min<uint64_t>(extents, UINT32_MAX));
  return done ? Json{{"size_bytes", extents * kExtentBytes}} : admin::error(done.error());
}

// A host is given by its identity and a donor by its address, since a successor may have taken the name.
// An operator tells every donor, so one that does not know the node has nothing to complain of.
Json forget(Donor& donor, const Json& request, Instant now) {
  if (const auto address = net::parse_address(request.value("donor", "")))
    return {{"forgotten", donor.forget_donor(*address)}};
  bool forgotten = false;
  for (const HostReport& host : donor.report().hosts) {
    if (request.value("host", "") != net::identity_of(host.id)) continue;
    if (!donor.forget_host(host.id, now))
      return admin::error("it still hears that host, or has not listened for long enough");
    forgotten = true;
  }
  // After a reboot this donor knows it only as a member, perhaps by an earlier boot.
  if (const auto address = net::parse_address(request.value("address", "")); address && address->port != 0)
    donor.config().members->forget(wire::Role::host, *address);
  return {{"forgotten", forgotten}};
}

}  // namespace

Json run_command(Donor& donor, const Json& request, Instant now) {
  const auto command = request.at("command").get<std::string>();
  if (command == "status") return admin::abridge_donor_status(status(donor, now), request);
  if (command == "drain") return drain(donor, request);
  if (command == "resize") return resize(donor, request);
  if (command == "forget") return forget(donor, request, now);
  return admin::error(fmt::format("a donor has no command '{}'", command));
}

}  // namespace farfence::donor
