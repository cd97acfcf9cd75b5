// How copies that have found no place ask for one. See docs/architecture.md, "Making room".
#pragma once

#include <array>
#include <cstdint>
#include <numeric>

namespace farfence::wire {

// Why a copy is to be made. A donor's last room goes to these in order.
enum class Need : uint8_t {
  awaited,  // It is the second, and an access waits for it.
  second,
  further,  // It is the third, or replaces one that must leave its donor, or its extent is new.
  none,     // It only evens out the loads.
};
inline constexpr std::array kNeeds{Need::awaited, Need::second, Need::further};

// The room that such copies want on one donor, in extents.
struct Wanted {
  uint64_t& operator[](Need need) { return by_need[static_cast<size_t>(need)]; }
  uint64_t operator[](Need need) const { return by_need[static_cast<size_t>(need)]; }
  // What a copy of that need must leave to others.
  [[nodiscard]] uint64_t before(Need need) const {
    return std::accumulate(by_need.begin(), by_need.begin() + static_cast<size_t>(need), uint64_t{0});
  }
  Wanted& operator+=(const Wanted& more) {
    for (const Need need : kNeeds) (*this)[need] += more[need];
    return *this;
  }
  // The part of each of so many donors.
  [[nodiscard]] Wanted divided_among(uint64_t donors) const {
    Wanted part;
    for (const Need need : kNeeds) part[need] = ((*this)[need] + donors - 1) / donors;
    return part;
  }
  bool operator==(const Wanted&) const = default;

  std::array<uint64_t, kNeeds.size()> by_need{};
};

}  // namespace farfence::wire
