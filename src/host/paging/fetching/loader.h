#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>

#include "host/paging/context.h"
#include "host/paging/fetching/delivery.h"
#include "host/paging/fetching/read_ahead_queue.h"

namespace farfence::host {

// Brings pages in. A page that is `loading` or `installing` has a Load here if a thread waits for it.
// Otherwise it is read-ahead, which is queued, in a flight or in a delivery.
//
// A demand read goes out at once, and is hedged to each copy in turn for as long as it
// takes. Read-ahead goes out at the link's pace, once, unless a thread comes to wait for it.
class Loader final : private ReadAheadQueue::Loads {
 public:
  explicit Loader(Context& context) : context_(context) {}

  // These three take a frame for an absent page.
  void demand(Page page, bool write, Instant now);
  void read_ahead(Page page, bool write);
  // A thread waits for it, but it is to go with the read-ahead, once it is queued; or else when it is
  // overdue.
  void await(Page page, bool write, Instant now);

  // For a page that is loading: it is to be mapped writable, if its mapping allows that.
  void expect_write(Page page) { writes_expected().set(page); }

  ReadAheadQueue& ahead() { return ahead_; }
  // A thread waits for a page that is loading.
  void expedite(Page page, bool write, Instant now);
  // For a page that is loading. Its waiters fault again.
  void cancel(Page page);
  void cancel_read_ahead();

  Instant send_demands(Lane& lane, Instant now);
  [[nodiscard]] bool has_fresh() const { return !fresh_.empty(); }

  // A reply is opened outside the lock, claimed under it, mapped outside it, and finished under it again.
  void open(wire::Reader reader, Lane& lane) const;
  // Takes the lane's reply. The delivery is good until that lane opens another.
  void claim(Lane& lane, Delivery& delivery, Instant now);
  void claim_fresh(Delivery& delivery);
  // For a thread that has overtaken the bulk pool: this fresh page, and the next few that are queued.
  void claim_overtaken(Page first, Delivery& delivery);
  void finish(const Delivery& delivery, Instant now);

  [[nodiscard]] bool any_awaited() const { return !loads_.empty(); }
  // Some thread has waited for a page for a second or so, and no copy has supplied it.
  [[nodiscard]] bool blocked() const;
  [[nodiscard]] Instant waiting_since() const;

  // Whether a reply has made a demand read due since the last call.
  bool take_retry() { return std::exchange(retry_, false); }

 private:
  using PageBits = std::bitset<kArenaPages>;

  struct Load {
    bool write = false;
    bool speculative = false;  // It began as read-ahead.
    bool logged = false;       // That it came damaged.
    uint8_t attempts = 0;
    DonorIndex donor = 0;  // Last asked.
    Instant wanted_at{};
    Instant due{};
  };
  struct Asked {
    DonorIndex donor;
    wire::PageItem item;
  };

  void begin_loading(Page page, bool write_expected);
  [[nodiscard]] PageBits& writes_expected() const { return *writes_expected_.as<PageBits>(); }
  Load& want(Page page, const Load& load, Instant now);
  void let_queue_drain(Load& load) const;
  void retry(Page page, Load& load, Instant now);
  void ask(const Copy& copy, Page page);
  void ask_with_neighbours(const Copy& copy, Page page);
  void send_asked(Lane& lane);
  [[nodiscard]] bool is_loading(Page page) const {
    return page < kArenaPages && context_.table.state(page) == PageState::loading;
  }
  [[nodiscard]] bool is_fresh(Page page) const {
    return is_loading(page) && context_.table.version(page) == 0;
  }
  [[nodiscard]] Load* load_of(Page page);

  [[nodiscard]] bool wants_ahead(Page page) const override;
  void on_asked(Page page, DonorIndex donor, Instant overdue_at) override;
  void on_queued_again(Page page) override;
  void abandon(Page page) override;

  void on_refusal(const wire::Header& header, const wire::PageItem& item, Instant now);
  void on_forgery(const wire::PageItem& item);
  void claim_page(Page page, const std::byte* contents, Delivery& delivery);

  Context& context_;
  absl::flat_hash_map<Page, Load> loads_;
  Mapping writes_expected_ = Mapping::zeroed(sizeof(PageBits));  // Of the pages that are loading.
  // These two may name pages whose loads have ended.
  std::vector<Page> wanted_;
  std::deque<PageRange> fresh_;  // Read-ahead of zeros.
  ReadAheadQueue ahead_{context_, *this};
  std::vector<Asked> asked_;
  bool retry_ = false;
  bool scanning_ = false;       // As of the last demand.
  bool batch_awaited_ = false;  // Since the last call of send_demands.
};

}  // namespace farfence::host
