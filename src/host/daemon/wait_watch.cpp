#include "host/daemon/wait_watch.h"

#include <poll.h>

#include "base/cgroups.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "host/daemon/fault_counts.h"

namespace farfence::host {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kTimeToNotice = 3 * kInterval;  // A thread's wait is dated from the third look at worst.

bool has_sleepers(const Userfault& arena, StripeSet stripes) {
  bool any = false;
  channel::for_each_stripe(stripes, [&](Stripe stripe) {
    if (any) return;
    const std::string total = word_in(fmt::format("/proc/self/fdinfo/{}", arena.fd(stripe)), "total:");
    any = !total.empty() && total != "0";
  });
  return any;
}

bool is_stopped(int pid) {
  const std::string state = word_in(fmt::format("/proc/{}/status", pid), "State:");
  return state == "T" || state == "t" || is_in_frozen_cgroup(std::to_string(pid));
}

}  // namespace

// The clock is read last. A look may be held up, and must not date a wait from before it began.
void WaitWatch::Standstill::observe(bool awaited, uint64_t progress) {
  const bool moved = std::exchange(count, progress) != progress;
  since = !awaited ? kNever : moved ? clock_now() : std::min(since, clock_now());
}

void WaitWatch::Watched::look(ServedProcess& process, Instant now) {
  const ServedProcess::Origin& origin = process.origin();
  std::atomic<Instant>& calm_at = origin.replicas->record.calm_at;
  if (first_look == kNever) {
    first_look = now;
    if (origin.taking_over && calm_at.load() != Instant{}) calm_before_restart = calm_at;
  }
  const channel::Channel& channel = origin.link.channel();
  const uint32_t fork_edges = channel.mailbox.fork_edges;
  fork.observe(fork_edges % 2 != 0, fork_edges);
  const uint32_t answered = channel.mailbox.answered;
  call.observe(channel.mailbox.asked != answered, answered);
  // So that an idle process costs little. A thread that sleeps has an access on record, or an unread report.
  const StripeSet stripes =
      accesses.empty() ? origin.arena->with_reports() | channel::only(0) : origin.arena->stripes();
  const bool any_sleeps = has_sleepers(*origin.arena, stripes);
  faults.observe(any_sleeps, channel.statistics.faults);
  look_at_threads(process, any_sleeps, now);
  if (!channel.orders_settled()) escort.look(process.pid(), origin.replicas->record.client.evictor_tid);
  calm_at = std::min(now, longest(process, {}, now).since);
}

// Finds a thread whose fault keeps recurring, or that sleeps on while others are served. Only those that have
// not moved on to another page cost a look at /proc.
void WaitWatch::Watched::look_at_threads(ServedProcess& process, bool any_sleeps, Instant now) {
  const LastFaults::ByThread reported = process.take_last_faults();
  std::map<int, Access> earlier = std::exchange(accesses, {});
  for (const auto& [thread, page] : reported) accesses[thread].page = page;
  lasting.clear();
  for (auto& [thread, access] : earlier) {
    const auto again = reported.find(thread);
    if (again != reported.end() ? again->second != access.page : !any_sleeps) continue;
    access.task = fmt::format("/proc/{}/task/{}", process.pid(), outer_tid(process.pid(), thread));
    if (again == reported.end() && word_in(access.task + "/wchan") != "handle_userfault") continue;
    access.standstill.observe(true, faults_completed(access.task));
    accesses[thread] = access;
    if (access.standstill.since < now) lasting.push_back(access);
  }
  std::ranges::sort(lasting, {}, [](const Access& access) { return access.standstill.since; });
}

// One access may wait for several things in turn. Only if none is known is the fault itself to blame.
Wait WaitWatch::Watched::oldest_access(const channel::Holds& holds, Wait reported, Instant now) const {
  constexpr Duration kLongerThanAMiss = 10ms;
  const auto oldest = std::ranges::find_if(
      lasting, [](const Access& access) { return faults_completed(access.task) == access.standstill.count; });
  if (oldest == lasting.end()) return {};
  const Instant since = oldest->standstill.since;
  if (holds.stop(oldest->page, /*write=*/true))
    return {since, holds.forking ? "a fork" : "another thread's memory call"};
  if (reported.since < now - kLongerThanAMiss) return {since, reported.for_what};
  return {since, "a fault that is served and does not end"};
}

// A wait that was there when this daemon started may have begun as soon as the last one looked away.
Wait WaitWatch::Watched::longest(const ServedProcess& process, Wait reported, Instant now) const {
  const channel::Channel& channel = process.origin().link.channel();
  const Wait seen =
      std::min({Wait{fork.since_if_still(channel.mailbox.fork_edges), "a fork"},
                Wait{call.since_if_still(channel.mailbox.answered), "an allocation or another call"},
                Wait{faults.since_if_still(channel.statistics.faults), "the host daemon to serve a fault"},
                oldest_access(channel.holds, reported, now)});
  Wait longest = std::min(reported, seen);
  if (longest.since < std::min(first_look + kTimeToNotice, now - kInterval))
    longest.since = std::min(longest.since, calm_before_restart);
  return longest;
}

Instant WaitWatch::tick(Instant now) {
  decltype(by_channel_) watched;
  for (const auto& process : processes_.list()) {
    const uint64_t channel = process->origin().link.inode();
    const auto known = by_channel_.find(channel);
    Watched one = known != by_channel_.end() ? *known->second : Watched{};
    one.look(*process, now);
    watched[channel] = std::make_shared<const Watched>(std::move(one));
    process->read_leftover_reports();
  }
  const std::lock_guard lock(mutex_);
  by_channel_.swap(watched);
  const uint64_t accepted = accepted_;
  pollfd queue{.fd = door_socket_, .events = POLLIN};
  door_queue_.observe(poll(&queue, 1, 0) == 1, accepted);
  return now + kInterval;
}

WaitWatch::Handshake WaitWatch::begin_handshake(const Attaching& attaching) {
  const std::lock_guard lock(mutex_);
  return handshakes_.insert(handshakes_.end(), attaching);
}

void WaitWatch::end_handshake(Handshake handshake) {
  const std::lock_guard lock(mutex_);
  handshakes_.erase(handshake);
}

Wait WaitWatch::longest(const ServedProcess& process, Wait reported, Instant now) const {
  std::unique_lock lock(mutex_);
  const auto known = by_channel_.find(process.origin().link.inode());
  const std::shared_ptr<const Watched> watched = known != by_channel_.end() ? known->second : nullptr;
  lock.unlock();
  const Wait longest = watched ? watched->longest(process, reported, now) : reported;
  return longest.since < now - kInterval && is_stopped(process.pid()) ? Wait{} : longest;
}

WaitWatch::Attaching WaitWatch::longest_attaching() const {
  std::unique_lock lock(mutex_);
  const Attaching queued{.since = door_queue_.since_if_still(accepted_)};
  const std::list<Attaching> handshakes = handshakes_;
  lock.unlock();
  const auto oldest =
      std::ranges::find_if(handshakes, [](const Attaching& one) { return !is_stopped(one.pid); });
  return oldest != handshakes.end() && oldest->since < queued.since ? *oldest : queued;
}

}  // namespace farfence::host
