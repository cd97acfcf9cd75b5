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

constexpr std::array kAdviceOnForks{MADV_DONTFORK, MADV_WIPEONFORK, MADV_KEEPONFORK};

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
    end_migration(address, bytes);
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

class Edit {
 public:
  explicit Edit(Word& edges) : edges_(edges) { ++edges_; }
  ~Edit() { ++edges_; }
  Edit(const Edit&) = delete;

 private:
  Word& edges_;
};

// What a mapping keeps when it grows.
struct Traits {
  int protection = kReadWrite;
  bool is_readable = true;
  bool is_locked = false;
  bool wipes_on_fork = false;
};

// It writes to the page, which parts one that a fork has shared from its holder.
int protection_at(uintptr_t address) {
  const auto allows = [&](int access) { return sys(SYS_madvise, address, kPageBytes, access) != -EINVAL; };
  if (allows(MADV_POPULATE_WRITE)) return kReadWrite;
  return allows(MADV_POPULATE_READ) ? PROT_READ : PROT_NONE;
}

bool is_locked_at(uintptr_t address) { return sys(SYS_msync, address, kPageBytes, MS_INVALIDATE) == -EBUSY; }

// The kernel grows only what is alike throughout.
bool is_one_mapping(uintptr_t address, size_t bytes) {
  const long result = sys(SYS_mremap, address, bytes, bytes + kPageBytes, 0);
  if (result >= 0) sys(SYS_munmap, address + bytes, kPageBytes);
  return result != -EFAULT;
}

// A raw call may have put a file or shared memory in an early mapping's place. The kernel wipes neither. This
// too is for the evictor to run. It maps pages in swap again, so that the daemon sees who shares them.
struct Inspection {
  void operator()() {
    is_private = sys(SYS_madvise, address, bytes, MADV_WIPEONFORK) != -EINVAL;
    if (is_private && !wipes_on_fork) sys(SYS_madvise, address, bytes, MADV_KEEPONFORK);
    is_readable = is_private && sys(SYS_madvise, address, bytes, MADV_POPULATE_READ) != -EINVAL;
  }

  uintptr_t address;
  size_t bytes;
  bool wipes_on_fork;
  bool is_private = false;
  bool is_readable = false;
};

// Its first bytes are writable, to be filled.
long map_far_like(MemoryCalls& calls, size_t bytes, size_t first_bytes, const Traits& traits) {
  const long address =
      calls.mmap(0, bytes, traits.protection, kAnonymous | (traits.is_locked ? MAP_LOCKED : 0), -1, 0);
  if (address < 0) return address;
  if (traits.protection != kReadWrite && calls.mprotect(address, first_bytes, kReadWrite) < 0) {
    calls.munmap(address, bytes);
    return -ENOMEM;
  }
  if (traits.wipes_on_fork) calls.madvise(address, bytes, MADV_WIPEONFORK);
  return address;
}

// The kernel first takes the pages to an address that nobody knows, so no write can come after the copy. Only
// there are they opened.
long grow_into_far_memory(Attachment& attachment, uintptr_t address, size_t bytes, size_t new_bytes,
                          const Traits& traits) {
  MemoryCalls& calls = attachment.calls;
  const auto move = [&](uintptr_t from, long to) {
    return to < 0 ? to : calls.mremap(from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to);
  };
  const auto must = [](long result) {
    if (result < 0) stop_program({"cannot finish moving a mapping: ", cause_of(result)});
  };
  const long grown = map_far_like(calls, new_bytes, bytes, traits);
  if (grown < 0) return grown;
  const long aside = calls.mmap(0, bytes, PROT_NONE, kAnonymous, -1, 0);
  const long taken = move(address, aside);
  if (taken >= 0 && !traits.is_readable) sys(SYS_mprotect, aside, bytes, traits.protection | PROT_READ);
  if (taken < 0) {
    calls.munmap(grown, new_bytes);
  } else if (!stays_held(attachment.host.evictor, aside, bytes)) {
    std::memcpy(reinterpret_cast<void*>(grown), reinterpret_cast<void*>(aside), bytes);
  } else {
    must(move(aside, grown));  // They were closed, or another thread has just begun a read.
    if (traits.is_locked) calls.mlock(grown, bytes, MLOCK_ONFAULT);
  }
  if (taken >= 0 && traits.protection != kReadWrite)
    must(calls.mprotect(grown, new_bytes, traits.protection));
  if (aside >= 0) calls.munmap(aside, bytes);
  return taken < 0 ? taken : grown;
}

}  // namespace

