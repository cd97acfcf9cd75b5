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
constexpr Duration kStall = 500us;

}  // namespace

StandIn::~StandIn() {
  stopping_ = true;
  called_.set();
}

void StandIn::call_if_needed() try {
  if (clock_now() >= needed_until_.load()) return;
  called_.set();
  if (thread_.joinable()) return;
  require_room_for_thread();
  thread_ = std::jthread([this] { work(); });
} catch (const std::system_error&) {
  return;  // Out of threads. Hosts ask the other copy.
}

bool StandIn::note_step(size_t index, Instant now) {
  Reader& reader = readers_[index];
  const Instant before = reader.seen_at.load(std::memory_order_relaxed);
  reader.seen_at.store(now, std::memory_order_relaxed);
  if (before >= now - kStall) return false;
  reader.stalls.add(now - before, now);
  const Instant until = reader.stalls.large_until();
  return until > std::max(now, needed_until_.load()) && needed_until_.exchange(until) <= now;
}

void StandIn::work() {
  if (!begin_thread("donor-stand-in")) return;
  set_precedence(Precedence::serves_waiters);
  Spinner spinner;
  std::vector<int> sockets;
  while (!stopping_) {
    const Instant now = clock_now();
    Instant due = now < needed_until_.load() ? now + kLookEvery : kNever;
    bool answered = false;
    sockets.assign({called_.fd()});
    for (size_t reader = 0; reader < readers_.size(); ++reader) {
      const bool holds_requests = ports_[reader] && ports_[reader]->next_due() != kNever;
      if (!readers_[reader].has_stopped_for(kLongestStep, now) && !holds_requests) continue;
      answered |= answer_for(reader);
      sockets.push_back(ports_[reader]->fd());
      due = std::min(due, ports_[reader]->next_due());
    }
    if (answered && !crowding_.at(now)) spinner.spin_for(kSpinAfterRead, now);
    if (answered || (sockets.size() > 1 && spinner.spin_once())) continue;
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
