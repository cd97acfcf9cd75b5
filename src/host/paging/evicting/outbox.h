#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>

#include "host/link/flow_share.h"
#include "host/link/retries.h"
#include "host/paging/context.h"
#include "host/paging/evicting/comparing_odds.h"
#include "host/paging/evicting/shipment.h"
#include "host/paging/evicting/slot_index.h"

namespace farfence::host {

// Writes dirty pages back. A page's frame is freed only when its extent's write targets, as they are at that
// moment, have all acknowledged its version; until then the slot holds it, for the next daemon too.
//
// A page that proves unchanged is not sent, if its extent has all its complete copies. See Originals.
//
// A page leaves for all its donors at once. One that was wanted back in between would leave its copies
// different for as long as it stayed dirty, and donors would then rescue its extent without need.
class Outbox {
 public:
  explicit Outbox(Context& context);

  // A slot that has been used stays charged to the process's cgroup.
  [[nodiscard]] uint64_t capacity() const { return std::min(slots_.size(), context_.frames.most_leaving()); }
  [[nodiscard]] bool has_room() const { return slots_.size() - free_.size() < capacity(); }
  [[nodiscard]] std::span<const uint32_t> free_slots() const { return free_; }  // The last is lent first.
  // A slot is lent to an order, which fills it or hands it back.
  uint32_t lend();
  [[nodiscard]] bool lend_exactly(uint32_t slot);
  void fill(uint32_t slot, Page page, Instant now);
  void hand_back(uint32_t slot);

  [[nodiscard]] std::vector<Page> pages() const;
  // For a page in the outbox.
  [[nodiscard]] const std::byte* contents(Page page) const;
  // It has also been mapped, write-protected, for a reader. Once it is written back it stays, as a clean
  // page.
  void show(Page page) { slots_[slot_of_.at(page)].shown = true; }
  [[nodiscard]] bool shown(Page page) const { return slots_[slot_of_.at(page)].shown; }
  // The page is wanted back, or was discarded. The caller sets its state.
  void withdraw(Page page);

  // Resends what is overdue or has new targets. Returns when to call again.
  Instant review(Instant now);
  // When the next shipment may be claimed.
  [[nodiscard]] Instant next_turn() const;
  // claim, then send outside the lock, then finish.
  Shipment claim(const Lane& lane, Instant now);
  void send(Shipment& shipment, Lane& lane) const { shipment.send(context_.channel, context_.sealer, lane); }
  void finish(const Shipment& shipment, Instant now);
  // It needs no lock, and shortens the time for which `on_reply` holds that.
  void anticipate_reply(const Lane& lane, wire::Reader reader) const;
  void on_reply(const Lane& lane, wire::Reader reader, Instant now);

  // Pages that will free their frames soon, as far as can be told.
  [[nodiscard]] uint64_t expected(Instant now) const {
    return stalled(now) ? 0 : slot_of_.size() - blocked_.size();
  }
  // Nothing has been acknowledged for a while, or nothing can be.
  [[nodiscard]] bool stalled(Instant now) const;
  [[nodiscard]] bool short_of_replicas() const { return !blocked_.empty(); }
  // It begins with the sending of a page that times out, and ends when any has been stored.
  [[nodiscard]] const WriteStall& last_stall() const { return last_stall_; }

 private:
  struct Acknowledgement {
    wire::CopyId copy;
    uint64_t generation;  // It stands only as long as the donor's generation does.
  };
  // Workers take turns at a slot under the lock, and each cache line then moves. So this has only one.
  struct alignas(64) Slot {
    enum class Stage : uint8_t { free, lent, uncompared, comparing, queued, sent, blocked };

    Stage stage = Stage::free;
    uint8_t readers = 0;  // Workers that are sealing it. It is not reused until they have finished.
    bool resent = false;
    bool shown = false;
    Page page = 0;
    FlowShare::Part part = 0;   // While it is on its way.
    wire::Version version = 0;  // Zero until first sent.
    Instant first_sent_at = kNever;
    Instant sent_at{};
    const Sender* socket = nullptr;
    // The donors that have said that its last sending arrived, and must wait. As in `Progress::sent`.
    std::bitset<kMaxCopies> put_off;
  };
  // The rest of a slot, which counts only once that has a version. Arrays are in the order of the extent's
  // copies.
  struct alignas(64) Progress {
    Sendings sendings;                            // Since it last got a new target.
    std::array<wire::CopyId, kMaxCopies> sent{};  // The last time round.
    std::array<Acknowledgement, kMaxCopies> acknowledgements{};

    // kMaxCopies if it was not sent there.
    [[nodiscard]] size_t place_of(wire::CopyId copy) const {
      return std::ranges::find(sent, copy) - sent.begin();
    }
    [[nodiscard]] bool went_to(wire::CopyId copy) const { return place_of(copy) != kMaxCopies; }
    [[nodiscard]] bool has_new_target(const Copies& missing) const {
      return std::ranges::any_of(missing, [&](const Copy& copy) { return !went_to(copy.id()); });
    }
  };
  // An extent's write targets, which are looked up once for pages in a row. It must not outlast a change of
  // them.
  class Targets {
   public:
    explicit Targets(const ExtentMap& map) : map_(map) {}
    const Copies& of(Extent extent) {
      if (std::exchange(extent_, extent) != extent) copies_ = map_.write_targets(extent);
      return copies_;
    }
    void forget() { extent_ = kArenaExtents; }

