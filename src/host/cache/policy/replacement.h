#pragma once

#include <optional>

#include "host/cache/policy/ghosts.h"
#include "host/cache/policy/page_queues.h"

namespace farfence::host {

inline constexpr uint32_t kDenseBlockPages = 64;

// Which resident page leaves next, judged from misses alone.
//
// New pages pass through a short probation. One that misses again while it is a ghost joins the main queue,
// which so turns over only as fast as better pages turn up. What a scan has passed leaves first, and what
// was fetched for it but not yet read leaves last.
class Replacement {
 public:
  Replacement(PageQueues& queues, Dice& dice) : queues_(queues), dice_(dice), ghosts_(queues) {}

  // `missed` if a thread waited for it from a donor.
  void admit(Page page, bool missed);
  void admit_unread(Page page, bool for_scan);
  // If the page is unread, it joins the main queue once its stream has ended.
  void keep_after_stream(Page page);
  // These pages are being read in order, or are about to be. Returns how many of them are yet to come.
  uint64_t expect(PageRange pages, bool for_scan);
  // As for a scan, but in no order. They are spent together, since dirty pages leave cheaply only in runs.
  void expect_block(Page first);
  [[nodiscard]] bool is_expected(Page page) const;
  void admit_expected(Page page);
  // Whether the page is away, and left as one that a scan had passed.
  [[nodiscard]] bool was_spent(Page page) const;
  void admit_spent(Page page);
  // A page that was chosen stays after all, and is spent if it was before.
  void put_back(Page page);
  // False if the page was not waiting for its reader.
  bool mark_spent(Page page);
  // The oldest unread pages beyond `most` have been abandoned by their streams.
  void limit_unread(uint64_t most);

  struct Victim {
    Page page;
    bool spent;
  };
  std::optional<Victim> choose_victim();
  // Takes out a page drawn evenly from all that are not unread.
  std::optional<Page> choose_at_random(bool including_spent);
  std::optional<Page> choose_oldest_spent();

  [[nodiscard]] uint64_t resident() const;

 private:
  // One spent page, evicted from the old end to see whether the scan comes round again.
  struct Scout {
    Page page;
    uint64_t patience;  // In evictions.
  };

  [[nodiscard]] uint64_t probation_length() const;
  [[nodiscard]] bool skips_probation() const;
  [[nodiscard]] uint64_t reusable() const;
  void put_on_probation(Page page, bool missed);
  void mark_block_spent(Page page);
  void notice_scout(Page page);
  Page evict_spent();
  Page evict_reusable();

  PageQueues& queues_;
  Dice& dice_;
  Ghosts ghosts_;
  std::optional<Scout> scout_;
  int64_t loops_ = 0;        // Scouts that have come back, one after another.
  int64_t loop_credit_ = 0;  // Lets a loop displace other pages, for as long as none of them is missed.
};

}  // namespace farfence::host
