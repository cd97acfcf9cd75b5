#pragma once

#include "host/cache/frame_account.h"
#include "host/cache/page_policy.h"
#include "host/cache/policy/replacement.h"
#include "host/cache/policy/streams.h"

namespace farfence::host {

// Joins read-ahead to replacement.
class PartitionPolicy final : public PagePolicy {
 public:
  PartitionPolicy(const FrameAccount& account, bool fence) : account_(account), replacement_(fence) {}

  void on_absent(Page page, Absence absence, bool write, Instant now, ReadAhead& ahead) override;
  [[nodiscard]] uint64_t headroom() const override;
  void on_first_write(Page page) override { streams_.note_write(page); }
  void admit(Page page, Arrival arrival) override;
  std::optional<Page> choose_victim() override;
  void keep(Page page) override { replacement_.keep(page); }
  void forget(Page page) override { replacement_.forget(page); }

 private:
  void drop_behind(Stream& stream);
  [[nodiscard]] PageRange block_to_fill(Page page) const;

  const FrameAccount& account_;
  Replacement replacement_;
  Streams streams_;
  Instant now_;
  Instant frames_scarce_until_;
};

}  // namespace farfence::host
