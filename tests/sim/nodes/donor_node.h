#pragma once

#include <absl/container/inlined_vector.h>

#include "donor/donor.h"
#include "donor/store/memory_medium.h"
#include "donor/streams.h"
#include "sim/engine/stage.h"

namespace farfence::sim {

inline constexpr uint32_t kLargestCapacity = 48;
inline const std::vector<Address> kSeeds{address_of(0), address_of(1)};

// A donor machine: the shipped donor, and a store that outlasts it.
class DonorNode final : private donor::Responder {
 public:
  struct Plan {
    NodeId id = 0;
    uint32_t domain = 0;
    uint32_t capacity_extents = 0;
  };

  // `after_request` runs whenever the donor has served one.
  DonorNode(Stage& stage, const Plan& plan,
            std::function<void(const wire::Header&, wire::Reader)> after_request);

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Address address() const { return stage_.network.address_now(plan_.id); }
  // Null while the process is down.
  [[nodiscard]] donor::Store* store() const { return running_ ? running_->store.get() : nullptr; }

  [[nodiscard]] bool knows(const DonorNode& other) const;
  [[nodiscard]] bool knows_an_earlier_boot() const;

  void start();
  void say_farewell() {
    if (running_) running_->donor.say_farewell(*this);
  }
  void kill() { running_.reset(); }
  void forget(const DonorNode& dead) {
    if (running_) running_->donor.forget_donor(dead.address());
  }
  void forget_earlier_boots();  // As an operator would. Half of the donors also do it unasked.
  Instant paused_until{};
  Instant started_at{};
  Duration last_life{};  // From the start before that.

  // Faults that leave its heartbeats answered. The transport mends a path that drops large packets, so here
  // that stands for one that it cannot mend.
  enum class Hindrance : uint8_t { none, bulk_port_closed, large_messages_lost, slow_link };
  void hinder(Hindrance hindrance) { hindrance_ = hindrance; }

  // Damage. All but the last are for a donor that is down.
  void wipe();
  void corrupt_anything();
  void forge_pages();            // Their checksums still fit.
  void roll_back();              // To the last snapshot.
  void roll_back_some_bodies();  // As in a copy that was made while the store was in use.
  void corrupt_pages();
  void take_snapshot();
  [[nodiscard]] bool has_snapshot() const { return !snapshot_.empty(); }

  // These look at the store's bytes, so they disturb nothing and work while the process is down.
  using Records = absl::InlinedVector<const donor::layout::CopyRecord*, 2>;
  [[nodiscard]] Records find_copy(NodeId host, wire::CopyId copy) const;
  [[nodiscard]] Records find_ticket(NodeId host, uint64_t ticket) const;
  [[nodiscard]] const donor::layout::Body* body_of(const donor::layout::CopyRecord& copy) const;

 private:
  struct Running {
    explicit Running(DonorNode& node);

    std::unique_ptr<donor::Store> store;
    donor::Donor donor;
    donor::Streams streams;
    Actor keeper;
    Port port;
  };

  [[nodiscard]] bool is_earlier_boot(const CallerId& owner) const;
  void arrive(const net::Request& request, Traffic traffic);
  void receive_at(Instant when, const net::Request& request, Traffic traffic);
  void receive(const net::Request& request, Traffic traffic);
  void check_room_taken() const;
  Instant keep();
  template <typename Test>
  Records find_records(NodeId host, Test test) const;
  void reply(const net::ReturnPath& path, Bytes head, Bytes payload) override;
  void echo_last_answer(const net::ReturnPath& path, Bytes head, Bytes payload);

  Stage& stage_;
  const Plan plan_;
  const std::string name_;
  std::function<void(const wire::Header&, wire::Reader)> after_request_;
  donor::MemoryMedium& medium_;
  donor::layout::View view_{medium_};
  std::vector<std::pair<std::byte*, std::array<std::byte, kPageBytes>>> snapshot_;

  std::shared_ptr<Members> members_ = std::make_shared<Members>();  // On its disk.
  Hindrance hindrance_ = Hindrance::none;
  Instant link_free_at_{};
  std::map<std::tuple<uint64_t, wire::CopyId, uint16_t>, Message>
      last_answers_;  // By session and first page.
  std::unique_ptr<Running> running_;
};

}  // namespace farfence::sim
