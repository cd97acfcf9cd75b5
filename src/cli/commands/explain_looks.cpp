#include "cli/commands/explain_looks.h"

#include "cli/terminal.h"

namespace farfence::cli {
namespace {

// A thread that faults so often spends about a fifth of its time waiting.
bool waits_for_page_after_page(const Json& run) {
  constexpr double kFaultsPerCoreSecond = 5000;
  constexpr double kLeastFaultsPerSecond = 500;
  const Json waits = run.value("waits", Json());
  return !waits.is_null() && run.at("class") == "latency" && run.at("behaviour") != "scanning" &&
         waits.at("faults") > std::max(kFaultsPerCoreSecond * waits.at("core_seconds").get<double>(),
                                       kLeastFaultsPerSecond * waits.at("seconds").get<double>());
}

}  // namespace

void print_looks(const Json& run) {
  const Json looks = run.value("looks", Json());
  if (looks.is_null()) {
    if (waits_for_page_after_page(run))
      say("It waits for page after page. If it runs no foreign code, try `farfence run --look-ahead`.");
    return;
  }
  const double found = looks.at("pages_found");
  const double waits = looks.at("made").get<double>() + looks.at("skipped").get<double>();
  const double saved = looks.value("seconds_saved", 0.0);
  say(fmt::format(
      "Looking ahead is {}. In {:.0f} waits it has found {:.0f} further pages, {} of them after a guess.",
      looks.at("on") ? "on" : "off", waits, found, looks.at("pages_guessed").get<uint64_t>()));
  say(saved > 0 ? fmt::format("That has saved its threads up to {:.0f}% of their waits, and {:.2f} s.",
                              100 * found / std::max(waits + found, 1.0), saved)
                : "That has saved no time so far.");
}

}  // namespace farfence::cli
