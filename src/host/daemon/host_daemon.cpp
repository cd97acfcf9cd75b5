#include "host/daemon/host_daemon.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "admin/server.h"
#include "base/log_writer.h"
#include "base/processor_time.h"
#include "base/release.h"
#include "base/scheduling.h"
#include "base/stop_signals.h"
#include "base/thread_room.h"
#include "base/units.h"
#include "base/vital_step.h"
#include "crypto/key_agreement.h"
#include "host/daemon/commands/commands.h"
#include "host/daemon/door/door.h"
#include "host/daemon/operators_port.h"
#include "host/daemon/processes/other_releases.h"
#include "host/daemon/processes/process_table.h"
#include "host/daemon/processes/unpaged_watch.h"
#include "host/daemon/sampler/owners.h"
#include "host/daemon/stalls/lock_holders.h"
#include "host/daemon/stalls/stall_watch.h"
#include "host/fleet/discovery.h"
#include "host/state/spare_record.h"
#include "members/members_file.h"
#include "net/address.h"
#include "net/resolver.h"

namespace farfence::host {
namespace {

// A thread that calls `step` when it is due, when `bell` rings, or when `fd` is readable.
std::jthread keep_ticking(const char* name, Bell& bell, int fd, std::function<Instant()> step) {
  return std::jthread([name, &bell, fd, step = std::move(step)](const std::stop_token& stop) {
    begin_thread(name);
    const std::stop_callback wake(stop, [&] { bell.ring(); });
    for (bell.take(); !stop.stop_requested(); bell.take()) {
      bell.sleep(step(), fd);
    }
  });
}

std::vector<MemoryCgroups::Tenant> tenants_of(const Processes& processes) {
  std::vector<MemoryCgroups::Tenant> tenants;
  for (const auto& process : processes.list()) {
    const std::shared_ptr<Run>& run = process->origin().run;
    tenants.push_back({process->pid(), cache_of(run), run->terms.committed_extents * kExtentPages});
  }
  return tenants;
}

void claim_resources() {
  const rlim_t most_descriptors = allow_most_descriptors();
  // Once there are threads, each doubling of the table waits for an RCU grace period, perhaps in mid-fork.
  constexpr rlim_t kDescriptorsExpected = 1 << 15;
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(most_descriptors, kDescriptorsExpected) - 1));
  // A thread's heap grows by a call that holds up every other thread's page faults.
  mallopt(M_TOP_PAD, 4 << 20);
  if (mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0) {
    spdlog::warn("cannot lock the daemon's memory, so swapping could stall faults; grant CAP_IPC_LOCK");
  }
}

void note_donors(const Fleet& fleet, Members& members) {
  for (const DonorReport& donor : fleet.report()) {
    if (!donor.view.up()) continue;
    members.note_heard(wire::Role::donor, donor.view.address, donor.name,
                       fmt::format("{:016x}", donor.identity));
  }
}

void wait_until(Duration between_looks, const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(between_looks);
}

void outlast_programs(const Runs& runs) {
  std::vector<std::string> names;
  for (const auto& run : runs.all()) names.emplace_back(runs.spec_of(*run).name.view());
  if (!names.empty()) spdlog::info("stopping once these runs have ended: {}", fmt::join(names, ", "));
  wait_until(10ms, [&] { return runs.all().empty(); });
}

// If the machine is shutting down, no later daemon will free the pages of the processes that have ended.
// While others live, one is expected, and should not be kept waiting.
void leave_donors(const ProcessTable& processes, Fleet& fleet) {
  const Instant last_moment = clock_now() + 10s;
  wait_until(1ms, [&] { return !processes.has_ends_to_tend() || clock_now() >= last_moment; });
  fleet.begin_leaving();
  Instant asked = clock_now();
  wait_until(1ms, [&, soon = asked + 100ms] {
    const bool idle = processes.list().empty();
    if (clock_now() >= (idle ? last_moment : soon)) return true;
    // Just after a start all donors count as silent, though they may have heard this daemon.
    if (!fleet.hear_afresh(asked, clock_now() < soon ? Health::silent : Health::up, clock_now()))
      return false;
    asked = clock_now();
    return !fleet.copies.some_to_free(idle);
  });
}

