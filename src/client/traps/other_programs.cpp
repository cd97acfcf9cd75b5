#include "client/traps/other_programs.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/resource.h>

#include "base/geometry.h"
#include "client/os/task_stat.h"

namespace farfence::client {
namespace {

// Linux puts a program's first stack at random in the top 16 GiB. It leaves room for that stack's limit, and
// then begins the other mappings at random in the next 1 TiB, or 16 TiB on some machines.
constexpr uintptr_t kEnd = uintptr_t{1} << 47;
constexpr uintptr_t kStacksBytes = uintptr_t{17} << 30;
constexpr uintptr_t kMostRoomBytes = kEnd / 6 * 5;
constexpr uintptr_t kLibrariesBytes = uintptr_t{16} << 40;
constexpr uintptr_t kGrainBytes = 16 << 20;

rlim_t limit_of(int resource) {
  rlimit limit{};
  sys(SYS_getrlimit, resource, &limit);
  return limit.rlim_cur;
}

uintptr_t own_stack_top() { return getauxval(AT_EXECFN) + PATH_MAX; }

bool are_addresses_random() { return own_stack_top() < kEnd - (4 * kPageBytes); }

enum class Direction : uint8_t { up, down };

// Reserves from `edge` on, and stops `spared` bytes short of the first mapping.
Addresses reserve(uintptr_t edge, Direction direction, uintptr_t most, uintptr_t spared) {
  const auto start_of = [&](uintptr_t distance, uintptr_t bytes) {
    return direction == Direction::up ? edge + distance : edge - distance - bytes;
  };
  uintptr_t bytes = 0;
  for (uintptr_t step = kLibrariesBytes; step >= kGrainBytes; step /= 2) {
    if (bytes + step <= most &&
        sys_mmap(start_of(bytes, step), step, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE) > 0)
      bytes += step;
  }
  spared = std::min(spared, bytes);
  bytes -= spared;
  sys(SYS_munmap, start_of(bytes, spared), spared);
  if (bytes == 0) return {};
  const uintptr_t first = start_of(0, bytes);
  sys(SYS_madvise, first, bytes, MADV_DONTDUMP);
  return {first, first + bytes - 1};
}

}  // namespace

Addresses place_of_own_heap() {
  if (!are_addresses_random()) return {};
  const long file = sys(SYS_open, "/proc/thread-self/stat", O_RDONLY | O_CLOEXEC);
  const uintptr_t first = TaskStat(file).number(TaskStat::first_break);
  sys(SYS_close, file);
  return {first, first + UINT32_MAX};
}

std::array<Addresses, 2> places_of_other_stacks() {
  // All our other memory is below the dynamic linker's end.
  const uintptr_t lowest = std::max(kEnd - kStacksBytes, getauxval(AT_BASE) + kGrainBytes);
  constexpr rlim_t kMostOwnBytes = 256 << 20;  // Or a stack without a limit would cover half the others.
  const uintptr_t own_top = own_stack_top();
  const uintptr_t own_bottom = own_top - std::min(limit_of(RLIMIT_STACK), kMostOwnBytes) - PATH_MAX;
  return {{{lowest, own_bottom}, {std::max(lowest, own_top), kEnd - 1}}};
}

std::array<Addresses, 2> reserve_places_of_other_libraries() {
  if (!are_addresses_random() || limit_of(RLIMIT_AS) != RLIM_INFINITY) return {};
  const uintptr_t room = std::min<uintptr_t>(limit_of(RLIMIT_STACK), kMostRoomBytes - kStacksBytes);
  const uintptr_t ceiling = (kEnd - kStacksBytes - room) / kGrainBytes * kGrainBytes;
  uint16_t random = 0;  // Our later mappings will lie under the floor.
  sys(SYS_getrandom, &random, sizeof random, 0);
  const uintptr_t floor = ceiling - kLibrariesBytes - (random * kGrainBytes);
  // Compilers expect their next mappings within a jump of the last, or ask for a place near their own code.
  constexpr uintptr_t kSparedBelow = 1 << 30;
  constexpr uintptr_t kSparedAbove = 256 << 20;
  const Addresses below = reserve(floor, Direction::up, ceiling - floor, kSparedBelow);
  const uintptr_t rest = ceiling - std::max(floor, below.last + 1);
  return {below, reserve(ceiling, Direction::down, rest, kSparedAbove)};
}

}  // namespace farfence::client
