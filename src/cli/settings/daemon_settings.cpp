#include "cli/settings/daemon_settings.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/un.h>
#include <sys/utsname.h>

#include "base/geometry.h"
#include "base/proc_files.h"
#include "base/scheduling.h"
#include "base/side_thread.h"
#include "base/units.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

constexpr size_t kLongestSocketPath = sizeof(sockaddr_un::sun_path) - 1;
constexpr uint64_t kLeastLinkRate = 1'000'000;

Options node_options() {
  return {
      {"name", Type::name, "This node's name (default: the machine's)"},
      {"link", Type::rate, "Use no more of this machine's link (default: what it is found to carry)"},
      {"inject-latency", Type::duration, "For tests: delay every message by this much", "0"},
      {"inject-link", Type::rate, "For tests: cap the sending and receiving rate", "0"},
      {"inject-two-classes", Type::flag, "For tests: marked packets pass the others on that link"},
      {"unbacked", Type::flag, "For tests: promise more memory than there is, and be killed if it is used"},
  };
}

std::string machine_name() {
  utsname machine{};
  uname(&machine);
  return machine.nodename;
}

// Containers have names of their own, and machines may all have one name. But a store lasts only as long as
// its kernel, so it does not matter that this changes at a reboot.
Result<std::string> failure_domain_from(const Settings& settings) {
  if (settings.has("failure-domain")) {
    // Untrimmed, or hosts of 0.6.1 would split a rack whose donors all have the same stray space.
    const std::string written = settings.texts("failure-domain").back();
    if (admin::as_sent(written) != written) return settings.blame("failure-domain", "the name is not UTF-8");
    return written.size() <= Name::kCapacity ? written : settings.get("failure-domain");
  }
  constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";
  struct statfs file_system{};
  const std::string boot = word_in(kBootId);
  if (boot.empty() || statfs(kBootId, &file_system) != 0 || file_system.f_type != PROC_SUPER_MAGIC) {
    return settings.blame(
        "failure-domain",
        "the kernel's boot id is hidden here, so name the machine or rack that this donor is in");
  }
  return "kernel-" + boot;
}

Result<> check_addresses(const Settings& settings, Address listen, const std::vector<Address>& seeds) {
  if (listen.ip.is_any())
    return settings.blame("listen", "give the address by which the other nodes reach this one");
  for (const Address seed : seeds) {
    if (seed.ip.is_any() || seed.port == 0)
      return settings.blame("seeds", fmt::format("no donor can be at {}", seed));
    if (listen.ip.is_loopback() && !(seed.ip.is_loopback() && seed.ip.is_v4() == listen.ip.is_v4())) {
      return settings.blame(
          "seeds",
          fmt::format("{} cannot be reached from {}; set listen to this machine's address", seed, listen));
    }
  }
  return {};
}

template <typename NodeOptions>
Result<NodeOptions> node_from(const Settings& settings) {
  const auto listen = settings.resolve("listen");
  FARFENCE_TRY(listen);
  // It remembers its donors' addresses, and keeps trying the names.
  const Seeds seeds = resolve_seeds(settings, listen->ip, /*patience=*/1s);
  FARFENCE_TRY(check_addresses(settings, *listen, seeds.addresses));
  if (settings.has("link") && settings.get<uint64_t>("link") < kLeastLinkRate) {
    return settings.blame("link", "the least is " + format_rate(kLeastLinkRate));
  }
  NodeOptions node;
  node.name = settings.get_or("name", machine_name());
  node.listen = *listen;
  node.seeds = seeds.addresses;
  node.seed_names = seeds.names;
  node.operators_file = beside_cluster_key(settings, "operators-file", "operators");
  if (settings.has("link")) node.link_bits_per_second = settings.get<uint64_t>("link");
  node.injection = {settings.get<Duration>("inject-latency"), settings.get<uint64_t>("inject-link"),
                    settings.flag("inject-two-classes")};
  return node;
}

Result<uint64_t> required_size(const Settings& settings, std::string_view name, uint64_t least) {
  if (!settings.has(name)) return settings.blame(name, "give it as a flag, or in the configuration file");
  const auto bytes = settings.get<uint64_t>(name);
  if (bytes >= least) return bytes;
  return settings.blame(
      name, fmt::format("{} is too small; the least is {}", format_size(bytes), format_size(least)));
}

