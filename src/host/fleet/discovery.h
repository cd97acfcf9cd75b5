#pragma once

#include <map>
#include <set>

#include "host/fleet/host_copies.h"
#include "host/fleet/host_room.h"

namespace farfence::host {

// Which donors there are, and which store answers at which address. It begins with the seeds.
class Discovery {
 public:
  Discovery(FleetState& state, DonorWatch& watch, HostCopies& copies, HostRoom& room);

  void add_seed(Address address);
  // The daemon has just started, and knows of a donor whose size it has never heard.
  [[nodiscard]] bool expects_first_word(Instant now) const;
  // False if no such donor is known, or it is up. A donor of that name at another address stays.
  bool forget(std::string_view name, Address address);

  // The rest is for the fleet's parts, under its lock.

  [[nodiscard]] std::optional<DonorIndex> find(Address address) const;
  // Returns when to call again.
  Instant tick(Instant now);
  // An address that has no entry has answered a call.
  void on_call_answered(Address from);
  // Returns the entry for the store that answered. If it is not `asked`, that entry is asked next.
  std::optional<DonorIndex> identify(DonorIndex asked, const wire::DonorInfo& info, uint64_t generation);
  void remember_size(DonorIndex donor, const wire::DonorInfo& info);
  void on_directory(DonorIndex from, size_t count, wire::Reader reader, Instant now);
  Address next_introduction(DonorIndex to);

 private:
  struct Donor {
    size_t next_introduced = 0;  // To it, by index.
    // If it has no identity, but answers with another entry's: in which generation, and after which request.
    uint64_t twin_generation = 0;
    uint64_t twin_since = 0;
    uint64_t identity_by_hearsay = 0;
  };
  // It gets an entry again only if it answers.
  struct Forgotten {
    uint64_t identity = 0;
    Instant call_at = kNever;
  };

  [[nodiscard]] std::optional<DonorIndex> find_identity(uint64_t identity) const;
  std::optional<DonorIndex> add(Address address);
  void move_to(DonorIndex donor, Address address);
  void give_up(DonorIndex donor);
  void take_hearsay(DonorIndex donor, const wire::DonorRow& row);
  void try_aliases();
  Instant call_lost_seeds(Instant now);
  Instant call_forgotten_donors(Instant now);
  void call(Address address);
  void look_for_stranger(DonorIndex to, std::span<const Address> listed, Instant now);
  bool may_be_twin(DonorIndex asked, DonorIndex known, uint64_t generation);

  FleetState& state_;
  DonorWatch& watch_;
  HostCopies& copies_;
  HostRoom& room_;
  std::deque<Donor> donors_;
  std::map<Address, DonorIndex> by_address_;
  std::map<Address, DonorIndex> aliases_;  // Further addresses of donors that are known by another.
  std::map<Address, Forgotten> forgotten_;
  std::set<Address> seeds_{state_.options.seeds.begin(), state_.options.seeds.end()};
  Instant seeds_due_{};
  Instant first_tick_ = kNever;
};

}  // namespace farfence::host
