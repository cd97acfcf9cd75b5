// libc makes a system call with `mov $number, %eax; syscall`. The five-byte `mov` becomes a jump to a thunk,
// which repeats it and enters farfence_detour. Only one whole instruction changes, in one store, so other
// threads may be running. The detour comes back to the `syscall` if the handler declines, or else after it.
//
// A thread ends in a loop that keeps the number in %edx. That `mov` is diverted likewise, and its handler
// either declines or never returns. Where a `lea` into %rsi comes between `mov` and `syscall`, it is the
// `lea`.
#include "client/os/libc_detours.h"

#include <gnu/libc-version.h>
#include <link.h>

#include <algorithm>
#include <cstring>

#include "base/geometry.h"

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
  sub $512, %rsp
  and $-16, %rsp
  fxsave64 (%rsp)
  lea 8(%rbx), %rdi
  call farfence_handle_detour
  fxrstor64 (%rsp)
  mov %rbx, %rsp
  .cfi_restore_state
  .irp register, rbx, rax, rdi, rsi, rdx, r10, r8, r9, rcx, rsp
  pop %\register
  .endr
  jmp *%rcx
  .cfi_endproc
  .size farfence_detour, . - farfence_detour
)");

extern "C" void farfence_detour();

namespace farfence::client {
namespace {

constexpr uint8_t kMoveToEax = 0xb8;
constexpr uint8_t kMoveToEdx = 0xba;
constexpr size_t kLeaBytes = 7;
constexpr uint8_t kRipToRsi = 0x35;  // As the third byte of a `lea`.
constexpr uint8_t kRbxToRsi = 0xb3;
constexpr std::array<uint8_t, 2> kSyscall{0x0f, 0x05};
constexpr size_t kMaxPadding = 16;  // Before a loop.

// A `mov` of a constant, or a jump.
struct [[gnu::packed, gnu::may_alias]] Instruction {
  uint8_t opcode;
  int32_t operand;
};

struct [[gnu::packed]] Thunk {
  std::array<uint8_t, kLeaBytes> displaced{0, 0, 0, 0, 0, 0x66, 0x90};  // After a `mov`, a `nop`.
  uint8_t move_to_eax = kMoveToEax;
  int32_t number;
  uint16_t move_to_rcx = 0xb948;
  uint8_t* instruction;
  uint16_t move_to_r11 = 0xbb49;
  void (*detour)() = farfence_detour;
  std::array<uint8_t, 3> jump_to_r11{0x41, 0xff, 0xe3};
};

struct Site {
  std::span<uint8_t> displaced;
  int32_t number = 0;
};

constexpr size_t kMaxSites = kPageBytes / sizeof(Thunk);

constinit CallHandler installed_handler = nullptr;
constinit std::span<uint8_t> detoured_code;
constinit std::span<const Thunk> installed_thunks;

std::span<uint8_t> libc_code() {
  std::span<uint8_t> code;
  const auto look_in_library = [](dl_phdr_info* library, size_t, void* found) {
    const auto landmark = reinterpret_cast<uintptr_t>(&gnu_get_libc_version);
    for (const ElfW(Phdr) & segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
      const uintptr_t start = library->dlpi_addr + segment.p_vaddr;
      if (segment.p_type != PT_LOAD || landmark - start >= segment.p_memsz) continue;
      *static_cast<std::span<uint8_t>*>(found) = {reinterpret_cast<uint8_t*>(start), segment.p_memsz};
      return 1;
    }
    return 0;
  };
  dl_iterate_phdr(look_in_library, &code);
  return code;
}

Instruction& ending_at(uint8_t* end) { return *(reinterpret_cast<Instruction*>(end) - 1); }

Site site_of_move(uint8_t* end) { return {{end - sizeof(Instruction), end}, ending_at(end).operand}; }

// For the `syscall` at this address, if its number is in one of the known places.
std::optional<Site> site_for(uint8_t* instruction) {
  if (ending_at(instruction).opcode == kMoveToEax) return site_of_move(instruction);

  uint8_t* lea = instruction - kLeaBytes;
  if (lea[0] == 0x48 && lea[1] == 0x8d && (lea[2] == kRipToRsi || lea[2] == kRbxToRsi) &&
      ending_at(lea).opcode == kMoveToEax) {
    return Site{{lea, instruction}, ending_at(lea).operand};
  }

  constexpr std::array<uint8_t, 4> kLoopStart{0x31, 0xff, 0x89, 0xd0};  // xor %edi, %edi; mov %edx, %eax
  uint8_t* loop = instruction - kLoopStart.size();
  if (std::memcmp(loop, kLoopStart.data(), kLoopStart.size()) != 0) return std::nullopt;
  for (uint8_t* end = loop; end > loop - kMaxPadding; --end) {
    if (ending_at(end).opcode == kMoveToEdx && ending_at(end).operand == SYS_exit) return site_of_move(end);
  }
  return std::nullopt;
}

std::span<Site> find_sites(std::span<uint8_t> code, std::span<const int> numbers, std::span<Site> room) {
  const uint8_t* end = code.data() + code.size() - 1;
  size_t count = 0;
  for (uint8_t* at = code.data() + (2 * kMaxPadding); count < room.size(); ++at) {
    at = static_cast<uint8_t*>(std::memchr(at, kSyscall[1], end - at));  // The rarer byte.
    if (at == nullptr) break;
    const std::optional<Site> site = at[-1] == kSyscall[0] ? site_for(at - 1) : std::nullopt;
    if (site && std::ranges::count(numbers, site->number) != 0) room[count++] = *site;
  }
  return room.first(count);
}

// A page that a 32-bit jump from anywhere in `code` reaches.
long map_page_near(std::span<uint8_t> code) {
  constexpr intptr_t kStep = 1 << 20;
  const intptr_t origin = reinterpret_cast<intptr_t>(code.data()) / kStep * kStep;
  for (intptr_t distance = 4 * kStep; distance < 2000 * kStep; distance += distance / kStep / 4 * kStep) {
    for (const intptr_t address : {origin - distance, origin + distance}) {
      const long page = sys_mmap(address, kPageBytes, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE);
      if (page != -EEXIST) return page;
    }
  }
  return -ENOMEM;
}

long protect_sites(std::span<Site> sites, int protection) {
  const uintptr_t start =
      reinterpret_cast<uintptr_t>(sites.front().displaced.data()) / kPageBytes * kPageBytes;
  const uintptr_t end = reinterpret_cast<uintptr_t>(sites.back().displaced.data()) + sizeof(uint64_t);
  return sys(SYS_mprotect, start, end - start, protection);
}

void write_thunk(const Site& site, Thunk& thunk) {
  thunk = {.number = site.number, .instruction = std::to_address(site.displaced.end())};
  std::ranges::copy(site.displaced, thunk.displaced.begin());
  if (site.displaced.size() == kLeaBytes && site.displaced[2] == kRipToRsi) {
    ending_at(thunk.displaced.end()).operand +=
        static_cast<int32_t>(site.displaced.data() - thunk.displaced.data());
  }
}

void divert(uint8_t* displaced, const Thunk* thunk) {
  constexpr uint8_t kJump = 0xe9;
  const auto after_jump = reinterpret_cast<intptr_t>(displaced + sizeof(Instruction));
  const Instruction jump{kJump, static_cast<int32_t>(reinterpret_cast<intptr_t>(thunk) - after_jump)};
  uint64_t bytes = 0;
  std::memcpy(&bytes, displaced, sizeof bytes);
  std::memcpy(&bytes, &jump, sizeof jump);
  asm volatile("movq %1, (%0)" : : "r"(displaced), "r"(bytes) : "memory");
}

}  // namespace

extern "C" [[gnu::used]] void farfence_handle_detour(SystemCall* call) {
  if (const std::optional<long> result = installed_handler(*call)) {
    call->number = *result;
    call->instruction += kSyscall.size();
  }
}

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
    return call.instruction - reinterpret_cast<uintptr_t>(at) <= kEndbr.size() + sizeof(Instruction);
  };
  // Of the instruction that ends here.
  const auto target_of = [](const uint8_t* end) {
    return end + (reinterpret_cast<const Instruction*>(end) - 1)->operand;
  };

  if (call.instruction == 0) return false;
  const auto* after = reinterpret_cast<const uint8_t*>(caller_of(call));
  if (!holds(after - sizeof(Instruction), sizeof(Instruction)) || *(after - sizeof(Instruction)) != kCall)
    return false;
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
  return instruction - reinterpret_cast<uintptr_t>(detoured_code.data()) < detoured_code.size();
}

