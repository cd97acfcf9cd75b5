#pragma once

#include <vector>

#include "bench/quotas/testbed.h"
#include "host/cache/cache.h"

namespace farfence::cache_sim {

enum class Access : uint8_t { read, write };  // A first touch is always a write.

// A process and its pager, page by page, around the shipped frame account and page policy.
//
// It models what the policy can feel: batched eviction, read-ahead that does not fit, and the time that
// misses take. Pages leave and arrive at once, and the link is never busy.
class SimProcess {
 public:
  SimProcess(host::CacheRun& run, uint32_t pages, Instant now, uint32_t inherited = 0);
  [[nodiscard]] SimProcess fork(host::CacheRun& run, Instant now) const;

  // Returns the time that the touch waited.
  Duration touch(Page page, Instant now, Access access = Access::read);
  // As munmap does.
  void discard(PageRange pages);
  // What the pager does when it is woken or a tick has passed. A stopped process does none of it.
  void tend(Instant now);

  [[nodiscard]] const host::FrameAccount& account() const { return *membership_.frames; }
  [[nodiscard]] host::FrameAccount& account() { return *membership_.frames; }
  [[nodiscard]] uint64_t held() const { return usage_.held; }
  [[nodiscard]] uint64_t misses() const { return usage_.total_misses; }
  [[nodiscard]] uint64_t fetched() const { return fetched_; }
  [[nodiscard]] const host::PagePolicy& policy() const { return *membership_.policy; }
  [[nodiscard]] bool is_resident(Page page) const { return states_[page] == State::resident; }

 private:
  enum class State : uint8_t { fresh, resident, remote };

  SimProcess(host::CacheRun& run, const std::vector<State>& inherited, Instant now);

  static std::vector<State> first_resident(uint32_t pages, uint32_t resident);
  Duration fault(Page page, Instant now, Access access);
  void load(Page page, host::Arrival arrival);
  void evict(Page page);
  void warm();
  void make_room();
  [[nodiscard]] uint64_t free_frames() const;

  std::unique_ptr<host::MemberRecord> record_ = std::make_unique<host::MemberRecord>();
  host::Membership membership_;
  std::vector<State> states_;
  std::vector<bool> touched_;
  host::FrameUsage usage_;
  host::ReadAhead ahead_;
  uint64_t fetched_ = 0;
};

}  // namespace farfence::cache_sim
