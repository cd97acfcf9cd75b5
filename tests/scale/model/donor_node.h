#pragma once

#include <bit>

#include "donor/donor.h"
#include "model/network.h"

namespace farfence::scale {

// The shipped donor, on a hollow store. It takes no time to think.
class DonorNode final : private Task, private Socket, private donor::Responder {
 public:
  DonorNode(Network& its_network, Node& its_node, const donor::DonorConfig& config, uint32_t capacity_extents,
            bool paced)
      : Task(its_network.timeline),
        Socket(its_network, its_node),
        store(its_node.number, capacity_extents),
        donor_(config, store),
        caller_(*this),
        paced_(paced) {
    if (paced) node.gauge.report_to([this](double rate) { donor_.set_link_rate(rate); });
    node.listener = this;
    wake();
  }

  [[nodiscard]] std::string_view name() const { return donor_.config().name.view(); }
  void forget(const DonorNode& dead) { donor_.forget_donor(dead.node.address()); }

  using Socket::node;
  donor::Store store;

 private:
  // Its own heartbeats and pulls leave from here.
  struct Caller final : Socket {
    explicit Caller(DonorNode& its_owner) : Socket(its_owner.network, its_owner.node), owner(its_owner) {}

    void receive(const Arrival& arrival, Instant now) override {
      owner.donor_.on_reply(arrival.from.node.address(), arrival.message, now);
      owner.wake();
    }

    DonorNode& owner;
  };

  // A bulk request that waits in the socket.
  struct Held {
    Arrival arrival;
    std::vector<std::byte> message;
  };

  Instant step(Instant now) override {
    if (node.dead) return kNever;
    for (; !held_.empty() && now >= donor_.bulk_held_until(); held_.pop_front()) {
      Held& held = held_.front();
      held.arrival.message = held.message;
      serve(held.arrival, now);
    }
    const Instant due = donor_.tick(now, caller_, *this);
    return held_.empty() ? due : std::min(due, donor_.bulk_held_until());
  }

  void receive(const Arrival& arrival, Instant now) override {
    if (arrival.traffic != Traffic::bulk || (held_.empty() && now >= donor_.bulk_held_until()))
      return serve(arrival, now);
    held_.push_back({arrival, {arrival.message.begin(), arrival.message.end()}});
    wake(donor_.bulk_held_until());
  }

  void serve(const Arrival& arrival, Instant now) {
    const net::Request request{
        .caller = donor::caller_id(arrival.from.node.number),
        .path = {.session = std::bit_cast<uint64_t>(&arrival.from),
                 .lane = static_cast<uint64_t>(arrival.traffic),
                 .to = arrival.from.node.address(),
                 .callers_clock_ahead_ns = static_cast<uint32_t>(-arrival.on_the_way.count())},
        .message = arrival.message,
        .path_rate = paced_ ? node.path_rates[arrival.from.node.number].rate() : INFINITY};
    if (donor_.handle(request, arrival.traffic, now, *this)) wake();
  }

  void reply(const net::ReturnPath& path, Bytes head, Bytes payload) override {
    network.carry(*this, *std::bit_cast<Socket*>(path.session), static_cast<Traffic>(path.lane), head,
                  payload, Duration(-path.callers_clock_ahead_ns));
  }

  donor::Donor donor_;
  Caller caller_;
  bool paced_;
  std::deque<Held> held_;
};

}  // namespace farfence::scale
