#include "client/preload/early_memory.h"

#include <cstring>
#include <mutex>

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

size_t most_bytes() { return std::string_view(program_name) == "sort" ? kMostBytesOfSort : kMostBytes; }

size_t in_whole_pages(size_t bytes) { return bytes_of(pages_for(bytes)); }

bool maps_what_could_be_far(const SystemCall& call) {
  return call.number == SYS_mmap &&
         can_be_far(static_cast<int>(call.arguments[2]), static_cast<int>(call.arguments[3]));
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
  if (const size_t entry = unused_entry();
      entry < plain_.size() && arguments[2] == kReadWrite && (arguments[3] & MAP_LOCKED) == 0) {
    plain_[entry].address = address;
    plain_[entry].bytes = in_whole_pages(arguments[1]);
  }
  return address;
}

std::optional<long> EarlyMemory::follow(Attachment& attachment, const SystemCall& call) {
  if (mapped_bytes_ == 0) return std::nullopt;
  const auto [address, bytes, new_bytes, flags, fifth, sixth] = call.arguments;
  if (call.number != SYS_mremap || static_cast<int>(flags) != MREMAP_MAYMOVE || !is_plain(address, bytes) ||
      new_bytes <= in_whole_pages(bytes)) {
    note_change(call);
    return std::nullopt;
  }
  std::unique_lock lock(attachment.host.mutex);
  const long moved = attachment.calls.mmap(0, new_bytes, kReadWrite, kAnonymous, -1, 0);
  lock.unlock();
  if (moved < 0) return moved;
  std::memcpy(reinterpret_cast<void*>(moved), reinterpret_cast<void*>(address), in_whole_pages(bytes));
  forget(address, bytes);
  sys(SYS_munmap, address, bytes);
  return moved;
}

bool EarlyMemory::is_plain(uintptr_t address, size_t bytes) const {
  return bytes != 0 && std::ranges::any_of(plain_, [&](const PlainMapping& mapping) {
           return mapping.address == address && mapping.bytes == in_whole_pages(bytes);
         });
}

size_t EarlyMemory::unused_entry() const {
  return std::ranges::find_if(plain_, [](const PlainMapping& mapping) { return mapping.bytes == 0; }) -
         plain_.begin();
}

void EarlyMemory::note_change(const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  switch (call.number) {
    case SYS_mmap:
      if ((fourth & MAP_FIXED) != 0) forget(address, bytes);
      break;
    case SYS_madvise:
      if (third != MADV_DONTNEED && third != MADV_FREE && third != MADV_HUGEPAGE) forget(address, bytes);
      break;
    case SYS_mremap:
      if ((fourth & MREMAP_FIXED) != 0) forget(fifth, third);
      [[fallthrough]];
    case SYS_munmap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_mlock:
    case SYS_mlock2:
      forget(address, bytes);
      break;
    default:
      break;
  }
}

void EarlyMemory::forget(uintptr_t address, size_t bytes) {
  for (PlainMapping& mapping : plain_) {
    if (mapping.address - address < bytes || address - mapping.address < mapping.bytes) mapping.bytes = 0;
  }
}

}  // namespace farfence::client
