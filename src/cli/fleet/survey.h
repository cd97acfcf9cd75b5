// What the nodes of a fleet said about themselves, at about one moment.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/protocol.h"
#include "base/result.h"
#include "base/time.h"
#include "net/address.h"
#include "wire/transport.h"

namespace farfence::cli {

using admin::Json;

struct Node {
  std::string name;  // Its address, if nobody knows its name.
  Address address;
  Result<Json> status = fail("not asked");
  std::optional<int> local_pid;  // Known for a running node of a local cluster, even if it is silent.
  std::string identity;          // A host's, under which donors keep its pages. Empty if nobody knows it.
  std::string role;              // "host" or "donor". A node of the other kind at its address does not count.
  std::set<std::string> seen_at;  // Every address that some node ties to a host's identity.
  // If its status is brief: another node's whole one, with the same digest. See admin/brief.h.
  std::shared_ptr<const Json> alike;
};

struct Survey {
  std::vector<Node> hosts;
  std::vector<Node> donors;
  Instant taken;
  std::vector<Node> ended_boots;     // Silent owners of pages, whose machines seem to have restarted since.
  std::vector<Node> left_addresses;  // Of donors that have moved. Other donors still call there.
  std::vector<std::string> cluster_keys;  // The fingerprints of the command's own.
  std::string trust;                      // The summary of the command's own. Empty if it takes any donor.
};

// A donor that drains by itself takes copies again as soon as its store is back at its path.
inline bool is_told_to_drain(const Node& donor) {
  return donor.status->at("state") == "draining" && !donor.status->value("drains_by_itself", false);
}

// Of a count in a status. Zero if the node is silent.
inline uint64_t count_of(const Node& node, const char* key) {
  return node.status ? node.status->value(key, uint64_t{0}) : 0;
}

// Of a list in a status. Empty if the node is silent.
inline const Json& list_of(const Node& node, const char* key) {
  static const Json kNone = Json::array();
  return node.status && node.status->contains(key) ? node.status->at(key) : kNone;
}

// For whom a node that has answered knows, and for nothing else.
inline const Json& whole_status_of(const Node& node) { return node.alike ? *node.alike : *node.status; }

// Of an entry in a witness's list.
inline bool is_nowhere(const Json& entry) {
  static const Json kNoAddress = net::to_string(Address{});
  return entry.at("address").is_null() || entry.at("address") == kNoAddress;
}

uint64_t total_of(const std::vector<Node>& nodes, const char* key);
// Sums `key` over what the `witnesses` list about `subject`: hosts about a donor, or donors about a host.
uint64_t testimony(const std::vector<Node>& witnesses, const char* list, const Node& subject,
                   const char* key);
// Gives every owner of pages that the donors list a host of its own: the one that answers with its identity,
// or else a silent one, or an ended boot. Names and addresses prove nothing, since a new machine may have
// taken both.
void account_for_owners(Survey& survey);
// A host's far memory by the donors' count, at two copies of each extent.
uint64_t bytes_kept_for(const Survey& survey, const Node& host);
// The sum of that for the hosts that do not answer.
uint64_t bytes_of_silent_hosts(const Survey& survey);
uint64_t bytes_of_ended_boots(const Survey& survey);
// For a message about something that they hinder. Empty if there are none.
std::string hint_at_ended_boots(const Survey& survey);

std::vector<std::string> silent_among(const std::vector<Node>& nodes);
inline bool any_answers(const std::vector<Node>& nodes) { return silent_among(nodes).size() < nodes.size(); }
// Hosts are found through donors, so then nothing is known.
inline bool no_seed_answers(const Survey& survey) {
  return survey.hosts.empty() && !any_answers(survey.donors);
}
// What `host` says of `donor`. Empty if it has never heard it.
Json view_from(const Node& host, const Node& donor);

// What the hosts say of each donor. It points into the survey.
class Views {
 public:
  using OfDonor = std::vector<std::pair<const Node*, const Json*>>;

  explicit Views(const Survey& survey);

  [[nodiscard]] const OfDonor& of(const Node& donor) const {
    return by_address_.at(net::to_string(donor.address));
  }
  // What some host finds wrong with a donor that is running, if anything.
  [[nodiscard]] std::optional<std::string> ailment_of(const Node& donor) const;

 private:
  std::map<std::string, OfDonor> by_address_;
};

// As "a to b", for each running donor that has long had no answer from another. A repair goes that way.
std::vector<std::string> cuts_between_donors(const Survey& survey);
// The same, and also those of donors that have only just started, which may yet get one.
std::vector<std::string> unproven_paths(const Survey& survey, const Node* except = nullptr);
// The donors that take new copies, leaving out `except`.
std::vector<Node> accepting_donors(const Survey& survey, const Node* except = nullptr);
size_t failure_domains_of(const std::vector<Node>& donors);

// By name, address or identity. `kind` is for the message.
Result<const Node*> find_node(const std::vector<Node>& nodes, const std::string& name, std::string_view kind);
// "a, b, c and 7 more"
std::string some_of(const std::vector<std::string>& names);

}  // namespace farfence::cli
