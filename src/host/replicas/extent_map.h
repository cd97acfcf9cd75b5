#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "base/mapping.h"
#include "host/fleet/fleet.h"
#include "host/replicas/agenda.h"
#include "host/replicas/extent_tally.h"
#include "host/replicas/known_donors.h"
#include "host/replicas/routes.h"

namespace farfence::host {

struct Stray;

// What is known of a complete copy that is to be cloned.
struct Original {
  uint64_t generation = 0;
  bool unchecked = false;

  auto operator<=>(const Original&) const = default;
};

// Where one partition's extents are, judged against its own snapshot of the fleet.
//
// A write goes to every granted copy on a donor that is up, and counts once all of them have acknowledged it.
// They must span as many failure domains as the process wants copies, or two if no more can be had. A copy
// that was left out is incomplete until a sync says otherwise. Every change puts the extent on the agenda,
// for Repair to look at. Each copy bears the generation of its donor in which it was judged, and counts, here
// or for the next daemon, only while the donor has lost nothing of it since.
//
// Donors cannot open the pages that they pull, so two copies may both rest on one donor's word. A page of a
// copy is *unread* if that may be so, until the host has read it there. No other copy is freed meanwhile.
class ExtentMap {
 public:
  ExtentMap(PartitionRecord& record, Fleet& fleet);
  ExtentMap(const ExtentMap&) = delete;
  ~ExtentMap();

  // These take over the copies in the record, which are complete only if it vouches for them. Until then
  // an extent passes for closed. No copy may be added before all are restored.
  void restore(Extent extent);
  void restore_before(Extent end);
  void restore_all() { restore_before(kArenaExtents); }
  [[nodiscard]] Extent restored_before() const { return restored_before_; }
  [[nodiscard]] bool is_restored() const { return restored_before_ == kArenaExtents; }

  // Catches up with the fleet. Returns whether anything changed. Faults may wait meanwhile, so each call
  // brings only some extents in line with the view. But no copy that the view casts doubt on passes for
  // complete.
  bool refresh();
  [[nodiscard]] const FleetView& view() const { return donors_.view(); }
  // Rises with every change that may let a waiting write go ahead.
  [[nodiscard]] uint64_t revision() const { return revision_; }
  void retry_writes() { ++revision_; }

  [[nodiscard]] const KnownDonors& donors() const { return donors_; }
  [[nodiscard]] const Routes& routes() const { return routes_; }
  Agenda& agenda() { return agenda_; }
  [[nodiscard]] const Agenda& agenda() const { return agenda_; }
  ExtentTally& tally() { return tally_; }
  [[nodiscard]] const ExtentTally& tally() const { return tally_; }
  ProcessGroups& groups();

  // These two are fixed while any extent is open.
  [[nodiscard]] size_t wanted() const { return record_.copies(); }
  [[nodiscard]] uint64_t first_ticket() const { return record_.first_ticket(); }

  // An extent is open from its first grant, and committed once a whole call has succeeded.
  [[nodiscard]] const absl::btree_set<Extent>& open_extents() const;  // Once all are restored.
  [[nodiscard]] bool committed(Extent extent) const { return routes_.committed(extent); }
  [[nodiscard]] bool written(Extent extent) const { return record_.extents[extent].written; }
  void open(Extent extent);
  // From the first to the last, if they are committed in steps. The next daemon then finishes that.
  void set_committing(PageRange pages) { record_.committing = pages; }
  void commit(Extent extent) { commit({&extent, 1}); }
  void commit(std::span<const Extent> extents);
  // Their versions must be zero, or all be set again before they are used.
  void close(Extent extent) { close({&extent, 1}); }
  void close(std::span<const Extent> extents);
  void close_between(Extent first, Extent end);  // Those that are open.

  [[nodiscard]] Copies copies(Extent extent) const;
  [[nodiscard]] Copies copies_up(Extent extent) const;  // That are granted.
  // As they were last judged, empty ones too.
  [[nodiscard]] const std::array<Copy, kMaxCopies>& slots(Extent extent) const {
    return states()[extent].copies;
  }
  // Equal for extents whose copies are on the same donors and in the same plain state. Otherwise zero.
  [[nodiscard]] uint64_t likeness(Extent extent) const;
  [[nodiscard]] const Copy* find(Extent extent, wire::CopyId id) const;
  [[nodiscard]] size_t slot_of(Extent extent, wire::CopyId id) const;  // kMaxCopies if there is none.
  // Empty unless they span enough failure domains. Late and ailing donors are left out if the rest do.
  [[nodiscard]] Copies write_targets(Extent extent) const;
  // The granted copies, likeliest to answer first.
  [[nodiscard]] Copies read_order(Extent extent) const;
  // Two complete copies are up, in different failure domains.
  [[nodiscard]] bool safe(Extent extent) const { return complete_domains(extent) >= kLeastCopies; }
  // The same, of as many as are wanted.
  [[nodiscard]] bool whole(Extent extent) const { return complete_domains(extent) >= wanted(); }
  // Whole, with no further copy.
  [[nodiscard]] bool settled(Extent extent) const {
    return whole(extent) && copies(extent).size() == wanted();
  }
  [[nodiscard]] size_t domains_for_write(Extent extent) const;
  // Whether writes need only two domains, because no sound donor can take a further copy.
  void make_do(Extent extent, bool makes_do);