   private:
    const ExtentMap& map_;
    Extent extent_ = kArenaExtents;
    Copies copies_;
  };
  struct Posting {
    uint32_t slot;
    uint64_t posting;
    Instant due;
  };
  // The messages to one page's donors, as they are filled.
  struct Packing {
    Shipment& shipment;
    std::span<Shipment::Message> messages;
    const Sender* socket;
    Instant now;
    size_t share;
    size_t longest;  // That the link allows.
    size_t most;     // That their pages allow.
  };

  // Starts to bring a slot into the CPU's cache. Another worker had it last, and the lock is held meanwhile.
  void anticipate(uint32_t slot) const;
  void set_stage(uint32_t slot, Slot::Stage stage);
  void post(std::deque<Posting>& queue, uint32_t slot, Slot::Stage stage, Instant due);
  [[nodiscard]] bool is_live(const Posting& posting) const;
  [[nodiscard]] Copies unacknowledged(uint32_t slot, const Copies& targets) const;
  // The targets that have not acknowledged. If there is none, frees the frame; if the extent is short of
  // replicas, sets the page aside. In both cases nothing is returned.
  Copies settle(uint32_t slot, Targets& known);
  [[nodiscard]] bool is_put_off_by(uint32_t slot, const Copy& copy) const;
  // Whether each donor that has yet to acknowledge it has acknowledged a later one.
  [[nodiscard]] bool overtaken(uint32_t slot, const Copies& missing) const;
  void redirect(Instant now);
  [[nodiscard]] Instant next_sending() const;
  void claim_comparisons(Shipment& shipment);
  [[nodiscard]] bool is_stored(const Shipment::Comparison& comparison) const;
  void stop_reading(uint32_t slot);
  // By the narrowest of their windows. A page is charged by those of the donors that it still waits for.
  [[nodiscard]] size_t share_at(const Copies& targets, Instant now) const;
  void use_share(Slot& slot, size_t share);
  void time_reply(const Lane& lane, std::span<const wire::PageItem> items, Instant now);
  void enqueue(uint32_t slot, Instant now);
  std::deque<Posting>& queued_for(const Copies& copies);
  // Adds messages for the first page of the queue, and fills them with others. False if there is none.
  bool pack(Shipment& shipment, Rank rank, const Lane& lane, Instant now);
  // For a queued page: the targets that lack it. If there is none, it is no longer queued.
  Copies unsent(uint32_t slot, Targets& known);
  // False if the page must wait for shorter messages. One with other targets is passed over.
  bool add_to(Packing& packing, uint32_t slot, const Copies& targets);
  void note_sending(uint32_t slot, const Copies& targets, const Packing& packing);
  void free_frame(uint32_t slot);

  Context& context_;
  // Zeros are a free slot. So few are ever touched, and a takeover waits for none.
  Mapping slots_memory_ = Mapping::zeroed(channel::kOutboxSlots * sizeof(Slot));
  Mapping progress_memory_ = Mapping::zeroed(channel::kOutboxSlots * sizeof(Progress));
  std::span<Slot> slots_{slots_memory_.as<Slot>(), channel::kOutboxSlots};
  std::span<Progress> progress_{progress_memory_.as<Progress>(), channel::kOutboxSlots};
  std::vector<uint64_t> postings_;  // Each tells its slot's current place in a queue from earlier ones.
  std::vector<uint32_t> free_;      // Last in, first out, so that few are ever touched.
  SlotIndex slot_of_;
  ComparingOdds odds_;
  std::deque<Posting> uncompared_;
  std::deque<Posting> queued_;
  // By a hash of their donors. Only an aid to filling messages.
  absl::flat_hash_map<uint64_t, std::deque<Posting>> queued_for_;
  Targets likely_targets_{context_.map};  // Likewise. They are looked up again at each review.
  std::deque<Posting> sent_;
  absl::btree_set<uint32_t> blocked_;
  // By the time of sending. Answers keep their order only on one socket.
  absl::flat_hash_map<std::pair<DonorIndex, const Sender*>, Instant> acknowledged_up_to_;
  size_t in_flight_ = 0;
  FlowShare share_{context_.link, Direction::out};
  uint64_t last_posting_ = 0;
  uint64_t map_revision_ = 0;
  LinkScheduler::Turn turn_;
  Instant redirect_at_ = kNever;
  Instant waiting_since_{};  // For any page in flight to be acknowledged.
  bool acknowledged_ = false;
  WriteStall last_stall_;
  Duration round_trip_{};  // Of the slowest donor of the last message, queues included.
};

}  // namespace farfence::host
