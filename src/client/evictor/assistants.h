// Threads that carry out orders beside the evictor, for as long as it cannot keep up. A scattered dirty page
// costs a TLB flush, which is mostly waiting, so several threads' flushes overlap. See journal/evictors.md.
//
// One more, the returner, lives while dirty pages leave, and only hears wishes: see channel/wanted.h.
//
// Each is a clone of the evictor, with its descriptors, ids, capabilities, filters and blocked signals. None
// ever changes those: the evictor dismisses them all before it does anything but carry out orders.
#pragma once

#include <sched.h>

#include <optional>
#include <span>

#include "client/evictor/page_remover.h"

namespace farfence::client {

// Used only by the evictor thread.
class Assistants {
 public:
  static constexpr int kCloneFlags =
      CLONE_VM | CLONE_THREAD | CLONE_SIGHAND | CLONE_FILES | CLONE_CHILD_CLEARTID;

  explicit Assistants(PageRemover& remover) : remover_(remover) {}

  // Before the thread is confined. It was itself made with these flags, so its filters allow them.
  void open(channel::Channel& channel, int doorbell, int clone_flags);
  // The seccomp filters that they would have, unless /proc is hidden.
  [[nodiscard]] std::optional<uint64_t> count_filters() const { return status_number("\nSeccomp_filters:"); }
  // Likewise, of the whole process.
  [[nodiscard]] std::optional<uint64_t> count_threads() const { return status_number("\nThreads:"); }
  // Once farfence has installed its last filter.
  void note_filters() { filters_ = count_filters(); }
  // One that the program has since put on all its threads might kill it for a further kind of call.
  [[nodiscard]] bool may_have_new_filter() const { return !filters_ || count_filters() != filters_; }

  // Carries out one order, if any is waiting. It may first start an assistant for the others.
  bool carry_out_order();
  // Returns once they have finished their orders, and gone.
  void dismiss();

  // For any thread, before it puts a filter on all. Returns once none is starting, and no other ever does.
  void stop_starting();
  // For any thread too.
  [[nodiscard]] bool is_one_or_the_evictor(uint64_t thread_id) const;

  // Zero stands for none.
  [[nodiscard]] std::span<const Word> thread_ids() const { return thread_ids_; }

 private:
  static constexpr uint32_t kMost = channel::kEvictors - 1;

  [[nodiscard]] std::optional<uint64_t> status_number(const char* label) const;
  [[nodiscard]] bool is_of_use(uint32_t assistant) const;
  void start_one();
  void start(uint32_t evictor);
  void await_start() const;

  // These run on any of the threads. The evictor's number is zero.
  [[nodiscard]] std::optional<uint32_t> oldest_waiting(const auto& is_wanted) const;
  std::optional<uint32_t> claim_order(const auto& is_wanted);
  std::optional<uint32_t> claim_next();
  // Also claims further orders, to share the first one's test.
  void carry_out(uint32_t first, uint32_t evictor);
  static void run(Assistants* self, uint32_t evictor);
  void assist(uint32_t evictor);
  [[nodiscard]] bool has_faulted_lately();
  void hear_wishes();

  PageRemover& remover_;
  channel::Channel* channel_ = nullptr;
  int doorbell_ = -1;
  int clone_flags_ = 0;
  long own_status_ = -1;
  std::optional<uint64_t> filters_;
  uint64_t start_one_at_ = 0;  // If an order waits then, and it has had no rest since. Or zero.
  std::atomic<bool> stopped_ = false;
  Word starting_ = 0;  // A WordLock.
  std::atomic<bool> dismissed_ = false;
  std::atomic<uint32_t> threads_moving_ = 0;  // Those whose orders have moves.
  std::atomic<uint64_t> faults_seen_ = 0;
  std::atomic<uint64_t> faults_seen_at_ = 0;
  std::atomic<bool> has_moved_ = false;                            // Since the returner last looked.
  std::array<std::atomic<uint64_t>, channel::kOrders> claimed_{};  // Follows each order's `issued`.
  std::array<Word, kMost> thread_ids_{};  // The kernel clears each when its thread has gone.
  alignas(16) std::array<std::array<std::byte, 64 << 10>, kMost> stacks_;
};

}  // namespace farfence::client
