// An operator's way to every node. Donors know each other and their hosts, so one live seed is enough.
#pragma once

#include "admin/client.h"
#include "cli/fleet/canvass.h"
#include "cli/local/cluster.h"
#include "cli/settings/daemon_settings.h"

namespace farfence::cli {

// --dir for a local cluster; for any other, --config, or --seeds and --key-file.
Options operator_options();

inline constexpr Option kHostOption{"host", Type::text,
                                    "Only on this host: its name, or K of a local cluster"};

class Fleet {
 public:
  static Result<Fleet> open(const Settings& settings);

  // For a command that runs for long enough to follow its seeds' names.
  [[nodiscard]] const std::vector<net::SeedName>& seed_names() const { return seeds_.names; }
  void add_seed(Address seed) { seeds_.addresses.push_back(seed); }

  [[nodiscard]] const std::filesystem::path& key_file() const { return keys_.file(); }

  // A node that works on its status for so much longer than it might stay silent then counts as silent.
  void limit_wait_for_status(Duration longest) { longest_status_ = longest; }

  // Finds every node, and asks it for its status. Silence is recorded, and is no error.
  Survey survey(const Detail& detail = {});
  // The hosts of a new survey, or the one that kHostOption names.
  Result<std::vector<Node>> chosen_hosts(const Settings& settings);
  // Asks these nodes again.
  void refresh(std::vector<Node>& nodes, const Detail& detail = {});

  // Whether all that answered would obey this operator. A command that tells several asks this before it
  // changes anything.
  [[nodiscard]] Result<> check_operator(const std::vector<Node>& nodes) const;
  Result<Json> ask(const Node& node, const Json& request, Duration longest = admin::Client::kLongestCommand);
  // Asks those of `nodes` that answered, all at once. The replies are in their order.
  std::vector<Result<Json>> ask_all(const std::vector<Node>& nodes, const Json& request);
  // Sends a command to those of `nodes` that answered. Returns the names of all that did not carry it out.
  std::vector<std::string> tell_all(const std::vector<Node>& nodes, const Json& request);

  // Keeps `up` from starting the node again, if the cluster is local.
  Result<> retire(const Node& node);

 private:
  Fleet(admin::Client client, net::ClusterKeys keys, Seeds seeds, std::optional<LocalCluster> local,
        Result<std::string> public_key)
      : client_(std::move(client)),
        keys_(std::move(keys)),
        seeds_(std::move(seeds)),
        local_(std::move(local)),
        public_key_(std::move(public_key)) {}

  Survey first_nodes();
  Canvass canvass(Survey& survey, const Detail& detail);

  admin::Client client_;
  net::ClusterKeys keys_;
  Seeds seeds_;
  std::optional<LocalCluster> local_;
  Result<std::string> public_key_;  // The operator's.
  Duration longest_status_ = admin::Client::kLongestCommand;
};

}  // namespace farfence::cli