std::vector<host::StandingReservation> reservations_from(const Settings& settings) {
  std::vector<host::StandingReservation> reservations;
  for (const WrittenReservation& written : settings.all<WrittenReservation>("reservations"))
    reservations.push_back({.name = written.name,
                            .bytes = written.bytes,
                            .copies = written.copies,
                            .room_bytes = written.room_bytes,
                            .slowdown_thousandths = static_cast<uint32_t>(written.slowdown_thousandths)});
  return reservations;
}

}  // namespace

Seeds resolve_seeds(const Settings& settings, std::optional<Ip> called_from, Duration patience) {
  Seeds seeds;
  std::vector<std::pair<SideThread, std::shared_ptr<Result<std::vector<Address>>>>> lookups;
  for (const std::string& text : settings.all("seeds")) {
    const auto found = std::make_shared<Result<std::vector<Address>>>();
    const net::SeedName name = seeds.names.emplace_back(net::SeedName{text, called_from});
    if (settings.known_addresses.contains(text)) *found = settings.known_addresses.at(text);
    const auto look_up = [found, name] {
      if ((*found)->empty()) *found = net::SeedName(name).resolve();
    };
    lookups.emplace_back(look_up, found);
    lookups.back().first.await_end(0s);  // Its wait is timed from now.
  }
  for (auto name = seeds.names.begin(); auto& [thread, found] : lookups) {
    const auto addresses =
        thread.await_end(patience) ? *found : fail("no name server answers for {}", name->text);
    if (addresses) {
      name->addresses = *addresses;
      seeds.addresses.insert(seeds.addresses.end(), addresses->begin(), addresses->end());
    } else {
      complain(settings.blame("seeds", addresses.error() + "; going on without it for now").value());
    }
    ++name;
  }
  return seeds;
}

std::filesystem::path beside_cluster_key(const Settings& settings, std::string_view name, const char* file) {
  if (settings.has(name)) return std::filesystem::absolute(settings.get(name));
  return std::filesystem::absolute(settings.get("key-file")).replace_filename(file);
}

Options fleet_options() {
  return {
      {"key-file", Type::path, "The cluster key", "/etc/farfence/cluster.key"},
      {"operator-key", Type::path,
       "Lets a command change the fleet (default: operator.key, beside the cluster key)"},
      {"admission-key", Type::path,
       "Lets a command admit donors (default: admission.key, beside the cluster key)"},
      {"operators-file", Type::path,
       "The public keys that a node obeys (default: operators, beside the cluster key)"},
      {"seeds", Type::address, "Some donors, through which the rest are found", "", Form::list},
  };
}

Options host_options() {
  return Options{
             {"cache", Type::size, "Local memory to share among programs"},
             {"listen", Type::address, "This host's address", "127.0.0.1:7401"},
             {"reservations", Type::reservation,
              "Cache kept for the run of that name, running or not; add +SIZE for room on donors, then ~5% "
              "for a goal, then @USER "
              "unless root runs it, and then :3 for three copies",
              "", Form::list},
             {"socket", Type::path, "Where programs attach", channel::kDefaultSocketPath},
             {"state-dir", Type::path, "Page tables, on tmpfs", "/run/farfence/state"},
             {"identity-dir", Type::path, "This host's identity, on disk", "/var/lib/farfence"},
             choice_of("commit", "map|touch", "When a run that does not say takes donors' room", "map"),
             {"process-commit-limit", Type::size, "The most far memory for one process", "128GiB"},
             {"user-reserve-limit", Type::size, "The most cache that one user, root aside, may reserve"},
             {"user-commit-limit", Type::size, "The most far memory for one user, root aside"},
             {"polling-cores", Type::count, "Cores that may spin for replies (default: half of them)"},
             {"keep-cores-awake", Type::flag,
              "While services miss, let no idle core halt. For virtual machines"},
             {"scatter-up-to", Type::count,
              "With no more donors than this, spread each process over all of them (default: 8)"},
             {"group-size", Type::size, "How much of a process shares the same donors, in a larger fleet",
              "16G"},
             {"no-successor", Type::flag,
              "Be the daemon itself, which nothing replaces if it dies or hangs, as for a debugger"},
             {"no-fence", Type::flag, "For comparison: one shared queue, and an unscheduled link"},
             {"no-damping", Type::flag, "For comparison: quotas follow each epoch's miss curves at once"},
         } +
         node_options();
}

