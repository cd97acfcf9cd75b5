#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <ranges>

#include "host/link/flow_share.h"
#include "host/paging/lane.h"
#include "host/state/records.h"

namespace farfence::host {

// One request for read-ahead.
struct Flight {
  const Sender* socket = nullptr;
  DonorIndex donor = 0;
  Instant ends_at;  // When its donor is to send the last reply.
  Instant due;
  // What is missing is probably lost: the last reply has come, or that of a later flight on the same path.
  bool overtaken = false;
  absl::InlinedVector<Page, wire::kMaxPagesPerMessage> pages;
  size_t unanswered = 0;
  FlowShare::Part part = 0;  // Of each page.
};

// The flights that are not wholly answered, in the order of their sending. Their pages use up the share.
class Flights {
 public:
  using Number = uint16_t;

  explicit Flights(FlowShare& share) : share_(share) {}

  // The id of a read: the donor, then the flight's number, and a flag that no other read has.
  static constexpr uint64_t id_of(DonorIndex donor, Number flight) {
    return donor | uint64_t{flight} << 16 | uint64_t{1} << 32;
  }
  static constexpr std::optional<Number> number_in(uint64_t id) {
    return id >> 32 != 0 ? std::optional(static_cast<Number>(id >> 16)) : std::nullopt;
  }

  // Returns the flight's number. It must have pages.
  Number add(Flight flight) {
    flight.unanswered = flight.pages.size();
    share_.use(flight.unanswered * flight.part);
    flights_.emplace_back(std::move(flight));
    return first_number_ + flights_.size() - 1;
  }

  // Counts one reply, and removes the flight if that completes it. So does a refusal, which has no items.
  std::optional<Flight> answer(Number number, std::span<const OpenedReply::Item> items) {
    if (find(number) == nullptr) return std::nullopt;
    const Number index = number - first_number_;
    Flight& flight = *flights_[index];
    if (!items.empty() && items.size() < flight.unanswered) {
      flight.unanswered -= items.size();
      share_.release(items.size() * flight.part);
      flight.overtaken = items.back().tag == flight.pages.back();
      if (flight.overtaken) overtake_those_before(index);
      return std::nullopt;
    }
    overtake_those_before(index);
    return remove_at(index);
  }

  [[nodiscard]] bool numbers_left() const { return flights_.size() < UINT16_MAX / 2; }
  [[nodiscard]] const Flight* find(Number number) const {
    const Number index = number - first_number_;
    return index < flights_.size() && flights_[index] ? &*flights_[index] : nullptr;
  }
  [[nodiscard]] const Flight* oldest() const { return flights_.empty() ? nullptr : &*flights_.front(); }
  std::optional<Flight> remove_oldest() { return flights_.empty() ? std::nullopt : remove_at(0); }

  [[nodiscard]] const Flight* carrying(Page page) const {
    for (const std::optional<Flight>& flight : flights_) {
      if (flight && std::ranges::count(flight->pages, page) != 0) return &*flight;
    }
    return nullptr;
  }

 private:
  void overtake_those_before(size_t index) {
    const Flight& flight = *flights_[index];
    for (std::optional<Flight>& earlier : flights_ | std::views::take(index)) {
      if (earlier && earlier->donor == flight.donor && earlier->socket == flight.socket &&
          earlier->ends_at <= flight.ends_at) {
        earlier->overtaken = true;
      }
    }
  }

  std::optional<Flight> remove_at(size_t index) {
    std::optional<Flight> flight = std::exchange(flights_[index], std::nullopt);
    share_.release(flight->unanswered * flight->part);
    for (; !flights_.empty() && !flights_.front(); ++first_number_) flights_.pop_front();
    return flight;
  }

  FlowShare& share_;
  std::deque<std::optional<Flight>> flights_;  // The first is never empty.
  Number first_number_ = 0;
};

}  // namespace farfence::host
