// Finds a fleet's nodes through each other, and gets their statuses.
#pragma once

#include <functional>

#include "admin/client.h"
#include "cli/fleet/survey.h"
#include "members/members.h"

namespace farfence::cli {

// How sure hosts must be of what they say about their donors, and how much they say.
enum class Freshness {
  recent,     // It may be a few seconds old. Nodes are brief, as admin/brief.h describes.
  of_copies,  // Nodes are brief, and each host hears afresh the donors that hold its copies.
  proven,     // Each hears every donor afresh, and says all. The fleet's answers grow as hosts × donors.
};

struct Detail {
  Detail(Freshness its_freshness = Freshness::proven)
      : freshness(its_freshness) {}  // NOLINT: it is the rule.

  Freshness freshness;
  // What to ask for as that host's "processes", if not all. There are so many hosts.
  std::function<Json(const Node& host, size_t hosts)> processes;
};

// All silent nodes are waited for at the same time, however they are found.
class Canvass {
 public:
  // `may_run` is false of a node that need not be asked.
  Canvass(admin::Client& client, Duration patience, Duration longest, Survey& survey, const Detail& detail,
          std::function<bool(Node&)> may_run);

  // Beginning with the nodes in the survey, to which it adds.
  void find_and_ask_all();
  // Brief ones are not told who is alike.
  void ask_only(std::vector<Node>& nodes);

  Members members;
  // By address, the nodes that some witness lists, with their names.
  std::map<std::string, std::string> listed_hosts;
  std::map<std::string, std::string> listed_donors;

 private:
  // The survey's lists grow meanwhile.
  struct Place {
    std::vector<Node>* nodes;
    size_t index;

    [[nodiscard]] Node& node() const { return (*nodes)[index]; }
    auto operator<=>(const Place&) const = default;
  };

  void ask(Place place, bool brief);
  Node& take(admin::Inquiry::Outcome outcome);
  void learn_from(const Node& node);
  // Each returns whether it has asked anybody.
  bool ask_new_nodes();
  bool ask_for_whole_statuses();
  bool ask_about_silent_hosts();

  admin::Inquiry inquiry_;
  Survey& survey_;
  const Detail& detail_;
  std::function<bool(Node&)> may_run_;
  std::vector<Place> questions_;
  std::set<Place> awaited_;
  size_t hosts_asked_ = 0;
  size_t donors_asked_ = 0;
  std::map<Json, std::shared_ptr<const Json>> whole_statuses_;  // By digest.
  size_t asked_of_each_digest_ = 1;
  std::set<std::string> hosts_identities_;  // Of all that some donor has as a member.
  std::set<unsigned> doubted_buckets_;
  std::map<Place, size_t> buckets_asked_;  // Of each donor, the last time.
};

}  // namespace farfence::cli
