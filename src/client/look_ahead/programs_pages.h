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
  // After this the machine must not run until it has been started again.
  void let_go();

  const std::byte* find(uintptr_t address) override;
  void note_write(uintptr_t address) override;

  [[nodiscard]] bool has_hinted_enough() const { return hint_count_ == kMostHints; }

  // Of the pages that it has hinted.
  struct Arrivals {
    uint32_t awaited = 0;
    uint32_t further = 0;  // Than the first, which is the one that the thread has faulted on.
    uint32_t guessed = 0;  // Of those.
    uint32_t made_writable = 0;
  };
  [[nodiscard]] Arrivals arrivals() const;

 private:
  static constexpr size_t kMostHints = 64;

  struct Hint {
    Page page;
    bool for_write;
    bool was_absent;
    bool is_guessed;
  };

  [[nodiscard]] bool is_staying(Page page) const;
  const std::byte* find_resident(Page page);
  void hint(Page page, bool for_write);

  LookedAt& listed_;
  LocalCopies& copies_;
  Machine& machine_;
  const Arena* arena_ = nullptr;
  channel::Channel* channel_ = nullptr;
  size_t hint_count_ = 0;
  std::array<Hint, kMostHints> hints_{};
};

}  // namespace farfence::client::look
