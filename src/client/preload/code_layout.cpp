#include "client/preload/code_layout.h"

#include <link.h>

#include "client/os/byte_pairs.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/preload/executable.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// Of an executable that is not position-independent.
constinit uintptr_t image_start = kLowCodeEnd;
constinit uintptr_t image_end = 0;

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

// Most executables make no call of their own, and so need no filter.
MaybeFailure guard_low_code(uintptr_t address) {
  const LoadedCode segment = LoadedCode::holding(address);
  if (!are_readable(segment.code)) return guard_all_low_code();
  std::array<uint32_t, kMostSitesInFilter> sites{};
  size_t count = 0;
  const bool all_fit = for_each_call_site(segment.code, address, [&](uintptr_t site) {
    if (site >= kLowCodeEnd || segment.is_in_other_instruction(reinterpret_cast<uint8_t*>(site - 2)) ||
        is_site_guarded(site))
      return true;
    if (count == sites.size()) return false;
    sites[count++] = site;
    return true;
  });
  if (!all_fit) return guard_all_low_code();
  return count != 0 ? guard_sites(std::span(sites).first(count)) : std::nullopt;
}

MaybeFailure guard_object(const dl_phdr_info& object) {
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const uintptr_t address = object.dlpi_addr + segment.p_vaddr;
    if (object.dlpi_name[0] == '\0' && address < kLowCodeEnd) {
      image_start = std::min(image_start, page_start(address));
      image_end = bytes_of(pages_for(address + segment.p_memsz));
    }
    if ((segment.p_flags & PF_X) == 0) continue;
    MaybeFailure failure;
    if (address < kLowCodeEnd) failure = guard_low_code(address);
    if (is_in_legacy_layout(address)) failure = guard_legacy_layout();
    if (failure) return failure;
  }
  return std::nullopt;
}

MaybeFailure guard_new_code(uintptr_t address, size_t bytes) {
  const uintptr_t end = address + bytes;
  if (address < kLowCodeEnd && (address < image_start || end > image_end)) return guard_all_low_code();
  if (address < kLegacyLayoutAddress + kLegacyLayoutBytes && end > kLegacyLayoutAddress)
    return guard_legacy_layout();
  return std::nullopt;
}

// A hint for shared memory or a file's data is left alone, since the program may count on it.
bool is_hint_for_code(const SystemCall& call) {
  const uint64_t flags = call.arguments[3];
  if (call.number != SYS_mmap || call.arguments[0] == 0 || (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0)
    return false;
  return is_from_loader(call) || (call.arguments[2] & PROT_EXEC) != 0 ||
         (flags & (MAP_TYPE | MAP_ANONYMOUS)) == (MAP_PRIVATE | MAP_ANONYMOUS);
}

}  // namespace

uintptr_t guarded_place_for(const SystemCall& call) {
  const uintptr_t address = call.arguments[0];
  if (!is_hint_for_code(call)) return address;
  if (address < kLowCodeEnd) return address + kLowCodeEnd;
  return is_in_legacy_layout(address) && !is_legacy_layout_guarded() ? address + kLegacyLayoutBytes : address;
}

bool admit_new_code(const SystemCall& call) {
  const auto [address, bytes, protection, fourth, fifth, sixth] = call.arguments;
  const bool protects =
      call.number == SYS_mmap || call.number == SYS_mprotect || call.number == SYS_pkey_mprotect;
  if (!protects || (protection & PROT_EXEC) == 0 || address == 0) return true;
  const MaybeFailure failure = guard_new_code(address, bytes);
  if (failure)
    complain({"refusing code below 512 MiB or between 32 and 64 TiB, since its calls cannot be guarded: ",
              failure->reason.view()});
  return !failure;
}

void leave_legacy_layout(char** arguments, char** environment) {
  if (!is_in_legacy_layout(reinterpret_cast<uintptr_t>(&leave_legacy_layout))) return;
  const long personality = own_personality();
  const bool has_interpreter = auxiliary_value(AT_BASE) != 0;  // Or else the loader was run by name.
  if (personality < 0 || (personality & kLayoutForStatic) != kLayoutForStatic || !has_interpreter) return;
  const auto* path = reinterpret_cast<const char*>(auxiliary_value(AT_EXECFN));
  char** given = given_arguments(path, arguments);
  if (sys(SYS_personality, personality & ~kLayoutForStatic) >= 0 && given != nullptr)
    sys(SYS_execve, path, given, environment);
}

MaybeFailure guard_loaded_code() {
  MaybeFailure failure;
  const auto guard = [](dl_phdr_info* object, size_t, void* result) {
    return (*static_cast<MaybeFailure*>(result) = guard_object(*object)) ? 1 : 0;
  };
  for_each_object(guard, &failure);
  return failure;
}

LegacyLayoutForExec::LegacyLayoutForExec() {
  if (is_legacy_layout_guarded()) {
    problem_ = "a paged program has that layout already";
    return;
  }
  if (const long present = own_personality(); present >= 0)
    replaced_ =
        sys(SYS_personality, (present & ADDR_COMPAT_LAYOUT) != 0 ? present : present | kLayoutForStatic);
  if (replaced_ < 0) problem_ = "a sandbox forbids the `personality` call";
}

LegacyLayoutForExec::~LegacyLayoutForExec() {
  if (replaced_ >= 0) sys(SYS_personality, replaced_);
}

}  // namespace farfence::client
