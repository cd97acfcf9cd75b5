#include "host/daemon/processes/served_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/log_writer.h"
#include "base/process.h"
#include "host/daemon/arena/page_map.h"
#include "host/daemon/arena/sharers.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {

ServedProcess::ServedProcess(HostServices& host, Origin origin)
    : host_(host), origin_(std::move(origin)), ended_(!origin_.taking_over) {
  origin_.link.channel().ends.daemon = channel::kFeatures;
  origin_.arena->set_channel(
      &origin_.link.channel(), [this] { wake_for_upkeep(); }, origin_.replicas->record.unjudged_reports);
  origin_.arena->set_fork_handler(std::bind_front(&ServedProcess::on_fork, this));
}

Result<std::shared_ptr<ServedProcess>> ServedProcess::start(HostServices& host, Origin origin) {
  auto process = make(host, std::move(origin));
  if (process) (*process)->begin();
  return process;
}

Result<std::shared_ptr<ServedProcess>> ServedProcess::make(HostServices& host, Origin origin) try {
  std::shared_ptr<ServedProcess> self(new ServedProcess(host, std::move(origin)));
  Origin& from = self->origin_;
  uint64_t mapped = from.frames_taken_over;
  for (const ResidentRun& run : from.resident) mapped += run.zeros ? 0 : run.pages.count;
  const auto in_outbox = std::ranges::count_if(from.link.channel().outbox_pages, std::identity());
  const uint64_t inherited = from.taking_over ? mapped : mapped + in_outbox;
  ServedProcess* const process = self.get();
  self->membership_ = from.run->cache->join(
      from.pid, inherited, from.replicas->record.member, [process] { process->wake_for_upkeep(); },
      clock_now());
  if (from.taking_over) {
    // Its part of a divided reservation follows what it has mapped.
    self->membership_.frames->report({.held = inherited, .mapped = mapped});
    self->membership_.frames->take_over();
  } else {
    from.replicas->record.member.inherited_debt = inherited;  // The daemon may end before its next tick.
  }
  self->partition_.emplace(PartitionParts{.fleet = host.fleet,
                                          .link = host.link,
                                          .run = from.run->terms,
                                          .replicas = *from.replicas,
                                          .channel = from.link.channel(),
                                          .space = *from.arena,
                                          .surroundings = *process,
                                          .frames = *self->membership_.frames,
                                          .policy = *self->membership_.policy});
  return self;
} catch (const std::bad_alloc&) {
  return fail("{}", kOutOfMappings);
}

void ServedProcess::begin() {
  partition_->start(std::exchange(origin_.resident, {}), clock_now());
  join_pools();
}

void ServedProcess::take_over(const Leftovers& leftovers) {
  partition_->take_over(leftovers, clock_now());
  join_pools();
}

// A process that has called exec meanwhile can no longer be examined. The pause is so long that the daemon's
// start takes this thread for stuck, goes on, and so learns of that end.
void ServedProcess::rebuild() {
  while (!partition_->is_rebuilt() && !pidfd_.readable() && !ended_) {
    if (!partition_->rebuild_more()) std::this_thread::sleep_for(1s);
  }
}

void ServedProcess::restore_copies() {
  while (partition_->restore_more_copies()) continue;
}

void ServedProcess::join_pools() {
  set_watched(false);  // The last daemon may have left it otherwise.
  pooled_.start(*partition_, *this);
}

ServedProcess::~ServedProcess() {
  PoolThreads::withdraw(pooled_);
  partition_.reset();
  channel::for_each_stripe(origin_.arena->stripes(),
                           [&](Stripe stripe) { host_.threads.stop_listening(origin_.arena->fd(stripe)); });
  host_.threads.stop_listening(origin_.link.doorbell.get());
  give_up_early_child();
  if (!ended_) return;
  origin_.replicas->map.restore_all();
  // With no extent, zeros are right. That spares a process that failed to attach, and may try again.
  if (!origin_.replicas->map.open_extents().empty()) host_.unserved.add(origin_.arena, pid_);
  origin_.replicas->release_all();
}

void ServedProcess::set_process(int pid, Fd pidfd) {
  pidfd_ = std::move(pidfd);
  pid_ = pid;
  membership_.frames->set_pid(pid, origin_.replicas->record.client.evictor_tid);
  ended_ = false;
}

void ServedProcess::free_outbox_memory(uint32_t first_slot, uint32_t slots) {
  const size_t offset = offsetof(channel::Channel, outbox) + (size_t{first_slot} * kPageBytes);
  fallocate(origin_.link.memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(size_t{slots} * kPageBytes));
}

