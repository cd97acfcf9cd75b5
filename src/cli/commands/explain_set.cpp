// explain, set and is-warm: one run's share of its host's cache.
#include <algorithm>
#include <thread>

#include "admin/container_names.h"
#include "base/names.h"
#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/commands/explain_looks.h"
#include "cli/commands/explain_sizes.h"
#include "cli/commands/explain_waits.h"
#include "cli/fleet/fleet.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

constexpr Option kRunOperand{"NAME", Type::text,
                             "The run, or its container or pod, or the pid of one of its processes", "",
                             Form::operand};
constexpr Option kSlowdownOption{"slowdown", Type::slowdown,
                                 "Say what reservation holds it to this, as in 1.5 or 5%", "1.1"};
constexpr std::string_view kTooEarly = "{} has an earlier release, which knows no {}";

// Sends `request` to the one host that has the run.
Result<Json> ask_about_run(const Settings& settings, Json request,
                           Duration longest = admin::Client::kLongestCommand) {
  auto fleet = Fleet::open(settings);
  FARFENCE_TRY(fleet);
  auto hosts = fleet->chosen_hosts(settings);
  FARFENCE_TRY(hosts);
  const std::string name = settings.get("NAME");
  request["name"] = name;
  const auto silent = silent_among(*hosts);
  // A host also knows runs that have ended, so the only candidate is simply asked.
  if (hosts->size() != 1) {
    const auto has_name = [&](const Node& host) {
      return std::ranges::any_of(list_of(host, "run_names"), [&](const Json& other) {
        return same_name(other.get<std::string>(), name);
      });
    };
    const auto is_its_process = [&](const Json& process) {
      return process.at("pid").dump() == name ||
             admin::names_container(name, process.value("container", ""), process.value("pod", ""));
    };
    const bool is_run_name = std::ranges::any_of(*hosts, has_name);
    const auto lacks_it = [&](const Node& host) {
      return is_run_name ? !has_name(host)
                         : std::ranges::none_of(list_of(host, "partitions"), is_its_process);
    };
    if (request.at("command") == "explain" && std::ranges::all_of(*hosts, lacks_it)) {
      // It may have ended.
      std::erase_if(*hosts, [&](const Node& host) { return !host.status || !fleet->ask(host, request); });
    } else {
      std::erase_if(*hosts, lacks_it);
    }
  }
  if (hosts->empty()) {
    return fail("no host has a run named '{}'{}", name,
                silent.empty() ? "" : ", but there is no answer from " + some_of(silent));
  }
  if (hosts->size() > 1) {
    return fail("'{}' runs on {} hosts, {} among them; choose one with --host", name, hosts->size(),
                hosts->front().name);
  }
  if (request.at("command") == "set" && !silent.empty() && hosts->front().status) {
    return fail("'{}' runs on {}, and there is no answer from {}; choose a host with --host", name,
                hosts->front().name, some_of(silent));
  }
  auto reply = fleet->ask(hosts->front(), request, longest);
  if (reply) (*reply)["host"] = hosts->front().name;
  return reply;
}

void print_moves(const Json& moves) {
  Table table({"AGO", "QUOTA", "WHY"}, 3);
  for (const Json& move : moves) {
    table.add({fmt::format("{:.1f} s", move.at("seconds_ago").get<double>()),
               size_of(move, "from_bytes") + " -> " + size_of(move, "to_bytes"), move.at("reason")});
  }
  table.print();
}

Result<int> explain(const Invocation& call) {
  const double slowdown = static_cast<double>(call.settings.get<uint64_t>("slowdown")) / 1000;
  if (slowdown == 0) return stop(kExitUsage, "--slowdown: give a factor above 1, or a share such as 10%");
  auto run = ask_about_run(call.settings, {{"command", "explain"}});
  FARFENCE_TRY(run);
  if (call.settings.flag("json")) {
    (*run)["advised_reserve_bytes"] = reservation_for(*run, slowdown);
    print_json(with_long_waits(*run));
    return 0;
  }
  say(fmt::format("{} on {}: {} class, {}", text_of(*run, "name"), text_of(*run, "host"),
                  text_of(*run, "class"), text_of(*run, "behaviour")));
  const bool ended = run->contains("ended_seconds_ago");
  if (ended)
    say(fmt::format("It ended {:.0f} s ago. The figures are for its whole life.",
                    run->at("ended_seconds_ago").get<double>()));
  say(fmt::format("{} {}; reserved {}, fair share {}, limit {}", ended ? "Peak" : "Quota",
                  size_of(*run, "quota_bytes"), size_of(*run, "reserved_bytes"),
                  size_of(*run, "fair_share_bytes"),
                  run->at("limit_bytes") == 0 ? "none" : size_of(*run, "limit_bytes")));
  if (const auto rate = run->value<uint64_t>("paging_bits_per_second", 0))
    say(fmt::format("Paging is capped at {} each way", format_rate(rate)));
  if (run->value("compress", false)) say("Its pages are compressed on the network");
  print_sizes(with_long_waits(*run));
  print_moves(run->value("moves", Json::array()));
  print_waits(*run);
  print_looks(*run);
  print_advice(*run, slowdown);
  if (run->contains("goal")) print_goal(run->at("goal"));
  return 0;
}

