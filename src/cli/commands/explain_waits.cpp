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

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * std::min(share, 1.0)); }

double busiest(const Json& run, auto... parts) {
  return std::max({run.at("waits").at("saturation").value(parts, 0.0)...});
}

const Json& holders_of(const Json& run, std::string_view cause) {
  return run.at("waits").at("holders").at(cause);
}

std::string largest_holder(const Json& run, std::string_view cause) {
  return text_of(holders_of(run, cause).empty() ? run : holders_of(run, cause).front(), "name");
}

std::optional<std::string> largest_neighbour(const Json& run, std::string_view cause) {
  for (const Json& holder : holders_of(run, cause)) {
    if (holder.at("name") != run.at("name") && !holder.value("is_remainder", false))
      return text_of(holder, "name");
  }
  return std::nullopt;
}

std::string remedy_for_workers(const Json& run) {
  const double workers = run.at("class") == "latency" ? busiest(run, "urgent", "urgent-busy")
                                                      : busiest(run, "urgent-batch", "bulk");
  return fmt::format(
      "The workers were {} busy. {}", percent(workers),
      workers >= kBusy
          ? fmt::format("Give {} more cache, or move it to another host.", largest_holder(run, "worker"))
          : "So the daemon lacks processor time: raise its CPU weight, quota or cores.");
}

std::string remedy_for_frames(const Json& run) {
  const auto neighbour = largest_neighbour(run, "frame");
  return fmt::format(
      "Changed pages must reach donors before their frames are free. Reserve more with `farfence set "
      "--reserve`{}.",
      neighbour ? fmt::format(", or cap {} with `--paging-rate`", *neighbour) : "");
}

std::string remedy_for_link(const Json& run) {
  if (run.value("paging_bits_per_second", 0.0) != 0)
    return "That includes its own cap: raise its `--paging-rate`.";
  const double link = busiest(run, "link-in", "link-out");
  return fmt::format("This host's link was {} busy. {}", percent(link),
                     link >= kBusy ? fmt::format("Cap {} with `farfence set --paging-rate`, or move it. If "
                                                 "it is no service, see that it has `--class batch`.",
                                                 largest_holder(run, "link"))
                                   : "So the delay is in the network, or on a donor's link.");
}

// A worker that stands still between a request and its reply cannot tell that from a slow donor.
std::string remedy_for_donors(const Json& run) {
  constexpr double kLoneDonorsShare = 0.7;  // A small process divides its misses between two.
  constexpr double kLongStandstill = 0.1;
  const Json& waits = run.at("waits");
  if (const double still = waits.value("daemon_still_seconds", 0.0) / waits.at("seconds").get<double>();
      still >= kLongStandstill) {
    return fmt::format(
        "But the host daemon itself stood still for {} of the time, which makes donors seem slow. See what "
        "pauses it, and raise its CPU quota or weight.",
        percent(still));
  }
  if (const Json& donors = holders_of(run, "donor");
      donors.empty() || donors.front().at("share") < kLoneDonorsShare)
    return "No one donor is to blame. Look for lost packets at this host, or for overload on all donors.";
  return fmt::format("Look for overload, pauses or lost packets on {}, or `farfence drain` it.",
                     largest_holder(run, "donor"));
}

std::string remedy_for_cores(const Json& run) {
  const auto neighbour = largest_neighbour(run, "core");
  const std::string or_move = neighbour ? fmt::format(", or move {} elsewhere", *neighbour) : "";
  const int allowed = run.at("waits").value("allowed_cores", 0);
  if (const int all = run.at("waits").value("host_cores", 0); allowed != 0 && allowed < all) {
    return fmt::format(
        "It may use only {} of the host's {} cores. Give it more, raise its CPU quota or weight{}.", allowed,
        all, or_move);
  }
  const double cores = busiest(run, "cores");
  return fmt::format("The host's cores were {} busy. {}", percent(cores),
                     cores >= kBusyCores ? fmt::format("Raise this run's CPU weight{}.", or_move)
                                         : "So its own CPU quota or affinity is too small for its threads.");
}

struct Cause {
  const char* key;
  const char* what;
  const char* holders_did;
  std::string (*remedy)(const Json& run);
};

constexpr auto kCauses =
    std::to_array<Cause>({{"worker", "a worker of the host daemon", "Its workers served", remedy_for_workers},
                          {"frame", "a free frame", "Pages were written back by", remedy_for_frames},
                          {"link", "the link", "The link was used by", remedy_for_link},
                          {"donor", "a donor", "It waited for", remedy_for_donors},
                          {"core", "a core", "The cores were used by", remedy_for_cores}});

// Null unless it is long.
const Cause* longest_wait(const Json& run) {
  if (run.value("waits", Json()).is_null()) return nullptr;
  const Json& waits = run.at("waits");
  const auto waited = [&](const Cause& cause) { return waits.at("wait_seconds").value(cause.key, 0.0); };
  const Cause& longest = *std::ranges::max_element(kCauses, {}, waited);
  const double usual = std::max(kLongWaitSeconds * waits.at("faults").get<double>(),
                                kLeastThreads * waits.at("seconds").get<double>());
  return waited(longest) < usual ? nullptr : &longest;
}

}  // namespace

bool waits_long(const Json& run) { return longest_wait(run) != nullptr; }

double slowdown_by_waits(const Json& run) {
  const Json& waits = run.at("waits");
  double waited = 0;
  for (const auto& [cause, seconds] : waits.at("wait_seconds").items())
    waited += cause == "core" ? 0 : seconds.get<double>();
  const double seconds = waits.at("seconds");
  return 1 + waited / std::max({seconds - waited, waits.at("core_seconds").get<double>(),
                                kLeastThreads * seconds});
}

void print_waits(const Json& run) {
  const Json waits = run.value("waits", Json());
  if (waits.is_null()) return;
  const double seconds = waits.at("seconds");
  const double faults = waits.at("faults");
  const auto waited = [&](const Cause& cause) { return waits.at("wait_seconds").value(cause.key, 0.0); };

  say("");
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

  const Cause* longest = longest_wait(run);
  if (longest == nullptr) return say("None of these waits is longer than usual.");
  std::vector<std::string> holders;
  for (const Json& holder : holders_of(run, longest->key))
    holders.push_back(fmt::format("{} ({})", text_of(holder, "name"), percent(holder.at("share"))));
  say(fmt::format("It waits most for {}. {} {}.", longest->what, longest->holders_did,
                  holders.empty() ? "nobody" : fmt::to_string(fmt::join(holders, ", "))));
  say(longest->remedy(run));
}

}  // namespace farfence::cli
