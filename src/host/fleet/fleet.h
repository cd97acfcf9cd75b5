#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "host/fleet/absences.h"
#include "host/fleet/balance.h"
#include "host/fleet/blind_spell.h"
#include "host/fleet/copy_register.h"
#include "host/fleet/trials.h"

namespace farfence::host {

struct FleetOptions {
  Name host_name;
  uint64_t incarnation = 0;
  std::vector<Address> seeds;
  std::vector<Address> remembered;  // Donors of an earlier daemon's. They are called if no other is up.
  uint64_t random_seed = 0;
  bool restoring = false;  // Partitions are still to be restored after the first tick.
  // How long the machine has been suspended in all, which the instants that the fleet is told leave out.
  std::function<Duration()> time_asleep = [] { return Duration::zero(); };
  std::function<void()> wake;  // Asks for a tick. Called from any thread; must not block.
};

struct DonorReport {
  std::string name;
  uint64_t identity = 0;
  DonorView view;
  size_t copies = 0;
  Duration round_trip{};
};

// A copy that only its donor had on record. It is this host's until it is released.
struct Stray {
  Extent extent = 0;
  CopyRef copy{};
};

// The donors as this host knows them: found from seeds, watched by heartbeat and trial, and chosen for new
// copies. One thread calls tick and on_reply; the rest is safe for any thread.
class Fleet final : private Trials::Surroundings {
 public:
  Fleet(HostRecord& record, FleetOptions options);

  // Where operators can ask this host. Donors pass it on.
  void set_own_address(Address address);
  void finish_restoring();
  void add_seed(Address address);
  // Heartbeats say from now on that the daemon is about to stop.
  void begin_leaving() { leaving_ = true; }
  // Frees copies that no partition has claimed, once it is not restoring.
  Instant tick(Sender& sender, Instant now);
  // For the answer to a trial, `now` should be when it arrived, and not when it was read.
  void on_reply(Address from, Bytes message, Instant now);

  // Rises whenever the view changes in anything but load. Partitions should then be woken.
  [[nodiscard]] uint64_t revision() const { return revision_; }
  [[nodiscard]] FleetView view() const;
  [[nodiscard]] std::vector<DonorReport> report() const;
  [[nodiscard]] uint64_t incarnation() const { return options_.incarnation; }

  // A request went unanswered, or its answer was odd. Reads avoid the donor until it answers a heartbeat.
  void suspect(DonorIndex donor);
  // The same, of a request to its bulk port. That also brings its next trial forward.
  void note_overdue(DonorIndex donor) {
    trials_.note_overdue(donor);
    suspect(donor);
  }
  // The same, of a write, grant or sync. One that keeps being lost counts against the donor, whatever its
  // trials say.
  void note_unanswered(DonorIndex donor, Sendings& sendings) {
    trials_.note_unanswered(donor, sendings);
    note_overdue(donor);
  }
  // It has answered a bulk read or write, so it is not mute.
  void note_work(DonorIndex donor) { trials_.note_work(donor); }
  // It has served a forged page, so all this host's copies there are to be read back.
  void note_forgery(DonorIndex donor);
  [[nodiscard]] bool suspected(DonorIndex donor) const { return signals_[donor].suspected; }
  [[nodiscard]] Duration round_trip(DonorIndex donor) const { return signals_[donor].round_trip; }
  [[nodiscard]] Duration least_round_trip(DonorIndex donor) const { return signals_[donor].least_round_trip; }

  // Whether every donor up to health `worst` has answered since, and after freeing what it was told to.
  // Asks those that have not, so call it again until it says yes. One that is down is waited for only
  // briefly.
  [[nodiscard]] bool hear_afresh(Instant since, Health worst, Instant now);
  // By the last count of any donor that is up: more than this host has in use, or `any` at all.
  [[nodiscard]] bool has_copies_to_free(bool any) const;
  // The daemon has just started, and knows of a donor whose size it has never heard.
  [[nodiscard]] bool expects_first_word(Instant now) const;
  // False if no such donor is known, or it is up. A donor of that name at another address stays.
  bool forget(std::string_view name, Address address);
  // See BlindSpell. No census is complete meanwhile.
  [[nodiscard]] bool may_have_unknown_donors() const;
  void forget_unknown_donors();

