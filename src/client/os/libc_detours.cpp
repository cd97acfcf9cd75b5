// libc makes a system call with `mov $number, %eax; syscall`. The five-byte `mov` becomes a jump to a thunk,
// which repeats it and enters farfence_detour. Only one whole instruction changes, in one store, so other
// threads may be running. The detour comes back to the `syscall` if the handler declines, or else after it.
//
// A thread ends in a loop that keeps the number in %edx. That `mov` is diverted likewise, and its handler
// either declines or never returns. Where a `lea` into %rsi comes between `mov` and `syscall`, it is the
// `lea`.
//
// A store to the pending robust mutex is diverted to a thunk that makes it and calls farfence_after_store.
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
  sub $256, %rsp
  and $-16, %rsp
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps %xmm\number, 16*\number(%rsp)
  .endr
  call farfence_handle_store
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps 16*\number(%rsp), %xmm\number
  .endr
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

constexpr uint8_t kJump = 0xe9;
constexpr uint8_t kMoveToEax = 0xb8;
constexpr uint8_t kMoveToEdx = 0xba;
constexpr uint8_t kMoveToEsi = 0xbe;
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

struct [[gnu::packed]] StoreThunk {
  std::array<uint8_t, 13> displaced{0, 0, 0,    0,    0,    0, 0,
                                    0, 0, 0x0f, 0x1f, 0x40, 0};  // After a short one, a `nop`.
  std::array<uint8_t, 5> below_red_zone{0x48, 0x8d, 0x64, 0x24, 0x80};
  uint16_t call_through = 0x15ff;
  int32_t distance_to_callee = sizeof back_up + sizeof back;
  std::array<uint8_t, 8> back_up{0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0};
  Instruction back;
  void (*callee)() = farfence_after_store;
};

struct Site {
  std::span<uint8_t> displaced;
  int32_t number = 0;
};

constexpr size_t kMaxSites = kPageBytes / std::max(sizeof(Thunk), sizeof(StoreThunk));  // Of each kind.
constexpr size_t kThunksBytes = 2 * kPageBytes;

constinit CallHandler installed_handler = nullptr;
constinit StoreHandler installed_store_handler = nullptr;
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

// Of libc's many futex calls, those that have just taken such a command: by `mov` to %esi, or by `xor` with
// the flag for a private word. Any that this misses is trapped.
bool inherits_priority(const Site& site) {
  for (const uint8_t* at = site.displaced.data() - kMaxPadding; at < site.displaced.data(); ++at) {
    const auto& move = *reinterpret_cast<const Instruction*>(at);
    if (move.opcode == kMoveToEsi && (move.operand == FUTEX_UNLOCK_PI || move.operand == FUTEX_TRYLOCK_PI))
      return true;
    const bool is_xor = at[0] == 0x80 && (at[1] & 0xf8) == 0xf0;
    if (is_xor && (at[2] == FUTEX_LOCK_PI_PRIVATE || at[2] == FUTEX_UNLOCK_PI_PRIVATE)) return true;
  }
  return false;
}

// For a `mov` of a register or a constant to %fs:kPendingMutexOffset, whose offset would be at this address.
std::optional<Site> site_of_store(uint8_t* offset) {
  constexpr uint8_t kFs = 0x64;
  constexpr uint8_t kAbsolute = 0x25;
  uint8_t* start = offset - 5;
  uint8_t* end = offset + sizeof kPendingMutexOffset;
  if (start[0] != kFs || (start[1] & ~4) != 0x48 || (start[3] & 0xc7) != 4 || start[4] != kAbsolute ||
      std::memcmp(offset, &kPendingMutexOffset, sizeof kPendingMutexOffset) != 0)
    return std::nullopt;
  if (start[2] == 0x89) return Site{{start, end}};
  if (start[2] == 0xc7) return Site{{start, end + sizeof(int32_t)}};
  return std::nullopt;
}

// Asks `site_at` about each place that has these two bytes. Returns none if they do not all fit.
template <typename SiteAt>
std::span<Site> find_sites(std::span<uint8_t> code, std::array<uint8_t, 2> pair, std::span<Site> room,
                           SiteAt site_at) {
  const auto matches = [](const uint8_t* at, uint8_t byte) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(at)),
                          _mm_set1_epi8(static_cast<char>(byte)));
  };
  constexpr size_t kMargin = 2 * kMaxPadding;
  size_t count = 0;
  for (uint8_t* at = &code[kMargin]; at < &code[code.size() - kMargin]; at += sizeof(__m128i)) {
    unsigned places = _mm_movemask_epi8(_mm_and_si128(matches(at, pair[0]), matches(at + 1, pair[1])));
    for (; places != 0; places &= places - 1) {
      const std::optional<Site> site = site_at(at + std::countr_zero(places));
      if (site && count == room.size()) return {};
      if (site) room[count++] = *site;
    }
  }
  return room.first(count);
}