// Its successor must cope with a kill anyway. A daemon that wound down would serve forks that nobody tends.
[[noreturn]] void leave_at_once(const StateDir& state, int status) {
  await_log();
  state.note_stop();
  std::_Exit(status);
}

// The donors' pages are the other run's by now, so no daemon may ever go on from this state.
[[noreturn]] void give_way(const StateDir& state, Address donor) {
  state.note_outdated();
  spdlog::error(
      "the donor at {} has served this very daemon in another run, so this machine is a clone or was set "
      "back "
      "to a snapshot. Its programs' pages are out of date; reboot it",
      donor);
  await_log();
  std::_Exit(EXIT_FAILURE);
}

// It writes nothing more, since the record is not its own.
[[noreturn]] void leave_backup_to_successor(const std::filesystem::path& state_dir) {
  spdlog::error(
      "a backup has been written into the host's file in {}; stopping, so that the next daemon can put that "
      "back",
      state_dir.string());
  await_log();
  std::abort();
}

Places places_of(const HostOptions& options) {
  return {options.identity_dir, options.state_dir, options.listen, options.socket_path,
          !options.cluster_keys.trust().takes_any_donor()};
}

Result<> serve(const HostOptions& options, const StateDir& state, Cache& cache, net::Caller& caller, int stop,
               const std::function<void(Address)>& on_ready) {
  auto recorded = recorded_runs(options.state_dir);
  FARFENCE_TRY(recorded);
  // Programs do not need it, so they do not wait for a dying daemon to let go of it.
  const auto claim_port = [&, programs_wait = !recorded->empty()] {
    state.remains().await_exit();
    return OperatorsPort::claim(options.listen, state.remains(), programs_wait);
  };
  auto operators_port = state.remains().are_exiting() ? nullptr : claim_port();
  FARFENCE_TRY(operators_port);
  const auto port = caller.open_port();
  FARFENCE_TRY(port);
  Bell fleet_bell;
  Bell controller_bell;
  Members members;
  const MembersFile members_file(options.identity_dir / "members.json", options.cluster_keys, members);
  Fleet fleet(state.host(), {.host_name = Name::from(options.name),
                             .id = public_key_of(state.identity_key()),
                             .incarnation = state.incarnation(),
                             .seeds = options.seeds,
                             .remembered = members.addresses(wire::Role::donor),
                             .random_seed = random_value<uint64_t>(),
                             .scatters_up_to = options.scatters_up_to,
                             .group_extents = options.group_bytes / kExtentBytes,
                             .restoring = true,
                             .wake = [&] { fleet_bell.ring(); }});
  LinkScheduler link(0);
  if (options.cache.fence) caller.gauge().report_to([&](double rate) { link.set_rate(rate); });
  Runs runs(cache, {options.state_dir, options.socket_path},
            {options.process_commit_limit_bytes, options.user_commit_limit_bytes, options.commit},
            options.cache.standing, state.host().losses);
  runs.keep_room_on_donors(fleet.reservations);
  const auto threads = PoolThreads::start(caller, state.incarnation(),
                                          {.all = usable_cores(), .polling = options.polling_cores},
                                          options.keeps_cores_awake);
  FARFENCE_TRY(threads);
  Pool& batch_upkeep = (*threads)->pools()[Job::batch_upkeep];
  caller.gauge().marks().report_to([&](bool work) {
    link.set_marks_work(work);
    batch_upkeep.set_marks_work(work);
  });
  ProcessTable processes(state, runs, fleet, link, **threads);
  Bell cgroups_bell;
  MemoryCgroups cgroups([&] { cgroups_bell.ring(); });
  cache.report_growth_to([&](int pid) { cgroups.note_growth(pid); });
  Admission admission(runs, processes, fleet.reservations, controller_bell, options.user_reserve_limit_bytes,
                      std::bind_front(&MemoryCgroups::await_room, &cgroups),
                      std::bind_front(&MemoryCgroups::check, &cgroups));
  fleet.set_own_address(*operators_port ? (*operators_port)->address() : options.listen);
  SpareRecord spare(options.state_dir, state.host());
  const auto watcher =
      keep_ticking("fleet", fleet_bell, (*port)->fd(), [&, announced = uint64_t{0}]() mutable {
        const VitalStep step;
        if (spare.sees_a_backup()) leave_backup_to_successor(options.state_dir);
        while (const auto reply = (*port)->receive())
          fleet.on_reply(reply->from, reply->message, reply->arrived.value_or(clock_now()));
        link.set_framing(caller.framing());
        caller.gauge().marks().set_wanted(link.urgent_reads_about(clock_now()));
        const Instant due = fleet.tick(**port, clock_now());
        if (const uint64_t revision = fleet.revision(); std::exchange(announced, revision) != revision) {
          processes.on_fleet_change();
          note_donors(fleet, members);
        }
        spare.update(announced);
        return std::min(due, (*port)->next_due());
      });
  const auto controller = keep_ticking("controller", controller_bell, -1, [&] {
    runs.tend();
    cache.displace_stopped_runs(spare_host_frames);
    const VitalStep step;
    return cache.tick(clock_now());
  });
  Bell trimmer_bell;
  const auto trimmer = keep_ticking("trimmer", trimmer_bell, -1, [&] {
    for (const auto& process : processes.list()) process->trim_record();
    return clock_now() + 2s;
  });
  const auto require = [&](const auto& outcome) {
    if (outcome) return;
    spdlog::error("{}", outcome.error());
    leave_at_once(state, EXIT_FAILURE);
  };
  // A process may fork as soon as it is taken over, and its child must find the socket.
  auto socket = Door::listen_at(options.socket_path, state.remains());
  FARFENCE_TRY(socket);
  require(processes.restore(std::move(*recorded), [&](int pid, const std::shared_ptr<Run>& run) {
    cgroups.take_in({pid, cache_of(run)});
  }));

  spare.vouch();
  fleet_bell.ring();
  options.drop_outdated_changes();
  AttachWaits waits(socket->get());
  RoomLine room_line([&](Reservations::Size size) { return fleet.reservations.outlook(size); });
  Sampler sampler(processes);
  StallWatch stalls(processes, sampler, (*threads)->pools(), fleet, caller);
  const HostParts parts{options,   public_key_of(state.identity_key()),
                        fleet,     members,
                        cache,     runs,
                        admission, processes,
                        caller,    sampler,
                        waits,     stalls,
                        cgroups,   room_line};
  fleet.finish_restoring();
  const auto resolver =
      net::keep_resolving(options.seed_names, [&](Address seed) { fleet.discovery.add_seed(seed); });
  Owners owners(runs, processes);
  Bell sampler_bell;
  const auto sampling = keep_ticking("sampler", sampler_bell, -1, [&] {
    const Sampler::Round round = sampler.take_samples(clock_now());
    if (round.has_read_cores) stalls.close_period(clock_now());
    waits.look_at_queue();
    owners.review();
    return round.next_due;
  });
  Bell stall_bell;
  const auto stall_watcher = keep_ticking("stalls", stall_bell, -1, [&] { return stalls.tick(clock_now()); });
  LockHolders lock_holders(processes);
  Bell lender_bell;
  const auto lender = keep_ticking("lender", lender_bell, -1, [&] { return lock_holders.tick(clock_now()); });
  const auto confiner = keep_ticking("cgroups", cgroups_bell, -1, [&] {
    return cgroups.tick([&] { return tenants_of(processes); }, clock_now());
  });
  UnpagedWatch unpaged(runs, processes);
  Bell unpaged_bell;
  const auto unpaged_watcher =
      keep_ticking("unpaged", unpaged_bell, -1, [&] { return unpaged.tick(clock_now()); });
  room_line.reopen(clock_now());
  const auto door =
      Door::open(std::move(*socket), {admission, processes, cgroups, waits, runs.refusals(), room_line});
  require(door);
  runs.finish_restoring();
  runs.update_records();
  Bell users_bell;
  const auto look_for_users = [&] {
    const bool found = admission.change_cache(cache, [&] { return options.revise({}); }).has_value();
    if (found) spdlog::info("every reservation has its own user again");
    return found ? kNever : clock_now() + 1s;
  };
  const auto user_finder =
      options.lacks_users ? keep_ticking("users", users_bell, -1, look_for_users) : std::jthread();

  if (!*operators_port) operators_port = claim_port();
  require(operators_port);
  const Address address = (*operators_port)->address();
  fleet.set_own_address(address);
  require((*operators_port)
              ->serve(options.cluster_keys, state.identity_key(), options.operators_file,
                      std::bind_front(answer_command, parts)));
  on_ready(address);
  spdlog::info("host listens on {} with {} of cache; took over {} processes", address,
               format_size(options.cache.bytes), processes.list().size());
  processes.tend([&] {
    for (const std::string& remark : admission.restore_own_terms()) spdlog::warn("{}", remark);
    signalfd_siginfo signal{};
    while (read(stop, &signal, sizeof signal) < 0) continue;
    if (signal.ssi_signo == SIGUSR1) outlast_programs(runs);
    processes.finish_forks();
    leave_donors(processes, fleet);
  });
  leave_at_once(state, EXIT_SUCCESS);
}

}  // namespace

