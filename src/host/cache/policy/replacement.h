#pragma once

#include <optional>

#include "host/cache/policy/page_queues.h"

namespace farfence::host {

// Which resident page leaves next, judged from misses alone. New pages pass through a short probation;
// one that misses again while its ghost is remembered joins the main queue. What a scan has passed leaves
// first, and what was fetched for it but not yet read leaves last.
class Replacement {
 public:
  // Without `selective`, it is plain first-in-first-out.
  explicit Replacement(bool selective) : selective_(selective) {}

  void admit(Page page);
  // The oldest pages beyond `most_unread` count as abandoned by their stream.
  void admit_unread(Page page, uint64_t most_unread);
  void mark_read(Page page, bool by_scan);
  std::optional<Page> choose_victim();
  void keep(Page page);
  void forget(Page page) { queues_.move(page, Queue::none); }

  [[nodiscard]] bool holds(Page page) const;
  [[nodiscard]] uint64_t resident() const;

 private:
  [[nodiscard]] Queue queue_to_shorten() const;

  bool selective_;
  PageQueues queues_;
};

}  // namespace farfence::host
