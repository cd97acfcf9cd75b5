#include "cli/local/layout.h"

#include <algorithm>

#include "base/scheduling.h"
#include "cli/settings/daemon_settings.h"
#include "crypto/page_seal.h"

namespace farfence::cli {
namespace {

constexpr uint64_t kMaxNodes = 1000;
constexpr uint32_t kFirstPort = 12400;  // Below the ephemeral range, so a stopped node's port stays free.

// Unless it is told where, a cluster has a loopback address to itself, so clusters never compete for ports.
Result<Address> next_address(const LocalCluster& cluster, const Settings& up) {
  if (!cluster.nodes.empty()) return Address{cluster.ip(), cluster.nodes.back().address.port + 1};
  if (up.has("listen")) return up.resolve("listen");
  const auto random = random_value<uint32_t>();
  return Address{
      (127U << 24) | ((1 + random % 254) << 16) | (random >> 16 & 0xff00) | (1 + (random >> 8) % 254),
      kFirstPort};
}

// The daemon options of one node. Errors still point at the flag of `up` that they came from.
class NodeFlags {
 public:
  NodeFlags(const Settings& up, Options options) : up_(up), options_(std::move(options) + fleet_options()) {}

  Result<> set(std::string_view name, const std::string& text, std::string_view from) {
    const Option* option = find_option(options_, name);
    if (option == nullptr) return up_.blame(from, fmt::format("the daemon has no option '{}'", name));
    words_.push_back(fmt::format("--{}={}", name, text));
    return settings_.add(*option, text, fmt::format("--{}", from));
  }

  Result<> copy(std::string_view name) {
    for (const std::string& text : up_.texts(name)) FARFENCE_TRY(set(name, text, name));
    return {};
  }

  // From a list that is dealt out to the nodes in turn.
  Result<> deal(std::string_view name, std::string_view from, size_t index) {
    const auto texts = up_.texts(from);
    return texts.empty() ? Result<>() : set(name, texts[index % texts.size()], from);
  }

  // Adds what every node has, then the `extras`, and has `check` judge the whole.
  Result<std::vector<std::string>> finish(std::string_view extras, const auto& check) {
    FARFENCE_TRY(deal("inject-latency", "latency", 0));
    FARFENCE_TRY(deal("inject-link", "link", 0));
    FARFENCE_TRY(deal("inject-two-classes", "two-classes", 0));
    FARFENCE_TRY(copy("unbacked"));
    if (up_.get<uint64_t>("link") != 0) FARFENCE_TRY(copy("link"));
    for (const std::string& extra : up_.all(extras)) {
      const size_t equals = extra.find('=');
      if (equals == std::string::npos) return up_.blame(extras, fmt::format("'{}' is not NAME=VALUE", extra));
      FARFENCE_TRY(set(extra.substr(0, equals), extra.substr(equals + 1), extras));
    }
    Settings whole = settings_;
    FARFENCE_TRY(
        whole.add(*find_option(options_, "seeds"), fmt::format("127.0.0.1:{}", kFirstPort), "--seeds"));
    whole.fill_defaults(options_);
    FARFENCE_TRY(check(whole));
    return words_;
  }

