#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "host/paging/lane.h"
#include "host/state/records.h"

namespace farfence::host {

struct AheadPage {
  Page page = 0;
  bool write = false;  // Its stream is expected to write it.
};

// One message of read-ahead that has been asked for.
struct Flight {
  Lane* lane = nullptr;  // Where the reply will come.
  DonorIndex donor = 0;
  Instant sent_at;
  Instant due;
  absl::InlinedVector<AheadPage, wire::kMaxPagesPerMessage> pages;
};

// The flights that have had no answer, in the order of their sending. Keeps each lane's `pages_awaited`.
class Flights {
 public:
  // Returns the flight's number. It must have pages.
  uint32_t add(Flight flight) {
    flight.lane->pages_awaited += flight.pages.size();
    pages_ += flight.pages.size();
    flights_.emplace_back(std::move(flight));
    return first_number_ + flights_.size() - 1;
  }

  std::optional<Flight> remove(uint32_t number) {
    const uint32_t index = number - first_number_;
    if (index >= flights_.size()) return std::nullopt;
    std::optional<Flight> flight = std::exchange(flights_[index], std::nullopt);
    if (!flight) return std::nullopt;
    flight->lane->pages_awaited -= flight->pages.size();
    pages_ -= flight->pages.size();
    for (; !flights_.empty() && !flights_.front(); ++first_number_) flights_.pop_front();
    return flight;
  }

  [[nodiscard]] size_t pages() const { return pages_; }
  [[nodiscard]] Instant oldest_due() const { return flights_.empty() ? kNever : flights_.front()->due; }
  std::optional<Flight> remove_oldest() { return remove(first_number_); }

  [[nodiscard]] const Flight* carrying(Page page) const {
    for (const std::optional<Flight>& flight : flights_) {
      if (flight && std::ranges::count(flight->pages, page, &AheadPage::page) != 0) return &*flight;
    }
    return nullptr;
  }

 private:
  std::deque<std::optional<Flight>> flights_;  // The first is never empty.
  uint32_t first_number_ = 0;
  size_t pages_ = 0;
};

}  // namespace farfence::host
