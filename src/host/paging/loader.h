#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "host/paging/context.h"
#include "host/paging/lane.h"

namespace farfence::host {

// Pages that a lane has claimed, and maps outside the lock.
struct Delivery {
  struct Item {
    Page page = 0;
    wire::Version version = 0;
    const wire::SealedPage* sealed = nullptr;  // Null for zeros.
    bool writable = false;
    enum class Fate : uint8_t { mapped, was_present, refused, forged } fate = Fate::refused;
  };
  absl::InlinedVector<Item, wire::kMaxPagesPerMessage> items;
  DonorIndex donor = 0;
};

// Brings pages in. A page is `loading` or `installing` exactly while it has a Load here.
//
// A demand read goes out at once on the demand lane, and is hedged to each copy in turn for as long as it
// takes. Read-ahead goes out on a bulk lane at the link's pace, once, unless a thread comes to wait for it.
class Loader {
 public:
  explicit Loader(Context& context) : context_(context) {}

  // These three take a frame for an absent page.
  void demand(Page page, bool write, Instant now);
  void read_ahead(Page page, bool write);
  // A thread waits for it, but it is to go with the read-ahead, once it is queued; or else when it is
  // overdue.
  void await(Page page, bool write, Instant now);

  void queue(Page page) { ahead_.push_back(page); }
  // At the front, if `last` has left the queue.
  void queue_after(Page last, Page page);
  // A thread waits for a page that is loading.
  void expedite(Page page, bool write, Instant now);
  // For a page that is loading. Its waiters fault again.
  void cancel(Page page);
  void cancel_read_ahead();

  Instant send_demands(Lane& lane, Instant now);
  Instant send_read_ahead(Lane& lane, Instant now);
  // More read-ahead could go now, if another lane would take it.
  [[nodiscard]] bool has_backlog(Instant now) const {
    return !fresh_.empty() || (!ahead_.empty() && now >= next_turn_);
  }

  // claim, then deliver outside the lock, then finish.
  Delivery claim(const wire::Header& header, wire::Reader reader, const Lane& lane, Instant now);
  Delivery claim_fresh();
  void deliver(Delivery& delivery, Lane& lane) const;
  void finish(const Delivery& delivery, Instant now);

  // Some thread has waited for a page for a second or so, and no copy has supplied it.
  [[nodiscard]] bool blocked() const;

  // Whether a reply has made a demand read due since the last call.
  bool take_retry() { return std::exchange(retry_, false); }

 private:
  struct Load {
    bool write = false;
    bool speculative = false;  // It began as read-ahead.
    bool mend = false;         // A donor has a forged copy, so the page is to be written afresh.
    uint8_t attempts = 0;
    DonorIndex donor = 0;  // Last asked.
    Lane* bulk = nullptr;  // The lane that awaits it.
    Instant wanted_at{};   // When a thread began to wait.
    Instant sent_at{};
    Instant due{};

    [[nodiscard]] bool wanted() const { return wanted_at != Instant{}; }
  };
  struct Asked {
    DonorIndex donor;
    wire::PageItem item;
  };
  struct Expiry {
    Instant sent_at;
    Instant due;
    absl::InlinedVector<Page, wire::kMaxPagesPerMessage> pages;
  };

  void want(Page page, Load& load, Instant now);
  void retry(Page page, Load& load, Instant now);
  void ask(const Copy& copy, Page page, Load& load, Instant now);
  void send_asked(Lane& lane);
  [[nodiscard]] const Copy& copy_for_turn(const Copies& order) const;
  size_t ask_next_ahead(Lane& lane, Instant now);
  Instant expire_read_ahead(Instant now);
  void on_refusal(const wire::Header& header, const wire::PageItem& item, Load& load, Instant now);
  void claim_page(Page page, const wire::SealedPage* sealed, Delivery& delivery);
  [[nodiscard]] Load* loading(Page page);
  void erase(Page page);

  Context& context_;
  absl::flat_hash_map<Page, Load> loads_;
  // These four may name pages whose loads have ended.
  std::vector<Page> wanted_;
  std::deque<Page> ahead_;
  std::deque<Page> fresh_;  // Read-ahead of zeros.
  std::deque<Expiry> expiries_;
  std::vector<Asked> asked_;
  Instant next_turn_{};
  uint64_t turns_ = 0;
  Duration round_trip_{};  // To the donor that was last asked for read-ahead.
  bool retry_ = false;
};

}  // namespace farfence::host