 private:
  const Settings& up_;
  Options options_;
  Settings settings_;
  std::vector<std::string> words_;
};

// A node that spins would then keep another from its core.
bool outnumber_cores(const Settings& up) {
  return cores_to_spin_on() != 0 &&
         up.get<uint64_t>("hosts") + up.get<uint64_t>("donors") > 2 * uint64_t{usable_cores()};
}

Result<std::vector<std::string>> host_flags(const Settings& up) {
  NodeFlags flags(up, host_options());
  for (const char* name : {"cache", "reservations", "no-fence", "no-damping"}) FARFENCE_TRY(flags.copy(name));
  // The hosts share one machine, and so one budget of spinning cores.
  if (const uint64_t cores = cores_to_spin_on(); cores != 0) {
    const uint64_t each = outnumber_cores(up) ? 0 : std::max<uint64_t>(cores / up.get<uint64_t>("hosts"), 1);
    FARFENCE_TRY(flags.set("polling-cores", fmt::to_string(each), "hosts"));
  }
  return flags.finish("host-option", host_from);
}

Result<std::vector<std::string>> donor_flags(const Settings& up, const std::string& name, size_t index) {
  NodeFlags flags(up, donor_options());
  FARFENCE_TRY(flags.deal("size", "donor-size", index));
  if (outnumber_cores(up)) FARFENCE_TRY(flags.set("polling-cores", "0", "donors"));
  FARFENCE_TRY(up.has("failure-domains") ? flags.deal("failure-domain", "failure-domains", index)
                                         : flags.set("failure-domain", name, "failure-domains"));
  return flags.finish("donor-option", donor_from);
}

Result<> add_nodes(LocalCluster& cluster, const Settings& up, const std::string& role) {
  for (size_t index = 0; index < up.get<uint64_t>(role + "s"); ++index) {
    const std::string name = fmt::format("{}{}", role, index);
    if (std::ranges::count(cluster.nodes, name, &LocalNode::name) != 0) continue;
    const auto flags = role == "host" ? host_flags(up) : donor_flags(up, name, index);
    FARFENCE_TRY(flags);
    const auto address = next_address(cluster, up);
    FARFENCE_TRY(address);
    if (address->ip.is_any() || address->port == 0 || address->port > UINT16_MAX)
      return up.blame("listen", "give one address of this machine, and a port that leaves one for each node");
    cluster.nodes.push_back({name, role, *address, *flags});
  }
  return {};
}

}  // namespace

Options layout_options() {
  return {
      {"hosts", Type::count, "How many hosts", "1"},
      {"donors", Type::count, "How many donors", "3"},
      {"cache", Type::size, "Each host's cache", "256MiB"},
      {"donor-size", Type::size, "What each donor lends; repeat it for unequal donors", "1GiB", Form::list},
      {"listen", Type::address,
       "The first node's address; the rest take the next ports (default: on loopback)"},
      {"latency", Type::duration, "Injected each way", "3us"},
      {"link", Type::rate, "Injected cap on each node, or 0 for none", "25Gbit"},
      {"two-classes", Type::flag, "The injected link lets marked packets pass the others"},
      {"reservations", Type::reservation, "Standing reservations on every host", "", Form::list},
      {"no-fence", Type::flag, "For comparison: one shared queue, and an unscheduled link"},
      {"no-damping", Type::flag, "For comparison: quotas follow each epoch's miss curves at once"},
      {"unbacked", Type::flag, "For tests: promise more memory than there is, and be killed if it is used"},
      {"failure-domains", Type::name, "Dealt out to the donors in turn (default: one each)", "", Form::list},
      {"host-option", Type::text, "NAME=VALUE: any option of `farfence host`", "", Form::list},
      {"donor-option", Type::text, "NAME=VALUE: any option of `farfence donor`", "", Form::list},
  };
}

Result<std::vector<std::string>> grow(LocalCluster& cluster, const Settings& given) {
  const auto is_given = [&](const Option& option) { return given.has(option.name); };
  // After `down`, options describe a new cluster. Only a bare `up` repeats the last one.
  if (cluster.is_down() && std::ranges::any_of(layout_options(), is_given)) cluster = {.dir = cluster.dir};
  Settings up = given;
  std::vector<std::string> changed;
  for (const Option& option : layout_options()) {
    const std::string name(option.name);
    if (is_given(option)) {
      if (given.texts(name) != cluster.settings[name]) changed.push_back("--" + name);
      continue;
    }
    for (const std::string& text : cluster.settings[name]) FARFENCE_TRY(up.add(option, text, "--" + name));
  }
  up.fill_defaults(layout_options());
  if (up.get<uint64_t>("donors") == 0)
    return up.blame("donors", "a cluster needs donors: two or more to commit memory");
  if (up.get<uint64_t>("hosts") + up.get<uint64_t>("donors") > kMaxNodes) {
    return fail("a local cluster has at most {} nodes", kMaxNodes);
  }

  const size_t before = cluster.nodes.size();
  for (const char* role : {"donor", "host"}) FARFENCE_TRY(add_nodes(cluster, up, role));
  if (cluster.nodes.size() == before) return changed;
  for (const Option& option : layout_options())
    cluster.settings[std::string(option.name)] = up.texts(option.name);
  return {};
}

}  // namespace farfence::cli
