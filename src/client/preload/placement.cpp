#include "client/preload/placement.h"

#include <link.h>

#include <bit>
#include <cstring>
#include <mutex>

#include "client/memory/spare_mappings.h"
#include "client/os/libc_names.h"
#include "client/preload/heaps.h"
#include "client/preload/served_calls.h"
#include "client/traps/go_runtime.h"

namespace farfence::client {
namespace {

constexpr uintptr_t kBelowZgc = uintptr_t{1} << 40;
constexpr size_t kVastBytes = size_t{240} << 30;  // More would leave no room for the rest of the program.
constexpr PageRange kVastPlace{kArenaPages / 4, kArenaPages / 4 * 3};
// As much as a process may write by default. Kuzu also maps most of the machine's size beside it.
constexpr PageRange kVastOpenPlace{kArenaPages / 2, kArenaPages / 2};

// A compiler such as LuaJIT's must reach its own code with 32-bit jumps, and asks until it gets such a place.
bool is_for_code_nearby(uintptr_t hint, size_t bytes) {
  constexpr size_t kMostBytes = 16 << 20;
  constexpr uintptr_t kReach = uintptr_t{1} << 31;
  const auto is_near = [&](uintptr_t code) { return hint - code + kReach < 2 * kReach; };
  return hint != 0 && bytes <= kMostBytes &&
         (is_near(auxiliary_value(AT_PHDR)) || is_near(reinterpret_cast<uintptr_t>(&divide_arena)));
}

bool has_jvm() {
  const auto is_jvm = [](dl_phdr_info* object, size_t, void*) {
    return std::strstr(object->dlpi_name, "/libjvm.so") != nullptr ? 1 : 0;
  };
  return for_each_object(is_jvm, nullptr) != 0;
}

// Newer JVMs demand the low addresses that older ones hinted at. Both do without them if they must. ZGC's are
// higher, and it cannot.
bool is_for_low_java_heap(uintptr_t address, int protection, int flags) {
  return flags == (kAnonymous | MAP_FIXED_NOREPLACE) && protection == PROT_NONE && address < kBelowZgc &&
         has_jvm();
}

// ZGC marks its references with single high bits, so the first address that it asks for is a power of two. No
// other collector's is, up there. Says so, once.
bool is_for_zgc(uintptr_t address, int protection) {
  static constinit std::atomic<bool> has_zgc = false;
  if (protection != PROT_NONE || address <= kBelowZgc || address >= kWindowAddress) return false;
  if (std::has_single_bit(address) && has_jvm() && !has_zgc.exchange(true))
    complain({"ZGC keeps its heap in shared memory, which cannot be far. Use G1, which is Java's default"});
  return has_zgc;
}

// InnoDB, .NET, GHC and Kuzu map more than fits, and use it from the bottom. So it begins in the arena.
std::optional<long> reserve_past_arena(Attachment& attachment, size_t bytes, int protection) {
  const std::lock_guard lock(attachment.host.mutex);
  Arena& arena = attachment.arena;
  const PageRange place = protection == PROT_NONE ? kVastPlace : kVastOpenPlace;
  if (!arena.regions().all_free(place)) return std::nullopt;
  const size_t rest_bytes = bytes - bytes_of(place.count);
  const long rest =
      sys_mmap(arena.address_of(kArenaPages), rest_bytes, protection, kAnonymous | MAP_FIXED_NOREPLACE);
  if (rest < 0) return -ENOMEM;
  if (arena.map(place, protection) == FARFENCE_OK) return arena.address_of(place.first);
  sys(SYS_munmap, rest, rest_bytes);
  return -ENOMEM;
}

// Returns nothing if the usual rule holds.
std::optional<long> place_specially(Attachment& attachment, const SystemCall& call,
                                    const EarlyMemory& early) {
  const Arguments& arguments = call.arguments;
  const uintptr_t address = arguments[0];
  const size_t bytes = arguments[1];
  const auto protection = static_cast<int>(arguments[2]);
  const auto flags = static_cast<int>(arguments[3]);
  if (is_for_low_java_heap(address, protection, flags)) return -EEXIST;
  const bool is_zgcs =
      is_for_zgc(address, protection);  // Older JVMs only hint at the addresses that it needs.
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0 ||
      !attachment.calls.would_place_far(protection, flags))
    return std::nullopt;
  if ((is_for_code_nearby(address, bytes) && !early.is_continued_by(call)) || is_zgcs)
    return SpareMappings::call_beside(attachment.host.mutex, SYS_mmap, arguments);
  if (bytes > kVastBytes && (protection == PROT_NONE || (protection == kReadWrite &&
                                                         attachment.host.evictor.channel().commits_on_touch)))
    return reserve_past_arena(attachment, bytes, protection);
  return std::nullopt;
}

// The program computes the same, but its user would think that its heap was far. Smaller pieces are the usual
// ones for compiled code.
void notice_if_local(const Arena& arena, uintptr_t address, size_t bytes, int protection, int flags) {
  constexpr size_t kLeastPieceBytes = 1 << 20;
  constexpr size_t kNoticedBytes = 256 << 20;
  static constinit std::atomic<size_t> local_bytes = 0;
  const bool is_code = is_for_code(protection);
  const int kind = flags & (MAP_TYPE | MAP_ANONYMOUS | MAP_STACK | MAP_GROWSDOWN);
  if (kind != (MAP_PRIVATE | MAP_ANONYMOUS) || bytes < kLeastPieceBytes) return;
  if (!is_code && arena.holds(address)) return;
  const size_t before = local_bytes.fetch_add(bytes);
  if (before >= kNoticedBytes || before + bytes < kNoticedBytes) return;
  const char* cause = is_code                      ? "is writable and executable"
                      : (flags & MAP_HUGETLB) != 0 ? "has huge pages"
                                                   : "must be at certain addresses";
  complain({program_name(), " maps much memory that ", cause, ", and so stays local"});
}

}  // namespace

void divide_arena(Attachment& attachment) {
  const std::lock_guard lock(attachment.host.mutex);
  attachment.arena.map({ProgramBreak::kFirstPage - 1, 1}, PROT_NONE);
}

std::optional<long> place_mapping(Attachment& attachment, SystemCall& call, const EarlyMemory& early) {
  std::optional<long> result = place_specially(attachment, call, early);
  if (!result) result = handle_system_call(attachment, call);
  const auto [address, bytes, protection, flags, fd, offset] = call.arguments;
  if (result >= 0)
    notice_if_local(attachment.arena, *result, bytes, static_cast<int>(protection), static_cast<int>(flags));
  return result;
}

void notice_go_without_cgo(const SystemCall& call) {
  const auto* action = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  if (call.instruction == 0 && is_readable(action) && is_undiverted_go(action->handler))
    complain({program_name(), " is a Go program without cgo, and so its heap stays local"});
}

}  // namespace farfence::client
