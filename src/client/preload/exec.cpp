#include "client/preload/exec.h"

#include <alloca.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/utsname.h>

#include <charconv>

#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/preload/code_layout.h"
#include "client/preload/environment.h"
#include "client/preload/executable.h"
#include "client/preload/run_tie.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// A child of posix_spawn has 32 KiB of stack, and what it maps stays in its parent.
constexpr size_t kMaxBytesOnStack = 16 << 10;

constinit const Invitation* own_invitation = nullptr;
constinit EncodedInvitation own_run_entry;
constinit const char* own_library = nullptr;
constinit BoundedText<kLibpthread.size() + 2> before_own_library;  // In LD_PRELOAD.

// Which argument is the path. The two lists follow it.
size_t path_index_of(const SystemCall& call) { return call.number == SYS_execveat ? 1 : 0; }

// Asks the kernel about a page before reading from it.
class CarefulReader {
 public:
  bool reads_text(const char* text) {
    while (reaches(text) && *text != '\0') ++text;
    return reaches(text);
  }

  bool reads_list(const char* const* list) {
    if (list == nullptr) return true;
    for (CarefulReader texts;; ++list) {
      if (!reaches(list) || !reaches(reinterpret_cast<const char*>(list + 1) - 1)) return false;
      if (*list == nullptr) return true;
      if (!texts.reads_text(*list)) return false;
    }
  }

 private:
  bool reaches(const void* address) {
    const uintptr_t page = page_start(reinterpret_cast<uintptr_t>(address));
    if (page != readable_page_ && !is_readable(reinterpret_cast<const void*>(page))) return false;
    readable_page_ = page;
    return true;
  }

  uintptr_t readable_page_ = 1;  // None yet.
};

struct Environment {
  explicit Environment(const char* const* list) {
    size_t count = 0;
    for (; list != nullptr && list[count] != nullptr; ++count) {
      const std::string_view entry = list[count];
      if (entry.starts_with(kRunVariable)) invited = true;
      if (entry.starts_with(kPreloadVariable)) preloads = list[count] + kPreloadVariable.size();
    }
    entries = {list, count};
  }

  // An entry for each variable, one for the end, and the text of LD_PRELOAD.
  [[nodiscard]] size_t repair_bytes() const {
    return ((entries.size() + 3) * sizeof(char*)) + kPreloadVariable.size() +
           before_own_library.view().size() + std::strlen(own_library) + preloads.size() + 2;
  }

  const char** repair(void* room, bool preloaded) const {
    auto** list = static_cast<const char**>(room);
    auto* preload_entry = reinterpret_cast<char*>(list + entries.size() + 3);
    char* end = std::ranges::copy(kPreloadVariable, preload_entry).out;
    const std::string_view listed = find_library(preloads, own_library);
    if (preloaded || listed.empty()) {
      end = std::ranges::copy(preloads, end).out;
    } else {
      end = std::copy(listed.end(), preloads.end(), std::copy(preloads.begin(), listed.begin(), end));
    }
    if (preloaded && listed.empty()) {
      if (!preloads.empty()) *end++ = ':';
      end = std::ranges::copy(before_own_library.view(), end).out;
      end = std::ranges::copy(std::string_view(own_library), end).out;
    }
    *end = '\0';

    const auto is_preload = [](std::string_view entry) { return entry.starts_with(kPreloadVariable); };
    const char** next = std::ranges::remove_copy_if(entries, list, is_preload).out;
    *next++ = preload_entry;
    if (!invited) *next++ = own_run_entry.c_str();
    *next = nullptr;
    return list;
  }

  std::span<const char* const> entries;
  bool invited = false;
  std::string_view preloads;  // The dynamic linker takes the last, if there are several.
};

Prospect examine_at(int directory, const char* path) {
  if (directory == AT_FDCWD || path[0] == '/') return examine_program(path);
  std::array<char, 16> number{};
  std::to_chars(number.begin(), number.end(), directory);
  return examine_program(
      Message({"/proc/thread-self/fd/", number.data(), path[0] == '\0' ? "" : "/", path}).c_str());
}

// Under no_new_privs, some kernels give a new program its real ids, which may be the greater.
bool may_exec_reset_ids() { return sys(SYS_prctl, PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) != 0; }

// Linux 6.18 keeps the effective ids. No process can try that without an exec.
bool may_this_kernel_reset_ids() {
  utsname system{};
  sys(SYS_uname, &system);
  std::pair<int, int> version;
  const char* end = std::end(system.release);
  std::from_chars(std::from_chars(system.release, end, version.first).ptr + 1, end, version.second);
  return version < std::pair(6, 18);
}

