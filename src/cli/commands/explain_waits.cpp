#include "cli/commands/explain_waits.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/units.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

// A wait is worth a remedy if it is several times a usual miss, and takes a noticeable part of a thread.
constexpr double kLongWaitSeconds = 100e-6;
constexpr double kLeastThreads = 0.01;
constexpr double kBusyCores = 0.7;
constexpr double kBusy = 0.35;  // Of workers or a link, whose load comes in bursts.

struct Cause {
  const char* key;
  const char* what;
  const char* holders_did;
};

constexpr auto kCauses =
    std::to_array<Cause>({{"worker", "a worker of the host daemon", "Its class's faults came from"},
                          {"frame", "a free frame", "Pages were written back by"},
                          {"link", "the link", "The link was used by"},
                          {"donor", "a donor", "It waited for"},
                          {"core", "a core", "The cores were used by"}});

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * std::min(share, 1.0)); }

std::string remedy_for(std::string_view cause, const Json& run) {
  const auto busiest = [&](auto... parts) {
    return std::max({run.at("waits").at("saturation").value(parts, 0.0)...});
  };
  const double link = busiest("link-in", "link-out");
  const double cores = busiest("cores");
  if (cause == "worker") {
    const double workers =
        run.at("class") == "latency" ? busiest("urgent", "urgent-busy") : busiest("urgent-batch", "bulk");
    return fmt::format("The workers were {} busy. {}", percent(workers),
                       workers >= kBusy
                           ? "Give the first of those runs more cache, or move it to another host."
                           : "So the daemon lacks processor time: raise its CPU weight, quota or cores.");
  }
  if (cause == "frame") {
    return "Changed pages must reach donors before their frames are free. Reserve more with `farfence set "
           "--reserve`, or cap another of those runs with `--paging-rate`.";
  }
  if (cause == "link") {
    if (run.value("paging_bits_per_second", 0.0) != 0)
      return "That includes its own cap: raise its `--paging-rate`.";
    return fmt::format("This host's link was {} busy. {}", percent(link),
                       link >= kBusy
                           ? "Cap the first of those runs with `farfence set --paging-rate`, or move it."
                           : "So the delay is in the network, or on a donor's link.");
  }
  if (cause == "donor")
    return "Look for overload, pauses or lost packets on the first of those donors, or `farfence drain` it.";
  return fmt::format("The host's cores were {} busy. {}", percent(cores),
                     cores >= kBusyCores
                         ? "Raise this run's CPU weight, or move the first of those to another host."
                         : "So its own CPU quota or affinity is too small for its threads.");
}

}  // namespace

void print_waits(const Json& run) {
  const Json waits = run.value("waits", Json());
  if (waits.is_null()) return;
  const double seconds = waits.at("seconds");
  const double faults = waits.at("faults");
  const auto waited = [&](const Cause& cause) { return waits.at("wait_seconds").value(cause.key, 0.0); };

  say(fmt::format("In the last {:.0f} s it had {:.0f} faults a second, and used {:.2f} cores", seconds,
                  faults / seconds, waits.at("core_seconds").get<double>() / seconds));
  Table table({"WAITING FOR", "THREADS", "PER FAULT"}, 1);
  for (const Cause& cause : kCauses) {
    const auto each =
        std::chrono::round<std::chrono::microseconds>(1s * waited(cause) / std::max(faults, 1.0));
    table.add({cause.what, fmt::format("{:.2f}", waited(cause) / seconds),
               faults == 0 ? "-" : format_duration(each)});
  }
  table.print();

  const Cause& longest = *std::ranges::max_element(kCauses, {}, waited);
  if (waited(longest) < std::max(kLongWaitSeconds * faults, kLeastThreads * seconds))
    return say("None of these waits is long.");
  std::vector<std::string> holders;
  for (const Json& holder : waits.at("holders").at(longest.key))
    holders.push_back(fmt::format("{} ({})", text_of(holder, "name"), percent(holder.at("share"))));
  say(fmt::format("It waits most for {}. {} {}.", longest.what, longest.holders_did,
                  holders.empty() ? "nobody" : fmt::to_string(fmt::join(holders, ", "))));
  say(remedy_for(longest.key, run));
}

}  // namespace farfence::cli
