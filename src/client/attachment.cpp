#include "client/attachment.h"

#include <mutex>
#include <new>

namespace farfence::client {

Attachment& make_attachment() {
  alignas(Attachment) static std::array<std::byte, sizeof(Attachment)> storage;
  return *new (&storage) Attachment;
}

MaybeFailure join(Attachment& attachment, const Invitation& invitation) {
  const std::lock_guard lock(attachment.host.mutex);
  attachment.host.mutex.stay_killable();  // The daemon may be paused.
  attachment.invitation = invitation;
  attachment.invitation.hello.purpose = channel::Purpose::attach;
  if (auto failure = attachment.arena.claim_addresses()) return failure;
  if (auto failure = attachment.host.evictor.start(attachment.invitation, attachment.arena.address_of(0)))
    return failure;
  // The thread is running now, so there can be no second attempt.
  if (auto failure = attachment.arena.serve_faults()) stop_program({failure->reason.view()});
  farfence_process_8.attachment.store(&attachment, std::memory_order_release);
  may_wait_for_stack = [] {  // A child that shares the memory must not die with the mutex.
    const Attachment* const own = current_attachment();
    const auto stack = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
    return own != nullptr && own->arena.holds(stack) && own->is_own_process();
  };
  return std::nullopt;
}

}  // namespace farfence::client
