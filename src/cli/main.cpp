// Turns the command line into an Invocation. CLI11 is slow to compile, so it stays in this file.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/fd.h"
#include "base/release.h"
#include "cli/commands/commands.h"
#include "cli/settings/config_file.h"
#include "cli/terminal.h"
#include "donor/keeper.h"
#include "donor/trustee.h"

namespace farfence::cli {
namespace {

std::vector<Command> all_commands() {
  return {up_command(),      down_command(),    run_command(),
          status_command(),  top_command(),     explain_command(),
          set_command(),     is_warm_command(), set_host_command(),
          drain_command(),   resize_command(),  ok_to_stop_command(),
          at_risk_command(), forget_command(),  free_ended_boots_command(),
          doctor_command(),  metrics_command(), host_command(),
          donor_command(),   keygen_command(),  key_command(),
          admit_command(),   trust_command(),   bench_command()};
}

std::string placeholder(const Option& option) {
  switch (option.type) {
    case Type::name:
      return "NAME";
    case Type::path:
      return "PATH";
    case Type::count:
      return "N";
    case Type::size:
      return "SIZE";
    case Type::rate:
      return "RATE";
    case Type::duration:
      return "TIME";
    case Type::slowdown:
      return "FACTOR";
    case Type::address:
      return "HOST:PORT";
    case Type::choice:
      return std::string(option.choices);
    case Type::reservation:
      return "NAME=SIZE";
    default:
      return "TEXT";
  }
}

std::string spelling(const Option& option) {
  return fmt::format("{}{}", option.form == Form::operand ? "" : "--", option.name);
}

void declare(CLI::App& app, const Command& command) {
  CLI::App* parser = app.add_subcommand(std::string(command.name), std::string(command.summary));
  for (const Option& option : command.options) {
    std::string help(option.help);
    if (!option.fallback.empty()) help += fmt::format(" (default: {})", option.fallback);
    if (option.type == Type::flag) {
      parser->add_flag(spelling(option))->description(help);
      continue;
    }
    CLI::Option* added =
        parser->add_option(spelling(option))->description(help)->type_name(placeholder(option));
    added->required(option.form == Form::required || option.form == Form::operand);
    if (option.form == Form::list) added->take_all();
    if (option.form == Form::single) added->take_last();
  }
  if (command.takes_program)
    parser->footer("The program and its arguments follow the options, after an optional --.");
}

// Splits off the program, so that its own flags are never taken for the command's.
std::vector<std::string> take_program(const Command& command, std::vector<std::string>& words) {
  size_t end = 1;
  while (end < words.size() && words[end].starts_with('-') && words[end] != "--") {
    const Option* option =
        words[end].starts_with("--") ? find_option(command.options, words[end].substr(2)) : nullptr;
    end += option != nullptr && option->type != Type::flag ? 2 : 1;
  }
  if (end >= words.size()) return {};
  std::vector program(words.begin() + end + (words[end] == "--" ? 1 : 0), words.end());
  words.resize(end);
  return program;
}

// A local cluster describes itself, so --dir leaves the machine's configuration unread.
Result<Settings> configured(const Command& command, const Settings& flags) {
  if (flags.has("config")) return read_config_file(flags.get("config"), command.section);
  std::error_code ignored;
  const bool use_default = find_option(command.options, "config") != nullptr && !flags.has("dir") &&
                           std::filesystem::exists(kDefaultConfigPath, ignored);
  return use_default ? read_config_file(kDefaultConfigPath, command.section) : Settings();
}

Result<> gather(const CLI::App& parser, const Command& command, Invocation& invocation) {
  for (const Option& option : command.options) {
    for (const std::string& text : parser.get_option(spelling(option))->results()) {
      FARFENCE_TRY(invocation.given.add(option, text, spelling(option)));
    }
  }
  const Settings flags = invocation.given;
  const auto file = command.reads_file_itself ? Settings() : configured(command, flags);
  FARFENCE_TRY(file);
  const auto complete = [command, flags](const Settings& written) {
    Settings settings = flags;
    settings.fill_from(written);
    settings.fill_defaults(command.options);
    return settings;
  };
  invocation.given.fill_from(*file);
  invocation.settings = complete(*file);
  invocation.settings.read_again = [=] { return configured(command, flags).map(complete); };
  return {};
}

int finish(const Result<int>& status) {
  if (!status) complain(status.error());
  return status.value_or(kExitFailure);
}

// Otherwise a file, such as a donor's store, could take the number of a closed one, and be logged into. A
// program that replaces this one finds them closed again.
Result<> occupy_standard_descriptors() {
  while (true) {
    Fd placeholder(open("/dev/null", O_RDWR | O_CLOEXEC));
    if (!placeholder) return fail_errno("cannot open /dev/null");
    if (placeholder.get() > STDERR_FILENO) return {};
    placeholder.release();
  }
}

int dispatch(std::vector<std::string> words) {
  if (const Result<> occupied = occupy_standard_descriptors(); !occupied)
    return finish(fail("{}", occupied.error()));
  const std::vector<Command> commands = all_commands();
  const auto command = std::ranges::find(commands, words.empty() ? "" : words.front(), &Command::name);
  Invocation invocation;
  if (command != commands.end() && command->takes_program) {
    // Without options of its own, a command passes on every word, --help too.
    if (command->options.empty()) return finish(command->run({.program = {words.begin() + 1, words.end()}}));
    invocation.program = take_program(*command, words);
  }

  CLI::App app("Far memory with a fenced local cache.", "farfence");
  app.set_version_flag("--version", fmt::format("farfence {}", kRelease));
  app.require_subcommand(0, 1);
  for (const Command& each : commands) declare(app, each);
  try {
    app.parse(std::vector(words.rbegin(), words.rend()));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  if (command == commands.end()) {
    fmt::print(stderr, "{}", app.help());
    return kExitUsage;
  }
  if (const auto gathered = gather(*app.get_subcommands().front(), *command, invocation); !gathered)
    return stop(kExitUsage, gathered.error());
  return finish(command->run(invocation));
}

// A donor's unit stays down after kExitUsage, and systemd then closes what may be a store's last descriptor.
int run_words(const std::vector<std::string>& words) {
  if (words.size() == 2 && words.front() == donor::Keeper::kCommand) donor::Keeper::become(words.back());
  const int status = dispatch(words);
  return status == kExitUsage && donor::Trustee::instance().held("store") >= 0 ? kExitFailure : status;
}

}  // namespace
}  // namespace farfence::cli

int main(int argc, char** argv) {
  try {
    return farfence::cli::run_words({argv + 1, argv + argc});
  } catch (const std::exception& error) {  // Of the file system, or of a reply that lacks a field.
    return farfence::cli::finish(farfence::fail("{}", error.what()));
  }
}