uintptr_t EarlyMemory::bottom_of_break() const { return arena_address_ + bytes_of(ProgramBreak::kFirstPage); }

bool EarlyMemory::holds(uintptr_t address) const {
  return address - bottom_of_break() < break_bytes_ || mapping_at(address) != nullptr;
}

size_t EarlyMemory::bytes_after(const SystemCall& call) const {
  if (call.number == SYS_brk && call.arguments[0] > bottom_of_break() + break_bytes_)
    return call.arguments[0] - bottom_of_break() + mapped_bytes_;
  if (!maps_what_could_be_far(call)) return 0;
  return break_bytes_ + mapped_bytes_ + std::min<size_t>(call.arguments[1], kArenaBytes);
}

bool EarlyMemory::would_be_outgrown_by(const SystemCall& call) const {
  return bytes_after(call) > most_bytes() ||
         (maps_what_could_be_far(call) && unused_entry() == mappings_.size());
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
  if (call.number == SYS_munmap && is_known(address, bytes)) mapped_bytes_ -= in_whole_pages(bytes);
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
  if (arguments[2] != kReadWrite || (arguments[3] & MAP_LOCKED) != 0) any_is_protected_or_locked_ = true;
  remember({static_cast<uintptr_t>(address), arguments[1]}, false);
  return address;
}

std::optional<long> EarlyMemory::follow(Attachment& attachment, const SystemCall& call) {
  if (mapped_bytes_ == 0 || !is_changed_by(call)) return std::nullopt;
  const auto lock = attachment.host.mutex.lock_or_borrow([&] { return call.number != SYS_mremap; });
  const auto [address, bytes, new_bytes, flags, fifth, sixth] = call.arguments;
  if (call.number != SYS_mremap || static_cast<int>(flags) != MREMAP_MAYMOVE || !is_known(address, bytes) ||
      new_bytes <= in_whole_pages(bytes)) {
    note_change(call);
    return std::nullopt;
  }
  if (attachment.is_own_process()) attachment.host.mutex.stay_killable();
  if (!is_one_mapping(address, in_whole_pages(bytes))) return -EFAULT;
  Traits traits{.wipes_on_fork = mapping_at(address)->wipes_on_fork};
  const Inspection found =
      attachment.host.evictor.have_done(Inspection{address, bytes, traits.wipes_on_fork});
  // Pages that a child still shares cannot be tested for holders. The kernel moves them whole.
  if (!found.is_private || !attachment.arena.unshare(address, in_whole_pages(bytes))) {
    note_change(call);
    return std::nullopt;
  }
  traits.is_readable = found.is_readable;
  if (traits.is_readable && stays_held(attachment.host.evictor, address, in_whole_pages(bytes)))
    return -EBUSY;
  if (any_is_protected_or_locked_) {
    traits.protection = protection_at(address);
    traits.is_locked = is_locked_at(address);
    if (traits.is_locked && traits.protection == PROT_NONE) {  // Far memory cannot be mapped so.
      note_change(call);
      return std::nullopt;
    }
    if (traits.is_locked && !attachment.arena.kernel_would_lock(0))
      return -EAGAIN;  // Nor could it be relocked.
  }
  if (traits.is_locked) sys(SYS_munlock, address, bytes);  // Or RLIMIT_MEMLOCK would count both mappings.
  const long grown = grow_into_far_memory(attachment, address, in_whole_pages(bytes), new_bytes, traits);
  if (grown < 0 && traits.is_locked) sys(SYS_mlock2, address, bytes, MLOCK_ONFAULT);
  if (grown >= 0) forget({address, bytes});
  return grown;
}

