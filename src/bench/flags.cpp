#include "bench/flags.h"

#include "base/units.h"
#include "bench/workloads/checked_pages.h"

namespace farfence::bench {
namespace {

template <typename T, typename Format>
CLI::Option* add_quantity(CLI::App& app, const std::string& name, T& value, const std::string& help,
                          Result<T> (*parse)(std::string_view), Format format, T least, T most) {
  const auto assign = [=, &value](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error());
    if (*parsed < least || *parsed > most) {
      throw CLI::ValidationError(name, fmt::format("must be from {} to {}", format(least), format(most)));
    }
    value = *parsed;
  };
  CLI::Option* option = app.add_option_function<std::string>(name, assign, help);
  return value < least ? option : option->default_str(format(value));
}

}  // namespace

CLI::Option* add_size(CLI::App& app, const std::string& name, uint64_t& bytes, const std::string& help,
                      uint64_t least, uint64_t most) {
  return add_quantity(app, name, bytes, help, parse_size, format_size, least, most)->type_name("SIZE");
}

CLI::Option* add_time(CLI::App& app, const std::string& name, Duration& time, const std::string& help,
                      Duration least) {
  return add_quantity<Duration>(app, name, time, help, parse_duration, format_duration, least, 24h * 365)
      ->type_name("TIME");
}

void add_build_option(CLI::App& app) {
  app.add_option_function<std::string>("--build", use_build,
                                       "Measure the daemons and libraries in this folder's bin and lib")
      ->type_name("DIR");
}

void add_zipf(CLI::App& app, double& exponent) {
  app.add_option("--zipf", exponent, "How unevenly pages are picked; 0 is uniformly")
      ->check(CLI::Range(0.0, 0.999))
      ->capture_default_str();
}

void add_engine(CLI::App& app, std::string& engine) {
  app.add_option("--engine", engine, "The program that joins: duckdb or sqlite3, or a path to one")
      ->capture_default_str();
}

void add_link_options(CLI::App& app, ClusterOptions& cluster) {
  add_time(app, "--latency", cluster.latency, "Injected each way", 0s);
  add_quantity<uint64_t>(app, "--link", cluster.link_bits_per_second, "Each node's rate", parse_rate,
                         format_rate, 1'000'000, 10'000'000'000'000)
      ->type_name("RATE");
  app.add_flag("--two-classes", cluster.two_classes, "The link lets marked packets pass the others");
  app.add_flag("--keep-cores-awake", cluster.keeps_cores_awake, "Give the hosts that setting");
  app.add_option("--mtu", cluster.mtu,
                 "Also send real frames of this size, in a network namespace; needs root")
      ->check(CLI::Range(1280, 65535));
}

void add_cluster_options(CLI::App& app, ClusterOptions& cluster) {
  CLI::App& own = *app.add_option_group("A cluster of the benchmark's own");
  add_link_options(own, cluster);
  own.add_option("--donors", cluster.donors)->check(CLI::Range(2, 1000))->capture_default_str();
  add_size(own, "--donor-size", cluster.donor_bytes,
           "What each donor lends. Default: what the workloads need");
  add_size(own, "--cache", cluster.cache_bytes, "The host's cache");
  own.add_flag_callback(
      "--no-fence", [&] { cluster.fence = false; }, "One queue for all, and no link scheduling");

  CLI::App& running = *app.add_option_group("Or a running cluster");
  CLI::Option* dir = running.add_option("--dir", cluster.dir, "As given to `farfence up`");
  running.add_option("--host", cluster.host, "Which of its hosts, from 0")->needs(dir);
  CLI::Option* socket =
      running.add_option("--socket", cluster.socket, "A host daemon's socket")->excludes(dir);
  own.set_help_flag();
  for (CLI::Option* option : own.get_options()) option->excludes(dir, socket);
}

void add_workload_options(CLI::App& app, WorkloadOptions& workload) {
  add_size(app, "--size", workload.bytes, "Of its memory");
  app.add_option("--writes", workload.writes, "The share of accesses that change what they read")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  app.add_option("--rate", workload.rate, "Queries a second; 0 is as many as it can")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  app.add_option("--warm-up", workload.warm_up, "Accesses for each page before measuring")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  app.add_flag("--sleep", workload.sleep, "Sleep between queries instead of spinning");
  app.add_flag("--reread", workload.reread, "Check all of the memory once more at the end");
  if (workload.kind == Kind::scan) {
    const auto assign = [&](const std::string& name) {
      workload.order = static_cast<Order>(std::ranges::find(kOrderNames, name) - kOrderNames.begin());
    };
    app.add_option_function<std::string>("--order", assign)
        ->check(CLI::IsMember(std::vector<std::string>(kOrderNames.begin(), kOrderNames.end())));
    app.add_flag_callback(
           "--rewrite", [&] { workload.writes = 1; }, "The same as --writes 1")
        ->excludes("--writes");
  } else if (workload.kind == Kind::join) {
    add_engine(app, workload.engine);
  } else if (workload.kind != Kind::forker) {
    app.add_option("--threads", workload.threads, "Each has its own part of the memory")
        ->check(CLI::Range(1U, kMaxThreads))
        ->capture_default_str();
    app.add_flag("--hints", workload.hints, "Call farfence_fetch before touching pages");
  }
  if (workload.kind == Kind::graph) {
    add_size(app, "--sparse", workload.sparse_bytes, "Further memory, which is barely written");
    add_size(app, "--spacing", workload.spacing, "Of the words that are written there");
    app.add_flag("--copies", workload.copies, "Read vertices with farfence_read")->needs("--hints");
    app.add_option("--starts", workload.starts, "Vertices that each query starts from")
        ->check(CLI::Range(1U, 1000U))
        ->capture_default_str();
  }
  if (workload.kind == Kind::random) {
    add_zipf(app, workload.zipf);
    app.add_option("--batch", workload.batch, "Pages in each query")
        ->check(CLI::Range(1U, CheckedPages::kQueryPages))
        ->capture_default_str();
    const auto share = [&] {
      if (workload.writes != 0) throw CLI::ValidationError("--shared needs --writes 0");
      workload.shared = true;
    };
    app.add_flag_callback("--shared", share, "Let every thread pick from all pages");
    app.add_option("--ahead", workload.ahead, "Call farfence_prefetch this many queries early")
        ->check(CLI::Range(0U, 8U));
  }
}

}  // namespace farfence::bench