Options donor_options() {
  return Options{
             {"size", Type::size, "Memory to lend"},
             {"listen", Type::address, "This donor's address", "127.0.0.1:7400"},
             {"donor-key", Type::path, "From `farfence admit` (default: donor.key, beside the cluster key)"},
             {"failure-domain", Type::name,
              "Donors that fail together share one (default: one for each kernel)"},
             {"polling-cores", Type::count,
              "0 never spins; any other allows two (default: 0 under four cores)"},
             {"store", Type::path, "The page store, on tmpfs", "/dev/shm/farfence-donor.store"},
             {"identity-dir", Type::path, "Where it remembers the fleet's members, on disk",
              "/var/lib/farfence"},
             {"keep-room-for-domain", Type::flag,
              "Have the whole fleet keep room to repair its largest failure domain, and not just a donor"},
             {"free-ended-boots", Type::flag,
              "Free a crashed host's pages unasked once it has restarted. Only where no machine can have a "
              "twin"},
         } +
         node_options();
}

// The cache itself is the judge, first of its size alone, so that the right option is blamed.
Result<host::CacheOptions> cache_from(const Settings& settings) {
  const auto bytes = required_size(settings, "cache", 0);
  FARFENCE_TRY(bytes);
  if (const auto bare = host::Cache::create({.bytes = *bytes}); !bare)
    return settings.blame("cache", bare.error());
  host::CacheOptions cache{*bytes, !settings.flag("no-fence"), reservations_from(settings),
                           !settings.flag("no-damping")};
  if (const auto whole = host::Cache::create(cache); !whole)
    return settings.blame("reservations", whole.error());
  return cache;
}

Result<host::HostOptions> host_from(const Settings& settings) {
  auto host = node_from<host::HostOptions>(settings);
  FARFENCE_TRY(host);
  const auto cache = cache_from(settings);
  FARFENCE_TRY(cache);
  if (!settings.has("seeds"))
    return settings.blame("seeds", "a host needs the address of at least one donor");
  host->cache = *cache;
  host->socket_path = settings.get("socket");
  if (host->socket_path.native().size() > kLongestSocketPath)
    return settings.blame("socket", fmt::format("a socket's path has at most {} bytes", kLongestSocketPath));
  host->state_dir = settings.get("state-dir");
  host->identity_dir = settings.get("identity-dir");
  if (settings.get("commit") == "touch") host->commit = channel::Commit::touch;
  host->process_commit_limit_bytes = settings.get<uint64_t>("process-commit-limit");
  host->user_reserve_limit_bytes = settings.get_or<uint64_t>("user-reserve-limit", UINT64_MAX);
  host->user_commit_limit_bytes = settings.get_or<uint64_t>("user-commit-limit", UINT64_MAX);
  host->scatters_up_to = settings.get_or<uint64_t>("scatter-up-to", wire::kMostDonorsToScatterOver);
  const auto group_bytes = required_size(settings, "group-size", kExtentBytes);
  FARFENCE_TRY(group_bytes);
  host->group_bytes = *group_bytes;
  host->polling_cores = settings.get_or<uint64_t>("polling-cores", cores_to_spin_on());
  host->keeps_cores_awake = settings.flag("keep-cores-awake");
  if (host->keeps_cores_awake && !cpu_quota().cgroup.empty())
    return settings.blame("keep-cores-awake", "it would spend the daemon's CPU quota");
  return host;
}

Result<donor::DonorOptions> donor_from(const Settings& settings) {
  auto donor = node_from<donor::DonorOptions>(settings);
  FARFENCE_TRY(donor);
  const auto capacity = required_size(settings, "size", kExtentBytes);
  FARFENCE_TRY(capacity);
  if (*capacity > donor::kMaxCapacityBytes)
    return settings.blame("size", "a donor lends at most " + format_size(donor::kMaxCapacityBytes));
  donor->capacity_bytes = *capacity;
  const auto domain = failure_domain_from(settings);
  FARFENCE_TRY(domain);
  donor->failure_domain = *domain;
  donor->frees_ended_boots = settings.flag("free-ended-boots");
  donor->keeps_room_for_domain = settings.flag("keep-room-for-domain");
  donor->unbacked = settings.flag("unbacked");
  donor->polls = settings.get_or<uint64_t>("polling-cores", cores_to_spin_on()) != 0;
  donor->store_path = settings.get("store");
  donor->identity_dir = settings.get("identity-dir");
  return donor;
}

}  // namespace farfence::cli