Result<> prepare_to_succeed(HostOptions& options) {
  FARFENCE_TRY(check_for_other_releases(options.state_dir));
  FARFENCE_TRY(StateDir::check_socket(places_of(options)));
  claim_resources();
  // malloc keeps that much, and the takeover is spared its page faults.
  std::ignore = std::vector(48, std::vector<char>(64 << 10));
  return StateDir::stand_by(places_of(options)).map([&](StandingMark&& mark) {
    options.mark = std::make_shared<StandingMark>(std::move(mark));
  });
}

Result<> run_host(const HostOptions& options, const std::function<void(Address)>& on_ready) {
  if (options.name.empty() || options.name.size() > Name::kCapacity) {
    return fail("a host's name has 1 to {} bytes; '{}' has {}", Name::kCapacity, options.name,
                options.name.size());
  }
  const auto stop = catch_stop_signals({SIGUSR1});
  FARFENCE_TRY(stop);
  start_log_writer();
  const absl::Cleanup before_the_last_word = [] { await_log(); };
  if (!options.mark) claim_resources();
  CacheOptions cache_options = options.cache;
  cache_options.processor_time = [](int pid, int left_out) {
    return (left_out == 0 ? processor_time_of(pid) : processor_time_without(pid, left_out))
        .value_or(Duration());
  };
  cache_options.user_time = [](int pid, int /*left_out*/) { return user_time_of(pid).value_or(Duration()); };
  cache_options.user_reserve_bytes = options.user_reserve_limit_bytes;
  const auto cache = Cache::create(cache_options);
  FARFENCE_TRY(cache);
  const auto state =
      StateDir::open(places_of(options), options.mark ? std::move(*options.mark) : StandingMark());
  FARFENCE_TRY(state);
  const absl::Cleanup if_the_start_fails = [&] { state->note_stop(); };
  // Since a successor's own check, only the last daemon has admitted any.
  if (!options.mark || state->host().release.view() != kRelease)
    FARFENCE_TRY(check_for_other_releases(options.state_dir));
  note_own_features(state->host());
  const auto caller =
      net::Caller::create({.cluster_keys = options.cluster_keys,
                           .identity_key = state->identity_key(),
                           .bind_ip = options.listen.ip,
                           .link = net::make_link(options.injection),
                           .gauge = std::make_shared<net::LinkGauge>(options.link_bits_per_second),
                           .on_other_run = [&](Address donor) { give_way(*state, donor); },
                           .book = &state->host().histories});
  FARFENCE_TRY(caller);
  return serve(options, *state, **cache, **caller, stop->get(), on_ready);
}

}  // namespace farfence::host
