#include "host/cache/cache.h"

#include <mutex>
#include <nlohmann/json.hpp>

#include "host/cache/ledger/ledger.h"
#include "host/cache/policy/partition_policy.h"

namespace farfence::host {
namespace {

constexpr uint64_t kSmallestCacheBytes = 2 << 20;
constexpr Duration kBusyTick = 10ms;
constexpr Duration kQuietTick = 50ms;

struct LockedLedger {
  std::mutex mutex;
  Ledger ledger;
  bool fence;
};

class Account final : public FrameAccount {
 public:
  Account(LockedLedger& books, Member& member) : books_(books), member_(member) {}
  ~Account() override {
    const std::scoped_lock lock(books_.mutex);
    books_.ledger.leave(member_);
  }

  [[nodiscard]] uint64_t allowance() const override { return member_.notice.allowance; }
  [[nodiscard]] uint64_t target() const override { return member_.notice.target; }
  [[nodiscard]] uint64_t reserved() const override { return member_.notice.reserved; }

  void ask(uint64_t frames) override {
    if (member_.notice.waiting || (member_.notice.refused && allowance() >= target())) return;
    const std::scoped_lock lock(books_.mutex);
    books_.ledger.ask(member_, frames);
  }
  bool overdraw(uint64_t frames) override {
    const std::scoped_lock lock(books_.mutex);
    return books_.ledger.overdraw(member_, frames);
  }
  void give_back(uint64_t frames) override {
    const std::scoped_lock lock(books_.mutex);
    books_.ledger.give_back(member_, frames);
  }

  void report(const FrameUsage& usage) override {
    constexpr uint64_t kBatch = 16;
    if (books_.fence || usage.total_admitted - queued_ < kBatch) return;
    const uint64_t spare = kWorkingMinimum + eviction_slack(usage.held) + policy_->headroom();
    const std::scoped_lock lock(books_.mutex);
    books_.ledger.queue_admissions(member_, usage.total_admitted - queued_, usage.held, spare);
    queued_ = usage.total_admitted;
  }

  std::unique_ptr<PagePolicy> make_policy() {
    auto policy = std::make_unique<PartitionPolicy>(*this, books_.fence);
    policy_ = policy.get();
    return policy;
  }

 private:
  LockedLedger& books_;
  Member& member_;
  const PagePolicy* policy_ = nullptr;
  uint64_t queued_ = 0;  // Admissions that the shared queue knows of.
};

class OpenRun final : public CacheRun {
 public:
  OpenRun(LockedLedger& books, Run& run) : books_(books), run_(run) {}
  ~OpenRun() override {
    const std::scoped_lock lock(books_.mutex);
    books_.ledger.close(run_);
  }

  [[nodiscard]] Result<bool> reservation_in_hand() const override {
    const std::scoped_lock lock(books_.mutex);
    if (!run_.refusal.empty()) return tl::unexpected(run_.refusal);
    return !run_.gathering();
  }
  Result<> change(const channel::RunSpec& spec, Instant now) override {
    const std::scoped_lock lock(books_.mutex);
    return books_.ledger.change(run_, spec, now);
  }
  Membership join(int pid, uint64_t inherited, std::function<void()> wake, Instant now) override {
    std::unique_lock lock(books_.mutex);
    Member& member = books_.ledger.join(run_, pid, inherited, std::move(wake), now);
    lock.unlock();
    auto account = std::make_unique<Account>(books_, member);
    auto policy = account->make_policy();
    return {std::move(account), std::move(policy)};
  }
  [[nodiscard]] nlohmann::json explain() const override {
    const std::scoped_lock lock(books_.mutex);
    uint64_t quota = 0;
    for (const Member& member : run_.members) quota += member.target;
    return {{"name", run_.name},
            {"class", run_.latency ? "latency" : "batch"},
            {"reserved_bytes", run_.granted * kPageBytes},
            {"limit_bytes", run_.limit == kUnlimited ? 0 : run_.limit * kPageBytes},
            {"quota_bytes", quota * kPageBytes}};
  }

 private:
  LockedLedger& books_;
  Run& run_;
};

class HostCache final : public Cache {
 public:
  explicit HostCache(const CacheOptions& options)
      : books_{.ledger = Ledger(options.bytes / kPageBytes, options.fence), .fence = options.fence} {}

  Result<> add_standing(const StandingReservation& standing) {
    return books_.ledger.add_standing(standing.name, standing.bytes);
  }
  Result<std::unique_ptr<CacheRun>> open_run(const channel::RunSpec& spec, Instant now) override {
    const std::scoped_lock lock(books_.mutex);
    const auto run = books_.ledger.open(spec, now);
    FARFENCE_TRY(run);
    return std::make_unique<OpenRun>(books_, **run);
  }
  Instant tick(Instant now) override {
    const std::scoped_lock lock(books_.mutex);
    return now + (books_.ledger.tick(now) ? kBusyTick : kQuietTick);
  }

 private:
  LockedLedger books_;
};

}  // namespace

Result<std::unique_ptr<Cache>> Cache::create(const CacheOptions& options) {
  if (options.bytes < kSmallestCacheBytes) {
    return fail("the cache must be at least {} MiB", kSmallestCacheBytes >> 20);
  }
  auto cache = std::make_unique<HostCache>(options);
  for (const StandingReservation& standing : options.standing) FARFENCE_TRY(cache->add_standing(standing));
  return cache;
}

}  // namespace farfence::host
