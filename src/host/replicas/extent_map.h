#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <deque>

#include "base/mapping.h"
#include "host/fleet/fleet.h"
#include "host/fleet/process_groups.h"
#include "host/fleet/run_room.h"

namespace farfence::host {

struct Stray;

using PageSet = std::bitset<kExtentPages>;

// A copy with any is not complete.
enum class Forgery : uint8_t {
  none,
  suspected,  // A page of it, or of its donor, does not open. The rest have yet to be read.
  lasting,    // A page could not be mended.
};

struct Copy {
  CopyRef ref;
  bool granted;
  bool complete;          // It holds the latest version of every page whose frame may be reused.
  uint16_t failed_pulls;  // Syncs since it was last complete in which a source did not answer its donor.
  bool dispensable;       // It is new, and every write that it took went to enough other domains too.
  bool unfilled;          // It is new, and has never been complete.
  bool doubted;           // A restart or a loss may have cost it pages, but it has missed no write.
  bool unchecked;         // It is complete by its labels. Its donor has yet to read its pages.
  bool all_unread;
  Forgery forgery;

  [[nodiscard]] DonorIndex donor() const { return ref.donor; }
  [[nodiscard]] wire::CopyId id() const { return ref.id; }
  [[nodiscard]] bool checked() const { return complete && !unchecked; }
};

using Copies = absl::InlinedVector<Copy, kMaxCopies>;
[[nodiscard]] Copies all_but(Copies copies, wire::CopyId id);
using CopyOfExtent = std::pair<Extent, wire::CopyId>;

// Some of an extent's donors, in order. Unused places hold kMaxDonors.
using DonorSet = std::array<DonorIndex, kMaxCopies>;

struct ExtentTotals {
  bool operator==(const ExtentTotals&) const = default;

  uint64_t committed = 0;
  uint64_t single_copy = 0;    // Committed, and not safe.
  uint64_t sourceless = 0;     // Those of them with no complete copy up. Any absent donor may have a stray.
  uint64_t unchecked = 0;      // With such a copy on a donor that is up.
  uint64_t missing_third = 0;  // Should have three complete copies, and have fewer.
  std::map<DonorIndex, uint64_t> sole_copies;  // Those that are known to depend on this donor.
  std::map<DonorSet, uint64_t> by_donors;
  // By the donors whose copies are complete and checked. No other is known to hold the extent's pages.
  std::map<DonorSet, uint64_t> by_holders;
};

// Where one partition's extents are, judged against its own snapshot of the fleet.
//
// A write goes to every granted copy on a donor that is up, and counts once all of them have acknowledged it.
// They must span as many failure domains as the process wants copies, or two if no more can be had. A copy
// that was left out is incomplete until a sync says otherwise. Every change puts the extent in `changed`, for
// Repair to look at.
//
// Donors cannot open the pages that they pull, so two copies may both rest on one donor's word. A page of a
// copy is *unread* if that may be so, until the host has read it there. No other copy is freed meanwhile.
class ExtentMap {
 public:
  // Takes over the copies in the record. None is complete until it has been audited.
  ExtentMap(PartitionRecord& record, Fleet& fleet);
  ExtentMap(const ExtentMap&) = delete;
  ~ExtentMap();

  // Catches up with the fleet. Returns whether anything changed. Faults may wait meanwhile, so each call
  // brings only some extents in line with the view. But no copy that the view casts doubt on passes for
  // complete.
  bool refresh();
  [[nodiscard]] const FleetView& view() const { return view_; }
  // Rises with every change that may let a waiting write go ahead.
  [[nodiscard]] uint64_t revision() const { return revision_; }
  // Whether a reply is from the generation of the donor that this map knows. If not, it proves nothing.
  [[nodiscard]] bool is_current(DonorIndex donor, const wire::Header& reply) const;

  ProcessGroups& groups() { return groups_; }

  // These two are fixed while any extent is open.
  [[nodiscard]] size_t wanted() const { return record_.copies(); }
  [[nodiscard]] uint64_t first_ticket() const { return record_.first_ticket(); }

