#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <ranges>

#include "host/paging/lane.h"
#include "host/state/records.h"

namespace farfence::host {

// One message of read-ahead that has been asked for.
struct Flight {
  const Sender* socket = nullptr;
  DonorIndex donor = 0;
  Instant sent_at;
  Instant due;
  bool overtaken = false;  // Its donor has answered a later one on the same socket.
  absl::InlinedVector<Page, wire::kMaxPagesPerMessage> pages;
};

// The flights that have had no answer, in the order of their sending.
class Flights {
 public:
  using Number = uint16_t;

  // The id of a read: the donor, then the flight's number, and a flag that no other read has.
  static constexpr uint64_t id_of(DonorIndex donor, Number flight) {
    return donor | uint64_t{flight} << 16 | uint64_t{1} << 32;
  }
  static constexpr std::optional<Number> number_in(uint64_t id) {
    return id >> 32 != 0 ? std::optional(static_cast<Number>(id >> 16)) : std::nullopt;
  }

  // Returns the flight's number. It must have pages.
  Number add(Flight flight) {
    pages_ += flight.pages.size();
    flights_.emplace_back(std::move(flight));
    return first_number_ + flights_.size() - 1;
  }

  std::optional<Flight> remove(Number number) {
    const Number index = number - first_number_;
    if (index >= flights_.size()) return std::nullopt;
    std::optional<Flight> flight = std::exchange(flights_[index], std::nullopt);
    if (!flight) return std::nullopt;
    pages_ -= flight->pages.size();
    for (std::optional<Flight>& earlier : flights_ | std::views::take(index)) {
      if (earlier && earlier->donor == flight->donor && earlier->socket == flight->socket)
        earlier->overtaken = true;
    }
    for (; !flights_.empty() && !flights_.front(); ++first_number_) flights_.pop_front();
    return flight;
  }

  [[nodiscard]] bool numbers_left() const { return flights_.size() < UINT16_MAX / 2; }
  [[nodiscard]] size_t pages() const { return pages_; }
  [[nodiscard]] const Flight* oldest() const { return flights_.empty() ? nullptr : &*flights_.front(); }
  std::optional<Flight> remove_oldest() { return remove(first_number_); }

  [[nodiscard]] const Flight* carrying(Page page) const {
    for (const std::optional<Flight>& flight : flights_) {
      if (flight && std::ranges::count(flight->pages, page) != 0) return &*flight;
    }
    return nullptr;
  }

 private:
  std::deque<std::optional<Flight>> flights_;  // The first is never empty.
  Number first_number_ = 0;
  size_t pages_ = 0;
};

}  // namespace farfence::host
