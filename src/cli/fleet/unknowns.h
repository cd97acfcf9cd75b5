// What a survey leaves unknown. A node that did not answer may hold, need or object to anything, so no
// command says yes over it. Only a donor can be known to be down, and that is when no host hears it either.
#pragma once

#include "cli/fleet/survey.h"

namespace farfence::cli {

// The names of the hosts that do not take the donor for down.
std::vector<std::string> hosts_that_hear(const Survey& survey, const Node& donor);

// Hosts are found through donors. Seeds that have just started do not know a host that joined while they were
// away. Nor do they learn of it while they are cut off.
bool know_every_host(std::vector<Node> donors);

// Each of these says why a question has no sure answer, and names the nodes. `subjects` are the donors that
// it is about, and may be down.
std::vector<std::string> unknown_hosts(const Survey& survey, const std::set<Address>& subjects);
std::vector<std::string> unknown_nodes(const Survey& survey, const std::set<Address>& subjects);
// Adds to either, for a question that gives up a donor which does not answer.
std::vector<std::string> with_hidden_hosts(const Survey& survey, std::vector<std::string> unknown);

}  // namespace farfence::cli
