#pragma once

#include <deque>

#include "host/paging/context.h"
#include "host/paging/fetching/flights.h"

namespace farfence::host {

// Asks donors for the pages that are read ahead: at the link's pace, and once, unless the network loses them.
// Its books are kept by the request, since a scan brings a page every microsecond. Used under the
// partition's lock.
class ReadAheadQueue {
 public:
  // What it needs of the loader. Each may be called for a page whose load has ended.
  class Loads {
   public:
    virtual ~Loads() = default;
    // It is loading, is stored, and has not been asked for on demand.
    [[nodiscard]] virtual bool wants_ahead(Page page) const = 0;
    // A thread that waits for it need not ask before `overdue_at`.
    virtual void on_asked(Page page, DonorIndex donor, Instant overdue_at) = 0;
    // That request was lost, and the page is queued again.
    virtual void on_queued_again(Page page) = 0;
    // Ends its load, unless a thread waits for it.
    virtual void abandon(Page page) = 0;
  };
  struct Asked {
    DonorIndex donor;
    Instant overdue_at;
  };

  ReadAheadQueue(Context& context, Loads& loads) : context_(context), loads_(loads) {}

  void add(Page page) { queued_.push_back(page); }
  // At the front, if `last` has left the queue.
  void add_after(Page last, Page page);
  void abandon_all();

  // When more may be asked for.
  [[nodiscard]] Instant next_turn() const;
  void take_turn(Lane& lane, Instant now);
  // A thread has begun to wait for all that is queued.
  void begin_batch(Lane& lane, Instant now);
  // Gives up on requests that are overdue. Returns when to call again.
  Instant expire(Instant now);

  // Whether a reply to a read is for `on_reply`.
  static constexpr bool asked(const wire::Header& header) {
    return Flights::number_in(header.id).has_value();
  }
  // Call it once the pages of the lane's reply have been claimed.
  void on_reply(const Lane& lane, Instant now);

  // Empty unless it is on its way.
  [[nodiscard]] std::optional<Asked> find(Page page) const;
  [[nodiscard]] Instant last_turn() const { return last_turn_; }

 private:
  [[nodiscard]] Rank rank() const { return rank_of(context_.run.latency_class, false); }
  [[nodiscard]] Duration delay_of(DonorIndex donor, Instant now) const;
  [[nodiscard]] Instant overdue_at(const Flight& flight) const;
  [[nodiscard]] std::pair<const Copy&, const Copy&> choose_copies(const Copies& order, Instant now) const;
  size_t ask_next(size_t most, Lane& lane, Instant now);
  void send(Flight flight, Lane& lane, Instant now);
  void note_if_busy() { share_.set_busy(!queued_.empty() || flights_.oldest() != nullptr); }

  Context& context_;
  Loads& loads_;
  std::deque<Page> queued_;
  FlowShare share_{context_.link, Direction::in};
  Flights flights_{share_};
  std::vector<wire::PageItem> items_;  // Of the request that is being made.
  LinkScheduler::Turn turn_;
  Instant last_turn_{};
  uint64_t turns_ = 0;
  bool holds_up_scan_ = false;  // During begin_batch, if the batch is short.
};

}  // namespace farfence::host