const EarlyMemory::Mapping* EarlyMemory::mapping_at(uintptr_t address) const {
  const auto known = mappings();
  const auto found =
      std::ranges::find_if(known, [&](const Mapping& each) { return each.overlaps({address, 1}); });
  return found != known.end() ? &*found : nullptr;
}

bool EarlyMemory::is_known(uintptr_t address, size_t bytes) const {
  for (uintptr_t next = address; next - address < bytes;) {
    const Mapping* const mapping = mapping_at(next);
    if (mapping == nullptr) return false;
    next = mapping->address + mapping->bytes;
  }
  return bytes != 0 && address % kPageBytes == 0;
}

size_t EarlyMemory::unused_entry() const {
  return std::ranges::find_if(mappings_, [](const Mapping& mapping) { return mapping.bytes == 0; }) -
         mappings_.begin();
}

std::array<EarlyMemory::Range, 2> EarlyMemory::changed_by(const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  const Range named{address, bytes};
  switch (call.number) {
    case SYS_mmap:
      return {(fourth & MAP_FIXED) != 0 ? named : Range{}};
    case SYS_madvise:
      return {std::ranges::count(kAdviceOnForks, static_cast<int>(third)) != 0 ? named : Range{}};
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
  const uint32_t edges = edit_edges_;
  return std::ranges::any_of(changed_by(call), [&](Range range) {
    const auto overlaps = [&](const Mapping& mapping) { return mapping.overlaps(range); };
    return range.bytes != 0 &&
           (edges % 2 != 0 || std::ranges::any_of(mappings(), overlaps) || edit_edges_ != edges);
  });
}

void EarlyMemory::note_change(const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  const bool protects = call.number == SYS_mprotect || call.number == SYS_pkey_mprotect;
  if (call.number == SYS_mlock || call.number == SYS_mlock2 || (protects && (third & PROT_EXEC) == 0)) {
    any_is_protected_or_locked_ = true;
    return;
  }
  if (address % kPageBytes != 0) return;  // The call will fail.
  // What a child does not inherit is forgotten, since that child may map something else there.
  if (const auto advice = static_cast<int>(third);
      call.number == SYS_madvise && (advice == MADV_WIPEONFORK || advice == MADV_KEEPONFORK))
    return note_wiping({address, in_whole_pages(bytes)}, advice == MADV_WIPEONFORK);
  for (const Range range : changed_by(call)) {
    if (range.bytes != 0) forget(range);
  }
}

void EarlyMemory::note_wiping(Range range, bool wipes_on_fork) {
  for (const Mapping& mapping : mappings()) {
    const uintptr_t first = std::max<uintptr_t>(range.address, mapping.address);
    const uintptr_t end = std::min(range.address + range.bytes, mapping.address + mapping.bytes);
    if (first >= end) continue;
    const Edit edit(edit_edges_);
    cut_out({first, end - first});
    remember({first, end - first}, wipes_on_fork);
  }
}

void EarlyMemory::forget(Range range) {
  const Edit edit(edit_edges_);
  cut_out(range);
}

// What lies on either side is still known.
void EarlyMemory::cut_out(Range range) {
  const uintptr_t first = page_start(range.address);
  const uintptr_t after = in_whole_pages(range.address + range.bytes);
  for (Mapping& mapping : std::span(mappings_).first(ever_used_)) {
    if (!mapping.overlaps(range)) continue;
    const uintptr_t end = mapping.address + mapping.bytes;
    mapping.bytes = first - std::min<uintptr_t>(first, mapping.address);
    if (after > first && after < end) remember({after, end - after}, mapping.wipes_on_fork);
  }
}

void EarlyMemory::remember(Range range, bool wipes_on_fork) {
  const size_t entry = unused_entry();
  if (entry == mappings_.size()) return;
  mappings_[entry].address = range.address;
  mappings_[entry].wipes_on_fork = wipes_on_fork;
  mappings_[entry].bytes = in_whole_pages(range.bytes);
  if (entry == ever_used_) ++ever_used_;
}

}  // namespace farfence::client
