#pragma once

#include "base/dice.h"
#include "donor/donor.h"
#include "donor/streams.h"
#include "donor/thread_count.h"
#include "model/network.h"
#include "model/processor.h"

namespace farfence::scale {

// The shipped donor, on a hollow store, behind a model of its server's threads.
class DonorNode final : private Task, private Socket, private donor::Responder {
 public:
  DonorNode(Network& its_network, Node& its_node, const donor::DonorConfig& config, uint32_t capacity_extents,
            bool paced);

  [[nodiscard]] std::string_view name() const { return donor_->config().name.view(); }
  [[nodiscard]] Duration worked() const {
    return readers_.worked + control_.worked + bulk_.threads.worked + caller_.threads.worked;
  }
  [[nodiscard]] uint64_t pages_pulled() const { return donor_->report().pages_pulled; }
  void forget(const DonorNode& dead) { donor_->forget_donor(dead.node.address()); }
  // With its store.
  void restart();

  using Socket::node;
  donor::Store store;
  uint64_t misses_served = 0;

 private:
  // Its own heartbeats and pulls leave from here.
  struct Caller final : Socket {
    explicit Caller(DonorNode& its_owner) : Socket(its_owner.network, its_owner.node), owner(its_owner) {}
    void receive(const Arrival& arrival, Instant now) override;

    DonorNode& owner;
    Threads threads{kDonorPullers};
  };

  // Bulk requests wait in their socket for a thread, and for the link.
  struct Bulk final : Task {
    struct Held {
      Arrival arrival;
      std::vector<std::byte> head;
    };

    explicit Bulk(DonorNode& its_owner) : Task(its_owner.network.timeline), owner(its_owner) {}
    [[nodiscard]] Instant free_at() const {
      return std::max(threads.free_at(), owner.donor_->bulk_held_until());
    }
    void add(const Arrival& arrival, Instant now);
    void serve(const net::Request& request, Instant now);
    Instant step(Instant now) override;

    DonorNode& owner;
    Threads threads{kDonorBulkThreads};
    donor::Streams streams;
    std::deque<Held> held;
  };

  Instant step(Instant now) override;
  void receive(const Arrival& arrival, Instant now) override;
  void reply(const net::ReturnPath& path, Bytes head, Bytes payload) override;
  net::Request request_in(const Arrival& arrival);
  void serve(const net::Request& request, Traffic traffic, Instant now, Instant done);

  std::optional<donor::Donor> donor_;
  bool paced_;
  Caller caller_{*this};
  Bulk bulk_{*this};
  Threads control_{1};
  Threads readers_{kDonorReaders};
  donor::ThreadCount readers_in_use_{kDonorReaders, 0.5};
  Dice dice_{node.number};
};

}  // namespace farfence::scale