// Pages that a 32-bit jump from anywhere in `code` reaches.
long map_thunks_near(std::span<uint8_t> code) {
  constexpr intptr_t kStep = 1 << 20;
  const intptr_t origin = reinterpret_cast<intptr_t>(code.data()) / kStep * kStep;
  for (intptr_t distance = 4 * kStep; distance < 2000 * kStep; distance += distance / kStep / 4 * kStep) {
    for (const intptr_t address : {origin - distance, origin + distance}) {
      const long page = sys_mmap(address, kThunksBytes, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE);
      if (page != -EEXIST) return page;
    }
  }
  return -ENOMEM;
}

// Each kind is in order.
long protect_sites(std::span<Site> calls, std::span<Site> stores, int protection) {
  const uint8_t* first = std::min(calls.front().displaced.data(), stores.front().displaced.data());
  const uint8_t* last = std::max(calls.back().displaced.data(), stores.back().displaced.data());
  const uintptr_t start = reinterpret_cast<uintptr_t>(first) / kPageBytes * kPageBytes;
  return sys(SYS_mprotect, start, reinterpret_cast<uintptr_t>(last) + sizeof(uint64_t) - start, protection);
}

Instruction jump_at(const void* place, const void* target) {
  const auto after = reinterpret_cast<intptr_t>(place) + static_cast<intptr_t>(sizeof(Instruction));
  return {kJump, static_cast<int32_t>(reinterpret_cast<intptr_t>(target) - after)};
}

void write_thunk(const Site& site, StoreThunk& thunk) {
  thunk = {.back = jump_at(&thunk.back, std::to_address(site.displaced.end()))};
  std::ranges::copy(site.displaced, thunk.displaced.begin());
}

void write_thunk(const Site& site, Thunk& thunk) {
  thunk = {.number = site.number, .instruction = std::to_address(site.displaced.end())};
  std::ranges::copy(site.displaced, thunk.displaced.begin());
  if (site.displaced.size() == kLeaBytes && site.displaced[2] == kRipToRsi) {
    ending_at(thunk.displaced.end()).operand +=
        static_cast<int32_t>(site.displaced.data() - thunk.displaced.data());
  }
}

void divert(uint8_t* displaced, const void* thunk) {
  const Instruction jump = jump_at(displaced, thunk);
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

MaybeFailure detour_libc(std::span<const int> numbers, CallHandler handler, StoreHandler after_pending) {
  const std::span<uint8_t> code = libc_code();
  std::array<std::array<Site, kMaxSites>, 2> room{};
  const std::span<Site> calls = find_sites(code, kSyscall, room[0], [&](uint8_t* instruction) {
    const std::optional<Site> site = site_for(instruction);
    if (site && site->number == SYS_futex) return inherits_priority(*site) ? site : std::nullopt;
    return site && std::ranges::count(numbers, site->number) != 0 ? site : std::nullopt;
  });
  const std::span<Site> stores =
      find_sites(code, {kPendingMutexOffset % 256, kPendingMutexOffset / 256}, room[1], site_of_store);
  const auto is_found = [&](int number) { return std::ranges::count(calls, number, &Site::number) != 0; };
  if (stores.empty() || !std::ranges::all_of(numbers, is_found)) {
    return Failure{
        FARFENCE_ERROR_SYSTEM,
        Message({"this build of glibc ", gnu_get_libc_version(),
                 " is not supported: its memory system calls and robust mutexes were not all found"})};
  }

  const long pages = map_thunks_near(code);
  if (pages < 0) return kernel_failure("map a page near the C library", pages);
  auto* thunks = reinterpret_cast<Thunk*>(pages);
  auto* store_thunks = reinterpret_cast<StoreThunk*>(thunks + calls.size());
  for (size_t i = 0; i < calls.size(); ++i) write_thunk(calls[i], thunks[i]);
  for (size_t i = 0; i < stores.size(); ++i) write_thunk(stores[i], store_thunks[i]);
  long result = sys(SYS_mprotect, pages, kThunksBytes, PROT_READ | PROT_EXEC);
  if (result == 0) result = protect_sites(calls, stores, kReadWrite | PROT_EXEC);
  if (result < 0)
    return kernel_failure("change the C library's code (is MemoryDenyWriteExecute on?)", result);

  installed_handler = handler;
  installed_store_handler = after_pending;
  detoured_code = code;
  installed_thunks = {thunks, calls.size()};
  for (size_t i = 0; i < calls.size(); ++i) divert(calls[i].displaced.data(), &thunks[i]);
  for (size_t i = 0; i < stores.size(); ++i) divert(stores[i].displaced.data(), &store_thunks[i]);
  protect_sites(calls, stores, PROT_READ | PROT_EXEC);
  return std::nullopt;
}

}  // namespace farfence::client
