// run and bench: the commands that become another program.
#include <unistd.h>

#include "base/process.h"
#include "cli/commands/commands.h"
#include "cli/local/cluster.h"
#include "cli/local/process.h"
#include "cli/machine.h"
#include "cli/terminal.h"
#include "client/launch.h"

namespace farfence::cli {
namespace {

Result<int> run(const Invocation& call) {
  if (call.program.empty())
    return stop(kExitUsage, "run needs a program: farfence run [OPTIONS] -- COMMAND...");
  const auto spec = spec_from(call.settings, call.program.front());
  if (!spec) return stop(kExitUsage, spec.error());
  const auto socket = chosen_socket(call.settings);
  if (!socket) return stop(client::LaunchFailure::kRefused, socket.error());
  client::Invitation invitation;
  if (const client::MaybeFailure failure = invitation.make(socket->c_str(), *spec))
    return stop(client::LaunchFailure::kRefused, failure->reason.view());
  const client::LaunchFailure failure = client::launch(invitation, call.program);
  return stop(failure.status, failure.reason);
}

Result<int> bench(const Invocation& call) {
  std::vector<std::string> words = call.program;
  words.insert(words.begin(), sibling_program("farfence-bench"));
  execv(words.front().c_str(), argv_of(words).data());
  return fail_errno("cannot run {}", words.front());
}

}  // namespace

Command run_command() {
  const Options local{{"dir", Type::path, "A local cluster's directory"}};
  return {"run", "Become a program whose memory is far", local + run_options() + socket_options(), run,
          /*takes_program=*/true};
}

Command bench_command() {
  return {"bench", "Measure graph services and scans", {}, bench, /*takes_program=*/true};
}

}  // namespace farfence::cli
