#include "client/preload/early_memory.h"

#include <linux/mempolicy.h>

#include <cstring>
#include <mutex>
#include <utility>

#include "client/evictor/held_pages.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/preload/heaps.h"

namespace farfence::client {
namespace {

// A shell has 1 MiB, and a Python script that starts programs 5 to 8. Each child of fork may copy all of it.
// So this is what the daemon keeps free in a cgroup for a paged process, with malloc's untouched pad.
constexpr size_t kMostBytes = 9 << 20;
// It asks for 17 MiB to read a pipe, however little comes, and forks no workers.
constexpr size_t kMostBytesOfSort = 20 << 20;

size_t most_bytes() { return program_name() == "sort" ? kMostBytesOfSort : kMostBytes; }

size_t in_whole_pages(size_t bytes) { return bytes_of(pages_for(bytes)); }

bool maps_what_could_be_far(const SystemCall& call) {
  return call.number == SYS_mmap &&
         can_be_far(static_cast<int>(call.arguments[2]), static_cast<int>(call.arguments[3]));
}

// It is for the evictor to run, since the program's own filter may forbid these calls.
struct HolderTest {
  void operator()() {
    held = may_be_held(address, bytes,
                       [&] { return are_readable({reinterpret_cast<const uint8_t*>(address), bytes}); });
    raw_system_call(SYS_mbind, {address, bytes, MPOL_DEFAULT});  // In place of the test's policy.
  }

