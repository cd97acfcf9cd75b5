#include "cli/fleet/fleet.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "admin/operators.h"
#include "cli/commands/commands.h"
#include "crypto/key_agreement.h"
#include "crypto/key_file.h"
#include "donor/store/store_file.h"
#include "members/members.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// Any address, unless the fleet is on one loopback.
Ip ip_to_call(const Seeds& seeds) {
  const Ip first = seeds.addresses.front().ip;
  const auto is_alike = [&](Address seed) {
    return seed.ip.is_loopback() && seed.ip.is_v4() == first.is_v4();
  };
  const bool all_resolve =
      std::ranges::none_of(seeds.names, [](const auto& name) { return name.addresses.empty(); });
  if (!all_resolve || !std::ranges::all_of(seeds.addresses, is_alike)) return 0;
  return first.is_v4() ? net::kLoopbackIp : first;
}

// The first node to answer may not have been told. One that a witness still lists has to be forgotten again.
void drop_forgotten(std::vector<Node>& nodes, wire::Role role, const Members& members,
                    const std::map<std::string, std::string>& listed) {
  std::erase_if(nodes, [&](const Node& node) {
    return !node.status && !node.local_pid && members.has_forgotten(role, node.address) &&
           !listed.contains(net::to_string(node.address));
  });
}

// Donors go on listing the address that a store has left, since a twin might still run there.
void set_aside_left_addresses(Survey& survey, const Members& members) {
  std::set<std::string> stores;
  for (const Member& member : members.current(wire::Role::donor)) stores.insert(member.identity);
  std::set<std::string> moved;  // This outlasts the store.
  for (const Node& witness : survey.donors) {
    for (const Json& entry : list_of(witness, "donors")) {
      if (entry.value("has_moved", false)) moved.insert(entry.at("address"));
    }
  }
  std::set<std::string> left;
  for (const Json& member : members.to_json()) {
    if (member.at("forgotten") == true &&
        (stores.contains(member.at("identity")) || moved.contains(member.at("address"))))
      left.insert(member.at("address"));
  }
  const auto is_left = [&](const Node& donor) {
    const auto looks_there = [&](const Node& host) { return !view_from(host, donor).empty(); };
    return !donor.status && !donor.local_pid && left.contains(net::to_string(donor.address)) &&
           std::ranges::none_of(survey.hosts, looks_there);
  };
  std::ranges::copy_if(survey.donors, std::back_inserter(survey.left_addresses), is_left);
  std::erase_if(survey.donors, is_left);
}

// A host has no address for a donor once another has taken it.
void add_displaced_donors(Survey& survey) {
  std::set<std::string> names;
  for (const Node& host : survey.hosts) {
    for (const Json& view : list_of(host, "donors")) {
      if (is_nowhere(view)) names.insert(view.at("name"));
    }
  }
  for (const std::string& name : names)
    survey.donors.push_back(
        {.name = name, .status = fail("another donor has taken its address"), .role = "donor"});
}

// So that host2 comes before host10.
void sort_by_name(std::vector<Node>& nodes) {
  for (Node& node : nodes) {
    if (node.name.empty()) node.name = net::to_string(node.address);
  }
  std::ranges::sort(
      nodes, [](const Node& a, const Node& b) { return strverscmp(a.name.c_str(), b.name.c_str()) < 0; });
}

}  // namespace

Options operator_options() {
  return Options{{"dir", Type::path, "A local cluster's directory"}, kConfigOption} + fleet_options();
}

Result<Fleet> Fleet::open(const Settings& settings) {
  std::optional<LocalCluster> local;
  const Seeds seeds = resolve_seeds(settings);
  if (settings.has("dir")) {
    auto cluster = LocalCluster::load_running(settings.get("dir"));
    FARFENCE_TRY(cluster);
    local = std::move(*cluster);
  } else if (seeds.addresses.empty()) {
    if (settings.has("seeds")) return settings.blame("seeds", "none of them resolves");
    return fail(
        "which cluster? Give --dir for a local one, or set seeds in the configuration file or with --seeds");
  }
  const auto key = net::ClusterKeys::read(local ? local->key_path().string() : settings.get("key-file"));
  if (!key) return fail("{}; this command needs the cluster key, so run it as the key's owner", key.error());
  const auto operator_key = read_key_file(local && !settings.has("operator-key")
                                              ? local->operator_key_path()
                                              : beside_cluster_key(settings, "operator-key", "operator.key"));
  auto client = admin::Client::create(*key, local ? local->ip() : ip_to_call(seeds),
                                      operator_key.value_or(random_value<Key>()));
  FARFENCE_TRY(client);
  return Fleet(std::move(*client), *key, seeds, std::move(local),
               operator_key.map(public_key_of).map(admin::public_key_text));
}

Survey Fleet::first_nodes() {
  Survey survey;
  if (!local_) {
    for (const Address seed : std::set(seeds_.addresses.begin(), seeds_.addresses.end()))
      survey.donors.push_back({.address = seed, .role = "donor"});
    return survey;
  }
  // The cluster may have been restarted or grown since the last survey.
  if (auto current = LocalCluster::load_running(local_->dir)) local_ = std::move(*current);
  for (const LocalNode& node : local_->nodes) {
    if (node.forgotten) continue;
    (node.is_host() ? survey.hosts : survey.donors)
        .push_back({.name = node.name, .address = node.address, .role = node.role});
  }
  return survey;
}

