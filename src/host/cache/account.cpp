#include "host/cache/account.h"

#include <utility>

#include "host/cache/policy/partition_policy.h"

namespace farfence::host {

Account::~Account() {
  on_close_(this);
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.leave(member_);
}

void Account::ask(uint64_t frames) {
  if (member_.notice.waiting || (member_.notice.refused && allowance() >= target())) return;
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.ask(member_, frames);
}

bool Account::overdraw(uint64_t frames, Overdraft reach) {
  const std::scoped_lock lock(books_.mutex);
  return books_.ledger.overdraw(member_, frames, reach);
}

void Account::give_back(uint64_t frames) {
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.give_back(member_, frames);
}

void Account::give_back_spent(uint64_t frames) {
  const std::scoped_lock lock(books_.mutex);
  member_.note_replaced(frames);
  books_.ledger.give_back(member_, frames);
}

uint64_t Account::ask_for_mapped(uint64_t frames) {
  const std::scoped_lock lock(books_.mutex);
  return books_.ledger.ask_for_mapped(member_, frames);
}

void Account::warm_to(uint64_t frames) {
  if (warm_to_ == 0) ++warmings_;
  warm_to_ = frames;
}

// It stops short of the frames that eviction keeps free.
uint64_t Account::frames_to_warm(uint64_t in_use) {
  constexpr uint64_t kMostAtOnce = 240;  // The partition's lock is held.
  const uint64_t level = warm_to_;
  if (level == 0) return 0;
  const uint64_t needed = in_use + eviction_slack(level);
  const bool is_full = needed >= level || (needed >= target() && member_.notice.refused);
  if (is_full || member_.notice.mapped >= gauge_.written_pages()) return end_warming(), 0;
  const uint64_t wanted = std::min(level - needed, kMostAtOnce);
  if (allowance() < needed + wanted) ask(needed + wanted - allowance());
  return std::min(wanted, minus_or_zero(std::min(allowance(), target()), needed));
}

bool Account::may_fork(uint64_t changes) {
  const std::scoped_lock lock(books_.mutex);
  member_.run->changes += minus_or_zero(changes, changes_);
  changes_ = std::max(changes_, changes);
  return books_.ledger.may_fork(member_);
}

bool Account::lock(uint64_t pages) {
  const std::scoped_lock lock(books_.mutex);
  return books_.ledger.lock(member_, pages);
}

bool Account::has_room_to_copy(uint64_t pages) {
  const std::scoped_lock lock(books_.mutex);
  member_.has_room_to_copy = member_.run->cgroups_of(member_).take_spare(pages);
  if (member_.has_room_to_copy) member_.free_to_copy = pages;
  return member_.has_room_to_copy;
}

bool Account::has_memory_to_spare(uint64_t pages) {
  const std::scoped_lock lock(books_.mutex);
  return member_.run->cgroups_of(member_).spare() >= pages;
}

// A child that has given its pages up does not count.
bool Account::has_child() const {
  return std::ranges::any_of(member_.run->members, [&](const Member& other) {
    return &other != &member_ && other.is_copy() && other.notice.allowance > 2 * loose_copies();
  });
}

bool Account::must_ration_copies() {
  const std::scoped_lock lock(books_.mutex);
  if (books_.ledger.is_taking_over()) return true;  // Its children may have yet to join.
  return has_child() && (!member_.has_room_to_copy || books_.ledger.could_pass_limit(member_));
}

bool Account::may_replace_page() {
  const std::scoped_lock lock(books_.mutex);
  return books_.ledger.may_replace_page(member_);
}

Copying Account::ask_to_copy() {
  const std::scoped_lock lock(books_.mutex);
  if (!has_child()) return Copying::has_no_child;
  return member_.run->cgroups_of(member_).take_spare(1) ? Copying::granted : Copying::must_wait;
}

void Account::end_grace() {
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.back_inheritance(member_);
}

void Account::take_over() {
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.take_over(member_, recorded_debt_);
}

void Account::set_pid(int pid, int evictor_tid) {
  const std::scoped_lock lock(books_.mutex);
  pid_ = member_.pid = pid;
  evictor_tid_ = evictor_tid;
}

void Account::report(const FrameUsage& usage) {
  member_.notice.held.store(usage.held, std::memory_order_relaxed);
  member_.notice.mapped.store(usage.mapped, std::memory_order_relaxed);
  member_.notice.stuck.store(usage.stuck, std::memory_order_relaxed);
  member_.notice.frameless.store(usage.frameless, std::memory_order_relaxed);
  member_.notice.in_outbox.store(usage.in_outbox, std::memory_order_relaxed);
  member_.notice.outbox_slots.store(usage.outbox_slots, std::memory_order_relaxed);
  gauge_.set_written(usage.written);
  if (usage.has_assistants) gauge_.note_assistants();
  total_admitted_.store(usage.total_admitted, std::memory_order_relaxed);
  has_entered_pages_.store(usage.total_admitted != 0 && !usage.is_rebuilding, std::memory_order_release);
  total_written_.store(usage.total_written, std::memory_order_relaxed);
  total_misses_.store(usage.total_misses, std::memory_order_relaxed);
  total_stall_.store(usage.total_stall, std::memory_order_relaxed);
  total_beside_misses_.store(usage.total_beside_misses, std::memory_order_relaxed);
  total_at_any_size_.store(usage.total_at_any_size, std::memory_order_relaxed);
  if (usage.locked < member_.record->locked) member_.record->locked = usage.locked;

  constexpr uint64_t kGrowthWorthReporting = 1024;
  if (usage.total_admitted - reported_growth_ >= kGrowthWorthReporting) {
    reported_growth_ = usage.total_admitted;
    books_.on_growth(pid_);
  }

  constexpr uint64_t kBatch = 16;
  if (books_.ledger.fenced() || usage.total_admitted - queued_ < kBatch) return;
  const uint64_t admitted = usage.total_admitted - std::exchange(queued_, usage.total_admitted);
  const uint64_t spare = kWorkingMinimum + eviction_slack(usage.held) + policy_->headroom();
  const std::scoped_lock lock(books_.mutex);
  books_.ledger.queue_admissions(member_, admitted, usage.held, spare);
}

std::unique_ptr<PagePolicy> Account::make_policy() {
  auto policy = std::make_unique<PartitionPolicy>(*this, gauge_, books_.ledger.fenced(), ~seed_);
  policy_ = policy.get();
  return policy;
}

void Account::classify(Instant now, const Gauge::Trust& trust) {
  const bool has_entered_pages = has_entered_pages_;  // Before the gauge counts them.
  if (books_.ledger.fenced()) gauge_.classify(now, trust);
  is_measured_ = inherited_ == 0 || has_entered_pages;
}

void Account::update_member() {
  const RunEntry& run = *member_.run;
  has_headroom_to_fill_ = member_.is_copy() && run.stated_headroom != 0 && member_.demand <= member_.target &&
                          sum_of(run.members, [&](const Member& one) {
                            return run.is_relative(one) ? one.used() : 0;
                          }) < run.stated_headroom;
  if (!is_measured_) return;
  member_.scanning = gauge_.behaviour() == Behaviour::scanning;
  member_.filling = gauge_.behaviour() == Behaviour::filling;
  // Pinned pages are queued again for each try at evicting them, which shows no use.
  member_.valued =
      std::min(gauge_.claimed_frames(), member_.pins == 0 ? kUnlimited : minus_or_zero(held(), member_.pins));
  member_.valued = std::max(member_.valued, warming_to());
  member_.whole = member_.scanning && !member_.is_copy() && !gauge_.is_asleep() ? frames_for_all() : 0;
  // No probe takes a page of a reservation, so only this shows that its relatives have more use for its part.
  if (run.divided && gauge_.is_asleep()) member_.valued = 0;
  if (!member_.is_copy()) return;
  member_.earned = kWorkingMinimum + 2 * minus_or_zero(total_admitted_, inherited_);
  // A worker that always hits faults nothing in.
  if (is_serving()) member_.earned = std::max(member_.earned, member_.allowance);
}

// Streams keep frames free for their next batches, even if it has all its pages.
uint64_t Account::frames_for_all() const {
  constexpr uint64_t kForStreams = 2048;
  const uint64_t pages = gauge_.written_pages();
  return with_slack(pages + std::min(pages / 2, kForStreams));
}

uint64_t Account::pages_in_use() const { return is_serving() ? std::min(member_.valued, member_.earned) : 0; }

uint64_t Account::pages_shared() const {
  const uint64_t own = minus_or_zero(total_admitted_, inherited_) + total_written_;
  return member_.is_copy() ? minus_or_zero(std::max(held(), member_.shared()), own) : 0;
}

Account::Stalls Account::take_stalls(Reader reader) {
  const Stalls now{total_misses_, total_stall_, total_beside_misses_, total_at_any_size_};
  const Stalls before = std::exchange(taken_[reader], now);
  return {now.misses - before.misses, now.time - before.time, now.beside_misses - before.beside_misses,
          std::max(now.at_any_size - before.at_any_size, Duration{})};
}

Duration Account::take_processor_time(const ProcessorClock& clock) {
  const Duration total = pid_ > 0 ? clock(pid_, evictor_tid_) : Duration();
  if (total <= processor_time_) return {};
  const Duration before = std::exchange(processor_time_, total);
  return before == Duration() ? before : total - before;
}

}  // namespace farfence::host