  // An extent is open from its first grant, and committed once a whole call has succeeded.
  [[nodiscard]] const absl::btree_set<Extent>& open_extents() const { return open_; }
  // Its extents count against that room, which never changes.
  void draw_on(SharedRoom room);
  [[nodiscard]] const SharedRoom& run_room() const { return run_room_; }
  [[nodiscard]] bool committed(Extent extent) const { return states()[extent].committed; }
  [[nodiscard]] uint64_t count_committed() const { return totals_.committed; }
  [[nodiscard]] bool written(Extent extent) const { return record_.extents[extent].written; }
  [[nodiscard]] ExtentTotals totals() const;
  // Works out afresh what this map adds to the fleet's sums. Nothing if its own totals have gone astray.
  [[nodiscard]] std::optional<ExtentSums> recount() const;
  // Whether some committed extent has a copy on no donor at all, not even on one that is away.
  [[nodiscard]] bool has_homeless_extent() const;
  void open(Extent extent);
  void commit(Extent extent);
  void close(Extent extent);  // Its versions must be zero, or all be set again before it is used.

  [[nodiscard]] Copies copies(Extent extent) const;
  [[nodiscard]] const Copy* find(Extent extent, wire::CopyId id) const;
  [[nodiscard]] size_t slot_of(Extent extent, wire::CopyId id) const;  // kMaxCopies if there is none.
  // Empty unless they span enough failure domains. Late and ailing donors are left out if the rest do.
  [[nodiscard]] Copies write_targets(Extent extent) const;
  // The granted copies, likeliest to answer first.
  [[nodiscard]] Copies read_order(Extent extent) const;
  // The first of those, or a zero id. Unlike the rest, this may be called while another thread changes the
  // map.
  [[nodiscard]] CopyRef first_to_read(Extent extent) const;
  void anticipate(Extent extent) const { __builtin_prefetch(&states()[extent].committed); }
  // Two complete copies are up, in different failure domains.
  [[nodiscard]] bool safe(Extent extent) const { return complete_domains(extent) >= kLeastCopies; }
  // The same, of as many as are wanted.
  [[nodiscard]] bool whole(Extent extent) const { return complete_domains(extent) >= wanted(); }
  // Whole, with no further copy.
  [[nodiscard]] bool settled(Extent extent) const {
    return whole(extent) && copies(extent).size() == wanted();
  }
  [[nodiscard]] size_t domains_of(const Copies& copies) const;
  [[nodiscard]] bool shares_domain(const Copy& copy, std::span<const Copy> others) const;
  // Whether writes need only two domains, because no sound donor can take a further copy.
  void make_do(Extent extent, bool makes_do);
  [[nodiscard]] bool any_avoided(const Copies& copies) const;

  // A *spare* has no slot: it is a source for syncs and no more. Only its donor keeps it on record, so the
  // next daemon finds it as a stray. Strays start as spares, and become incomplete copies where they can.
  void adopt_spares(Extent extent);
  [[nodiscard]] Copies spares(Extent extent) const;
  bool take_news_of_stray(Extent extent) { return std::exchange(states()[extent].has_new_stray, false); }
  // Sees to it that a slot is free, and leaves the `keepers` in theirs. No page has fewer copies for that.
  void make_way(Extent extent, const Copies& keepers);
  // Gives up the other copies and the spares. If `kept` are fewer than are wanted, it gives up only those in
  // their domains. They must be complete. False if that has to wait until they have been checked and read
  // back.
  bool keep_only(Extent extent, const Copies& kept);
  // Likewise, for one copy of three.
  bool give_up_third(Extent extent, wire::CopyId id, const Copies& kept) {
    return give_up_once_proven(extent, {*find(extent, id)}, kept);
  }

  // A clone is `unchecked` if its original is.
  void add(Extent extent, CopyRef copy, bool unchecked = false);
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
  // The queue of copies for ReadBack.
  void ask_for_read_back(Extent extent, wire::CopyId id) { to_read_back_.emplace(extent, id); }
  std::optional<CopyOfExtent> take_read_back();

  // The copy that a move is to replace, or zero. It is kept only if there is no other.
  [[nodiscard]] wire::CopyId leaving(Extent extent) const { return states()[extent].leaving; }
  void set_leaving(Extent extent, wire::CopyId id) { states()[extent].leaving = id; }