Survey Fleet::survey(const Detail& detail) {
  std::ignore = keys_.reread();  // If it is broken, the nodes' keys are compared with the last good ones.
  Survey survey = first_nodes();
  survey.cluster_keys = keys_.fingerprints();
  survey.trust = keys_.trust().summary();
  Canvass asking = canvass(survey, detail);
  asking.find_and_ask_all();
  drop_forgotten(survey.hosts, wire::Role::host, asking.members, asking.listed_hosts);
  drop_forgotten(survey.donors, wire::Role::donor, asking.members, asking.listed_donors);
  set_aside_left_addresses(survey, asking.members);
  add_displaced_donors(survey);
  account_for_owners(survey);
  // A silent seed that no live node knows of was forgotten, or never started.
  if (any_answers(survey.donors)) {
    std::erase_if(survey.donors, [](const Node& donor) { return donor.name.empty(); });
  }
  sort_by_name(survey.hosts);
  sort_by_name(survey.donors);
  sort_by_name(survey.ended_boots);
  return survey;
}

Result<std::vector<Node>> Fleet::chosen_hosts(const Settings& settings) {
  const Survey found = survey({Freshness::recent});
  if (no_seed_answers(found)) return fail("no seed answers; see `farfence status`");
  const std::vector<Node>& hosts = found.hosts;
  if (!settings.has("host")) return hosts;
  const std::string name = settings.get("host");
  const bool is_index = local_ && std::ranges::all_of(name, absl::ascii_isdigit);
  return find_node(hosts, is_index ? "host" + name : name, "host").map([](const Node* host) {
    return std::vector{*host};
  });
}

void Fleet::refresh(std::vector<Node>& nodes, const Detail& detail) {
  Survey survey;
  canvass(survey, detail).ask_only(nodes);
}

Canvass Fleet::canvass(Survey& survey, const Detail& detail) {
  const auto may_run = [this](Node& node) {
    const LocalNode* local = local_ ? local_->node_at(node.address) : nullptr;
    return local == nullptr || (node.local_pid = local_->pid_of(*local)).has_value();
  };
  return {client_, admin::Client::kPatience, longest_status_, survey, detail, may_run};
}

Result<> Fleet::check_operator(const std::vector<Node>& nodes) const {
  if (!public_key_) {
    return fail("{}; this command needs an operator's key, which `farfence keygen --operator` makes",
                public_key_.error());
  }
  std::vector<std::string> refusing;
  for (const Node& node : nodes) {
    const Json& listed = list_of(node, "operators");
    if (!node.status || std::find(listed.begin(), listed.end(), *public_key_) != listed.end()) continue;
    const std::string cause = node.status->value("operators_error", "");
    refusing.push_back(cause.empty() ? node.name : fmt::format("{} ({})", node.name, cause));
  }
  if (refusing.empty()) return {};
  return fail("this operator's key is not in the operators-file of {}; add the line {}", some_of(refusing),
              *public_key_);
}

Result<Json> Fleet::ask(const Node& node, const Json& request, Duration longest) {
  if (!admin::is_query(request)) FARFENCE_TRY(check_operator({node}));
  return client_.ask(node.address, request, admin::Client::kPatience, longest)
      .map_error([&](const std::string& cause) { return node.name + ": " + cause; });
}

std::vector<Result<Json>> Fleet::ask_all(const std::vector<Node>& nodes, const Json& request) {
  std::vector<Address> addresses;
  for (const Node& node : nodes) {
    if (node.status) addresses.push_back(node.address);
  }
  auto replies = client_.ask_all(addresses, request);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index].status) replies.insert(replies.begin() + static_cast<long>(index), nodes[index].status);
  }
  return replies;
}

std::vector<std::string> Fleet::tell_all(const std::vector<Node>& nodes, const Json& request) {
  const auto replies = ask_all(nodes, request);
  auto reply = replies.begin();
  std::vector<std::string> missed;
  for (const Node& node : nodes) {
    const Result<Json>& outcome = *reply++;
    if (!outcome) missed.push_back(fmt::format("{} ({})", node.name, outcome.error()));
  }
  return missed;
}

Result<> Fleet::retire(const Node& node) {
  if (!local_ || local_->node_at(node.address) == nullptr) return {};
  const auto lock = LocalCluster::take_charge(local_->dir);
  FARFENCE_TRY(lock);
  auto cluster = LocalCluster::load(local_->dir);
  FARFENCE_TRY(cluster);
  LocalNode* local = cluster->node_at(node.address);
  if (local == nullptr || cluster->runtime_dir != local_->runtime_dir) return {};  // It has been taken down.
  if (cluster->pid_of(*local)) return fail("{} was started again meanwhile, and keeps its store", node.name);
  local->forgotten = true;
  const std::filesystem::path store = cluster->runtime_path(*local, ".store");
  std::filesystem::remove(store);
  std::filesystem::remove(donor::second_name_of(store));
  return cluster->save();
}

}  // namespace farfence::cli
