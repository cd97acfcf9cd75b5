#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <string_view>

#include "sim/engine/network.h"
#include "sim/engine/violation.h"

namespace farfence::sim {

// How often each situation came up, to show that the runs reach it.
using Tally = std::map<std::string_view, uint64_t>;

// What every part of one run shares. All chance comes from its dice.
struct Stage {
  Stage(uint64_t seed, Tally& counts) : group_extents(seed % 2 * (seed % 7 + 1)), dice(seed), tally(counts) {}

  [[nodiscard]] Instant now() const { return schedule.now(); }
  Duration draw(Duration least, Duration most) { return draw_duration(dice, least, most); }
  uint32_t between(uint32_t least, uint32_t most) { return least + dice.below(most - least + 1); }
  auto& pick(auto& choices) { return *std::next(choices.begin(), dice.below(choices.size())); }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!spdlog::should_log(spdlog::level::debug)) return;
    spdlog::debug("{:.6f} {}", to_seconds(now() - Schedule::kStart),
                  fmt::format(format, std::forward<Args>(args)...));
  }

  // `situation` is a literal.
  void note(std::string_view who, std::string_view situation) {
    ++tally[situation];
    trace("{}: {}", who, situation);
  }

  // In half the runs it is zero, and hosts scatter, as real ones do over so few donors.
  size_t group_extents;
  bool has_room_for_all = false;  // That the programs will ask for.
  bool has_third_copies = false;
  bool commits_on_touch = false;  // Most runs do.
  bool donors_echo = false;       // Before each answer to a read, they repeat the last one for that page.
  Dice dice;
  Tally& tally;
  Schedule schedule;
  Network network{schedule, dice};
};

}  // namespace farfence::sim
