#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "host/daemon/arena/removal_watch.h"
#include "host/daemon/arena/wake_rounds.h"
#include "host/paging/process.h"

namespace farfence::host {

// A client's arena, through its userfaultfd.
class Userfault final : public AddressSpace {
 public:
  // Takes a child of fork, and the ticket of the fork that was expected then, or zero.
  using ForkHandler = std::function<void(std::shared_ptr<Userfault> child, uint64_t ticket)>;

  Userfault(Fd descriptor, uint64_t arena_address) : fd_(std::move(descriptor)), arena_(arena_address) {}

  // Whoever holds it can make a userfaultfd, whatever vm.unprivileged_userfaultfd says.
  static Result<Fd> open_device();
  // The handshake that a new descriptor needs. The fork event makes it a privileged one.
  static Result<> enable(int fd, bool report_removals = false);

  // While no worker visits.
  void set_channel(channel::Channel* channel);
  void set_fork_handler(ForkHandler handler) { on_fork_ = std::move(handler); }

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] uint64_t address_of(Page page) const { return arena_ + (uint64_t{page} * kPageBytes); }

  // No fork that began before this call is reported with the ticket.
  void expect_fork(uint64_t ticket) { expected_fork_ = probe() == EAGAIN ? 0 : ticket; }

  [[nodiscard]] bool has_reports() const { return fd_.readable(); }
  // Appends a few faults, gives forks to the handler, and returns whether there may be more. It blocks if the
  // client has cleared O_NONBLOCK; a descriptor made by fork refuses RWF_NOWAIT.
  bool read_reports(std::vector<Fault>& faults);

  // From then on no page is mapped, and the process must be killed.
  [[nodiscard]] bool saw_unordered_removal() const { return removals_ && removals_->saw_unordered(); }

  // Until the last thread has left the address space, closing the descriptor would show it zeros.
  [[nodiscard]] bool address_space_lives() const { return probe() != ESRCH; }
  [[nodiscard]] bool is_poisoned_in(int pid, Page page) const;
  // What the kernel has mapped in these extents.
  [[nodiscard]] Result<std::vector<ResidentRun>> resident(int tid,
                                                          const absl::btree_set<Extent>& extents) const;

  Installed install(PageRange pages, const std::byte* contents, bool writable) override;
  bool unprotect(PageRange pages) override;
  bool protect(PageRange pages) override;
  bool poison(Page page) override;
  void wake(PageRange pages) override;
  void set_starved(bool starved) override { rounds_.suspend(starved); }

 private:
  bool read_some_reports(std::vector<Fault>& faults);
  [[nodiscard]] int probe() const;
  Installed copy_in(PageRange pages, const std::byte* contents, uint64_t mode);
  bool read_pagemap(const Fd& pagemap, Page first, std::span<uint64_t> entries) const;
  [[nodiscard]] Result<Page> first_in_use(const Fd& pagemap, Page from, Page end) const;

  Fd fd_;
  uint64_t arena_;
  ForkHandler on_fork_;
  std::atomic<uint64_t> expected_fork_ = 0;
  std::atomic<bool> held_back_ = false;  // The kernel has refused a page until an event is read.
  channel::Previews* previews_ = nullptr;
  std::optional<RemovalWatch> removals_;
  WakeRounds rounds_;
};

}  // namespace farfence::host
