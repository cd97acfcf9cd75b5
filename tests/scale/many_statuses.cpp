// Times commands against a made-up fleet that is too large to run. See docs/scale.md.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/fleet/test_nodes.h"

int main(int argc, char** argv) {
  using namespace farfence;
  size_t hosts = 3000;
  size_t donors = 400;
  size_t processes = 48;
  size_t dead_hosts = 0;
  size_t dead_donors = 0;
  int repeats = 3;
  std::string key_file;
  std::vector<std::string> commands;
  CLI::App app(
      "Runs each command with --seeds and --key-file. The first time is for the nodes to get ready.");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", hosts)->check(CLI::PositiveNumber);
  app.add_option("--donors", donors)->check(CLI::Range(2, 4096));
  app.add_option("--processes", processes, "On each host");
  app.add_option("--dead-hosts", dead_hosts);
  app.add_option("--dead-donors", dead_donors, "The first is one of the two seeds");
  app.add_option("--repeats", repeats);
  app.add_option("--key-file", key_file)->required()->check(CLI::ExistingFile);
  app.add_option("commands", commands, "Such as 'farfence status'")->required();
  CLI11_PARSE(app, argc, argv);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  cli::TestNodes nodes(net::ClusterKeys::read(key_file).value(), hosts, donors, processes);
  for (size_t host = 0; host < std::min(dead_hosts, hosts); ++host) nodes.stop_host(hosts - 1 - host);
  for (size_t donor = 0; donor < std::min(dead_donors, donors - 1); ++donor) nodes.stop_donor(donor);
  for (const std::string& command : commands) {
    const std::string line = fmt::format("{} --seeds {},{} --key-file {}", command, nodes.address_of_donor(0),
                                         nodes.address_of_donor(donors - 1), key_file);
    for (int run = 0; run <= repeats; ++run) {
      nodes.bytes_sent = 0;
      const Instant began = clock_now();
      if (std::system(line.c_str()) != 0) return 1;  // NOLINT(cert-env33-c,concurrency-mt-unsafe): its job.
      fmt::print(stderr, "{}: {:.2f} s, {:.1f} MB of replies\n", command, to_seconds(clock_now() - began),
                 static_cast<double>(nodes.bytes_sent) / 1e6);
    }
  }
}
