#include "donor/joining.h"

namespace farfence::donor {

using wire::Status;

Status join_host(Store& store, const CallerId& host, const wire::Heartbeat& beat, uint64_t incarnation,
                 bool may_run) {
  if (incarnation > UINT32_MAX) return Status::malformed;
  if (store.joined(host, incarnation)) return Status::ok;
  OwnerState next{.name = beat.name,
                  .incarnation = static_cast<uint32_t>(incarnation),
                  .home = static_cast<decltype(OwnerState::home)>(beat.home)};
  return store.revise_owner(host, [&](const std::optional<OwnerSummary>& known) -> Store::Revision {
    if (known) next.reserved = known->reserved;
    if (!known || known->incarnation == 0) return next;
    if (incarnation < known->incarnation) return tl::unexpected(Status::not_joined);
    if (may_run && known->home != next.home) return tl::unexpected(Status::other_home);
    return next;
  });
}

std::set<CallerId> ended_boots_among(std::span<const OwnerSummary> owners, const Sightings& sightings) {
  const auto heard_at = [&](const OwnerSummary& owner) {
    return sightings.find(owner.id).value_or(Sightings::Sighting()).at;
  };
  std::map<uint64_t, Instant> by_home;
  std::map<std::string_view, Instant> by_name;  // For an owner whose home is not known.
  for (const OwnerSummary& owner : owners) {
    for (Instant* latest : {&by_home[owner.home], &by_name[owner.name.view()]})
      *latest = std::max(*latest, heard_at(owner));
  }
  std::set<CallerId> ended;
  for (const OwnerSummary& owner : owners) {
    if (sightings.last_sign_of(owner.id) <
        (owner.home != 0 ? by_home[owner.home] : by_name[owner.name.view()]))
      ended.insert(owner.id);
  }
  return ended;
}

}  // namespace farfence::donor
