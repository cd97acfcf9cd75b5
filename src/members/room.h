// All arithmetic on the fleet's room. Hosts and operators' commands ask it alike.
#pragma once

#include <optional>

#include "members/table.h"

namespace farfence {

enum class Claim : uint8_t { batch, latency, repair };

// How far a grant may fill each donor.
struct Ceiling {
  // NOLINTNEXTLINE(google-explicit-constructor): most ceilings are just a part.
  Ceiling(uint32_t part = 0, uint32_t largest = UINT32_MAX) : millionths(part), largest_size(largest) {}

  // In millionths of a donor's whole capacity.
  [[nodiscard]] uint32_t on(uint32_t capacity) const;
  [[nodiscard]] uint32_t extents_of(uint32_t capacity) const;

  uint32_t millionths;
  uint32_t largest_size;                 // In extents. A donor's room beyond this does not count.
  uint64_t reserved_heard = UINT64_MAX;  // See wire::Grant. Moves and repairs take no reserved room away.
};

// Why some extents could not have their copies.
struct Shortage {
  enum class Of : uint8_t {
    domains,
    room,
    room_elsewhere,  // Than in `domain`, where the surviving copies may be.
  };

  Of what{};
  uint64_t copies = 0;
  uint32_t domain = 0;
};

// The most that a fleet can lose, whichever it is, and still repair.
enum class Bearable : uint8_t { nothing, donor, domain };

// A pure function of the table. Each part of it is worked out when it is asked for.
class Room {
 public:
  explicit Room(FleetTable table) : table_(std::move(table)) {}

  // With every donor that may yet return up, staying, and in possession of its memory.
  [[nodiscard]] Room at_its_best() const;

  // The part of each donor that this claim may fill. Repair may fill it all; the others leave room to absorb
  // the largest donor or domain, and what is reserved; batch work also leaves the last tenth to the latency
  // class.
  [[nodiscard]] Ceiling ceiling(Claim claim) const;
  // As it would be if no donor were past it.
  [[nodiscard]] Ceiling ceiling_if_even(Claim claim) const;
  // How many more extents of two copies fit under that ceiling, as the donors are filled now.
  [[nodiscard]] uint64_t extents_left(Claim claim) const;
  // Whether all that is reserved fits under the ceiling that the latency class would otherwise have.
  [[nodiscard]] bool holds_reserved() const;
  // How many extents of two copies the latency class's ceiling admits to a fleet that is evenly filled.
  [[nodiscard]] uint64_t extents_admitted() const;
  // How many more than that are committed. One of three copies counts as one and a half.
  [[nodiscard]] uint64_t excess() const;
  // Whether each domain's copies could all have partners in the others. A donor that has come back empty
  // seems to have room, which hosts' repairs may be about to need.
  [[nodiscard]] bool has_room_for_partners() const;

  // Of third copies, among the donors that stay.
  [[nodiscard]] std::optional<Shortage> shortage_of_thirds() const;
  // Likewise, of the first two.
  [[nodiscard]] std::optional<Shortage> shortage() const;
  // The same after the loss of each donor, in the table's order.
  [[nodiscard]] std::vector<std::optional<Shortage>> shortage_without_each() const;
  [[nodiscard]] Bearable bearable_loss() const;

 private:
  // For how many more extents. Negative if it falls short.
  [[nodiscard]] double room_for_partners() const;

  FleetTable table_;
};

}  // namespace farfence
