#include "client/launch.h"

#include <paths.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "client/evictor/later_calls.h"
#include "client/os/site_list.h"
#include "client/preload/diverted_calls.h"
#include "client/preload/environment.h"
#include "client/preload/executable.h"
#include "client/traps/call_filter.h"
#include "client/traps/rings.h"

namespace farfence::client {
namespace {

namespace fs = std::filesystem;

Result<std::string> find_preload_library() {
  std::error_code error;
  const fs::path library =
      fs::read_symlink("/proc/self/exe", error).parent_path().parent_path() / "lib/libfarfence-preload.so";
  if (access(library.c_str(), R_OK) != 0) return fail_errno("cannot read {}", library.string());
  if (library.string().find_first_of(": ") != std::string::npos) {
    return fail("cannot preload {}: install farfence in a path without spaces or colons", library.string());
  }
  return library.string();
}

// As a shell does. If only files that cannot be executed are found, returns one of them.
std::optional<std::string> find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin:/bin");
  std::optional<std::string> found;
  for (std::string directory; std::getline(directories, directory, ':');) {
    const fs::path candidate = fs::path(directory.empty() ? "." : directory) / name;
    if (std::error_code error; !fs::is_regular_file(candidate, error)) continue;
    found = candidate;
    if (access(candidate.c_str(), X_OK) == 0) break;
  }
  return found;
}

// Opens the run, and readies this process to become its first program.
Result<> enter_run(const fs::path& socket_path, const channel::RunSpec& spec) {
  const Result<std::string> library = find_preload_library();
  FARFENCE_TRY(library);
  Invitation invitation{.hello = {.purpose = channel::Purpose::open_run}};
  MaybeFailure failure = check_no_ring_is_open();
  if (!failure && spec.heap == channel::Heap::far) failure = try_later_calls();
  if (!failure) failure = invitation.make(socket_path.c_str(), spec);
  const bool has_terms = !spec.name.view().empty();
  if (!failure && has_terms) failure = DaemonSocket().greet(invitation, {});
  if (failure) return fail("{}", failure->reason.view());
  if (!has_terms) setenv("FARFENCE_SOCKET", invitation.socket.sun_path, 1);

  const char* inherited = std::getenv("LD_PRELOAD");
  std::string preloads = inherited != nullptr ? inherited : "";
  if (!lists_library(preloads, *library)) preloads += (preloads.empty() ? "" : ":") + *library;
  setenv("LD_PRELOAD", preloads.c_str(), 1);
  if (spec.attaches_late != 0 && std::getenv("FARFENCE_RUN") == nullptr)  // Inside a run, libc is diverted.
    setenv("FARFENCE_LIBC", list_libc_sites(kDivertedCalls).c_str(), 1);
  setenv("FARFENCE_RUN", encode_invitation(invitation).c_str() + kRunVariable.size(), 1);
  if (spec.attaches_late != 0) return {};
  if (const MaybeFailure refused = filter_run()) return fail("{}", refused->reason.view());
  return {};
}

// Not by libc, whose call the filter would trap. Returns the error.
int become(const std::string& program, std::vector<const char*> argv) {
  const long result = sys(SYS_execve, program.c_str(), argv.data(), environ);
  if (result != -ENOEXEC) return static_cast<int>(-result);
  argv.front() = program.c_str();  // A script without a #! line.
  argv.insert(argv.begin(), _PATH_BSHELL);
  return static_cast<int>(-sys(SYS_execve, _PATH_BSHELL, argv.data(), environ));
}

// Sets errno last, as launch.h promises it.
Result<> fail_with(int error, std::string message) {
  errno = error;
  return tl::unexpected(std::move(message));
}

}  // namespace

Result<> launch(const fs::path& socket_path, const channel::RunSpec& spec,
                const std::vector<std::string>& command) {
  if (command.empty()) return fail_with(0, "no command was given");
  const std::optional<std::string> program = find_program(command.front());
  if (!program) return fail_with(ENOENT, command.front() + ": command not found");
  if (const Prospect prospect = examine_program(program->c_str()); prospect.kind != Prospect::Kind::paged)
    return fail_with(ENOEXEC, prospect.reason.c_str());
  if (const Result<> entered = enter_run(socket_path, spec); !entered) return fail_with(0, entered.error());

  std::vector<const char*> argv(command.size() + 1);
  std::ranges::transform(command, argv.begin(), &std::string::c_str);
  const int error = errno = become(*program, argv);
  return fail_with(error, fail_errno("cannot run {}", *program).value());
}

}  // namespace farfence::client
