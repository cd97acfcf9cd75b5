#include "cli/fleet/canvass.h"

#include "admin/brief.h"

namespace farfence::cli {
namespace {

// Nobody else waits for a node that has been silent for so long.
constexpr Duration kLongestHoldUp = 100ms;

bool is_brief(const Node& node) { return node.status && node.status->contains("brief"); }

void collect(const Node& witness, const char* list, std::map<std::string, std::string>& named) {
  for (const Json& entry : list_of(witness, list)) {
    if (is_nowhere(entry) || entry.value("name", "").empty()) continue;
    named.try_emplace(entry.at("address"), entry.at("name"));
  }
}

void add_unknown(std::vector<Node>& nodes, const char* role, std::map<std::string, std::string> named,
                 const std::vector<Member>& members) {
  for (const Member& member : members) named.try_emplace(net::to_string(member.address), member.name);
  for (Node& node : nodes) {
    const auto known = named.extract(net::to_string(node.address));
    if (known && node.name.empty()) node.name = known.mapped();
  }
  for (const auto& [text, name] : named) {
    if (const auto address = net::parse_address(text))
      nodes.push_back({.name = name, .address = *address, .role = role});
  }
}

}  // namespace

Canvass::Canvass(admin::Client& client, Duration patience, Duration longest, Survey& survey,
                 const Detail& detail, std::function<bool(Node&)> may_run)
    : inquiry_(client, patience, longest), survey_(survey), detail_(detail), may_run_(std::move(may_run)) {}

void Canvass::ask_only(std::vector<Node>& nodes) {
  for (size_t index = 0; index < nodes.size(); ++index)
    ask({&nodes, index}, detail_.freshness != Freshness::proven);
  for (auto& outcome : inquiry_.wait()) take(std::move(outcome));
}

void Canvass::find_and_ask_all() {
  for (;;) {
    const bool has_asked = ask_new_nodes() || ask_for_whole_statuses() || ask_about_silent_hosts();
    if (!has_asked && inquiry_.is_over()) return;
    for (auto& outcome : has_asked ? inquiry_.wait(kLongestHoldUp) : inquiry_.wait())
      learn_from(take(std::move(outcome)));
  }
}

void Canvass::ask(Place place, bool brief) {
  Node& node = place.node();
  if (!may_run_(node)) {
    node.status = fail("not running");
    return;
  }
  Json request{{"command", "status"}};
  if (brief) request["brief"] = true;
  if (node.role == "donor") {
    request["hosts"] = doubted_buckets_;
    buckets_asked_[place] = doubted_buckets_.size();
  } else {
    if (detail_.freshness == Freshness::recent) request["doubted"] = Json::array();
    if (detail_.processes) request["processes"] = detail_.processes(node, place.nodes->size());
    if (admin::to_text(request).size() > admin::kMaxRequestBytes) request.erase("processes");
  }
  inquiry_.ask(node.address, request);
  questions_.push_back(place);
  awaited_.insert(place);
}

Node& Canvass::take(admin::Inquiry::Outcome outcome) {
  auto& [question, reply] = outcome;
  awaited_.erase(questions_[question]);
  Node& node = questions_[question].node();
  // A seed may be a mistake, and a node may take over the address of one that was retired.
  if (reply && reply->at("role") != node.role)
    reply = fail("a {} answers there, not a {}", reply->value("role", ""), node.role);
  if (reply && !node.identity.empty() && reply->at("identity") != node.identity)
    reply = fail("another machine has taken its place");
  if (reply) node.name = reply->at("name");
  node.status = std::move(reply);
  node.alike.reset();
  return node;
}

void Canvass::learn_from(const Node& node) {
  members.merge(list_of(node, "members"));
  collect(node, "donors", listed_donors);
  collect(node, "unheard_donors", listed_donors);
  if (node.role == "donor") collect(node, "hosts", listed_hosts);
  if (detail_.freshness == Freshness::proven || is_brief(node) || !node.status) return;
  const auto [whole, is_new] = whole_statuses_.try_emplace({node.role, node.status->value("digest", Json())});
  if (!is_new) return;
  whole->second = std::make_shared<Json>(Json{{"name", node.name}, {"donors", list_of(node, "donors")}});
  for (const Json& member : list_of(node, "members")) {
    if (member.at("role") == "host" && member.at("forgotten") == false)
      hosts_identities_.insert(member.at("identity"));
  }
}

// A seed says all at once, since somebody has to.
bool Canvass::ask_new_nodes() {
  add_unknown(survey_.hosts, "host", listed_hosts, members.current(wire::Role::host));
  add_unknown(survey_.donors, "donor", listed_donors, members.current(wire::Role::donor));
  if (hosts_asked_ == survey_.hosts.size() && donors_asked_ == survey_.donors.size()) return false;
  survey_.taken = clock_now();
  const bool brief = detail_.freshness != Freshness::proven;
  while (hosts_asked_ < survey_.hosts.size()) ask({&survey_.hosts, hosts_asked_++}, brief);
  for (; donors_asked_ < survey_.donors.size(); ++donors_asked_)
    ask({&survey_.donors, donors_asked_}, brief && donors_asked_ != 0);
  return true;
}

// A digest may have changed by the time that its node is asked again. So more are asked each time.
bool Canvass::ask_for_whole_statuses() {
  std::map<Json, size_t> asked;
  for (std::vector<Node>* nodes : {&survey_.hosts, &survey_.donors}) {
    for (size_t index = 0; index < nodes->size(); ++index) {
      Node& node = (*nodes)[index];
      if (!is_brief(node) || node.alike || awaited_.contains({nodes, index})) continue;
      const Json digest{node.role, node.status->at("digest")};
      if (const auto whole = whole_statuses_.find(digest); whole != whole_statuses_.end()) {
        node.alike = whole->second;
      } else if (asked[digest]++ < asked_of_each_digest_) {
        ask({nodes, index}, /*brief=*/false);
      }
    }
  }
  if (!asked.empty()) asked_of_each_digest_ *= 2;
  return !asked.empty();
}

// Only the donors can say what such a host has.
bool Canvass::ask_about_silent_hosts() {
  std::set<std::string> silent = hosts_identities_;
  for (const Node& host : survey_.hosts) {
    if (host.status) silent.erase(host.status->at("identity"));
  }
  for (const std::string& identity : silent) doubted_buckets_.insert(admin::bucket_of_host(identity));
  const size_t questions = questions_.size();
  for (const auto& [place, buckets] : buckets_asked_) {
    if (buckets < doubted_buckets_.size() && is_brief(place.node()) && !awaited_.contains(place))
      ask(place, /*brief=*/true);
  }
  return questions_.size() != questions;
}

}  // namespace farfence::cli
