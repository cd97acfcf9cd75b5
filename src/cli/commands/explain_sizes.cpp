#include "cli/commands/explain_sizes.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/units.h"
#include "host/cache/curve/curve.h"

namespace farfence::cli {
namespace {

using host::Curve;

constexpr uint64_t kMiB = 1 << 20;
constexpr double kLongestBar = 40;
constexpr std::array kMultiplesShown{0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 4.0};

// By bytes.
Curve curve_of(const Json& run, const char* figure) {
  Curve curve;
  for (const Json& point : run.value("curve", Json::array())) curve.add(point.at("bytes"), point.at(figure));
  return curve;
}

bool has_ended(const Json& run) { return run.contains("ended_seconds_ago"); }
bool is_measured(const Json& run) { return run.value("measured", true); }

// With whatever else `set` needs to grant it, and to keep the run's class.
void advise_reservation(const Json& run, double slowdown, uint64_t bytes) {
  const uint64_t limit = run.at("limit_bytes");
  const auto stated_limit = run.value<uint64_t>("stated_limit_bytes", 0);
  if (limit != 0 && limit < bytes) {
    say(fmt::format("Its {} holds it to {} of cache, at which misses slow it about {:.2f}x.",
                    limit == stated_limit ? "own --limit" : "memory cgroup", format_size(limit),
                    curve_of(run, "slowdown").at(static_cast<double>(limit))));
  } else if (run.at("reserved_bytes") >= bytes) {
    say("Its reservation is large enough.");
  }
  say(fmt::format("To stay within {:g}x, it needs about --reserve {}M{}{}.", slowdown, bytes / kMiB,
                  stated_limit != 0 && stated_limit < bytes ? fmt::format(" --limit {}M", bytes / kMiB) : "",
                  run.at("class") == "batch" ? ", with --class batch unless it is a service" : ""));
}

}  // namespace

Result<double> parse_slowdown(std::string_view text) {
  double number = 0;
  const std::string_view unit(std::from_chars(text.data(), text.data() + text.size(), number).ptr,
                              text.data() + text.size());
  const double factor = unit == "%" ? 1 + number / 100 : unit.empty() || unit == "x" ? number : 0;
  if (std::isfinite(factor) && factor > 1) return factor;
  return fail("'{}' is not a slowdown; write a factor above 1, such as 1.1, or a share, such as 10%", text);
}

Json reservation_for(const Json& run, double slowdown) {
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

void print_advice(const Json& run, double slowdown, bool waits_long) {
  const Json bytes = reservation_for(run, slowdown);
  if (!is_measured(run)) {
    say("It has hardly missed, so smaller sizes are unmeasured. Give it a --limit to measure them.");
  } else if (run.at("behaviour") == "scanning" || run.value("mostly_scanned", false)) {
    say("A scan gains little from a reservation that does not hold all of it.");
  } else if (bytes.is_null()) {
    say(fmt::format("Nothing shows yet that any part of this cache would hold it to {:g}x.", slowdown));
  } else if (waits_long && bytes <= run.at("quota_bytes")) {
    say("Mend that wait first. It slows the run, which then seems to need less cache than it does.");
  } else if (bytes == 0) {
    say(fmt::format("It needs no reservation to stay within {:g}x.", slowdown));
  } else {
    advise_reservation(run, slowdown, bytes);
  }
  if (run.contains("jobs_ahead")) {
    say(fmt::format(
        "It takes turns with jobs that do not fit the cache beside it, and is number {} in the line.",
        run.at("jobs_ahead").get<uint64_t>() + 1));
  }
  if (run.value("untuned_jvm", false)) {
    say("Its JVM's default options sweep the heap, and push hot pages out. Try those in the manual "
        "(programs.md, "
        "\"Java services\"):");
    say("  -Xmn32m -XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=80");
  }
}

}  // namespace farfence::cli