Result<int> set(const Invocation& call) {
  const Settings& settings = call.settings;
  Json request{{"command", "set"}};
  if (settings.has("reserve")) request["reserve_bytes"] = settings.get<uint64_t>("reserve");
  if (settings.has("reserve-room")) request["reserve_room_bytes"] = settings.get<uint64_t>("reserve-room");
  if (settings.has("limit")) request["limit_bytes"] = settings.get<uint64_t>("limit");
  if (settings.has("headroom")) request["headroom_bytes"] = settings.get<uint64_t>("headroom");
  if (settings.has("slowdown")) request["slowdown_thousandths"] = settings.get<uint64_t>("slowdown");
  if (settings.has("class")) request["class"] = settings.get("class");
  if (settings.has("paging-rate")) request["paging_bits_per_second"] = settings.get<uint64_t>("paging-rate");
  if (settings.has("look-ahead")) request["look_ahead"] = settings.get("look-ahead") == "on";
  if (request.size() == 1)
    return stop(kExitUsage,
                "nothing to set: give --reserve, --reserve-room, --limit, --headroom, --paging-rate, "
                "--slowdown, --look-ahead or --class");
  // The host goes on for as long as frames keep coming, so to give up would be to report a false failure.
  const auto reply = ask_about_run(settings, request, Duration::max());
  FARFENCE_TRY(reply);
  if (request.value("slowdown_thousandths", 0) != 0 && !reply->contains("goal"))
    return fail(kTooEarly, text_of(*reply, "host"), "--slowdown");
  if (request.contains("look_ahead") && !reply->contains("looks"))
    return fail(kTooEarly, text_of(*reply, "host"), "--look-ahead");
  say(fmt::format("Changed {} on {}.", settings.get("NAME"), text_of(*reply, "host")));
  return 0;
}

// A run that is just starting, or whose host restarts, is not warm yet.
Result<int> is_warm(const Invocation& call) {
  constexpr Duration kBetweenQuestions = 50ms;
  const Instant deadline = clock_now() + call.settings.get<Duration>("wait");
  for (;; std::this_thread::sleep_for(kBetweenQuestions)) {
    const Result<Json> run = ask_about_run(call.settings, {{"command", "explain"}});
    if (run && run->contains("ended_seconds_ago") && clock_now() >= deadline)
      return fail("'{}' has ended", text_of(*run, "name"));
    if (run && !run->contains("ended_seconds_ago") && !run->contains("warm"))
      return fail(kTooEarly, text_of(*run, "host"), "warming");
    const bool warm = run && run->value("warm", false);
    if (!warm && clock_now() < deadline) continue;
    FARFENCE_TRY(run);
    say(fmt::format("{}: {} is {}.", warm ? "Yes" : "No", text_of(*run, "name"),
                    warm ? "warm" : "not warm yet"));
    return warm ? 0 : kExitFailure;
  }
}

}  // namespace

Command is_warm_command() {
  const Option wait{"wait", Type::duration, "Wait for up to this long until it is", "0"};
  return {"is-warm", "Exit with 0 only if a run has filled the cache that it has gained, and meets its goal",
          operator_options() + Options{kRunOperand, kHostOption, wait}, is_warm};
}

Command explain_command() {
  return {"explain", "Show what reservation a run needs, and why its quota moved",
          operator_options() + Options{kRunOperand, kHostOption, kSlowdownOption, kJsonOption}, explain};
}

Command set_command() {
  return {"set", "Change a run's reservation, goal, limit, paging rate or class while it runs",
          operator_options() + Options{kRunOperand, kHostOption} + share_options() +
              Options{choice_of("look-ahead", "on|off", "For a run that was started with --look-ahead")},
          set};
}

}  // namespace farfence::cli
