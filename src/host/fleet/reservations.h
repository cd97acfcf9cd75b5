// Donors' room that this host's runs have reserved. docs/architecture.md, "Reserved room", has the protocol.
#pragma once

#include <absl/functional/function_ref.h>

#include "channel/channel.h"
#include "host/fleet/host_room.h"

namespace farfence::host {

// Judges what runs ask for. Safe for any thread.
class Reservations {
 public:
  struct Size {
    uint64_t bytes = 0;
    size_t copies = kLeastCopies;

    [[nodiscard]] uint64_t extents() const {
      return (bytes / kExtentBytes) + (bytes % kExtentBytes != 0 ? 1 : 0);
    }
  };
  struct Report {
    Name name;
    uint64_t wanted = 0;  // In extents.
    uint64_t held = 0;
    uint64_t used = 0;
    channel::Refusal refusal{};  // Of the last try, if the rest is still wanted.
    bool shares_configured = false;
  };

  Reservations(FleetState& state, const HostRoom& room) : state_(state), room_(room) {}

  // With nothing reserved.
  [[nodiscard]] SharedRoom open(const Name& name);
  // Less is given at once. More is tried for again and again, until it is held or no longer wanted.
  void ask(const SharedRoom& room, Size size);
  // For what an earlier daemon held. Nothing is judged.
  void restore(const SharedRoom& room, Size size);
  // As `ask`, for room that has no run to record it. What the last daemon held in this way is not judged
  // again.
  void configure(const SharedRoom& room, Size size);
  // Lets a run draw on a configured room too, or with null no longer.
  void share(const SharedRoom& room, const SharedRoom& configured);
  // For a new reservation, by what the host has last heard. It asks nobody.
  enum class Outlook { fits, later, never };
  [[nodiscard]] Outlook outlook(Size size) const;
  // How many extents the run can count on having in all.
  [[nodiscard]] uint64_t assured(const RunRoom& room, size_t copies) const;
  [[nodiscard]] Report report(const RunRoom& room) const;
  // Of those that want any. A configured one stands for the runs that share it.
  [[nodiscard]] std::vector<Report> reports() const;
  // For the end of a refusal: the runs that have most room, here and on other hosts. It may be empty.
  [[nodiscard]] std::string name_largest_holders() const;

  // Under the fleet's lock. Returns when to call again.
  Instant tick(Instant now, absl::FunctionRef<bool(Instant)> has_heard_since);
  // Under the lock too.
  [[nodiscard]] std::vector<wire::Holder> holders() const;

 private:
  void want(const SharedRoom& room, Size size);
  void judge(RunRoom& room, Instant now);

  FleetState& state_;
  const HostRoom& room_;
  std::vector<std::weak_ptr<RunRoom>> all_;
  uint64_t inherited_copies_ = state_.record.configured_copies;
};

}  // namespace farfence::host
