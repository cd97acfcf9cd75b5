#pragma once

#include "host/paging/fetching/errands.h"

namespace farfence::host {

// The steps of a load that workers take side by side: from a miss to its request, and from a reply to its
// mapping. All that they know of each other is in the pages' words and the log.
class PlainLoader {
 public:
  struct Terms {
    uint64_t most_held = kArenaPages;
    bool studied = false;      // The policy has been told of the miss.
    bool clean_zeros = false;  // A page that was never written is mapped writable only for a write.
  };

  explicit PlainLoader(PlainContext& context) : context_(context) {}

  // ---- Needs neither the gate nor the lock.

  // A reply is opened, claimed, mapped outside the gate and the lock, and finished.
  void open(wire::Reader reader, Lane& lane) const;

  // ---- These need either.

  // Takes a frame for an absent page, and has it read or filled. False if there is no frame on these terms,
  // if the page may not be loaded, or if another worker got to it first.
  bool demand(const Fault& fault, const Terms& terms, Errands& errands, Instant now);
  // If a thread still waits for the page, asks another copy too.
  void ask_early(EarlyReads::Read read, Errands& errands, Instant now);
  // Another fault on a page that is awaited. False if it is loading no more.
  bool join(const Fault& fault, Instant now);
  // If the page is loading, it is to be mapped writable where its mapping allows that.
  void expect_write(Page page) { context_.table.flag_loading(page, {.write = true}); }
  // Takes the good pages of the lane's reply, and returns whether all were good. The delivery lasts until
  // that lane opens another.
  bool claim(const Lane& lane, Delivery& delivery);
  void finish(const Delivery& delivery, Instant now);

 protected:
  static constexpr size_t kFreshPagesAtOnce = 64;
  static const std::byte* zeros();  // So many pages of them.

  [[nodiscard]] bool is_loading(Page page) const {
    return page < kArenaPages && context_.table.state(page) == PageState::loading;
  }
  void claim_page(Page page, wire::Version version, const std::byte* contents, Delivery& delivery,
                  const Seal& seal = {});

 private:
  [[nodiscard]] CopyRef choose_copy(const Fault& miss, const Reads& reads) const;
  void guess_at_write(const Fault& miss);

  PlainContext& context_;
};

}  // namespace farfence::host
