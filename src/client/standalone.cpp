#include "client/standalone.h"

#include <cstdlib>

#include "client/attachment.h"

namespace farfence::client {
namespace {

// A child of fork inherits this. Its parent's threads may have been changing the attachment, so it reads
// only where the arena was and how much of it was used.
constinit Attachment* latest = nullptr;

// The child's arena lies where its parent's did, but never gives out an address that the parent may have.
// So an inherited pointer cannot come to point at new memory.
MaybeFailure make_arena() {
  static constinit Arena::Past past{};
  if (latest != nullptr && latest->arena.past().base != 0) past = latest->arena.past();
  latest = &make_attachment();
  latest->host.evictor.expect_unlisted_descriptors();  // The library sees no ring or table being made.
  if (auto failure = latest->arena.claim_addresses(past)) return failure;
  sys(SYS_madvise, latest->arena.address_of(0), kArenaBytes, MADV_DONTFORK);  // Even if attaching fails.
  return std::nullopt;
}

}  // namespace

MaybeFailure have_children_start_unattached() {
  const long result = sys(SYS_madvise, &farfence_process_5, sizeof farfence_process_5, MADV_WIPEONFORK);
  return failure_if_negative("keep the attachment from children", result);
}

MaybeFailure attach_standalone(const Invitation& invitation) {
  if (std::getenv("FARFENCE_RUN") != nullptr) {
    return Failure{
        FARFENCE_ERROR_INVALID,
        Message({"under `farfence run`, a program must link the libfarfence.so of the same release"})};
  }
  if (!farfence_process_5.has_arena) {
    if (auto failure = make_arena()) return failure;
    farfence_process_5.has_arena = true;
  }
  return join(*latest, invitation);
}

}  // namespace farfence::client
