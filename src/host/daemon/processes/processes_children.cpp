// A child of fork is expected by its parent's partition, born when the kernel reports it, started by the
// tending thread, and claimed by its own handshake. It is served from its start, since it faults before then.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/daemon/processes/processes.h"

namespace farfence::host {

Result<ChildRecord> Processes::expect_child() {
  auto replicas = replicas_.take();
  FARFENCE_TRY(replicas);
  const uint64_t ticket = random_value<uint64_t>() | 1;
  const std::lock_guard lock(mutex_);
  children_[ticket];
  return ChildRecord{.replicas = std::move(*replicas), .ticket = ticket};
}

void Processes::stop_expecting_child(uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  if (const auto child = children_.find(ticket); child != children_.end()) {
    child->second.abandoned = true;
    eventfd_write(children_changed_.get(), 1);
  }
}

void Processes::on_birth(Birth birth) {
  const std::lock_guard lock(mutex_);
  children_[birth.inheritance.record.ticket].birth = std::move(birth);
  eventfd_write(children_changed_.get(), 1);
}

// One at a time, so that ended processes are torn down in between.
void Processes::tend_next_child() {
  Child child;
  std::unique_lock lock(mutex_);
  const auto next = std::ranges::find_if(
      children_, [](const auto& entry) { return entry.second.birth || entry.second.abandoned; });
  if (next == children_.end()) return;
  if (next->second.birth) {
    Birth birth = *std::exchange(next->second.birth, std::nullopt);
    lock.unlock();
    auto process = start_child(std::move(birth));
    if (!process) spdlog::error("cannot serve a forked child: {}", process.error());
    lock.lock();
    next->second.process = process.value_or(nullptr);
    next->second.abandoned |= !process;
  } else {
    child = std::move(children_.extract(next).mapped());
  }
  child_started_.notify_all();
  eventfd_write(children_changed_.get(), 1);
}

Result<std::shared_ptr<ServedProcess>> Processes::start_child(Birth birth) {
  auto link = new_link();
  if (!link) {
    strays_.add(birth.arena);
    birth.inheritance.record.replicas->release_all();
  }
  FARFENCE_TRY(link);
  return ServedProcess::start(services_, {.run = std::move(birth.run),
                                          .replicas = std::move(birth.inheritance.record.replicas),
                                          .arena = std::move(birth.arena),
                                          .link = std::move(*link),
                                          .resident = std::move(birth.inheritance.resident)});
}

std::shared_ptr<ServedProcess> Processes::claim_child(uint64_t ticket) {
  std::unique_lock lock(mutex_);
  const auto settled = [&] { return !children_.contains(ticket) || children_.at(ticket).process; };
  if (!child_started_.wait_for(lock, 10s, settled) || !children_.contains(ticket)) return nullptr;
  return children_.extract(ticket).mapped().process;
}

}  // namespace farfence::host
