// The instructions just before a `syscall` become a jump to a thunk, which repeats them and enters
// farfence_detour. That comes back to the `syscall` if the handler declines, or else after it.
//
// A store to the pending robust mutex is diverted to a thunk that makes it and calls farfence_after_store.
//
// The entry of a replaced function leads to a thunk that jumps on. The rest of that thunk is the way back in.
#include "client/os/libc_detours.h"

#include <cpuid.h>
#include <gnu/libc-version.h>

#include <algorithm>
#include <new>
#include <ranges>
#include <tuple>

#include "client/os/instructions.h"
#include "client/os/libc_names.h"
#include "client/os/newer_glibc.h"
#include "client/os/pages.h"
#include "client/os/site_list.h"

// libc may keep a value in any vector register across a call or a store, and its own string functions would
// change that. These change %rax, %rdx and the flags, and the first takes its room from the stack.
asm(R"(
  .macro save_vectors
  sub farfence_vector_bytes(%rip), %rsp
  and $-64, %rsp
  mov farfence_vector_parts(%rip), %eax
  xor %edx, %edx
  test %eax, %eax
  jnz 1f
  fxsave64 (%rsp)
  jmp 2f
1:
  .irp word, 0, 1, 2, 3, 4, 5, 6, 7
  mov %rdx, 512+8*\word(%rsp)
  .endr
  xsave64 (%rsp)
2:
  .endm

  .macro restore_vectors
  mov farfence_vector_parts(%rip), %eax
  xor %edx, %edx
  test %eax, %eax
  jnz 1f
  fxrstor64 (%rsp)
  jmp 2f
1:
  xrstor64 (%rsp)
2:
  .endm
)");

extern "C" {
[[gnu::used]] constinit uint32_t farfence_vector_parts = 0;  // As xsave names them. Zero without AVX.
[[gnu::used]] constinit size_t farfence_vector_bytes = 512;
}

// In: the call's registers, and the address of its `syscall` in %rcx. Like that instruction, it changes only
// %rax, %rcx and %r11, and spares the red zone.
asm(R"(
  .text
  .hidden farfence_detour
  .type farfence_detour, @function
farfence_detour:
  .cfi_startproc
  .cfi_undefined rip
  mov %rsp, %r11
  lea -128(%rsp), %rsp
  .irp register, r11, rcx, r9, r8, r10, rdx, rsi, rdi, rax, rbx
  push %\register
  .endr
  mov %rsp, %rbx
  .cfi_remember_state
  .cfi_def_cfa rbx, 208
  .cfi_offset rbx, -208
  .cfi_offset rip, -144
  save_vectors
  lea 8(%rbx), %rdi
  call farfence_handle_detour
  restore_vectors
  mov %rbx, %rsp
  .cfi_restore_state
  .irp register, rbx, rax, rdi, rsi, rdx, r10, r8, r9, rcx, rsp
  pop %\register
  .endr
  jmp *%rcx
  .cfi_endproc
  .size farfence_detour, . - farfence_detour
)");

// It changes no register or flag. Its caller has stepped over the red zone.
asm(R"(
  .text
  .hidden farfence_after_store
  .type farfence_after_store, @function
farfence_after_store:
  .cfi_startproc
  .cfi_undefined rip
  .irp register, rbx, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11
  push %\register
  .endr
  lahf
  seto %al
  push %rax
  mov %rsp, %rbx
  save_vectors
  call farfence_handle_store
  restore_vectors
  mov %rbx, %rsp
  pop %rax
  add $127, %al
  sahf
  .irp register, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax, rbx
  pop %\register
  .endr
  ret
  .cfi_endproc
  .size farfence_after_store, . - farfence_after_store
)");

extern "C" void farfence_detour();
extern "C" void farfence_after_store();

