#include "client/preload/placement.h"

#include <link.h>
#include <sys/auxv.h>

#include <cstring>
#include <mutex>

namespace farfence::client {
namespace {

constexpr Page kDivider = (kArenaPages / 4) - 1;
constexpr PageRange kAboveDivider{kDivider + 1, kArenaPages - kDivider - 1};
constexpr size_t kBytesAboveDivider = size_t{kAboveDivider.count} * kPageBytes;

// A compiler such as LuaJIT's must reach its own code with 32-bit jumps, and asks until it gets such a place.
bool is_for_code_nearby(uintptr_t hint, size_t bytes) {
  constexpr size_t kMostBytes = 16 << 20;
  constexpr uintptr_t kReach = uintptr_t{1} << 31;
  const auto is_near = [&](uintptr_t code) { return hint - code + kReach < 2 * kReach; };
  return hint != 0 && bytes <= kMostBytes &&
         (is_near(getauxval(AT_PHDR)) || is_near(reinterpret_cast<uintptr_t>(&divide_arena)));
}

// Newer JVMs demand the low addresses that older ones hinted at. Both do without them if they must. ZGC's are
// higher, and it cannot.
bool is_for_low_java_heap(uintptr_t address, int protection, int flags) {
  constexpr uintptr_t kBelowZgc = uintptr_t{1} << 40;
  const auto is_jvm = [](dl_phdr_info* object, size_t, void*) {
    return std::strstr(object->dlpi_name, "/libjvm.so") != nullptr ? 1 : 0;
  };
  return flags == (kAnonymous | MAP_FIXED_NOREPLACE) && protection == PROT_NONE && address < kBelowZgc &&
         dl_iterate_phdr(is_jvm, nullptr) != 0;
}

// InnoDB, .NET and GHC reserve more than fits, and use it from the bottom. So it begins in the arena.
std::optional<long> reserve_past_arena(Attachment& attachment, size_t bytes) {
  const std::lock_guard lock(attachment.host.mutex);
  Arena& arena = attachment.arena;
  if (!arena.regions().all_free(kAboveDivider)) return std::nullopt;
  const size_t rest_bytes = bytes - kBytesAboveDivider;
  const long rest =
      sys_mmap(arena.address_of(kArenaPages), rest_bytes, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE);
  if (rest < 0) return -ENOMEM;
  if (arena.map(kAboveDivider, PROT_NONE) == FARFENCE_OK) return arena.address_of(kAboveDivider.first);
  sys(SYS_munmap, rest, rest_bytes);
  return -ENOMEM;
}

}  // namespace

void divide_arena(Attachment& attachment) {
  const std::lock_guard lock(attachment.host.mutex);
  attachment.arena.map({kDivider, 1}, PROT_NONE);
}

std::optional<long> place_specially(Attachment& attachment, const Arguments& arguments) {
  const uintptr_t address = arguments[0];
  const size_t bytes = arguments[1];
  const auto protection = static_cast<int>(arguments[2]);
  const auto flags = static_cast<int>(arguments[3]);
  if (is_for_low_java_heap(address, protection, flags)) return -EEXIST;
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0 ||
      !attachment.calls.would_place_far(protection, flags))
    return std::nullopt;
  if (is_for_code_nearby(address, bytes))
    return sys_mmap(address, bytes, protection, flags, -1, arguments[5]);
  if (protection == PROT_NONE && bytes > kBytesAboveDivider) return reserve_past_arena(attachment, bytes);
  return std::nullopt;
}

}  // namespace farfence::client
