// A child of fork is expected by its parent's partition, born when the kernel reports it, started by a
// tender, and claimed by its own handshake. It is served even if unclaimed, since it may fault before then.
#include <spdlog/spdlog.h>

#include "host/daemon/processes/process_table.h"

namespace farfence::host {

Result<ChildRecord> ProcessTable::expect_child() {
  auto replicas = replicas_.take();
  FARFENCE_TRY(replicas);
  const uint64_t ticket = random_value<uint64_t>() | 1;
  const std::lock_guard lock(mutex_);
  children_[ticket];
  ++forks_under_way_;
  return ChildRecord{.replicas = std::move(*replicas), .ticket = ticket};
}

void ProcessTable::finish_forks() {
  stopping_ = true;
  for (const Instant deadline = clock_now() + 1s; forks_under_way_ != 0 && clock_now() < deadline;)
    std::this_thread::sleep_for(1ms);
}

void ProcessTable::stop_expecting_child(uint64_t ticket) {
  --forks_under_way_;
  const std::lock_guard lock(mutex_);
  const auto child = children_.find(ticket);
  if (child == children_.end()) return;
  if (Tender* tender = child->second.tender)
    return tender->add(child->second.run, [this, ticket] { drop_child(ticket); });
  children_.erase(child);
  child_started_.notify_all();
}

void ProcessTable::on_birth(Birth birth) {
  const uint64_t ticket = birth.inheritance.record.ticket;
  const Run* const run = birth.run.get();
  std::unique_lock lock(mutex_);
  if (!children_.contains(ticket)) {  // The fork has ended.
    lock.unlock();
    unserved_.add(std::move(birth.arena));
    return birth.inheritance.record.replicas->release_all();
  }
  Child& child = children_[ticket] = {.birth = std::move(birth), .run = run, .tender = &tender_of(*run)};
  child.tender->add(run, [this, ticket] { tend_birth(ticket); });
}

Heir::~Heir() {
  if (birth.inheritance.record.replicas) birth.inheritance.record.replicas->release_all();
}

std::unique_ptr<Heir> ProcessTable::find_heir(uint64_t ticket) const {
  for (const auto& parent : list()) {
    auto birth = parent->bequeath(ticket);
    if (!birth) continue;
    spdlog::info("resuming a fork of process {}", parent->pid());
    return std::make_unique<Heir>(std::move(*birth), parent->origin().arena->address_of(0));
  }
  return nullptr;
}

void ProcessTable::tend_birth(uint64_t ticket) {
  std::unique_lock lock(mutex_);
  Child& child = children_.at(ticket);
  Birth birth = *std::exchange(child.birth, std::nullopt);
  lock.unlock();
  auto process = start_child(std::move(birth));
  if (!process) {
    spdlog::error("cannot serve a forked child: {}", process.error());
    return drop_child(ticket);
  }
  lock.lock();
  child.process = *process;
  std::erase_if(newborn_, [](const auto& earlier) { return earlier.expired(); });
  newborn_.push_back(child.process);
  lock.unlock();
  child_started_.notify_all();
  // Meanwhile it is enrolled, which lets its parent go on.
  (*process)->begin();
}

std::vector<std::shared_ptr<ServedProcess>> ProcessTable::newborn() const {
  std::vector<std::shared_ptr<ServedProcess>> children;
  const std::lock_guard lock(mutex_);
  for (const auto& child : newborn_) {
    if (auto process = child.lock()) children.push_back(std::move(process));
  }
  return children;
}

// Unless it has been claimed.
void ProcessTable::drop_child(uint64_t ticket) {
  std::unique_lock lock(mutex_);
  const auto child = children_.extract(ticket);
  lock.unlock();
  child_started_.notify_all();
}

Result<std::shared_ptr<ServedProcess>> ProcessTable::start_child(Birth birth) {
  auto link = new_link();
  if (!link) {
    unserved_.add(birth.arena);
    birth.inheritance.record.replicas->release_all();
  }
  FARFENCE_TRY(link);
  birth.inheritance.fill(link->channel());
  return ServedProcess::make(services_, {.run = std::move(birth.run),
                                         .replicas = std::move(birth.inheritance.record.replicas),
                                         .arena = std::move(birth.arena),
                                         .link = std::move(*link),
                                         .resident = std::move(birth.inheritance.resident)});
}

std::shared_ptr<ServedProcess> ProcessTable::claim_child(uint64_t ticket) {
  std::unique_lock lock(mutex_);
  const auto settled = [&] { return !children_.contains(ticket) || children_.at(ticket).process; };
  // Only the kernel's report may never come. The wait for it is counted in steps, so a pause uses none of it
  // up.
  constexpr Duration kStep = 100ms;
  for (Duration left = 10s; !child_started_.wait_for(lock, kStep, settled);) {
    if (children_.at(ticket).tender == nullptr) left -= kStep;
    if (left <= 0s) return nullptr;
  }
  if (!children_.contains(ticket)) return nullptr;
  return children_.extract(ticket).mapped().process;
}

}  // namespace farfence::host
