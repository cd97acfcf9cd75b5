#include "client/preload/runtimes.h"

#include <sys/sysinfo.h>

#include <atomic>

#include "client/os/libc_detours.h"
#include "client/os/libc_names.h"

namespace farfence::client {
namespace {

constinit bool was_asked_for_zgc = false;
constinit RuntimeSettings runtimes_settings;
constinit BoundedText<4096> all_options;  // The user's come last, and so win.
constinit std::atomic<int> answers_given = 0;
constinit std::add_pointer_t<const char*(const char*)> libcs_getenv = nullptr;

const char* own_getenv(const char* name) {
  constexpr size_t kNodesBuffer = 256;  // It asks again for a longer text.
  const char* const users = libcs_getenv(name);
  if (name != runtimes_settings.variable) return users;
  const int answer = answers_given++;
  if (answer == 1 && all_options.view().size() >= kNodesBuffer && name == std::string_view("NODE_OPTIONS"))
    return all_options.c_str();
  const std::string_view theirs = users != nullptr ? users : "";
  if (answer != 0 || theirs.size() + sizeof runtimes_settings.options >= sizeof all_options / 2) return users;
  std::string_view ours = runtimes_settings.options.view();
  ours.remove_prefix(1);
  complain({program_name(), " is given ", ours, ", to suit far memory; `--runtime-settings off` stops this"});
  return all_options.append({ours, theirs.empty() ? "" : " ", theirs}).c_str();
}

Surroundings surroundings_of(const channel::RunSpec& spec) {
  struct sysinfo machine{};
  sys(SYS_sysinfo, &machine);
  const uint64_t share = spec.reserve_bytes != 0 ? spec.reserve_bytes : spec.limit_bytes;
  return {.share_bytes = spec.is_latency_class() ? share : 0,
          .machine_bytes = machine.totalram * machine.mem_unit,
          .in_memory_cgroup = spec.runtimes == channel::Runtimes::suited_in_cgroup && machine.totalram != 0};
}

}  // namespace

MaybeFailure prepare_runtime(const channel::RunSpec& spec, TextList arguments, TextList environment) {
  if (spec.heap != channel::Heap::far || arguments[0] == nullptr) return std::nullopt;
  std::string_view program = arguments[0];
  program.remove_prefix(program.rfind('/') + 1);
  if (!is_runtime(program)) return std::nullopt;
  was_asked_for_zgc = asks_for_zgc(program, arguments, environment);
  if (was_asked_for_zgc)
    complain({"ZGC keeps its heap in shared memory, which cannot be far. Use G1, which is Java's default"});
  if (spec.runtimes == channel::Runtimes::left_alone) return std::nullopt;
  runtimes_settings = choose_runtime_settings(program, arguments, environment, surroundings_of(spec));
  if (runtimes_settings.options.view().empty()) return std::nullopt;
  const Replacement replacement("getenv", own_getenv, &libcs_getenv);
  bool missed = false;
  return replace_in_libc({&replacement, 1}, missed);
}

bool has_zgc() { return was_asked_for_zgc; }

}  // namespace farfence::client
