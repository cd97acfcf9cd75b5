#pragma once

#include <deque>
#include <vector>

#include "host/paging/evicting/departures.h"
#include "host/paging/evicting/examiner.h"
#include "host/paging/evicting/outbox.h"
#include "host/paging/evicting/outbox_memory.h"
#include "host/paging/evicting/turnover.h"

namespace farfence::host {

// Keeps frames free ahead of need, by giving orders to the process's evictors. Orders overlap only while
// frames are used faster than one order at a time frees them. An order in the channel is only ever read back
// for its outcomes, except by a restarted daemon.
class Eviction {
 public:
  Eviction(Context& context, Outbox& outbox) : context_(context), outbox_(outbox) {}

  // Takes over the orders that the last daemon left unsettled, before any page is admitted.
  void restore();

  [[nodiscard]] bool busy() const { return busy_ != 0; }
  // Enters the outcomes of the orders that have been finished. Returns whether there were any.
  bool settle(Instant now);
  // For a fault on a page that is under an order: see channel/wanted.h.
  enum class Wish : uint8_t {
    settled,  // The order was done, so the page has another state now.
    made,     // The page's threads will be woken, when it is back or in the outbox.
    waits,
  };
  Wish want_back(Page page, Instant now);

  // Whether evict would have something to do.
  [[nodiscard]] bool is_due(Instant now) const { return may_order() && frames_until_due(now) <= 0; }
  [[nodiscard]] int64_t frames_until_due(Instant now) const;
  // Orders pages out if too few frames are free, and follows the quota down. Returns when to call again.
  // `pressed` says that a fault waits for a frame.
  Instant evict(bool pressed, Instant now);

  // A TLB flush is cheap only while the process's threads sleep. So one of the batch class that is giving way
  // gets few new frames.
  bool admits_fault(Instant now);
  // The same for a fault on a page in the outbox.
  [[nodiscard]] bool admits_recall(Instant now) const;

  // Every fork calls for a new examination, so forks in a row would otherwise let no dirty page leave.
  void order_examined_before_fork(Instant now);
  // Whether a fork should wait, while pages that earlier children shared are leaving.
  [[nodiscard]] bool delays_fork(Instant now) {
    return will_free_frames(now) && examiner_.is_taking_many_back(now);
  }

  // None of these three may be called while busy.
  void order_discard(PageRange pages);
  // Each of these deals with the start of the range, and returns the part that is still to be looked at. The
  // first has pages examined, and the second moves dirty ones out.
  PageRange order_examination(PageRange pages);
  PageRange order_flush(PageRange pages);

  // The frames are taken by pages that cannot leave, so waiting will not free one.
  [[nodiscard]] bool is_stuck(Instant now) const {
    return !busy() && exhausted_ && !examiner_.has_victims() && outbox_.expected(now) == 0;
  }
  // The last order freed nothing. Gigabytes of pinned pages in a row take seconds to try.
  [[nodiscard]] bool finds_only_pins() const { return in_vain_; }
  // No page can leave until the process has finished an order, or its own turn.
  [[nodiscard]] bool awaits_process() const;
  // As when it is being stopped or frozen, and its evictor has stopped first.
  [[nodiscard]] bool stands_still(Instant now) const { return now - last_order_ > 1s && awaits_order(); }
  // For a fault that has found it stuck, and the overdraft spent. Only a page that is no longer pinned can
  // help.
  void hasten_retry(Instant now);
  [[nodiscard]] bool short_of_replicas() const { return !unwritable_.empty() || outbox_.short_of_replicas(); }
  [[nodiscard]] Departures& departures() { return departures_; }
  [[nodiscard]] Examiner& examiner() { return examiner_; }

 private:
  [[nodiscard]] bool awaits_order() const;
  [[nodiscard]] bool will_free_frames(Instant now) const;

  struct Victim {
    // Of its place in an order.
    [[nodiscard]] std::pair<bool, Page> rank() const { return {dirty, page}; }

    Page page = 0;
    bool dirty = false;
    uint32_t slot = 0;
    bool flushed = false;  // It was only to be made clean.
    bool wanted = false;
  };

