#include "client/preload/code_layout.h"

#include <link.h>
#include <sys/auxv.h>
#include <sys/personality.h>

#include <utility>

#include "client/os/byte_pairs.h"
#include "client/preload/executable.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// A negative errno if a sandbox forbids the question.
long own_personality() { return sys(SYS_personality, UINT32_MAX); }

bool is_in_legacy_layout(uintptr_t address) { return address - kLegacyLayoutAddress < kLegacyLayoutBytes; }

// The arguments that exec was given with `path`, or null. For a script, Linux has put the interpreter and the
// path in place of the first, which it would do again.
char** given_arguments(const char* path, char** arguments) {
  if (is_same_file(path, "/proc/self/exe")) return arguments;
  if (!is_script(path)) return nullptr;
  do {
    ++arguments;
  } while (*arguments != nullptr && std::strcmp(*arguments, path) != 0);
  return *arguments != nullptr ? arguments : nullptr;
}

MaybeFailure guard_low_code(uintptr_t address, size_t bytes) {
  std::array<uint32_t, kMostSitesInFilter> sites{};
  size_t count = 0;
  MaybeFailure failure;
  for_each_call_site({reinterpret_cast<uint8_t*>(address), bytes}, address, [&](uintptr_t site) {
    if (!is_site_guarded(site)) sites[count++] = site;
    if (count == sites.size()) failure = guard_sites(std::span(sites).first(std::exchange(count, 0)));
    return !failure;
  });
  return count != 0 ? guard_sites(std::span(sites).first(count)) : failure;
}

MaybeFailure guard_object(const dl_phdr_info& object) {
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    const uintptr_t address = object.dlpi_addr + segment.p_vaddr;
    MaybeFailure failure;
    if (address < kLowCodeEnd) failure = guard_low_code(address, segment.p_filesz);
    if (is_in_legacy_layout(address) && !is_legacy_layout_guarded()) failure = guard_legacy_layout();
    if (failure) return failure;
  }
  return std::nullopt;
}

}  // namespace

void leave_legacy_layout(char** arguments, char** environment) {
  if (!is_in_legacy_layout(reinterpret_cast<uintptr_t>(&leave_legacy_layout))) return;
  const long personality = own_personality();
  const bool has_interpreter = getauxval(AT_BASE) != 0;  // Or else the loader was run by name.
  if (personality < 0 || (personality & ADDR_COMPAT_LAYOUT) == 0 || !has_interpreter) return;
  const auto* path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  char** given = given_arguments(path, arguments);
  if (sys(SYS_personality, personality & ~ADDR_COMPAT_LAYOUT) >= 0 && given != nullptr)
    sys(SYS_execve, path, given, environment);
}

MaybeFailure guard_loaded_code() {
  MaybeFailure failure;
  const auto guard = [](dl_phdr_info* object, size_t, void* result) {
    return (*static_cast<MaybeFailure*>(result) = guard_object(*object)) ? 1 : 0;
  };
  dl_iterate_phdr(guard, &failure);
  return failure;
}

LegacyLayoutForExec::LegacyLayoutForExec() {
  if (is_legacy_layout_guarded()) {
    problem_ = "a paged program has that layout already";
    return;
  }
  if (const long present = own_personality(); present >= 0)
    replaced_ = sys(SYS_personality, present | ADDR_COMPAT_LAYOUT);
  if (replaced_ < 0) problem_ = "a sandbox forbids the `personality` call";
}

LegacyLayoutForExec::~LegacyLayoutForExec() {
  if (replaced_ >= 0) sys(SYS_personality, replaced_);
}

}  // namespace farfence::client