namespace farfence::client {
namespace {

constexpr size_t kSyscallBytes = 2;

// A jump or a call.
struct [[gnu::packed, gnu::may_alias]] Jump {
  uint8_t opcode = 0xe9;
  int32_t distance;
};

struct [[gnu::packed]] LongJump {
  uint16_t move_to_r11 = 0xbb49;
  void* target;
  std::array<uint8_t, 3> jump_to_r11{0x41, 0xff, 0xe3};
};

// What follows the displaced instructions in each kind of thunk.
struct [[gnu::packed]] AfterCallSite {
  uint16_t move_to_rcx = 0xb948;
  uint8_t* instruction;
  LongJump onward{.target = reinterpret_cast<void*>(&farfence_detour)};
};

struct [[gnu::packed]] AfterStore {
  std::array<uint8_t, 5> below_red_zone{0x48, 0x8d, 0x64, 0x24, 0x80};
  uint16_t call_through = 0x15ff;
  int32_t distance_to_callee = sizeof back_up + sizeof back;
  std::array<uint8_t, 8> back_up{0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0};
  Jump back;
  void (*callee)() = farfence_after_store;
};

constexpr size_t kThunkBytes = 64;
constexpr size_t kThunksBytes = 2 * Sites::kMost * kThunkBytes;
static_assert(Site::kMostBytes + std::max(sizeof(AfterCallSite), sizeof(AfterStore)) <= kThunkBytes);

constinit CallHandler installed_handler = nullptr;
constinit StoreHandler installed_store_handler = nullptr;
constinit Code detoured_code;
constinit Code libpthreads_code;
constinit Code loaders_code;

bool code_holds(Code code, uintptr_t address) {
  return address - reinterpret_cast<uintptr_t>(code.data()) < code.size();
}

// To ask the processor is slow in a virtual machine.
bool has_avx() {
  if (libc_has(&__x86_get_cpuid_feature_leaf)) return CPU_FEATURE_ACTIVE(AVX);
  unsigned features = 0;
  unsigned unused = 0;
  __cpuid(1, unused, unused, features, unused);
  return (features & bit_AVX) != 0 && (features & bit_OSXSAVE) != 0;
}

// By the level of x86-64 that its notes ask for.
bool is_built_for_avx512(const LoadedCode& libc) {
  using namespace std::string_view_literals;
  return !libc.notes_with("\2\x80\0\xc0\4\0\0\0\xf"sv).empty();
}

// Those of AVX-512 take much of the program's stack, so they are saved only where libc may keep values there.
void choose_vectors_to_save(const LoadedCode& libc) {
  auto choice = std::tie(farfence_vector_parts, farfence_vector_bytes);
  if (has_avx()) choice = std::pair(0x07, 832);
  if (is_built_for_avx512(libc)) choice = std::pair(0xe7, 2688);
}

// Pages that a 32-bit jump from anywhere in `code` reaches.
long map_thunks_near(std::span<uint8_t> code) {
  constexpr intptr_t kStep = 1 << 20;
  constexpr intptr_t kReach = 2000 * kStep;
  const intptr_t origin = reinterpret_cast<intptr_t>(code.data()) / kStep * kStep;
  // Where the kernel puts them, they need no page table of their own.
  const long chosen = sys_mmap(0, kThunksBytes, kReadWrite, kAnonymous);
  if (chosen < 0 || std::abs(chosen - origin) < kReach) return chosen;
  sys(SYS_munmap, chosen, kThunksBytes);
  for (intptr_t distance = 4 * kStep; distance < kReach; distance += distance / kStep / 4 * kStep) {
    for (const intptr_t address : {origin - distance, origin + distance}) {
      const long page = sys_mmap(address, kThunksBytes, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE);
      if (page != -EEXIST) return page;
    }
  }
  return -ENOMEM;
}

using SiteLists = std::initializer_list<std::span<const Site>>;

long protect_sites(SiteLists lists, int protection) {
  uintptr_t first = UINTPTR_MAX;
  uintptr_t last = 0;
  for (const Site& site : std::views::join(lists)) {
    first = std::min(first, reinterpret_cast<uintptr_t>(site.displaced.data()));
    last = std::max(last, reinterpret_cast<uintptr_t>(site.displaced.data()));
  }
  return sys(SYS_mprotect, page_start(first), last + sizeof(Jump) - page_start(first), protection);
}

Jump jump_at(const void* place, const void* target) {
  const auto after = reinterpret_cast<intptr_t>(place) + static_cast<intptr_t>(sizeof(Jump));
  return {.distance = static_cast<int32_t>(reinterpret_cast<intptr_t>(target) - after)};
}

// Copies the site's instructions so that they name the same addresses, and returns their end.
uint8_t* repeat(const Site& site, uint8_t* thunk) {
  uint8_t* const end = std::ranges::copy(site.displaced, thunk).out;
  for (uint8_t* at = thunk; at < end;) {
    const Instruction instruction = decode(at).value_or(Instruction{.end = end});
    if (instruction.rip_offset != 0) {
      reinterpret_cast<Jump*>(at + instruction.rip_offset - 1)->distance +=
          static_cast<int32_t>(site.displaced.data() - thunk);
    }
    at = instruction.end;
  }
  return end;
}

void write_thunks(const Sites& calls, const Sites& stores, uint8_t* thunk) {
  for (const Site& site : calls.all()) {
    new (repeat(site, thunk)) AfterCallSite{.instruction = std::to_address(site.displaced.end())};
    thunk += kThunkBytes;
  }
  for (const Site& site : stores.all()) {
    auto* rest = new (repeat(site, thunk)) AfterStore{};
    rest->back = jump_at(&rest->back, std::to_address(site.displaced.end()));
    thunk += kThunkBytes;
  }
}

// `write` makes a thunk for each site, in order.
MaybeFailure divert(Code code, SiteLists sites, const auto& write) {
  const long pages = map_thunks_near(code);
  if (pages < 0) return kernel_failure("map a page near the C library", pages);
  auto* thunk = reinterpret_cast<uint8_t*>(pages);
  write(thunk);
  long result = sys(SYS_mprotect, pages, kThunksBytes, PROT_READ | PROT_EXEC);
  if (result == 0) result = protect_sites(sites, kReadWrite | PROT_EXEC);
  if (result < 0)
    return kernel_failure("change the C library's code (is MemoryDenyWriteExecute on?)", result);

  for (const Site& site : std::views::join(sites)) {
    *reinterpret_cast<Jump*>(site.displaced.data()) = jump_at(site.displaced.data(), thunk);
    thunk += kThunkBytes;
  }
  protect_sites(sites, PROT_READ | PROT_EXEC);
  return std::nullopt;
}

MaybeFailure divert(Code code, const Sites& calls, const Sites& stores) {
  return divert(code, {calls.all(), stores.all()},
                [&](uint8_t* thunks) { write_thunks(calls, stores, thunks); });
}

// Those of the functions that lie in this code.
MaybeFailure replace_in(Code code, std::span<const Replacement> replacements, bool& missed_any) {
  Sites entries;
  std::array<const Replacement*, Sites::kMost> by_entry{};
  for (const Replacement& replacement : replacements) {
    void* const function = find_in_libc(replacement.name);
    if (!code_holds(code, reinterpret_cast<uintptr_t>(function))) continue;
    replacement.set_original(function);
    by_entry[entries.all().size()] = &replacement;
    const Site entry = entry_of(function);
    missed_any |= entry.displaced.empty() || !entries.add(entry);
  }
  if (entries.all().empty()) return std::nullopt;
  return divert(code, {entries.all()}, [&](uint8_t* thunk) {
    for (size_t index = 0; index < entries.all().size(); ++index, thunk += kThunkBytes) {
      new (thunk) LongJump{.target = by_entry[index]->function};
      by_entry[index]->set_original(thunk + sizeof(LongJump));
      const Site& entry = entries.all()[index];
      uint8_t* const end = repeat(entry, thunk + sizeof(LongJump));
      new (end) Jump(jump_at(end, std::to_address(entry.displaced.end())));
    }
  });
}

}  // namespace

extern "C" [[gnu::used]] void farfence_handle_detour(SystemCall* call) {
  if (const std::optional<long> result = installed_handler(*call)) {
    call->number = *result;
    call->instruction += kSyscallBytes;
  }
}

extern "C" [[gnu::used]] void farfence_handle_store() { installed_store_handler(); }

uintptr_t caller_of(const SystemCall& call) {
  return call.instruction != 0 ? *reinterpret_cast<const uintptr_t*>(call.stack) : 0;
}

// A callback that ends in a jump to the function leaves the same return address, but was called indirectly.
bool is_called_by_name(const SystemCall& call, std::span<const uint8_t> object) {
  constexpr uint8_t kCall = 0xe8;
  constexpr std::array<uint8_t, 4> kEndbr{0xf3, 0x0f, 0x1e, 0xfa};
  constexpr uint8_t kBnd = 0xf2;
  constexpr std::array<uint8_t, 2> kJumpThroughSlot{0xff, 0x25};
  constexpr size_t kStubBytes = 16;
  const auto holds = [&](const uint8_t* at, size_t bytes) {
    return at >= object.data() && at + bytes <= object.data() + object.size();
  };
  const auto starts_function = [&](const uint8_t* at) {
    return call.instruction - reinterpret_cast<uintptr_t>(at) <= kEndbr.size() + sizeof(Jump);
  };
  // Of the instruction that ends here.
  const auto target_of = [](const uint8_t* end) {
    return end + (reinterpret_cast<const Jump*>(end) - 1)->distance;
  };

  if (call.instruction == 0) return false;
  const auto* after = reinterpret_cast<const uint8_t*>(caller_of(call));
  if (!holds(after - sizeof(Jump), sizeof(Jump)) || *(after - sizeof(Jump)) != kCall) return false;
  const uint8_t* target = target_of(after);
  if (starts_function(target)) return true;

  // Or else it is a stub in the procedure linkage table.
  if (!holds(target, kStubBytes)) return false;
  if (std::equal(kEndbr.begin(), kEndbr.end(), target)) target += kEndbr.size();
  if (*target == kBnd) ++target;
  if (!std::equal(kJumpThroughSlot.begin(), kJumpThroughSlot.end(), target)) return false;
  const uint8_t* slot = target_of(target + kJumpThroughSlot.size() + sizeof(int32_t));
  return holds(slot, sizeof target) && starts_function(*reinterpret_cast<const uint8_t* const*>(slot));
}

bool is_for_libc_itself(const SystemCall& call) { return is_called_by_name(call, detoured_code); }

bool is_in_libc(uintptr_t instruction) {
  return code_holds(detoured_code, instruction) || code_holds(libpthreads_code, instruction);
}

bool is_from_loader(const SystemCall& call) { return code_holds(loaders_code, call.instruction); }

MaybeFailure detour_libc(std::span<const int> numbers, CallHandler handler, StoreHandler after_pending,
                         std::string_view site_list) {
  const LoadedCode libc = LoadedCode::of_libc();
  const LoadedCode loader = LoadedCode::of_loader();
  LibcSites sites;
  if (!find_libc_sites(numbers, site_list, sites)) {
    return Failure{
        FARFENCE_ERROR_SYSTEM,
        Message({"this build of glibc ", libcs_own<decltype(gnu_get_libc_version)>("gnu_get_libc_version")(),
                 " is not supported: its memory system calls and robust mutexes cannot all be diverted"})};
  }

  if (std::ranges::any_of(sites.calls.all(), has_breakpoint) ||
      std::ranges::any_of(sites.libpthreads_calls.all(), has_breakpoint)) {
    return Failure{FARFENCE_ERROR_SYSTEM,
                   Message({"a breakpoint lies on one of the C library's memory or process calls, which must "
                            "first be diverted: set it once the program has reached main"})};
  }

  choose_vectors_to_save(libc);
  installed_handler = handler;
  installed_store_handler = after_pending;
  detoured_code = libc.code;
  loaders_code = loader.code;
  libpthreads_code = LoadedCode::of_libpthread().code;
  if (libpthreads_code.empty()) {
    if (auto failure = divert(libc.code, sites.calls, sites.stores)) return failure;
  } else {
    if (auto failure = divert(libc.code, sites.calls, {})) return failure;
    if (auto failure = divert(libpthreads_code, sites.libpthreads_calls, sites.stores)) return failure;
  }
  return divert(loader.code, sites.loaders_calls, {});
}

MaybeFailure replace_in_libc(std::span<const Replacement> replacements, bool& missed_any) {
  if (auto failure = replace_in(detoured_code, replacements, missed_any)) return failure;
  return libpthreads_code.empty() ? std::nullopt : replace_in(libpthreads_code, replacements, missed_any);
}

}  // namespace farfence::client
