#pragma once

#include <deque>

#include "host/paging/fetching/loads.h"
#include "host/paging/fetching/plain_loader.h"
#include "host/paging/fetching/read_ahead_queue.h"

namespace farfence::host {

// Brings pages in, under the lock. A page that is `loading` or `installing` is marked as awaited if a thread
// waits for it, and gets a Load once the log has been read. Otherwise it is read-ahead: queued, in a flight
// or in a delivery.
//
// A demand read goes out at once, unless it is batch work's and beyond the link's pace. It is hedged to each
// copy in turn for as long as it takes.
class Loader final : public PlainLoader, private ReadAheadQueue::Loads {
 public:
  explicit Loader(Context& context) : PlainLoader(context), context_(context) {}

  void enter_miss(const PageEvent& miss);
  void enter_arrival(const PageEvent& arrival);
  // For the pages of the lane's reply that were not good. Returns whether that has made a read due.
  bool take_failures(const Lane& lane, Instant now);

  // Takes a frame for an absent page, and fails as `demand` does.
  bool read_ahead(Page page, bool write, uint64_t most_held = kArenaPages);
  // The same for one that a thread waits for. It is to go with the read-ahead, once it is queued; or else
  // when it is overdue.
  void await(Page page, bool write, Instant now);
  ReadAheadQueue& ahead() { return ahead_; }
  // A thread waits for a page that was loading when it faulted.
  void expedite(Page page, bool write, Instant now);
  // If the page is loading, its waiters fault again.
  void cancel(Page page);
  void cancel_read_ahead();

  // Asks for the pages that are due. Returns when to call again.
  Instant send_demands(Lane& lane, Instant now);

  [[nodiscard]] bool has_fresh() const { return !fresh_.empty(); }
  void claim_fresh(Delivery& delivery);
  // For a thread that has overtaken the bulk pool: this fresh page, and the next few that are queued.
  void claim_overtaken(Page first, Delivery& delivery);

  // Some thread has waited for a page for a second or so, and no copy has supplied it.
  [[nodiscard]] bool blocked() const;
  [[nodiscard]] Instant waiting_since() const;

 private:
  using Load = AwaitedLoads::Load;

  void want(Page page, const Load& load);
  Instant retry(Page page, Load& load, Reads& reads, Instant now);
  const Copy* choose_copy(Load& load, const Copies& order, Instant now);
  void ask_with_neighbours(const Copy& copy, Page page, Reads& reads, Instant now);
  [[nodiscard]] bool is_fresh(Page page) const {
    return is_loading(page) && context_.table.version(page) == 0;
  }
  [[nodiscard]] bool is_awaited(Page page) const { return context_.table.word(page).awaited; }
  [[nodiscard]] Load* load_of(Page page) { return is_awaited(page) ? loads_.find(page) : nullptr; }

  [[nodiscard]] bool wants_ahead(Page page) const override;
  void on_asked(Page page, DonorIndex donor, Instant overdue_at) override;
  void on_queued_again(Page page) override;
  void abandon(Page page) override;

  bool on_refusal(const wire::Header& header, const wire::PageItem& item, Instant now);
  void on_forgery(const wire::PageItem& item);

  Context& context_;
  alignas(64) AwaitedLoads loads_;  // It may have some that have ended.
  std::deque<PageRange> fresh_;     // Read-ahead of zeros. Likewise.
  ReadAheadQueue ahead_{context_, *this};
  bool batch_awaited_ = false;  // Since the last call of send_demands.
};

}  // namespace farfence::host