Duration ServedProcess::trip_after(Duration counted) {
  counted_for_faults_.store(counted, std::memory_order_relaxed);
  return trip_;
}

TripEstimate::Totals ServedProcess::fault_totals() const {
  return {.faults = origin_.link.channel().statistics.faults,
          .sleeps = last_faults_.total(),
          .counted = counted_for_faults_};
}

uint64_t ServedProcess::page_faults() const { return faults_completed(fmt::format("/proc/{}", pid_.load())); }

std::optional<std::vector<ResidentRun>> ServedProcess::resident(PageRange pages) {
  auto runs = origin_.arena->resident(origin_.replicas->record.client.evictor_tid, pages);
  return runs ? std::optional(std::move(*runs)) : std::nullopt;
}

std::vector<PhysicalPage> ServedProcess::memory_of(std::span<const Page> pages) const {
  return memory_in(origin_.replicas->record.client.evictor_tid, origin_.arena->address_of(0), pages);
}

std::shared_ptr<Unsharing> ServedProcess::unshare(std::vector<Page> pages, std::optional<uint64_t> origin) {
  return begin_unsharing(pid_, origin_.replicas->record.client.evictor_tid,
                         origin.value_or(origin_.arena->address_of(0)), std::move(pages));
}

std::shared_ptr<Unsharing> ServedProcess::find_inherited(std::vector<Page> pages) {
  return begin_finding_inherited(pid_, origin_.replicas->record.client.evictor_tid,
                                 origin_.arena->address_of(0), std::move(pages));
}

Result<ChildRecord> ServedProcess::expect_child() {
  auto child = host_.nursery.expect_child();
  if (!child) return child;
  expected_child_ = child->ticket;
  origin_.arena->expect_fork(child->ticket);
  return child;
}

void ServedProcess::stop_expecting_child(uint64_t ticket) {
  origin_.arena->expect_fork(0);
  pooled_.set_forking(false);
  host_.nursery.stop_expecting_child(ticket);
}

void ServedProcess::on_fork(Stripe stripe, Fd childs, uint64_t ticket) {
  std::unique_lock lock(early_child_mutex_);
  if (early_child_ && early_child_->has(stripe)) host_.unserved.add(std::exchange(early_child_, nullptr));
  if (!early_child_) early_child_ = std::make_shared<Userfault>(origin_.arena->address_of(0));
  early_child_->add(stripe, std::move(childs));
  const StripeSet reported = early_child_->stripes();
  lock.unlock();
  if (ticket != 0 && origin_.arena->await_rest_of_fork(reported)) return;

  auto inheritance = ticket != 0 ? partition_->on_fork() : std::nullopt;
  if (auto child = inheritance && inheritance->record.ticket == ticket ? take_early_child() : nullptr) {
    child->inherit_bands(*origin_.arena);
    return host_.nursery.on_birth(
        {.inheritance = std::move(*inheritance), .arena = std::move(child), .run = origin_.run});
  }
  if (inheritance) inheritance->record.replicas->release_all();
  if (!origin_.link.channel().holds.forking) give_up_early_child();
}

std::shared_ptr<Userfault> ServedProcess::take_early_child() {
  const std::lock_guard lock(early_child_mutex_);
  return std::exchange(early_child_, nullptr);
}

void ServedProcess::give_up_early_child() {
  if (auto child = take_early_child()) host_.unserved.add(std::move(child));
}

// Stripes only make a process faster, so they get no descriptor that another process may need to attach.
void ServedProcess::answer_offer_of_stripes() {
  channel::Channel& channel = origin_.link.channel();
  const std::unique_lock lock(answering_, std::try_to_lock);
  const StripeSet offered = channel.striping.offered;
  if (!lock || offered == channel.striping.answered) return;
  Userfault& arena = *origin_.arena;
  const StripeSet missing = offered & ~arena.stripes();
  const auto evictor = missing != 0 ? Task::find_evictor(origin_.replicas->record.client) : std::nullopt;
  channel::for_each_stripe(evictor && *evictor ? missing : 0, [&](Stripe stripe) {
    auto descriptor = take_stripe(**evictor, channel, stripe);
    if (!descriptor || !*descriptor || descriptor->get() > getdtablesize() / 4) return;
    const std::lock_guard listening(listening_);
    arena.add(stripe, std::move(*descriptor));
    listen_to(channel::only(stripe));
  });
  channel.striping.taken = arena.stripes();
  channel.striping.answered = offered;
  wake_futex(channel.striping.answered);
  wake_for_upkeep();  // Another worker may have passed over a further offer meanwhile.
}