  struct OrderBooks {
    bool busy = false;
    bool is_examination = false;
    uint64_t issued = 0;
    std::vector<Victim> victims;  // As in the channel.
  };

  void restore(const channel::Order& order, OrderBooks& books);
  void settle(channel::Order& order, OrderBooks& books, Instant now);
  void enter(Examiner::Findings findings, Instant now);
  [[nodiscard]] bool may_examine() const;
  void examine_victims(Instant now);
  [[nodiscard]] size_t free_order() const;
  [[nodiscard]] bool may_order() const;
  [[nodiscard]] bool moves_blocks() const;
  [[nodiscard]] bool awaits_slots_for_block(Instant now) const;
  [[nodiscard]] bool pausing() const { return context_.channel.pause.wanted; }
  [[nodiscard]] uint64_t pages_worth_an_order(Instant now) const;
  [[nodiscard]] bool gathers_dirty_pages(Instant now) const;
  [[nodiscard]] uint64_t unreserved_frames() const;
  [[nodiscard]] uint64_t frames_to_keep_free() const;
  [[nodiscard]] uint64_t spare_pages() const;
  [[nodiscard]] int64_t shortfall(Instant now) const;
  void show_if_reserved(Page page);
  [[nodiscard]] bool must_shrink() const;
  void follow_quota();
  [[nodiscard]] bool must_stay(Page page) const;
  [[nodiscard]] bool may_move_more() const;
  std::optional<Page> next_victim(bool shared_first);
  std::optional<Page> next_shared_page();
  std::optional<Page> next_gathered();
  void put_back_passed_over();
  void choose_victims(uint64_t count, Instant now);
  void order_probes(Instant now);
  // False if the page is no longer in that state, as when a worker has begun to lift its protection, or if it
  // must be examined first.
  bool take(Page page, PageState state);
  [[nodiscard]] uint64_t most_separate_drops() const;
  [[nodiscard]] bool seeks_clean_pages(Instant now) const;
  [[nodiscard]] bool drops_in_pieces(Instant now) const;
  [[nodiscard]] bool leaves_by_block() const;
  unsigned take_neighbours(Page page, uint64_t count);
  void issue_victims();
  void issue(std::span<const Victim> victims);
  void announce(size_t index, bool is_examination = false);
  void set_aside(Page page, bool dirty, std::vector<Page>& list);
  [[nodiscard]] Duration wait_for_unwritable() const;
  void retry_unwritable(Instant now);
  void readmit(std::vector<Page>& list, void (PagePolicy::*requeue)(Page));

  Context& context_;
  Outbox& outbox_;
  OutboxMemory outbox_memory_;
  Departures departures_{context_};
  Examiner examiner_{context_};
  bool has_examined_ = false;  // Since it last could give orders.
  Turnover turnover_;
  std::array<OrderBooks, channel::kOrders> orders_;
  uint64_t last_number_ = 0;
  uint32_t busy_ = 0;              // How many of those are.
  std::vector<Victim> victims_;    // Of the order that is being made.
  bool exhausted_ = false;         // The last search for victims came to the end of what may leave.
  std::vector<Page> passed_over_;  // During that search.
  // Dirty victims that wait, still mapped, until they are worth a test for holders. Some may have moved on.
  std::deque<Page> gathered_;

  uint64_t total_admitted_ = 0;  // When it last followed the quota.
  Instant last_order_{};
  Instant last_moves_at_{};
  bool last_moved_runs_ = false;  // The last order of dirty pages had long runs of them, as a scan's has.
  Instant pressed_until_{};
  uint64_t copies_in_turn_ = 0;  // How many more of a child's own pages than of its others have lately left.

  // Stuck pages. The lists may also name pages that have since moved on.
  std::vector<Page> pinned_;      // Retried on a timer.
  std::vector<Page> unwritable_;  // Retried when the outbox or the replicas recover.
  Instant retry_pinned_at_ = kNever;
  bool in_vain_ = false;  // The last order freed nothing, and no fault has given up on the pass since.
  Instant retry_unwritable_at_ = kNever;
  Instant next_admission_{};
  bool awaiting_outbox_ = false;  // Some were set aside only because it had stalled.
};

}  // namespace farfence::host