  uintptr_t address;
  size_t bytes;
  bool held = true;
};

// A copy would miss what the kernel writes to such a page later. Most are held only for a moment.
bool stays_held(Evictor& evictor, uintptr_t address, size_t bytes) {
  constexpr int kTries = 20;
  constexpr timespec kPause{.tv_sec = 0, .tv_nsec = 1'000'000};
  for (int tries = 0; tries < kTries; ++tries) {
    if (!evictor.have_done(HolderTest{address, bytes}).held) return false;
    sys(SYS_nanosleep, &kPause, nullptr);
  }
  return true;
}

// The kernel first takes the pages to an address that nobody knows, so no write can come after the copy.
long grow_into_far_memory(Attachment& attachment, uintptr_t address, size_t bytes, size_t new_bytes) {
  MemoryCalls& calls = attachment.calls;
  const auto move = [&](uintptr_t from, long to) {
    return to < 0 ? to : calls.mremap(from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to);
  };
  if (stays_held(attachment.host.evictor, address, bytes)) return -EBUSY;
  const long grown = calls.mmap(0, new_bytes, kReadWrite, kAnonymous, -1, 0);
  if (grown < 0) return grown;
  const long aside = calls.mmap(0, bytes, PROT_NONE, kAnonymous, -1, 0);
  const long taken = move(address, aside);
  if (taken < 0) {
    calls.munmap(grown, new_bytes);
  } else if (!stays_held(attachment.host.evictor, aside, bytes)) {
    std::memcpy(reinterpret_cast<void*>(grown), reinterpret_cast<void*>(aside), bytes);
  } else if (const long result = move(aside, grown); result < 0) {  // Another thread has just begun a read.
    stop_program({"cannot finish moving a mapping: ", cause_of(result)});
  }
  if (aside >= 0) calls.munmap(aside, bytes);
  return taken < 0 ? taken : grown;
}

}  // namespace

uintptr_t EarlyMemory::bottom_of_break() const { return arena_address_ + bytes_of(ProgramBreak::kFirstPage); }

bool EarlyMemory::holds(uintptr_t address) const {
  return address - bottom_of_break() < break_bytes_ ||
         std::ranges::any_of(
             plain_, [&](const PlainMapping& mapping) { return address - mapping.address < mapping.bytes; });
}

bool EarlyMemory::would_be_outgrown_by(const SystemCall& call) const {
  const size_t most = most_bytes();
  const size_t left = most - std::min(most, break_bytes_ + mapped_bytes_);
  if (call.number == SYS_brk) return call.arguments[0] > bottom_of_break() + break_bytes_ + left;
  return maps_what_could_be_far(call) && (call.arguments[1] > left || unused_entry() == plain_.size());
}

bool EarlyMemory::is_concerned_with(const SystemCall& call) const {
  return call.number == SYS_brk || maps_what_could_be_far(call) || is_changed_by(call);
}

bool EarlyMemory::is_continued_by(const SystemCall& call) const {
  const auto [hint, bytes, protection, flags, fd, offset] = call.arguments;
  return hint <= highest_ && hint + bytes >= lowest_;
}

std::optional<long> EarlyMemory::serve(const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  if (call.number == SYS_brk) return move_break(address);
  if (call.number == SYS_munmap && is_plain(address, bytes)) mapped_bytes_ -= in_whole_pages(bytes);
  note_change(call);
  return maps_what_could_be_far(call) ? std::optional(map(call.arguments)) : std::nullopt;
}

long EarlyMemory::move_break(uintptr_t address) {
  const uintptr_t bottom = bottom_of_break();
  if (address >= bottom && address <= arena_address_ + kArenaBytes) {
    const uintptr_t end = bottom + in_whole_pages(break_bytes_);
    const uintptr_t new_end = in_whole_pages(address);
    if (new_end < end) sys(SYS_munmap, new_end, end - new_end);
    if (new_end <= end || sys_mmap(end, new_end - end, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE) >= 0)
      break_bytes_ = address - bottom;
  }
  return static_cast<long>(bottom + break_bytes_);
}

long EarlyMemory::map(const Arguments& arguments) {
  const long address = own_system_call(SYS_mmap, arguments);
  if (address < 0) return address;
  mapped_bytes_ += in_whole_pages(arguments[1]);
  if (std::cmp_not_equal(address, arguments[0])) {
    lowest_ = std::min<uintptr_t>(lowest_, address);
    highest_ = std::max(highest_, address + in_whole_pages(arguments[1]));
  }
  if (arguments[2] == kReadWrite && (arguments[3] & MAP_LOCKED) == 0)
    remember({static_cast<uintptr_t>(address), arguments[1]});
  return address;
}

std::optional<long> EarlyMemory::follow(Attachment& attachment, const SystemCall& call) {
  if (mapped_bytes_ == 0 || !is_changed_by(call)) return std::nullopt;
  const auto lock = attachment.host.mutex.lock_or_borrow([&] { return call.number != SYS_mremap; });
  const auto [address, bytes, new_bytes, flags, fifth, sixth] = call.arguments;
  if (call.number != SYS_mremap || static_cast<int>(flags) != MREMAP_MAYMOVE || !is_plain(address, bytes) ||
      new_bytes <= in_whole_pages(bytes)) {
    note_change(call);
    return std::nullopt;
  }
  if (attachment.is_own_process()) attachment.host.mutex.stay_killable();
  const long grown = grow_into_far_memory(attachment, address, in_whole_pages(bytes), new_bytes);
  if (grown >= 0) forget({address, bytes});
  return grown;
}

bool EarlyMemory::is_plain(uintptr_t address, size_t bytes) const {
  return bytes != 0 && address % kPageBytes == 0 &&
         std::ranges::any_of(plain_, [&](const PlainMapping& mapping) {
           return bytes <= mapping.bytes && address - mapping.address <= mapping.bytes - bytes;
         });
}

size_t EarlyMemory::unused_entry() const {
  return std::ranges::find_if(plain_, [](const PlainMapping& mapping) { return mapping.bytes == 0; }) -
         plain_.begin();
}

std::array<EarlyMemory::Range, 2> EarlyMemory::changed_by(const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  const Range named{address, bytes};
  switch (call.number) {
    case SYS_mmap:
      return {(fourth & MAP_FIXED) != 0 ? named : Range{}};
    case SYS_madvise:
      return {third != MADV_DONTNEED && third != MADV_FREE && third != MADV_HUGEPAGE ? named : Range{}};
    case SYS_mremap:
      if ((fourth & MREMAP_FIXED) != 0) return {named, {fifth, third}};
      if (third > in_whole_pages(bytes)) return {(fourth & MREMAP_MAYMOVE) != 0 ? named : Range{}};
      return {Range{address + in_whole_pages(third), in_whole_pages(bytes) - in_whole_pages(third)}};
    case SYS_munmap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_mlock:
    case SYS_mlock2:
      return {named};
    default:
      return {};
  }
}

bool EarlyMemory::is_changed_by(const SystemCall& call) const {
  return std::ranges::any_of(changed_by(call), [&](Range range) {
    return range.bytes != 0 &&
           std::ranges::any_of(plain_, [&](const PlainMapping& mapping) { return mapping.overlaps(range); });
  });
}

void EarlyMemory::note_change(const SystemCall& call) {
  for (const Range range : changed_by(call)) {
    if (range.bytes != 0) forget(range);
  }
}

// What lies on either side is still plain.
void EarlyMemory::forget(Range range) {
  const uintptr_t first = page_start(range.address);
  const uintptr_t after = in_whole_pages(range.address + range.bytes);
  for (PlainMapping& mapping : plain_) {
    if (!mapping.overlaps(range)) continue;
    const uintptr_t end = mapping.address + mapping.bytes;
    mapping.bytes = first - std::min<uintptr_t>(first, mapping.address);
    if (after > first && after < end) remember({after, end - after});
  }
}

void EarlyMemory::remember(Range range) {
  const size_t entry = unused_entry();
  if (entry == plain_.size()) return;
  plain_[entry].address = range.address;
  plain_[entry].bytes = in_whole_pages(range.bytes);
}

}  // namespace farfence::client
