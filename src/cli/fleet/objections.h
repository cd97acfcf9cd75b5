// Whether a node may be taken out. Whatever is unknown is an objection: see unknowns.h. The node
// must be one of the survey's own.
#pragma once

#include "cli/fleet/survey.h"
#include "members/room.h"

namespace farfence::cli {

// The donors after whose loss two failure domains would be left, but too little room for two copies.
std::vector<std::string> irreplaceable_donors(const Survey& survey);
// In extents, by what the donors that answer say.
struct RoomLeft {
  uint64_t latency = 0;
  uint64_t batch = 0;
  uint64_t reserved = 0;  // And not yet committed.
  uint64_t taken = 0;     // Committed or reserved.
};
RoomLeft room_left(const Survey& survey);
Bearable bearable_loss(const Survey& survey);
// Nothing if the donors could hold them all.
std::optional<std::string> why_no_third_copies(const Survey& survey);
// Why stopping `donor` now would leave runs with two of their three copies.
std::vector<std::string> objections_for_third_copies(const Survey& survey, const Node& donor);
// Why stopping `donor` now would make pages unavailable or block writes. Empty if it would not.
std::vector<std::string> objections_to_stopping(const Survey& survey, const Node& donor);
// Why the other donors cannot take over the copies of `donor`.
std::vector<std::string> objections_to_draining(const Survey& survey, const Node& donor);
// For a second look, once copies have begun to move. The donors' loads would count those twice.
Survey with_loads_of(const Survey& earlier, Survey survey);
// Why `node` is not even to be forgotten by force.
std::optional<std::string> sign_of_life(const Survey& survey, const Node& node);
// Why forgetting `node`, a host or a donor, could destroy pages that a program still needs.
std::vector<std::string> objections_to_forgetting(const Survey& survey, const Node& node, bool is_host);

}  // namespace farfence::cli
