#include "client/preload/exec.h"

#include <alloca.h>
#include <fcntl.h>

#include <charconv>

#include "client/os/pages.h"
#include "client/preload/environment.h"
#include "client/preload/executable.h"

namespace farfence::client {
namespace {

// A child of posix_spawn has 32 KiB of stack, and what it maps stays in its parent.
constexpr size_t kMaxBytesOnStack = 16 << 10;

constinit Message own_run_entry;
constinit const char* own_library = nullptr;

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
    return ((entries.size() + 3) * sizeof(char*)) + kPreloadVariable.size() + std::strlen(own_library) +
           preloads.size() + 2;
  }

  const char** repair(void* room) const {
    auto** list = static_cast<const char**>(room);
    auto* preload_entry = reinterpret_cast<char*>(list + entries.size() + 3);
    char* end = std::ranges::copy(kPreloadVariable, preload_entry).out;
    end = std::ranges::copy(preloads, end).out;
    if (!lists_library(preloads, own_library)) {
      if (!preloads.empty()) *end++ = ':';
      end = stpcpy(end, own_library);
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

std::optional<Message> why_not_run(int directory, const char* path) {
  if (const long result = sys(SYS_access, own_library, R_OK); result < 0) {
    return Message({path, " could not load ", own_library, ": ", cause_of(result)});
  }
  if (sys(SYS_getuid) != sys(SYS_geteuid) || sys(SYS_getgid) != sys(SYS_getegid)) {
    return Message({path, " would ignore the preload library, since the real and effective ids differ"});
  }
  if (directory == AT_FDCWD || path[0] == '/') return why_not_preloadable(path);
  std::array<char, 16> number{};
  std::to_chars(number.begin(), number.end(), directory);
  return why_not_preloadable(
      Message({"/proc/self/fd/", number.data(), path[0] == '\0' ? "" : "/", path}).c_str());
}

}  // namespace

void prepare_for_exec(std::string_view run_entry, const char* library) {
  own_run_entry = Message({run_entry});
  own_library = library;
}

bool is_exec_readable(const SystemCall& call) {
  const auto arguments = std::span(call.arguments).subspan(path_index_of(call));
  CarefulReader reader;
  return reader.reads_text(reinterpret_cast<const char*>(arguments[0])) &&
         reader.reads_list(reinterpret_cast<const char* const*>(arguments[1])) &&
         reader.reads_list(reinterpret_cast<const char* const*>(arguments[2]));
}

long handle_exec(const SystemCall& call) {
  Arguments arguments = call.arguments;
  const size_t path_at = path_index_of(call);
  const int directory = call.number == SYS_execveat ? static_cast<int>(arguments[0]) : AT_FDCWD;
  if (const auto reason = why_not_run(directory, reinterpret_cast<const char*>(arguments[path_at]))) {
    complain_for_new_program({"refusing to run a program: ", reason->view()});
    return -EPERM;
  }

  uint64_t& list = arguments[path_at + 2];
  const Environment environment(reinterpret_cast<const char* const*>(list));
  if (environment.invited && lists_library(environment.preloads, own_library)) {
    return own_system_call(call.number, arguments);
  }
  const size_t bytes = environment.repair_bytes();
  const bool mapped = bytes > kMaxBytesOnStack;
  const long room = mapped ? map_local(bytes) : reinterpret_cast<long>(alloca(bytes));
  if (room < 0) return room;
  list = reinterpret_cast<uint64_t>(environment.repair(reinterpret_cast<void*>(room)));
  const long result = own_system_call(call.number, arguments);
  if (mapped) sys(SYS_munmap, room, bytes);
  return result;
}

}  // namespace farfence::client
