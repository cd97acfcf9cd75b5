// Pages that an allocator discards are zeroed where they are, up to an allowance, since it often wants them
// back at once and a touch of an absent page is a trip to the daemon.
//
// To everyone else that is a write by the program, so it needs no turn. Only an allocator's pages qualify:
// a pipe or a device may still be reading the ones that a program discards, but not those that it has freed.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

class ZeroedPurges {
 public:
  // For madvise. False if the call is still to be made.
  bool serve(Attachment& attachment, const SystemCall& call);

 private:
  static constexpr uint32_t kMostPages = 4 * kExtentPages;

  bool admit(Attachment& attachment, PageRange pages, uint32_t newcomers, uint32_t allowance);
  bool review_oldest(const Attachment& attachment);
  void enter(Page page);

  // A page counts until it is seen to be in use again, or gone. These change under the host link's mutex.
  std::atomic<channel::PageBits*> counted_ = nullptr;
  std::atomic<uint32_t> count_ = 0;
  uint32_t oldest_ = 0;
  std::array<Page, kMostPages> queue_{};
};

}  // namespace farfence::client
