#include "cli/commands/explain_sizes.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "cli/commands/explain_waits.h"
#include "host/cache/curve/curve.h"

namespace farfence::cli {
namespace {

using host::Curve;

constexpr uint64_t kMiB = 1 << 20;
constexpr double kLongestBar = 40;
constexpr double kLeastSlowdownTold = 1.05;
constexpr std::array kMultiplesShown{0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 4.0};

// By bytes.
Curve curve_of(const Json& run, const char* figure) {
  Curve curve;
  for (const Json& point : run.value("curve", Json::array())) curve.add(point.at("bytes"), point.at(figure));
  return curve;
}

bool has_ended(const Json& run) { return run.contains("ended_seconds_ago"); }
bool is_measured(const Json& run) { return run.value("measured", true); }

double least_slowdown(const Json& run) { return run.value("least_slowdown", 1.0); }

// The size at which misses add no more. Null if the curve has not been measured, or no size on it is enough.
Json need_of(const Json& run, double slowdown) {
  slowdown += least_slowdown(run) - 1;
  const Curve curve = curve_of(run, "slowdown");
  const auto points = curve.points();
  const auto enough =
      std::ranges::find_if(points, [&](Curve::Point point) { return point.value <= slowdown; });
  if (!is_measured(run) || enough == points.end()) return {};
  if (enough == points.begin()) return 0;
  const Curve::Point before = enough[-1];
  const double bytes =
      std::lerp(before.frames, enough->frames, (before.value - slowdown) / (before.value - enough->value));
  return static_cast<uint64_t>(std::ceil(bytes / kMiB)) * kMiB;
}

// The curve goes by the run's present pace.
bool is_understated(const Json& run, double slowdown) {
  const Json need = need_of(run, slowdown);
  return waits_long(run) && !need.is_null() && need <= run.at("quota_bytes");
}

uint64_t most_reservable(const Json& run) {
  const uint64_t limit = run.at("limit_bytes");
  const bool is_confined = limit != 0 && limit != run.value<uint64_t>("stated_limit_bytes", 0);
  const uint64_t most = std::min(run.value("reservable_bytes", UINT64_MAX), is_confined ? limit : UINT64_MAX);
  return std::max<uint64_t>(most, run.at("reserved_bytes"));
}

// With whatever else `set` needs to grant it, and to keep the run's class.
void advise_reservation(const Json& run, double slowdown, uint64_t bytes) {
  const uint64_t limit = run.at("limit_bytes");
  const auto stated_limit = run.value<uint64_t>("stated_limit_bytes", 0);
  if (limit != 0 && limit < bytes) {
    say(fmt::format("Its {} holds it to {} of cache, at which it is slowed about {:.2f}x.",
                    limit == stated_limit ? "own --limit" : "memory cgroup", format_size(limit),
                    curve_of(run, "slowdown").at(static_cast<double>(limit))));
  } else if (run.at("reserved_bytes") >= bytes) {
    say("Its reservation is large enough.");
  }
  if (const uint64_t most = most_reservable(run); bytes > most) {
    return say(
        fmt::format("To stay within {:g}x, it needs about {} of cache, but it can reserve at most {} here.",
                    slowdown, format_size(bytes), format_size(most / kMiB * kMiB)));
  }
  if (run.value("has_configured_reservation", false)) {
    return say(fmt::format(
        "To stay within {:g}x, it needs a configured reservation of about {}M: see `farfence set-host`.",
        slowdown, bytes / kMiB));
  }
  say(fmt::format("To stay within {:g}x, it needs about --reserve {}M{}{}.", slowdown, bytes / kMiB,
                  stated_limit != 0 && stated_limit < bytes ? fmt::format(" --limit {}M", bytes / kMiB) : "",
                  run.at("class") == "batch" ? ", with --class batch unless it is a service" : ""));
}

}  // namespace

Json reservation_for(const Json& run, double slowdown) {
  const Json bytes = need_of(with_long_waits(run), slowdown);
  return bytes.is_null() || is_understated(run, slowdown) || bytes > most_reservable(run) ? Json() : bytes;
}

Json with_long_waits(Json run) {
  if (!waits_long(run) || !run.contains("curve")) return run;
  const double least = least_slowdown(run);
  const double usual = curve_of(run, "slowdown").at(run.at("quota_bytes")) - least;
  const double factor = usual > 0 ? std::max(1.0, (slowdown_by_waits(run) - least) / usual) : 1;
  for (Json& point : run["curve"])
    point["slowdown"] = least + factor * (point["slowdown"].get<double>() - least);
  return run;
}

void print_sizes(const Json& run) {
  const Curve misses = curve_of(run, "misses_per_second");
  const Curve slowdown = curve_of(run, "slowdown");
  if (!is_measured(run) || misses.points().empty()) return;
  const double quota = run.at("quota_bytes");
  const double most = std::max(1.0, misses.at(quota * kMultiplesShown.front()));
  Curve shown;
  for (const double multiple : kMultiplesShown) {
    const double bytes = std::min(quota * multiple, misses.points().back().frames);
    shown.add(bytes, std::max(misses.at(bytes), 0.0));
  }
  Table table({"CACHE", "SLOWDOWN", "MISSES/s", ""}, 4);
  for (const auto [bytes, rate] : shown.points()) {
    const char* mark = bytes != quota ? "" : has_ended(run) ? " <- peak" : " <- quota";
    const auto bar = static_cast<size_t>(std::ceil(kLongestBar * std::min(std::round(rate) / most, 1.0)));
    table.add({format_size(static_cast<uint64_t>(bytes)), fmt::format("{:.2f}x", slowdown.at(bytes)),
               fmt::format("{:.0f}", rate), std::string(bar, '#') + mark});
  }
  table.print();
}

void print_goal(const Json& goal) {
  say(fmt::format("Its goal is a slowdown of {:g}x. {}", goal.at("slowdown").get<double>(),
                  goal.contains("measured") ? fmt::format("Over its last ten seconds it was slowed {:.3f}x.",
                                                          goal["measured"].get<double>())
                                            : "It is still being measured."));
  if (goal.contains("lacking_bytes"))
    say(fmt::format("It needs about {} more cache than it can have.", size_of(goal, "lacking_bytes")));
}

void print_advice(const Json& run, double slowdown) {
  const Json bytes = need_of(with_long_waits(run), slowdown);
  if (const Json unpaged = run.value("unpaged", Json::array()); !unpaged.empty()) {
    for (const Json& process : unpaged) {
      say(fmt::format("Its process {}, {}, is not paged: {}. No limit or reservation applies to its {}.",
                      process.at("pid").dump(), text_of(process, "program"), text_of(process, "reason"),
                      size_of(process, "local_bytes")));
    }
  } else if (!is_measured(run)) {
    say("It has hardly missed, so smaller sizes are unmeasured. Give it a --limit to measure them.");
  } else if (run.at("behaviour") == "scanning" || run.value("mostly_scanned", false)) {
    say("A scan gains little from a reservation that does not hold all of it.");
  } else if (bytes.is_null()) {
    say(fmt::format("Nothing shows yet that any part of this cache would hold it to {:g}x.", slowdown));
  } else if (is_understated(run, slowdown)) {
    say("Mend that wait first. It slows the run, which then seems to need less cache than it does.");
  } else if (bytes == 0) {
    say(fmt::format("It needs no reservation to stay within {:g}x.", slowdown));
  } else {
    advise_reservation(with_long_waits(run), slowdown, bytes);
  }
  if (least_slowdown(run) >= kLeastSlowdownTold) {
    say(fmt::format("Apart from misses, first touches and memory calls slow it about {:.2f}x at any size.",
                    least_slowdown(run)));
  }
  if (run.contains("jobs_ahead")) {
    say(fmt::format(
        "It takes turns with jobs that do not fit the cache beside it, and is number {} in the line.",
        run.at("jobs_ahead").get<uint64_t>() + 1));
  }
}

}  // namespace farfence::cli
