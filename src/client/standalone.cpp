#include "client/standalone.h"

#include <cstdlib>

#include "client/attachment.h"
#include "client/memory/window.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// A child of fork inherits this. Its parent's threads may have been changing the attachment, so it reads
// only where the arena was and how much of it was used.
constinit Attachment* latest = nullptr;

uintptr_t page_below(const Arena& arena) { return arena.address_of(0) - kPageBytes; }

// The child's arena lies where its parent's did, but never gives out an address that the parent may have.
// So an inherited pointer cannot come to point at new memory.
MaybeFailure make_arena() {
  static constinit Arena::Past past{};
  if (latest != nullptr && latest->arena.past().base != 0) past = latest->arena.past();
  latest = &make_attachment();
  if (auto failure = latest->arena.claim_addresses(past)) return failure;
  sys(SYS_madvise, latest->arena.address_of(0), kArenaBytes, MADV_DONTFORK);  // Even if attaching fails.
  const long below =
      sys_mmap(page_below(latest->arena), kPageBytes, PROT_READ, kAnonymous | MAP_FIXED_NOREPLACE);
  return below == -EEXIST ? std::nullopt : failure_if_negative("map the page below far memory", below);
}

// That of a copy of the library whose symbols are hidden from this one. Any arena covers one of these places.
bool has_another_arena() {
  if (!has_library_filter()) return false;
  for (uintptr_t place = kWindowAddress + kWindowMarginBytes; place < kWindowAddress + kWindowBytes;
       place += kArenaBytes) {
    const long trial = sys_mmap(place, kPageBytes, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE);
    if (trial == -EEXIST) return true;
    if (trial >= 0) sys(SYS_munmap, trial, kPageBytes);
  }
  return false;
}

MaybeFailure attach_by_this_copy(const Invitation& invitation) {
  if (std::getenv("FARFENCE_RUN") != nullptr || has_run_filter()) {
    return Failure{FARFENCE_ERROR_INVALID,
                   Message({"under `farfence run`, a program must link the libfarfence.so of the same "
                            "release, and keep the run's environment"})};
  }
  if (!farfence_process_8.has_arena) {
    if (has_another_arena()) {
      return Failure{FARFENCE_ERROR_INVALID,
                     Message({"another copy of libfarfence.a has attached this process, "
                              "and hides its symbols: link both with libfarfence.so"})};
    }
    if (auto failure = make_arena()) return failure;
    farfence_process_8.has_arena = true;
  }
  return join(*latest, invitation);
}

}  // namespace

// Each plugin that links the archive has a copy of this code. This unique symbol leads to the first, which
// the dynamic linker therefore never unloads. So the evictor's code and stack stay.
extern "C" {
[[gnu::visibility("default")]] inline constinit auto* farfence_first_copy_7 = &attach_by_this_copy;
}

MaybeFailure have_children_start_unattached() {
  const long result = sys(SYS_madvise, &farfence_process_8, sizeof farfence_process_8, MADV_WIPEONFORK);
  return failure_if_negative("keep the attachment from children", result);
}

void stop_if_mapped_over(const Arena& arena) {
  if (farfence_process_8.attach_in_run == nullptr && !is_readable(reinterpret_cast<void*>(page_below(arena))))
    stop_program({"the program has put a fixed mapping over its far memory"});
}

MaybeFailure attach_standalone(const Invitation& invitation) { return farfence_first_copy_7(invitation); }

}  // namespace farfence::client
