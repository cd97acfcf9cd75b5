#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "host/daemon/arena/paused_threads.h"
#include "host/daemon/arena/removal_watch.h"
#include "host/paging/process.h"

namespace farfence::host {

using channel::Stripe;
using channel::StripeSet;

// A client's arena, through its userfaultfds: see channel/striping.h.
class Userfault final : public AddressSpace {
 public:
  // Takes one stripe of a child of fork, and the ticket of the fork that was expected then, or zero.
  using ForkHandler = std::function<void(Stripe stripe, Fd childs, uint64_t ticket)>;

  explicit Userfault(uint64_t arena_address) : arena_(arena_address) {}
  Userfault(Fd descriptor, uint64_t arena_address) : arena_(arena_address) { add(0, std::move(descriptor)); }

  // Whoever holds it can make a userfaultfd, whatever vm.unprivileged_userfaultfd says.
  static Result<Fd> open_device();
  // The handshake that a new descriptor needs. The fork event makes it a privileged one.
  static Result<> enable(int fd, bool report_removals = false);
  [[nodiscard]] static bool is_enabled(int fd);

  // A stripe that it lacks. For one thread at a time, beside any workers.
  void add(Stripe stripe, Fd descriptor);
  [[nodiscard]] StripeSet stripes() const { return stripes_.load(std::memory_order_acquire); }
  [[nodiscard]] bool has(Stripe stripe) const { return (stripes() & channel::only(stripe)) != 0; }
  // For a child of fork, while its parent waits for it. Its channel then starts with them.
  void inherit_bands(const Userfault& parent);

  // While no worker visits. `on_due` is called whenever `paused_threads_due` has come nearer.
  void set_channel(channel::Channel* channel, std::function<void()> on_due = {},
                   std::span<std::byte> unjudged_reports = {});
  void set_fork_handler(ForkHandler handler) { on_fork_ = std::move(handler); }

  [[nodiscard]] int fd(Stripe stripe = 0) const { return descriptors_[stripe].get(); }
  [[nodiscard]] uint64_t address_of(Page page) const { return arena_ + (uint64_t{page} * kPageBytes); }

  // No fork that began before this call is reported with the ticket.
  void expect_fork(uint64_t ticket);
  // The kernel reports a fork to one stripe after another. Returns whether any but these has yet to hear of
  // the expected one. If so no page changes until then, since the child's table is made after the last
  // report.
  bool await_rest_of_fork(StripeSet reported);

  [[nodiscard]] StripeSet with_reports() const;
  [[nodiscard]] size_t unread_reports() const;
  // Appends a few faults from these stripes, gives forks to the handler, and returns those that may have
  // more. It blocks if the client has cleared O_NONBLOCK; a descriptor made by fork refuses RWF_NOWAIT.
  StripeSet read_reports(std::vector<Fault>& faults, StripeSet stripes);

  // Wakes the threads whose pause is over, if any. It first calls for other workers to help, if there are
  // more.
  void wake_paused_threads(Instant now, absl::FunctionRef<void()> call_for_help);
  [[nodiscard]] Instant paused_threads_due() const { return paused_ ? paused_->due() : kNever; }

  // From then on no page is mapped, and the process must be killed.
  [[nodiscard]] bool saw_unordered_removal() const { return removals_ && removals_->saw_unordered(); }

  // Until the last thread has left the address space, closing the descriptor would show it zeros.
  [[nodiscard]] bool address_space_lives() const;
  [[nodiscard]] bool is_poisoned_in(int pid, Page page) const;
  // What the kernel has mapped there, in runs that each lie in one extent. It takes no time for what has no
  // page table.
  [[nodiscard]] Result<std::vector<ResidentRun>> resident(int tid, PageRange pages) const;

  Installed install(PageRange pages, const std::byte* contents, bool writable) override;
  uint32_t map_zero_page(PageRange pages) override;
  bool unprotect(PageRange pages) override;
  bool protect(PageRange pages) override;
  bool poison(Page page) override;
  void wake(PageRange pages) override;

 private:
  bool read_some_reports(std::vector<Fault>& faults, Stripe stripe);
  [[nodiscard]] int probe(Stripe stripe) const;
  [[nodiscard]] bool has_unread_event(StripeSet among) const;
  [[nodiscard]] Stripe stripe_of(Extent extent) const;
  [[nodiscard]] int fd_for(Page page) const { return fd(stripe_of(extent_of(page))); }
  [[nodiscard]] PageRange first_band(PageRange pages) const;
  [[nodiscard]] int set_protection(PageRange pages, uint64_t mode) const;
  Installed copy_in(PageRange pages, const std::byte* contents, uint64_t mode);
  [[nodiscard]] std::optional<uint32_t> current_pause() const {
    return paused_ ? paused_->current_pause() : std::nullopt;
  }
  // Adds those that are in swap or migrating, and are no mere marks.
  bool list_swapped(const Fd& pagemap, PageRange pages, std::vector<ResidentRun>& runs) const;

  std::array<Fd, channel::kStripes> descriptors_;
  std::atomic<StripeSet> stripes_ = 0;
  uint64_t arena_;
  ForkHandler on_fork_;
  std::atomic<uint64_t> expected_fork_ = 0;
  std::atomic<bool> held_back_ = false;  // The kernel has refused a page until an event is read.
  std::atomic<bool> half_forked_ = false;
  const channel::Striping* striping_ = nullptr;
  std::vector<Stripe> inherited_bands_;  // By extent.
  channel::Previews* previews_ = nullptr;
  std::optional<RemovalWatch> removals_;
  std::optional<PausedThreads> paused_;
  alignas(64) std::atomic<Stripe> next_to_read_ = 0;
};

}  // namespace farfence::host