  [[nodiscard]] Ceiling ceiling(Claim claim) const;
  // Whether committing so many more extents, whose copies are placed, leaves every host's repairs their room.
  [[nodiscard]] bool leaves_room_for_repair(size_t extents) const;
  // As when a host has returned whose room was given to others, because it was forgotten.
  [[nodiscard]] bool is_overcommitted() const;
  // Whether donors keep pages of any host's ended boot.
  [[nodiscard]] bool has_ended_boots() const;
  // A new copy is this host's until it is released, even if its grant is never asked for.
  tl::expected<CopyRef, channel::Refusal> place_copy(const PlacementRequest& request, Instant now);
  CopyRef new_copy_on(DonorIndex donor);
  void restore_copy(CopyRef copy);
  // For a copy that nothing rests on.
  void release_copy(CopyRef copy);
  // For any other. It is freed only on fresh word of both keepers, and otherwise comes back as a stray.
  void part_with(CopyRef copy, const Keepers& keepers);
  // For one that donors may have filled and counted on. If it exists, it comes back as a stray.
  void disown(CopyRef copy);
  void note_full(DonorIndex donor, Ceiling ceiling);
  void ask_for_news(DonorIndex donor);
  // A donor that cannot fill its copies stays empty, so its load alone would make it the first choice.
  void note_cut(DonorIndex source, DonorIndex target, Instant now);
  [[nodiscard]] std::vector<DonorIndex> cut_off_from(DonorIndex source, Instant now);

  // Rises, with the revision, when there are new moves to claim. Those not claimed within the round lapse.
  [[nodiscard]] uint64_t balance_round() const { return balance_round_; }
  [[nodiscard]] std::vector<Move> moves() const;
  [[nodiscard]] bool claim_move(DonorIndex from);

  // A process is enrolled while it has extents. The strays of any other are freed as they are found.
  void enrol(uint64_t first_ticket);
  void withdraw(uint64_t first_ticket);
  // The revision rises when there are some.
  std::vector<Stray> take_strays(uint64_t first_ticket);
  // A number that is above every earlier request's, and below every later one's.
  uint64_t mark_request();
  // Has every donor that is not forgotten list its copies, after `request` and after the last change in any
  // donor's generation. Zero until they have, and the process has taken its strays. Then it names the census.
  [[nodiscard]] uint64_t take_census(uint64_t first_ticket, uint64_t request);

  void count_committed(int64_t change) {
    committed_extents_ += change;
    if (change < 0) options_.wake();
  }
  void count_single(int64_t change) { single_extents_ += change; }

  // Bounds the repairs that the whole host has under way.
  [[nodiscard]] bool begin_repair();
  void end_repair() { --repairs_; }
  [[nodiscard]] bool repairs_at_bound() const;
  // A request for a sync is as large as two pages, and every host has some for a donor that has restarted.
  // So each leaves only one unanswered there, until `overdue`. False if it has one already.
  [[nodiscard]] bool begin_asking(DonorIndex donor, Instant now, Instant overdue);
  void end_asking(DonorIndex donor) { signals_[donor].next_sync = Instant(); }
  void count_repair() { ++copies_repaired_; }
  [[nodiscard]] uint64_t copies_repaired() const { return copies_repaired_; }

  wire::Version next_version() { return ++record_.last_version; }
  [[nodiscard]] uint64_t last_fork() const { return record_.last_fork; }
  uint64_t next_fork() { return ++record_.last_fork; }

 private:
  // Traffic finds a failure at once. Heartbeats need only find one that nothing is waiting on.
  static constexpr Duration kRestWithCopies = 2s;
  static constexpr Duration kRestWithout = 6s;

  struct Donor {
    Pulse pulse;
    Absences absences;
    CopyRegister copies;
    std::map<DonorIndex, Instant> cuts;  // When each other donor last failed to pull from it.
    uint64_t directory_digest = 0;
    bool lists_more = false;      // Donors, in its next heartbeat's reply.
    Address listens_at;           // As it last said. This host may know it by an alias.
    size_t next_introduced = 0;   // To it, by index.
    uint64_t others_extents = 0;  // As it last said.
    uint64_t extents_told = 0;    // This host's, in the last heartbeat.
    bool refuses = false;         // This host, by its last answer.
    uint64_t last_answered = 0;   // The number of a heartbeat.
    uint32_t own_copies = 0;
    uint32_t others_copies = 0;
    bool keeps_ended_boots = false;
    // By its own word. The load in the view also falls for copies that it never granted.
    bool has_copies_to_move = false;
    // If it has no identity, but answers with another entry's: in which generation, and after which request.
    uint64_t twin_generation = 0;
    uint64_t twin_since = 0;
  };
  struct Signals {
    std::atomic<bool> suspected = false;
    std::atomic<Duration> round_trip{};
    std::atomic<Duration> least_round_trip{};
    std::atomic<Instant> next_sync{};
  };