  // Somebody waits, so the grace period does not apply. Lasts until the extent is whole.
  enum class Waiter : uint8_t { write = 1, read = 2 };
  void note_waiter(Extent extent, Waiter waiter);
  [[nodiscard]] bool waited_for(Extent extent, Waiter waiter) const;
  void clear_waiters(Extent extent) { states()[extent].waiters = 0; }

  void note_change(Extent extent);
  // Those that somebody waits for come first.
  std::optional<Extent> take_changed();
  [[nodiscard]] bool has_changed() const { return !changed_.empty() || !walks_.empty(); }
  [[nodiscard]] bool wants_read_back() const { return !to_read_back_.empty(); }

 private:
  // An extent's part in the totals.
  struct Exposure {
    bool committed;
    bool single;
    bool sourceless;
    bool unchecked;
    bool missing_third;
    uint8_t out_of_reach;  // See ThirdCopies.
    uint8_t sole_count;
    std::array<DonorIndex, kMaxCopies> sole;
    DonorSet donors;
    DonorSet holders;
  };
  struct State {
    std::array<Copy, kMaxCopies> copies;
    std::array<uint64_t, kMaxCopies> setbacks;
    wire::CopyId leaving;
    Exposure exposure;
    std::array<CopyRef, 2> best;  // To read, and any that is as good. Accessed atomically.
    bool committed;
    bool changed;
    bool has_new_stray;
    bool makes_do;
    uint8_t waiters;
  };

  // The extents from `next` on were last judged by this view, or by an earlier one.
  struct Walk {
    FleetView before;
    Extent next = 0;
  };

  [[nodiscard]] State* states() const { return states_.as<State>(); }
  bool take_view();
  void catch_up(Extent extent, const FleetView& before);
  [[nodiscard]] bool is_undermined(Extent extent, const Copy& copy) const;
  [[nodiscard]] Copies copies_up(Extent extent) const;
  [[nodiscard]] size_t complete_domains(Extent extent) const;
  [[nodiscard]] size_t domains_for_write(Extent extent) const;
  [[nodiscard]] int penalty_for_reading(const Copy& copy) const;
  void publish_best(Extent extent);
  [[nodiscard]] Exposure exposure_of(Extent extent) const;
  [[nodiscard]] DonorSet donors_of(Extent extent) const;
  [[nodiscard]] DonorSet holders_of(Extent extent) const;
  static void add_to(ExtentTotals& totals, const Exposure& exposure, int sign);
  void count(const Exposure& exposure, int sign);
  void count_room(int64_t extents);
  [[nodiscard]] bool may_have_lost_pages(Extent extent, const DonorView& was, const DonorView& is) const;
  [[nodiscard]] bool may_share_pages(Extent extent, uint64_t ticket) const;
  void doubt(Extent extent, wire::CopyId id);
  void take_strays(const std::vector<Stray>& strays);
  void drop_spare(Extent extent, CopyRef spare);
  void enter(Extent extent, const Copy& copy);
  CopyRef vacate(Extent extent, wire::CopyId id);
  void give_up(Extent extent, CopyRef copy, const Copies& kept);
  bool give_up_once_proven(Extent extent, const Copies& rest, const Copies& kept);
  bool give_up_stranded(Extent extent);
  void set_forgery(Extent extent, size_t slot, Forgery forgery);
  void rely_on_all(Extent extent);

  PartitionRecord& record_;
  Fleet& fleet_;
  SharedRoom run_room_;
  ProcessGroups groups_ = fleet_.groups_for(record_);
  Mapping states_ = Mapping::zeroed(sizeof(State) * kArenaExtents);
  absl::btree_set<Extent> open_;
  std::deque<Extent> changed_;  // An entry is stale if its extent's flag is clear.
  ExtentTotals totals_;
  int64_t out_of_reach_ = 0;
  std::multimap<Extent, CopyRef> spares_;
  std::map<CopyOfExtent, PageSet> unread_;  // Of copies that have some, but not all.
  absl::btree_set<CopyOfExtent> to_read_back_;
  FleetView view_;
  size_t domains_up_ = 0;
  std::deque<Walk> walks_;
  uint64_t fleet_revision_ = 0;
  uint64_t revision_ = 0;
  uint64_t last_setback_ = 0;
};

}  // namespace farfence::host