  // A *spare* has no slot: it is a source for syncs and no more. Only its donor keeps it on record, so the
  // next daemon finds it as a stray. Strays start as spares.
  [[nodiscard]] Copies spares(Extent extent) const;
  // These four are for surplus.h. None tells a donor anything.
  void make_spare(Extent extent, wire::CopyId id);
  void enter_spare(Extent extent, const Copy& spare);  // Into a free slot.
  void drop_spare(Extent extent, CopyRef spare);
  CopyRef vacate(Extent extent, wire::CopyId id);

  void add(Extent extent, CopyRef copy) { add({&extent, 1}, copy); }
  // One to each, with names in a row. A clone is only as good as its original was known to be.
  void add(std::span<const Extent> extents, CopyRef first, std::optional<Original> original = {});
  // For a copy that has no page that is wanted, or that no longer exists.
  void remove(Extent extent, wire::CopyId id);
  // For one that was never granted, and whose name its donor may use for a stray.
  void withdraw(Extent extent, wire::CopyId id);
  void set_granted(Extent extent, wire::CopyId id, bool cloned);
  void set_complete(Extent extent, wire::CopyId id, bool complete);
  void set_audited(Extent extent, wire::CopyId id, wire::Depth depth);  // And found complete.
  uint16_t count_failed_pull(Extent extent, wire::CopyId id);
  // A write counted, which only `targets` have.
  void note_write(Page page, const Copies& targets);
  // Rises whenever that copy's claim to be complete is undermined.
  [[nodiscard]] uint64_t setbacks(Extent extent, wire::CopyId id) const;

  [[nodiscard]] PageSet unread(Extent extent, wire::CopyId id) const;
  void note_unread(Extent extent, wire::CopyId id, const PageSet& pages = PageSet().set());
  void note_read(Extent extent, wire::CopyId id, const PageSet& pages);
  void suspect_forgery(Extent extent, wire::CopyId id);
  // Once all its unread pages have been tried.
  void judge_forgery(Extent extent, wire::CopyId id, bool unmended);

  void note_waiter(Extent extent, Waiter waiter);

  void note_change(Extent extent);
  [[nodiscard]] bool has_changed() const { return agenda_.has_changed() || donors_.has_walks(); }

 private:
  struct State {
    std::array<Copy, kMaxCopies> copies;
  };
  struct Sets;

  [[nodiscard]] State* states() const { return states_.as<State>(); }
  void prepare(Extent extent);
  bool enter_recorded(Extent extent);
  void note_committed(std::span<const Extent> extents);
  [[nodiscard]] bool needs_nothing(Extent extent) const;
  void register_restored();
  bool take_view();
  void catch_up(Extent extent, const FleetView& before);
  [[nodiscard]] Copy judged(Extent extent, Copy copy) const;
  [[nodiscard]] size_t complete_domains(Extent extent) const;
  [[nodiscard]] int penalty_for_reading(const Copy& copy) const;
  [[nodiscard]] bool follow_generations(Extent extent);
  [[nodiscard]] uint64_t circumstances(Extent extent) const;
  void confirm_if_unchanged(Extent extent);
  void record_check(Extent extent);
  void set_proof(Extent extent, uint64_t hash);
  void publish_best(Extent extent);
  void set_incomplete(Extent extent, Copy& copy, bool doubted);
  void take_strays(const std::vector<Stray>& strays);
  void enter(Extent extent, const Copy& copy);
  uint32_t next_setback() { return last_setback_ = std::max(last_setback_ + 1, 1U); }
  void set_forgery(Extent extent, size_t slot, Forgery forgery);
  void rely_on_all(Extent extent);

  PartitionRecord& record_;
  Fleet& fleet_;
  Routes routes_{fleet_};
  KnownDonors donors_{record_, fleet_};
  Agenda agenda_;
  Mapping states_ = Mapping::zeroed(sizeof(State) * kArenaExtents);
  const std::unique_ptr<Sets> sets_;
  ExtentTally tally_{*this, fleet_};
  Extent restored_before_ = 0;
  Extent registered_before_ = 0;  // With the fleet.
  uint64_t revision_ = 0;
  uint32_t last_setback_ = 0;
};

}  // namespace farfence::host