  [[nodiscard]] std::optional<DonorIndex> find(Address address) const;
  [[nodiscard]] std::optional<DonorIndex> find_identity(uint64_t identity) const;
  std::optional<DonorIndex> add(Address address);
  void move_to(DonorIndex donor, Address address);
  void remember_size(DonorIndex donor, const wire::DonorInfo& info);
  void give_up(DonorIndex donor);
  void try_aliases();
  Instant call_lost_seeds(Instant now);
  void on_directory(size_t count, wire::Reader reader);
  void look_for_stranger(DonorIndex to, std::span<const Address> listed, Instant now);
  Address next_introduction(DonorIndex to);
  std::optional<DonorIndex> identify(DonorIndex asked, const wire::DonorInfo& info, uint64_t generation);
  bool may_be_twin(DonorIndex asked, DonorIndex known, uint64_t generation);
  void on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader, Instant now);
  void on_refusal(DonorIndex donor, wire::Status status);
  Instant watch(DonorIndex donor, Instant now);
  void on_list(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now);
  void settle_partings(DonorIndex donor);
  void count_release(DonorIndex donor);
  [[nodiscard]] uint32_t unsafe_extents() const;
  [[nodiscard]] uint64_t extents_of_all_hosts() const;
  [[nodiscard]] uint64_t most_extents_admitted() const;
  Instant balance(Instant now);
  CopyRef register_copy(DonorIndex donor);

  Pulse& pulse_of(DonorIndex donor) override { return donors_[donor].pulse; }
  [[nodiscard]] std::string_view name_of(DonorIndex donor) const override {
    return record_.donors[donor].name.view();
  }
  void update(DonorIndex donor, const DonorView& view) override;
  [[nodiscard]] bool all_extents_safe() const override { return single_extents_ == 0; }
  uint64_t next_request() override { return ++last_request_; }
  void wake() override { options_.wake(); }

  HostRecord& record_;
  const FleetOptions options_;
  std::vector<Signals> signals_{kMaxDonors};
  std::atomic<uint64_t> revision_ = 1;
  std::atomic<uint64_t> balance_round_ = 0;
  std::atomic<unsigned> repairs_ = 0;
  std::atomic<int64_t> committed_extents_ = 0;
  std::atomic<int64_t> single_extents_ = 0;
  std::atomic<uint64_t> copies_repaired_ = 0;
  std::atomic<bool> leaving_ = false;
  Address own_address_;
  Outgoing outgoing_;

  mutable std::mutex mutex_;
  FleetView view_;
  std::deque<Donor> donors_;
  std::map<Address, DonorIndex> by_address_;
  std::map<Address, DonorIndex> aliases_;  // Further addresses of donors that are known by another.
  std::set<Address> seeds_{options_.seeds.begin(), options_.seeds.end()};
  Instant seeds_due_{};
  std::mt19937_64 random_;
  Trials trials_{*this, view_, outgoing_, random_};
  std::map<uint64_t, std::vector<Stray>> strays_;  // By the first ticket of an enrolled process.
  uint64_t last_upheaval_ = 0;  // The last request before a donor was found to have lost something.
  BlindSpell blind_spell_{record_, kRestWithCopies, options_.time_asleep};
  std::vector<Move> moves_;
  Instant next_balance_{};
  uint64_t last_request_ = 0;  // Its id.
  bool restoring_ = options_.restoring;
  bool watching_ = false;  // Until then, partitions may still restore copies, even of a gone donor.
  uint64_t admitted_before_loss_ = 0;
  Instant first_tick_ = kNever;
  Instant last_tick_{};
  Instant repairs_due_{};  // Of every host, after the last loss of a store.
  Instant cut_off_at_{};   // When no donor was last up.
};

}  // namespace farfence::host
