#pragma once

#include <array>
#include <mutex>

#include "host/cache/curve/gauge.h"
#include "host/cache/frame_account.h"
#include "host/cache/ledger/ledger.h"
#include "host/cache/page_policy.h"

namespace farfence::host {

// Faults take this lock, so nothing slow happens under it.
struct LockedLedger {
  std::mutex mutex;
  Ledger ledger;
  std::function<void(int pid)> on_growth = [](int) {};  // Needs no lock.
};

// One process's entry in the ledger, and the gauge that measures it.
class Account final : public FrameAccount {
 public:
  // `on_close` comes first when the account is destroyed.
  Account(LockedLedger& books, Member& member, uint64_t seed, std::function<void(Account*)> on_close,
          Instant now)
      : books_(books),
        member_(member),
        pid_(member.pid),
        seed_(seed),
        inherited_(member.debt),
        recorded_debt_(std::min(member.record->inherited_debt.load(), inherited_)),
        gauge_(seed, now),
        on_close_(std::move(on_close)) {}
  ~Account() override;

  [[nodiscard]] uint64_t allowance() const override { return member_.notice.allowance; }
  [[nodiscard]] uint64_t backed() const override { return member_.notice.backed; }
  [[nodiscard]] uint64_t loose_copies() const override { return member_.notice.loose_copies; }
  [[nodiscard]] uint64_t most_leaving() const override { return member_.notice.most_leaving; }
  [[nodiscard]] uint64_t held() const override { return member_.notice.held; }
  [[nodiscard]] uint64_t target() const override { return member_.notice.target; }
  [[nodiscard]] uint64_t reserved() const override { return member_.notice.reserved; }
  [[nodiscard]] bool reservation_waits() const override { return member_.notice.gathering; }
  [[nodiscard]] bool has_headroom_to_fill() const override { return has_headroom_to_fill_; }
  [[nodiscard]] bool is_service() const override { return member_.notice.is_service; }
  void ask(uint64_t frames) override;
  bool overdraw(uint64_t frames, Overdraft reach) override;
  void give_back(uint64_t frames) override;
  void give_back_spent(uint64_t frames) override;
  uint64_t ask_for_mapped(uint64_t frames) override;
  uint64_t frames_to_warm(uint64_t in_use) override;
  void end_warming() override { warm_to_ = 0; }
  [[nodiscard]] uint64_t warmings() const override { return warmings_; }
  bool may_fork(uint64_t changes) override;
  bool lock(uint64_t pages) override;
  bool has_room_to_copy(uint64_t pages) override;
  bool has_memory_to_spare(uint64_t pages) override;
  bool must_ration_copies() override;
  bool may_replace_page() override;
  Copying ask_to_copy() override;
  void end_grace() override;
  void take_over() override;
  void set_pid(int pid, int evictor_tid) override;
  void report(const FrameUsage& usage) override;

  std::unique_ptr<PagePolicy> make_policy();

  // It fetches pages unasked until it fills so many frames, or has them all.
  void warm_to(uint64_t frames);
  // Zero unless it is doing so.
  [[nodiscard]] uint64_t warming_to() const { return warm_to_; }

  // For each tick.
  void classify(Instant now, const Gauge::Trust& trust);
  // Tells the ledger what has been measured. Needs its lock.
  void update_member();

  // With these it would not miss.
  [[nodiscard]] uint64_t frames_for_all() const;

  // None unless it is a service's, and awake. Needs the ledger's lock.
  [[nodiscard]] uint64_t pages_in_use() const;

  // Its inherited pages, less those that it has replaced or written since. Needs the ledger's lock.
  [[nodiscard]] uint64_t pages_shared() const;

  struct Stalls {
    uint64_t misses = 0;
    Duration time{};
    Duration beside_misses{};  // See FrameUsage.
    Duration at_any_size{};

    void operator+=(const Stalls& other) {
      misses += other.misses;
      time += other.time;
      beside_misses += other.beside_misses;
      at_any_size += other.at_any_size;
    }
  };
  enum Reader : uint8_t { for_epoch, for_step };
  // Since that reader's last call.
  Stalls take_stalls(Reader reader);
  // That of the program's own threads, since the last call.
  Duration take_processor_time(const ProcessorClock& clock);
  [[nodiscard]] int pid() const { return pid_; }
  [[nodiscard]] int evictor_tid() const { return evictor_tid_; }
  [[nodiscard]] Member& member() { return member_; }
  [[nodiscard]] Gauge& gauge() { return gauge_; }

 private:
  // Needs the ledger's lock.
  [[nodiscard]] bool has_child() const;
  [[nodiscard]] bool is_serving() const {
    return member_.run->latency() && gauge_.behaviour() != Behaviour::idle;
  }

  LockedLedger& books_;
  Member& member_;
  std::atomic<int> pid_;
  std::atomic<int> evictor_tid_;
  uint64_t seed_;
  uint64_t inherited_;
  uint64_t recorded_debt_;  // By an earlier daemon.
  uint64_t changes_ = 0;    // By the time of its last fork.
  Gauge gauge_;
  std::function<void(Account*)> on_close_;
  const PagePolicy* policy_ = nullptr;
  uint64_t queued_ = 0;  // Admissions that the shared queue knows of.
  uint64_t reported_growth_ = 0;
  std::atomic<uint64_t> total_admitted_;
  std::atomic<uint64_t> total_written_;
  std::atomic<uint64_t> total_misses_;
  std::atomic<Duration> total_stall_;
  std::atomic<Duration> total_beside_misses_;
  std::atomic<Duration> total_at_any_size_;
  // A partition enters the pages that it was born with, or took over, bit by bit. A count that is made
  // meanwhile would cost it the rest.
  std::atomic<bool> has_entered_pages_;
  bool is_measured_ = false;
  std::atomic<bool> has_headroom_to_fill_;
  std::atomic<uint64_t> warm_to_;
  std::atomic<uint64_t> warmings_;
  std::array<Stalls, 2> taken_;
  Duration processor_time_{};
};

}  // namespace farfence::host
