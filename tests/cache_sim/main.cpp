#include <CLI/CLI.hpp>

#include "bench/quotas/command.h"
#include "sim_host.h"

int main(int argc, char** argv) {
  CLI::App app("The cases of `farfence bench quotas`, on the shipped cache with simulated processes.");
  farfence::bench::make_quotas_command(app, farfence::cache_sim::make_sim_host);
  CLI11_PARSE(app, argc, argv);
}