// libc's loop has yet to clear the argument.
int exit_status_of(const SystemCall& call) {
  const auto* next = reinterpret_cast<const uint8_t*>(call.instruction);
  return next == nullptr || *next == kSyscall[0] ? static_cast<int>(call.arguments[0]) : 0;
}

uintptr_t address_after_call(int number) {
  const auto thunk =
      std::ranges::find_if(installed_thunks, [&](const Thunk& one) { return one.number == number; });
  return reinterpret_cast<uintptr_t>(thunk->instruction) + kSyscall.size();
}

MaybeFailure detour_libc(std::span<const int> numbers, CallHandler handler) {
  const std::span<uint8_t> code = libc_code();
  std::array<Site, kMaxSites> room{};
  const std::span<Site> sites = find_sites(code, numbers, room);
  for (const int number : numbers) {
    if (std::ranges::none_of(sites, [&](const Site& site) { return site.number == number; })) {
      return Failure{FARFENCE_ERROR_SYSTEM,
                     Message({"this build of glibc ", gnu_get_libc_version(),
                              " is not supported: its memory system calls were not all found"})};
    }
  }

  const long page = map_page_near(code);
  if (page < 0) return kernel_failure("map a page near the C library", page);
  auto* thunks = reinterpret_cast<Thunk*>(page);
  for (size_t i = 0; i < sites.size(); ++i) write_thunk(sites[i], thunks[i]);
  long result = sys(SYS_mprotect, page, kPageBytes, PROT_READ | PROT_EXEC);
  if (result == 0) result = protect_sites(sites, kReadWrite | PROT_EXEC);
  if (result < 0)
    return kernel_failure("change the C library's code (is MemoryDenyWriteExecute on?)", result);

  installed_handler = handler;
  detoured_code = code;
  installed_thunks = {thunks, sites.size()};
  for (size_t i = 0; i < sites.size(); ++i) divert(sites[i].displaced.data(), &thunks[i]);
  protect_sites(sites, PROT_READ | PROT_EXEC);
  return std::nullopt;
}

}  // namespace farfence::client