std::optional<Nursery::Birth> ServedProcess::bequeath(uint64_t ticket) {
  auto inheritance = ticket == expected_child_ ? partition_->on_fork() : std::nullopt;
  if (!inheritance) return std::nullopt;
  if (inheritance->record.ticket != ticket) {
    inheritance->record.replicas->release_all();
    return std::nullopt;
  }
  inheritance->leave_out_clean_pages();
  std::shared_ptr<Userfault> arena = take_early_child();
  if (!arena) arena = std::make_shared<Userfault>(origin_.arena->address_of(0));
  arena->inherit_bands(*origin_.arena);
  return Nursery::Birth{
      .inheritance = std::move(*inheritance), .arena = std::move(arena), .run = origin_.run};
}

Stripes ServedProcess::read_faults(std::vector<Fault>& faults, Stripes signalled, Instant now) {
  wake_paused_threads(now);
  const Stripes more = origin_.arena->read_reports(faults, static_cast<StripeSet>(signalled));
  if (origin_.arena->saw_unordered_removal()) {
    partition_->kill(
        "it discarded far memory through io_uring: use farfence_discard, or `farfence run --heap local`",
        now);
    faults.clear();
    return more;
  }
  const Duration unread = faults.empty() ? Duration{} : report_delay_.on_read(faults.size(), more == 0, now);
  for (Fault& fault : faults) {
    fault.read_at = now;
    fault.unread = unread;
  }
  last_faults_.note(faults);
  for (const Fault& fault : faults) nudges_.on_sleeping_fault(fault.thread, now);
  nudges_.read_faults(faults, now);
  if (nudges_.take_upkeep_wanted()) wake_for_upkeep();
  return more;
}

void ServedProcess::wake_paused_threads(Instant now) {
  origin_.arena->wake_paused_threads(now, [&] { wake_for_faults(); });
}

void ServedProcess::maintain(Instant now) {
  wake_paused_threads(now);
  if (pid_ != 0) answer_offer_of_stripes();
  if (pid_ != 0) nudges_.maintain(pid_, now);
  if (!origin_.link.channel().holds.forking) give_up_early_child();
}

uint64_t ServedProcess::hint_mark() const {
  const channel::Channel& channel = origin_.link.channel();
  return uint64_t{channel.hints.claimed} + channel.pause.edges + nudges_.mark();
}

void ServedProcess::set_watched(bool watched) {
  origin_.link.channel().looks.wanted = origin_.run->terms.looks_ahead.load();
  origin_.link.channel().hints.polling = watched ? 1 : 0;
  nudges_.set_watched(watched);
}

void ServedProcess::signal_faults(const Pool& pool) {
  const std::lock_guard lock(listening_);
  if (std::exchange(signalled_pool_, &pool) != nullptr) {
    channel::for_each_stripe(origin_.arena->stripes(),
                             [&](Stripe stripe) { host_.threads.stop_listening(origin_.arena->fd(stripe)); });
  }
  listen_to(origin_.arena->stripes());
}

void ServedProcess::listen_to(StripeSet stripes) {
  channel::for_each_stripe(stripes, [&](Stripe stripe) {
    host_.threads.listen(*signalled_pool_, origin_.arena->fd(stripe), pooled_.number(), stripe);
  });
}

void ServedProcess::signal_upkeep(const Pool& pool) {
  host_.threads.stop_listening(origin_.link.doorbell.get());
  host_.threads.listen(pool, origin_.link.doorbell.get(), pooled_.number());
}

void ServedProcess::ring_evictor() {
  std::atomic<uint32_t>& bell = origin_.link.channel().evictor_bell;
  ++bell;
  wake_futex(bell);
}

void ServedProcess::ring_returner() {
  std::atomic<uint32_t>& bell = origin_.link.channel().wanted.bell;
  ++bell;
  wake_futex(bell);
}

void ServedProcess::wake_caller() { wake_futex(origin_.link.channel().mailbox.answered); }

void ServedProcess::stop_process(std::string_view reason) {
  if (pid_ == 0 || ended_.exchange(true)) return;
  spdlog::error("killing process {}: {}", pid_.load(), reason);
  await_log();
  send_signal(pidfd_, SIGKILL);
}

}  // namespace farfence::host
