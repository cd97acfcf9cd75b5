#include "donor/joining.h"

namespace farfence::donor {

using wire::Status;

Status join_host(Store& store, const CallerId& host, const wire::Heartbeat& beat, uint64_t incarnation,
                 bool heard) {
  if (incarnation > UINT32_MAX) return Status::malformed;
  if (store.joined(host, incarnation) && store.boot_of(host) == beat.boot) return Status::ok;
  return store.revise_owner(host, [&](const std::optional<OwnerSummary>& known) -> Store::Revision {
    if (known && known->boot != beat.boot) {
      const bool elsewhere = known->home != 0 && known->home != beat.home;
      if (beat.settled != 0 && heard && known->copies != 0) return tl::unexpected(Status::other_home);
      if (beat.ended_boot != known->boot) return tl::unexpected(Status::other_boot);
      const bool missed_a_move = known->incarnation < beat.ended_before;
      if (elsewhere && !missed_a_move && (heard || known->copies != 0))
        return tl::unexpected(Status::other_home);
      if (beat.settled != 0) store.note_loss();  // It may count on copies that have since left the shelf.
    } else if (known && incarnation < known->incarnation) {
      return tl::unexpected(Status::not_joined);
    }
    return OwnerState{.name = beat.name,
                      .boot = beat.boot,
                      .incarnation = static_cast<uint32_t>(incarnation),
                      .home = beat.home};
  });
}

}  // namespace farfence::donor
