#include "client/launch.h"

#include <linux/close_range.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <paths.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/file_mark.h"
#include "base/memory_limit.h"
#include "base/result.h"
#include "client/evictor/later_calls.h"
#include "client/launcher/runtime_advice.h"
#include "client/os/kernel_files.h"
#include "client/os/libc_names.h"
#include "client/os/site_list.h"
#include "client/preload/diverted_calls.h"
#include "client/preload/environment.h"
#include "client/preload/executable.h"
#include "client/preload/tried_filters.h"
#include "client/traps/call_filter.h"
#include "client/traps/rings.h"

namespace farfence::client {
namespace {

namespace fs = std::filesystem;

// There are two, and no process may have both. So a run inside another has the outer one's.
Result<std::string> find_preload_library(const channel::RunSpec& spec) {
  std::error_code error;
  const fs::path folder = fs::read_symlink("/proc/self/exe", error).parent_path().parent_path() / "lib";
  const fs::path plain = folder / "libfarfence-preload.so";
  const fs::path looking = folder / "look-ahead" / plain.filename();
  const char* const inherited = std::getenv("LD_PRELOAD");
  const auto is_inherited = [&](const fs::path& one) {
    return inherited != nullptr && lists_library(inherited, one.string());
  };
  const bool looks_ahead = spec.look_ahead != channel::LookAhead::absent;
  if (looks_ahead && is_inherited(plain))
    return fail("a run inside another can look ahead only if that one does");
  const fs::path& library = looks_ahead || is_inherited(looking) ? looking : plain;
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

// So many leave half of the cgroup free, if each has its 9 MiB. A wrapper and its child always fit.
uint64_t count_small_heaps(const MemoryBound& bound) {
  constexpr uint64_t kBytesForEach = 18 << 20;
  return bound.kind == MemoryBound::Kind::machine ? 0 : std::max<uint64_t>(bound.bytes() / kBytesForEach, 2);
}

// A small process attaches only once it grows, perhaps days after its start. No trial changes anything.
MaybeFailure try_calls_of_attaching() {
  for (const int may_fail : {SYS_chdir, SYS_getuid, SYS_sigaltstack}) sys(may_fail, nullptr, nullptr);
  if (auto failure =
          first_forbidden({{"seccomp",
                            sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, nullptr),
                            -EFAULT},
                           {"clone", sys(SYS_clone, CLONE_VM | CLONE_THREAD | CLONE_FILES), -EINVAL},
                           {"close_range", sys(SYS_close_range, 1, 0, CLOSE_RANGE_UNSHARE), -EINVAL},
                           {"pidfd_open", sys(SYS_pidfd_open, 0, 0), -EINVAL},
                           {"ioctl", sys(SYS_ioctl, -1, UFFDIO_REGISTER, nullptr), -EBADF}}))
    return failure;
  return count_foreign_filters() == 0 ? std::nullopt : try_calls_of_aio();
}

// No trial changes anything.
MaybeFailure try_calls_of_looks() {
  const long code = sys_mmap(0, kPageBytes, kReadWrite | PROT_EXEC, kAnonymous);
  if (code >= 0) sys(SYS_munmap, code, kPageBytes);
  const auto self = static_cast<uint64_t>(sys(SYS_gettid));
  for (const auto& [what, result] : {std::pair("memory that is both writable and executable", code),
                                     {"move_pages", raw_system_call(SYS_move_pages, {})},
                                     {"process_vm_readv", raw_system_call(SYS_process_vm_readv, {self})}}) {
    if (result < 0)
      return Failure{FARFENCE_ERROR_SYSTEM,
                     Message({"--look-ahead needs ", what, ", which is forbidden here"})};
  }
  if (const uint64_t filters = count_foreign_filters().value_or(0); filters != 0)
    setenv(kTriedFiltersVariable, std::to_string(filters).c_str(), 1);
  return std::nullopt;
}

// Only the loaders of glibc 2.34 and later define that version.
bool is_older_glibc(const char* loader) {
  std::ostringstream file;
  file << std::ifstream(loader).rdbuf();
  return file.good() && file.view().find("GLIBC_2.34") == std::string_view::npos;
}

void add_preload(std::string_view library) {
  const char* inherited = std::getenv("LD_PRELOAD");
  std::string preloads = inherited != nullptr ? inherited : "";
  if (!lists_library(preloads, library)) preloads.append(preloads.empty() ? "" : ":").append(library);
  setenv("LD_PRELOAD", preloads.c_str(), 1);
}

bool starts_small(const channel::RunSpec& spec) {
  return spec.heap == channel::Heap::far && spec.attaches_late != 0;
}

bool has_terms(const Invitation& invitation) { return !invitation.hello.spec.name.view().empty(); }

using Clock = std::chrono::steady_clock;

struct Greeted {
  MaybeFailure failure;
  channel::Refusal refusal{};
  channel::Standing standing{};
};

// A daemon leaves its socket behind, so where there is none, no daemon is restarting. It lacks one only for a
// moment, as it makes its own.
Greeted greet_patiently(Invitation invitation, Clock::time_point in_line_since) {
  using namespace std::chrono_literals;
  const auto began = Clock::now();
  for (bool has_said_so = false, had_socket = true;; std::this_thread::sleep_for(10ms)) {
    invitation.hello.waited_ms = (Clock::now() - in_line_since) / 1ms;
    DaemonSocket socket;
    const MaybeFailure failure = socket.greet(invitation, {});
    if (!failure || failure->error != FARFENCE_ERROR_UNREACHABLE)
      return {failure, socket.refusal(), socket.standing()};
    const bool has_socket = access(invitation.socket.sun_path, F_OK) == 0;
    const auto waited = Clock::now() - began;
    if ((!std::exchange(had_socket, has_socket) && !has_socket) || waited > 30s) return {failure};
    if (waited > 200ms && !std::exchange(has_said_so, true))
      std::fprintf(stderr, "farfence: %s; waiting for it, for up to 30 s\n", failure->reason.c_str());
  }
}

// The daemon ends the wait.
Greeted stand_in_line(const Invitation& invitation) {
  using namespace std::chrono_literals;
  const auto began = Clock::now();
  for (bool has_said_so = false;; std::this_thread::sleep_for(100ms)) {
    const Greeted greeted = greet_patiently(invitation, began);
    if (greeted.refusal != channel::Refusal::in_line) return greeted;
    if (Clock::now() - began > 2s && !std::exchange(has_said_so, true))
      std::fputs("farfence: waiting for room on donors; `farfence status` shows the line\n", stderr);
  }
}

Greeted open_run(Invitation invitation) {
  const channel::RunSpec& spec = invitation.hello.spec;
  MaybeFailure failure = check_no_ring_is_open();
  if (!failure && spec.heap == channel::Heap::far) failure = try_later_calls();
  if (!failure && starts_small(spec)) failure = try_calls_of_attaching();
  invitation.hello.purpose = channel::Purpose::open_run;
  invitation.hello.standard_error = mark_of_file(STDERR_FILENO);
  return failure || !has_terms(invitation) ? Greeted{failure} : stand_in_line(invitation);
}

// Here, and not in the runtime's own process, whose standard error a script may be reading.
void advise(const std::vector<std::string>& command, const channel::RunSpec& spec, channel::Standing standing,
            const MemoryBound& bound) {
  if (spec.heap != channel::Heap::far || spec.runtimes == channel::Runtimes::left_alone) return;
  const bool is_service = spec.is_latency_class() || standing.is_service != 0;
  const uint64_t reserved =
      standing.reserved_frames != 0 ? standing.reserved_frames * kPageBytes : spec.reserve_bytes;
  const uint64_t share = reserved != 0 ? reserved : spec.limit_bytes;
  const std::string advice = runtime_advice(
      command,
      {.share_bytes = is_service ? share : 0, .in_memory_cgroup = bound.kind != MemoryBound::Kind::machine});
  if (!advice.empty()) std::fprintf(stderr, "farfence: %s\n", advice.c_str());
}

void invite(const Invitation& invitation, const std::string& library, const Prospect& program) {
  if (!has_terms(invitation)) setenv("FARFENCE_SOCKET", invitation.socket.sun_path, 1);
  if (is_older_glibc(program.loader.c_str())) add_preload(kLibpthread);
  add_preload(library);
  // Inside a run, libc is diverted. A container's launcher has none to search, and is given that variable.
  if (invitation.hello.spec.attaches_late != 0 && std::getenv("FARFENCE_RUN") == nullptr)
    setenv("FARFENCE_LIBC", list_libc_sites(kDivertedCalls).c_str(), 1);
  setenv("FARFENCE_RUN", encode_invitation(invitation).c_str() + kRunVariable.size(), 1);
}

// Not by libc, whose call the filter would trap. Returns the error.
int become(const std::string& program, std::vector<const char*> argv) {
  const long result = sys(SYS_execve, program.c_str(), argv.data(), environ);
  if (result != -ENOEXEC) return static_cast<int>(-result);
  argv.front() = program.c_str();  // A script without a #! line.
  argv.insert(argv.begin(), _PATH_BSHELL);
  return static_cast<int>(-sys(SYS_execve, _PATH_BSHELL, argv.data(), environ));
}

LaunchFailure run_as(const std::string& program, const std::vector<std::string>& command) {
  std::vector<const char*> argv(command.size() + 1);
  std::ranges::transform(command, argv.begin(), &std::string::c_str);
  const int error = errno = become(program, argv);
  return {fail_errno("cannot run {}", program).value(),
          error == ENOENT ? LaunchFailure::kNotFound : LaunchFailure::kNotExecutable};
}

enum class Place : uint8_t { first, beside };

LaunchFailure launch_as(Place place, Invitation& invitation, const std::vector<std::string>& command) {
  if (command.empty()) return {"no command was given"};
  const std::optional<std::string> program = find_program(command.front());
  if (!program) return {command.front() + ": command not found", LaunchFailure::kNotFound};
  const Prospect prospect = examine_program(program->c_str());
  if (place == Place::first && prospect.kind != Prospect::Kind::paged)
    return {prospect.reason.c_str(), LaunchFailure::kNotExecutable};
  const Result<std::string> library = find_preload_library(invitation.hello.spec);
  if (!library) return {library.error()};

  channel::RunSpec& spec = invitation.hello.spec;
  const MemoryBound bound = tightest(memory_bounds());
  if (const MaybeFailure failure =
          spec.look_ahead != channel::LookAhead::absent ? try_calls_of_looks() : std::nullopt)
    return {failure->reason.c_str()};
  if (starts_small(spec)) spec.small_heaps = count_small_heaps(bound);
  if (place == Place::first) {
    const Greeted opened = open_run(invitation);
    if (opened.failure) return {opened.failure->reason.c_str()};
    advise(command, spec, opened.standing, bound);
  }
  if (prospect.kind != Prospect::Kind::refused) invite(invitation, *library, prospect);
  if (const MaybeFailure failure =
          place == Place::first && spec.attaches_late == 0 ? filter_run() : std::nullopt)
    return {failure->reason.c_str()};
  return run_as(*program, command);
}

}  // namespace

LaunchFailure launch(Invitation invitation, const std::vector<std::string>& command) {
  return launch_as(Place::first, invitation, command);
}

LaunchFailure launch_beside(Invitation invitation, const std::vector<std::string>& command) {
  return launch_as(Place::beside, invitation, command);
}

}  // namespace farfence::client
