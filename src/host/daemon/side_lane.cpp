#include "host/daemon/side_lane.h"

#include "net/waiter.h"

namespace farfence::host {

void SideLane::call_in() {
  const auto run = [this] {
    for (; !thread_.stopping();
         thread_.bell.sleep([&] { net::wait_readable({thread_.bell.fd()}, kNever); })) {
      if (!thread_.bell.take() || thread_.stopping()) continue;
      do_duty();
      thread_.lane().reads_unanswered = 0;  // The demand thread asks again for what is overdue.
      on_duty_ = false;
    }
  };
  if (on_duty_ || (!thread_.started() && !thread_.start(setting_, Traffic::urgent, "side lane", run))) return;
  on_duty_ = true;
  thread_.bell.ring();
}

void Assistant::do_duty() {
  constexpr Duration kPollFor = 1ms;
  constexpr Duration kAwaitRepliesFor = 5ms;
  Poller poller(polling_);
  Instant worked_at = clock_now();
  poller.poll_for(kPollFor, worked_at);
  while (!thread_.stopping() && !gate_.closed) {
    const Instant now = clock_now();
    if (poller.keep_polling(setting_.run.latency_class, now)) {
      if (gate_.pass([&] { return step(); })) poller.poll_for(kPollFor, worked_at = now);
    } else if (thread_.lane().reads_unanswered == 0 || now - worked_at > kAwaitRepliesFor) {
      return;
    } else if (!gate_.pass([&] { return thread_.take_replies(setting_.partition, 1) != 0; })) {
      thread_.sleep(-1, worked_at + kAwaitRepliesFor);
    }
  }
}

bool Assistant::step() {
  Partition& partition = setting_.partition;
  if (thread_.take_replies(partition, 4) != 0) return true;
  reports_.faults.clear();
  if (!partition.has_hints()) setting_.arena.read_reports(reports_, 1);
  if (reports_.faults.empty() && !partition.has_hints()) return false;
  partition.serve(reports_.faults, thread_.lane(), clock_now());
  return true;
}

}  // namespace farfence::host
