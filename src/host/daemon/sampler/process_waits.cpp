#include "host/daemon/sampler/process_waits.h"

#include "base/proc_files.h"
#include "base/process.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {
namespace {

// A thread's wait is dated from the third look at worst.
constexpr Duration kTimeToNotice = 3 * ProcessWaits::kBetweenLooks;

bool has_sleepers(const Userfault& arena, StripeSet stripes) {
  bool any = false;
  channel::for_each_stripe(stripes, [&](Stripe stripe) {
    if (any) return;
    const std::string total = word_in(fmt::format("/proc/self/fdinfo/{}", arena.fd(stripe)), "total:");
    any = !total.empty() && total != "0";
  });
  return any;
}

}  // namespace

void ProcessWaits::look(ServedProcess& process, Instant now) {
  const ServedProcess::Origin& origin = process.origin();
  std::atomic<Instant>& calm_at = origin.replicas->record.calm_at;
  if (first_look_ == kNever) {
    first_look_ = now;
    if (origin.taking_over && calm_at.load() != Instant{}) calm_before_restart_ = calm_at;
  }
  const channel::Channel& channel = origin.link.channel();
  const uint32_t fork_edges = channel.mailbox.fork_edges;
  fork_.observe(fork_edges % 2 != 0, fork_edges);
  const uint32_t answered = channel.mailbox.answered;
  call_.observe(channel.mailbox.asked != answered, answered);
  // So that an idle process costs little. A thread that sleeps has an access on record, or an unread report.
  const StripeSet stripes =
      accesses_.empty() ? origin.arena->with_reports() | channel::only(0) : origin.arena->stripes();
  const bool any_sleeps = has_sleepers(*origin.arena, stripes);
  faults_.observe(any_sleeps, channel.statistics.faults);
  const LastFaults::ByThread reported = process.take_last_faults();
  look_at_threads(process, reported, any_sleeps, now);
  calm_at = std::min(now, longest(process, {}, now).since);
  review_trip(process, reported);
}

// One thread is timed for as long as it goes on sleeping in faults.
void ProcessWaits::review_trip(ServedProcess& process, const LastFaults::ByThread& reported) try {
  const uint64_t arena = process.origin().arena->address_of(0);
  const TimedFaults sleeps = sleep_timer_ ? sleep_timer_->take(arena) : TimedFaults();
  process.set_trip(trip_.review(process.fault_totals(), process.take_spins(), sleeps));
  if (reported.contains(timed_thread_)) return;
  sleep_timer_.reset();
  timed_thread_ = reported.empty() ? 0 : reported.begin()->first;
  if (timed_thread_ == 0) return;
  auto timer = std::make_shared<SleepTimer>();
  if (timer->start(process.pid(), outer_tid(process.pid(), timed_thread_))) sleep_timer_ = std::move(timer);
} catch (const std::bad_alloc&) {  // The daemon is out of mappings.
  timed_thread_ = 0;
}

// Finds a thread whose fault keeps recurring, or that sleeps on while others are served. Only those that have
// not moved on to another page cost a look at /proc.
void ProcessWaits::look_at_threads(const ServedProcess& process, const LastFaults::ByThread& reported,
                                   bool any_sleeps, Instant now) {
  std::map<int, Access> earlier = std::exchange(accesses_, {});
  for (const auto& [thread, page] : reported) accesses_[thread].page = page;
  lasting_.clear();
  for (auto& [thread, access] : earlier) {
    const auto again = reported.find(thread);
    if (again != reported.end() ? again->second != access.page : !any_sleeps) continue;
    access.task = fmt::format("/proc/{}/task/{}", process.pid(), outer_tid(process.pid(), thread));
    if (again == reported.end() && !sleeps_in_fault(access.task)) continue;
    access.stillness.observe(true, faults_completed(access.task));
    accesses_[thread] = access;
    if (access.stillness.since < now) lasting_.push_back(access);
  }
  std::ranges::sort(lasting_, {}, [](const Access& access) { return access.stillness.since; });
}

// One access may wait for several things in turn. Only if none is known is the fault itself to blame.
Wait ProcessWaits::oldest_access(const channel::Holds& holds, Wait reported, Instant now) const {
  constexpr Duration kLongerThanAMiss = 10ms;
  const auto oldest = std::ranges::find_if(
      lasting_, [](const Access& access) { return faults_completed(access.task) == access.stillness.count; });
  if (oldest == lasting_.end()) return {};
  const Instant since = oldest->stillness.since;
  if (holds.stop(oldest->page, /*write=*/true))
    return {since, holds.forking ? "a fork" : "another thread's memory call"};
  if (reported.since < now - kLongerThanAMiss) return {since, reported.for_what};
  return {since, "a fault that is served and does not end"};
}

// A wait that was there when this daemon started may have begun as soon as the last one looked away.
Wait ProcessWaits::longest(const ServedProcess& process, Wait reported, Instant now) const {
  const channel::Channel& channel = process.origin().link.channel();
  const Wait seen =
      std::min({Wait{fork_.since_if_still(channel.mailbox.fork_edges), "a fork"},
                Wait{call_.since_if_still(channel.mailbox.answered), "an allocation or another call"},
                Wait{faults_.since_if_still(channel.statistics.faults), "the host daemon to serve a fault"},
                oldest_access(channel.holds, reported, now)});
  Wait longest = std::min(reported, seen);
  if (longest.since < std::min(first_look_ + kTimeToNotice, now - kBetweenLooks))
    longest.since = std::min(longest.since, calm_before_restart_);
  return longest;
}

}  // namespace farfence::host
