#include "model/donor_node.h"

#include <bit>

namespace farfence::scale {

DonorNode::DonorNode(Network& its_network, Node& its_node, const donor::DonorConfig& config,
                     uint32_t capacity_extents, bool paced)
    : Task(its_network.timeline),
      Socket(its_network, its_node),
      store(its_node.number, capacity_extents),
      donor_(std::in_place, config, store),
      paced_(paced) {
  if (paced) node.gauge.report_to([this](double rate) { donor_->set_link_rate(rate); });
  node.listener = this;
  wake();
}

void DonorNode::restart() {
  const donor::DonorConfig config = donor_->config();
  store.restart();
  donor_.emplace(config, store);
  node.dead = false;
  wake();
}

Instant DonorNode::step(Instant now) { return node.dead ? kNever : donor_->tick(now, caller_, *this); }

void DonorNode::receive(const Arrival& arrival, Instant now) {
  if (arrival.traffic == Traffic::bulk) return bulk_.add(arrival, now);
  if (arrival.traffic == Traffic::control) {
    donor_->set_busy(node.processor.has_backlog() || !bulk_.held.empty());
    return serve(request_in(arrival), arrival.traffic, now, control_.run(kDonorRead.message, now));
  }
  const size_t readers = readers_in_use_.wanted(now);
  const size_t pages = wire::header_of(arrival.message).count;  // Of as many misses, if the run is hastened.
  readers_in_use_.add_request(kDonorRead.of(1), pages);
  readers_.worked += kDonorRead.of(1) * static_cast<int64_t>(pages - 1);
  misses_served += pages;
  serve(request_in(arrival), arrival.traffic, now,
        readers_.run_on(dice_.below(readers), kDonorRead.of(1), now));
}

net::Request DonorNode::request_in(const Arrival& arrival) {
  return {.caller = donor::caller_id(arrival.from.node.number),
          .path = {.session = std::bit_cast<uint64_t>(&arrival.from),
                   .lane = static_cast<uint64_t>(arrival.traffic),
                   .to = arrival.from.node.address(),
                   .callers_clock_ahead_ns = static_cast<uint32_t>(-arrival.on_the_way.count())},
          .message = arrival.message,
          .path_rate = paced_ ? node.path_rates[arrival.from.node.number].rate() : INFINITY};
}

void DonorNode::serve(const net::Request& request, Traffic traffic, Instant now, Instant done) {
  sends_at = done;
  if (donor_->handle(request, traffic, now, *this)) wake();
  sends_at = {};
}

void DonorNode::reply(const net::ReturnPath& path, Bytes head, Bytes payload) {
  network.carry(*this, *std::bit_cast<Socket*>(path.session), static_cast<Traffic>(path.lane), head, payload,
                Duration(-path.callers_clock_ahead_ns));
}

void DonorNode::Caller::receive(const Arrival& arrival, Instant now) {
  threads.run(kDonorCopy.of(arrival.message.size() / kPageBytes), now);
  sends_at = threads.free_at();
  owner.donor_->on_reply(arrival.from.node.address(), arrival.message, now);
  owner.wake();
}

void DonorNode::Bulk::add(const Arrival& arrival, Instant now) {
  if (held.empty() && now >= free_at()) {
    serve(owner.request_in(arrival), now);
    wake(streams.next_due());
  } else {
    held.push_back({arrival, {arrival.head.begin(), arrival.head.end()}});
    wake(free_at());
  }
}

void DonorNode::Bulk::serve(const net::Request& request, Instant now) {
  if (streams.add(request, now)) return;
  const wire::Header& header = wire::header_of(request.message);
  const Duration work = header.kind == wire::Kind::read ? kDonorRead.of(header.count)
                                                        : kDonorCopy.of(request.message.size() / kPageBytes);
  owner.serve(request, Traffic::bulk, now, threads.run(work, now));
}

Instant DonorNode::Bulk::step(Instant now) {
  if (owner.node.dead) return kNever;
  while (now >= free_at()) {
    if (const auto read = streams.take(now)) {
      serve(*read, now);
    } else if (held.empty()) {
      return streams.next_due();
    } else {
      auto& [arrival, head] = held.front();
      arrival.message = owner.network.pad(head, arrival.message.size());
      serve(owner.request_in(arrival), now);
      held.pop_front();
    }
  }
  return held.empty() ? std::max(free_at(), streams.next_due()) : free_at();
}

}  // namespace farfence::scale
