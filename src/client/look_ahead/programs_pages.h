// Decides which of the program's pages a look may read and how, and hints those that are absent.
#pragma once

#include "client/attachment.h"
#include "client/look_ahead/local_copies.h"
#include "client/look_ahead/machine.h"
#include "client/looked_at.h"

namespace farfence::client::look {

class ProgramsPages final : public Pages {
 public:
  ProgramsPages(LookedAt& listed, LocalCopies& copies, Machine& machine)
      : listed_(listed), copies_(copies), machine_(machine) {}

  void begin_look(const Attachment& attachment, uintptr_t stack);
  // From now on it waits for the pages that it has hinted so far, until `deadline`, in place of going on
  // without.
  void begin_pass(uint64_t deadline);
  // The machine forgets them, and stops.
  void let_go();

  const std::byte* find(uintptr_t address) override;
  void note_write(uintptr_t address) override;
  void note_code(uintptr_t address) override { copies_.renew_if_kept(address); }

  [[nodiscard]] size_t hinted() const { return hint_count_; }
  [[nodiscard]] bool has_hinted_enough() const { return hint_count_ == kMostHints; }
  // The pages that the last pass went on without, and that this one has yet to reach.
  [[nodiscard]] size_t left_to_revisit() const { return left_to_revisit_; }
  // When it last waited for such a page.
  [[nodiscard]] uint64_t waited_until() const { return waited_until_; }

  // Of the pages that it has hinted, from the one with this number on.
  struct Arrivals {
    uint32_t awaited = 0;
    uint32_t fetched = 0;
    uint32_t guessed = 0;  // Of those.
    uint32_t made_writable = 0;
  };
  [[nodiscard]] Arrivals arrivals(size_t first = 0) const;

 private:
  static constexpr size_t kMostHints = 96;
  static constexpr uint64_t kNotMetYet = UINT64_MAX;

  struct Hint {
    Page page;
    bool for_write;
    bool was_absent;
    bool is_guessed;
    bool is_to_revisit = false;
  };

  [[nodiscard]] bool is_staying(Page page) const;
  const std::byte* find_resident(Page page);
  void revisit(Page page);
  void hint(Page page, bool for_write);

  LookedAt& listed_;
  LocalCopies& copies_;
  Machine& machine_;
  const Arena* arena_ = nullptr;
  channel::Channel* channel_ = nullptr;
  uint64_t own_page_ = 0;  // The one that the thread has faulted on, which needs no hint.
  uint64_t deadline_ = 0;
  uint64_t waited_until_ = 0;
  size_t left_to_revisit_ = 0;
  size_t hints_before_pass_ = 0;
  size_t hint_count_ = 0;
  std::array<Hint, kMostHints> hints_{};
};

}  // namespace farfence::client::look