// It errs towards yes.
bool may_take_other_ids() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return sys(SYS_capget, &header, sets.data()) < 0 ||
         (sets[0].permitted & (CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID))) != 0;
}

Message why_ids_matter(const char* path) {
  return Message({path, " ignores the preload library while the real and effective ids differ"});
}

// A search of PATH tries files that do not exist.
void notice_if_ids_differ(const char* path) {
  if (do_ids_differ() && (path[0] != '/' || sys(SYS_access, path, F_OK) != -ENOENT))
    complain_for_new_program({why_ids_matter(path).view(), ", so its heap stays local"});
}

Prospect prospect_of(int directory, const char* path) {
  using enum Prospect::Kind;
  Prospect prospect = examine_at(directory, path);
  if (prospect.kind == refused) return prospect;
  if (do_ids_differ()) {
    prospect = {local, why_ids_matter(path)};
    if (may_exec_reset_ids()) prospect.kind = refused;
  } else if (const long result = loaders_error_for(own_library); result < 0 && prospect.kind == paged) {
    prospect = {refused, Message({path, " could not load ", own_library, ": ", cause_of(result)})};
  }
  return prospect;
}

// Another loader would stop at this library, or complain of it. A static program hands it on to its children.
bool may_preload(int directory, const char* path) {
  const Prospect prospect = examine_at(directory, path);
  return (prospect.kind != Prospect::Kind::refused || prospect.is_for_now) &&
         loaders_error_for(own_library) == 0;
}

long refuse(const Message& reason) {
  complain_for_new_program({"refusing to run a program: ", reason.view()});
  report_refused_exec(*own_invitation, reason.view());  // That message may go to /dev/null.
  return -EPERM;
}

long exec_in_run(long number, Arguments arguments, size_t list_at, bool preloaded) {
  const TieForExec tie(*own_invitation);
  uint64_t& list = arguments[list_at];
  const Environment environment(reinterpret_cast<const char* const*>(list));
  if (environment.invited && lists_library(environment.preloads, own_library) == preloaded) {
    return own_system_call(number, arguments);
  }
  const size_t bytes = environment.repair_bytes();
  const bool mapped = bytes > kMaxBytesOnStack;
  const long room = mapped ? map_local(bytes) : reinterpret_cast<long>(alloca(bytes));
  if (room < 0) return room;
  list = reinterpret_cast<uint64_t>(environment.repair(reinterpret_cast<void*>(room), preloaded));
  const long result = own_system_call(number, arguments);
  if (mapped) sys(SYS_munmap, room, bytes);
  return result;
}

}  // namespace

void prepare_for_exec(const Invitation& invitation, std::string_view run_entry, const char* library) {
  own_invitation = &invitation;
  own_run_entry = EncodedInvitation({run_entry});
  own_library = library;
  if (is_libpthread_apart()) before_own_library.append({kLibpthread, ":"});
}

bool is_exec_readable(const SystemCall& call) {
  const auto arguments = std::span(call.arguments).subspan(path_index_of(call));
  CarefulReader reader;
  return reader.reads_text(reinterpret_cast<const char*>(arguments[0])) &&
         reader.reads_list(reinterpret_cast<const char* const*>(arguments[1])) &&
         reader.reads_list(reinterpret_cast<const char* const*>(arguments[2]));
}

long handle_exec(const SystemCall& call) {
  const size_t path_at = path_index_of(call);
  const int directory = call.number == SYS_execveat ? static_cast<int>(call.arguments[0]) : AT_FDCWD;
  const auto* path = reinterpret_cast<const char*>(call.arguments[path_at]);
  if (!has_run_filter()) {
    notice_if_ids_differ(path);
    return exec_in_run(call.number, call.arguments, path_at + 2, may_preload(directory, path));
  }
  Prospect prospect = prospect_of(directory, path);
  if (prospect.kind == Prospect::Kind::refused) return refuse(prospect.reason);
  std::optional<LegacyLayoutForExec> layout;
  if (prospect.kind == Prospect::Kind::local) {
    if (const char* problem = layout.emplace().problem())
      return refuse(
          prospect.reason.append({". To run it anyway takes the legacy address layout, but ", problem}));
    // Its own exec will not be seen, so the step before that is refused.
    if (const auto failure = may_exec_reset_ids() && may_take_other_ids() && may_this_kernel_reset_ids()
                                 ? keep_static_programs_ids_equal()
                                 : std::nullopt)
      return refuse(
          prospect.reason.append({". Its ids must be guarded, but farfence ", failure->reason.view()}));
  }
  if (layout) notice_if_ids_differ(path);
  return exec_in_run(call.number, call.arguments, path_at + 2, /*preloaded=*/true);
}

}  // namespace farfence::client
