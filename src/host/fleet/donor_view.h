#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "members/table.h"
#include "wire/losses.h"
#include "wire/transport.h"
#include "wire/wanted.h"

namespace farfence::host {

// What is wrong with a donor that answers heartbeats. It takes writes and new copies only if no other can.
enum class Ailment : uint8_t {
  none,
  slow,
  lossy,       // It passes trials, but writes or grants do not reach it.
  restarting,  // More often than its copies can be audited.
  mute,        // It answers nothing on its bulk port, so it counts as silent, and then as down.
};

// One host's opinion of one donor. Hosts need not agree.
struct DonorView {
  Address address;
  uint64_t generation = 0;
  wire::Losses losses;
  uint32_t domain = 0;
  Health health = Health::silent;
  Ailment ailment = Ailment::none;
  bool starved = false;   // It is mute, and says that requests reach it and lie unread.
  bool late = false;      // Its trial is going badly. Work goes around it meanwhile, but no copy is moved.
  bool expected = false;  // It has stopped, and said that it would soon be back. No copy is moved meanwhile.
  bool draining = false;
  bool keeps_room_for_domain = false;  // It asks the whole fleet to.
  bool forged = false;  // In this generation it has served a page that fits its checksum, and does not open.
  uint32_t capacity_extents = 0;
  uint32_t coming_extents = 0;     // Further ones, for which it is still taking memory.
  uint32_t committed_extents = 0;  // As last heard, plus this host's own changes since.
  wire::Wanted wanted;             // Likewise.

  // Callers have three questions. Only the parts of the fleet that judge donors look behind the answers.

  // Read from it? Only if it is up, and from an avoided one last.
  [[nodiscard]] bool up() const { return health == Health::up; }
  [[nodiscard]] bool avoided() const { return late || ailing(); }

  // Write to it? To a sound one, and to another that is up only if those are too few.
  [[nodiscard]] bool sound() const { return up() && !avoided(); }
  [[nodiscard]] bool takes_copies() const { return up() && !draining; }

  // Move off it? Not if it keeps its copies, and not yet while it is in its grace. They are given up only
  // once it is gone.
  [[nodiscard]] bool keeps_copies() const { return takes_copies() && !ailing(); }
  [[nodiscard]] bool ailing() const { return ailment != Ailment::none; }
  [[nodiscard]] bool in_grace() const { return silent() || expected || (up() && late); }
  [[nodiscard]] bool silent() const { return health == Health::silent; }
  [[nodiscard]] bool gone() const { return health == Health::gone; }

  [[nodiscard]] bool has_same_answers(const DonorView& other) const {
    return health == other.health && ailment == other.ailment && late == other.late &&
           expected == other.expected && draining == other.draining;
  }
  [[nodiscard]] double fill() const { return static_cast<double>(committed_extents) / capacity_extents; }
  bool operator==(const DonorView&) const = default;
};

constexpr std::string_view describe_ailment(const DonorView& donor) {
  if (donor.starved)
    return "leaving requests unread, though they reach it: it is short of cores, or its bulk threads are "
           "stuck";
  constexpr std::array kWords{
      "sound", "far slower than its peers: check its link and its processor",
      "losing writes, though it passes trials: check its link for errors, a short queue or a dead bond "
      "member",
      "restarting again and again: read its log",
      "deaf to pages, though it answers heartbeats: check its link, its processor, and the firewall for its "
      "bulk port"};
  return kWords[static_cast<size_t>(donor.ailment)];
}

using FleetView = std::vector<DonorView>;  // By DonorIndex.

}  // namespace farfence::host
