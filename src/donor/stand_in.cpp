#include "donor/stand_in.h"

#include "base/scheduling.h"
#include "base/spinner.h"
#include "base/thread_room.h"
#include "net/waiter.h"

namespace farfence::donor {
namespace {

constexpr Duration kLookEvery = 200us;
constexpr Duration kLongestStep = 60us;  // A read of 15 pages takes half of this.
constexpr Duration kSpinAfterRead = 1ms;
constexpr Duration kDozeAfter = 2ms;

}  // namespace

StandIn::~StandIn() {
  stopping_ = true;
  called_.set();
}

void StandIn::start() try {
  if (thread_.joinable()) return;
  require_room_for_thread();
  thread_ = std::jthread([this] { work(); });
} catch (const std::system_error&) {
  return;  // Out of threads. Hosts ask the other copy.
}

void StandIn::note_step(size_t reader, Instant now) {
  readers_[reader].seen_at.store(now, std::memory_order_relaxed);
  readers_[reader].is_awake.store(true, std::memory_order_relaxed);
  if (dozes_.load(std::memory_order_relaxed) && dozes_.exchange(false)) called_.set();
}

void StandIn::work() {
  if (!begin_thread("donor-stand-in")) return;
  set_precedence(Precedence::serves_waiters);
  Spinner spinner;
  std::vector<int> sockets;
  while (!stopping_) {
    const Instant now = clock_now();
    Instant due = kNever;
    bool answered = false;
    sockets.assign({called_.fd()});
    for (size_t reader = 0; reader < readers_.size(); ++reader) {
      const Instant seen_at = readers_[reader].seen_at.load(std::memory_order_relaxed);
      const bool is_awake = readers_[reader].is_awake.load(std::memory_order_relaxed);
      if (is_awake || now - seen_at < kDozeAfter) due = std::min(due, now + kLookEvery);
      const bool has_stopped = is_awake && now - seen_at > kLongestStep;
      const bool holds_requests = ports_[reader] && ports_[reader]->next_due() != kNever;
      if (!has_stopped && !holds_requests) continue;
      answered |= answer_for(reader);
      sockets.push_back(ports_[reader]->fd());
      due = std::min(due, ports_[reader]->next_due());
    }
    if (answered && !crowding_.at(now)) spinner.spin_for(kSpinAfterRead, now);
    if (answered || (sockets.size() > 1 && spinner.spin_once())) continue;
    dozes_ = due == kNever;  // A reader that has just woken sees this at its next step.
    if ((net::wait_readable(sockets, due) & 1) != 0) called_.clear();
  }
}

bool StandIn::answer_for(size_t reader) {
  std::unique_ptr<net::ListenerPort>& port = ports_[reader];
  if (!port) port = listener_.open_port_at(Traffic::urgent, reader);
  const auto request = port->receive();
  if (request) serve_(*port, *request, clock_now());
  return request.has_value();
}

}  // namespace farfence::donor
