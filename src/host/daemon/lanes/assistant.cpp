#include "host/daemon/lanes/assistant.h"

#include "net/waiter.h"

namespace farfence::host {

void Assistant::call_in() {
  if (!thread_.started() && !thread_.start(setting_, Traffic::urgent, "assistant", [this] { run(); })) return;
  on_duty_ = true;
  thread_.bell.ring();
}

void Assistant::run() {
  while (!thread_.stopping()) {
    if (thread_.bell.take()) {
      do_duty();
      thread_.lane().reads_unanswered = 0;  // The demand thread asks again for what is overdue.
      on_duty_ = false;
    } else {
      thread_.bell.sleep([&] { net::wait_readable({thread_.bell.fd()}, kNever); });
    }
  }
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
  faults_.clear();
  if (!partition.has_hints() && setting_.arena.has_reports()) setting_.arena.read_reports(faults_, 1);
  if (faults_.empty() && !partition.has_hints()) return false;
  partition.serve(faults_, thread_.lane(), clock_now());
  return true;
}

}  // namespace farfence::host
