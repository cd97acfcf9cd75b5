// The subcommands of `farfence`. docs/commands.md is their manual.
#pragma once

#include <functional>

#include "cli/settings/run_options.h"
#include "cli/settings/settings.h"
#include "cli/terminal.h"

namespace farfence::cli {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

// For a command to return, if its error has a status of its own.
inline int stop(int status, std::string_view cause) {
  complain(cause);
  return status;
}

struct Invocation {
  Settings given;     // By flags, then by the configuration file if the command has a --config option.
  Settings settings;  // The same, with the defaults filled in.
  std::vector<std::string> program;
};

struct Command {
  std::string_view name;
  std::string_view summary;
  Options options;
  // Returns the exit status. An error is printed, and exits with kExitFailure.
  std::function<Result<int>(const Invocation&)> run;
  bool takes_program = false;       // Everything from the first operand on.
  std::string_view section = name;  // Of the configuration file.
  bool reads_file_itself = false;   // It gets only the flags, and `Settings::read_again`.
};

inline constexpr Option kConfigOption{"config", Type::path,
                                      "Configuration file (default: /etc/farfence/farfence.toml)"};
inline constexpr Option kJsonOption{"json", Type::flag, "Print JSON"};

Command up_command();
Command down_command();
Command run_command();
Command status_command();
Command top_command();
Command explain_command();
Command set_command();
Command is_warm_command();
Command set_host_command();
Command drain_command();
Command resize_command();
Command ok_to_stop_command();
Command at_risk_command();
Command forget_command();
Command free_ended_boots_command();
Command doctor_command();
Command metrics_command();
Command host_command();
Command donor_command();
Command keygen_command();
Command key_command();
Command admit_command();
Command trust_command();
Command bench_command();

}  // namespace farfence::cli
