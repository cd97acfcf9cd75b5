#pragma once

#include <deque>
#include <map>

#include "host/fleet/blind_spell.h"
#include "host/fleet/copy_register.h"
#include "host/fleet/donor_watch.h"

namespace farfence::host {

// A copy that only its donor had on record. It is this host's until it is released.
struct Stray {
  Extent extent = 0;
  CopyRef copy{};
};

// All that this host has on donors: it names new copies, frees old ones, and hands strays to their processes.
class HostCopies {
 public:
  HostCopies(FleetState& state, DonorWatch& watch)
      : state_(state), watch_(watch), registers_(state.view.size()) {}

  // A new copy is this host's until it is released, even if its grant is never asked for.
  // Several have names in a row, of which this returns the first.
  CopyRef add_on(DonorIndex donor, uint32_t count = 1);
  // The room that is left on the fullest of these donors, as far as this host knows.
  [[nodiscard]] uint32_t least_room(std::span<const DonorIndex> donors, Ceiling ceiling) const;
  void restore(std::span<const CopyRef> copies);
  // For a copy that nothing rests on.
  void release(CopyRef copy) { release({&copy, 1}); }
  void release(std::span<const CopyRef> copies);
  // For any other. It is freed only on fresh word of both keepers, and otherwise comes back as a stray.
  void part_with(CopyRef copy, const Keepers& keepers);
  // For one that donors may have filled and counted on. If it exists, it comes back as a stray.
  void disown(CopyRef copy);
  // By the last count of any donor that is up or expected: more than this host has in use, or `any` at all.
  [[nodiscard]] bool some_to_free(bool any) const;

  // A process is enrolled while it has extents. The strays of any other are freed as they are found.
  void enrol(uint64_t first_ticket);
  void withdraw(uint64_t first_ticket);
  // The fleet's revision rises when there are some.
  std::vector<Stray> take_strays(uint64_t first_ticket);
  // While one lives, the strays of processes that are not enrolled keep their room.
  class KeptOrphans {
   public:
    explicit KeptOrphans(HostCopies& copies);
    KeptOrphans(const KeptOrphans&) = delete;
    ~KeptOrphans();

   private:
    HostCopies& copies_;
  };

  // A number that is above every earlier request's, and below every later one's.
  uint64_t mark_request();
  // Has every donor that is not forgotten list its copies, after `request` and after the last change in any
  // donor's generation. Zero until they have, and the process has taken its strays. Then it names the census.
  [[nodiscard]] uint64_t take_census(uint64_t first_ticket, uint64_t request);
  // See BlindSpell. No census is complete meanwhile.
  [[nodiscard]] bool may_have_unknown_donors() const;
  void forget_unknown_donors();

  // The rest is for the fleet's parts, under its lock.

  void reset(DonorIndex donor);
  [[nodiscard]] size_t count_on(DonorIndex donor) const { return registers_[donor].size(); }
  [[nodiscard]] Instant freed_by(DonorIndex donor) const { return registers_[donor].freed_by(); }
  CopyRef register_copy(DonorIndex donor, uint32_t count = 1);
  void tick(bool all_safe, Instant now);
  // Returns when to call again for that donor.
  Instant send_to(DonorIndex donor, Instant now);
  void on_heartbeat(DonorIndex donor, const wire::DonorInfo& info, uint64_t generation, Instant now);
  void on_list(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now);
  void on_freed(DonorIndex donor, Instant now) { registers_[donor].on_freed(now); }

 private:
  void consult_witness(DonorIndex donor);
  void settle_partings(DonorIndex donor);
  void count_release(DonorIndex donor);

  FleetState& state_;
  DonorWatch& watch_;
  std::deque<CopyRegister> registers_;
  std::map<uint64_t, std::vector<Stray>> strays_;  // By the first ticket of an enrolled process.
  size_t keepers_of_orphans_ = 0;
  std::vector<CopyRef> orphans_;
  BlindSpell blind_spell_{state_.record};
};

}  // namespace farfence::host
