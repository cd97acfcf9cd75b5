// Decides which of the program's pages a look may read and how, and hints those that are absent.
#pragma once

#include "client/attachment.h"
#include "client/look_ahead/busy_memory.h"
#include "client/look_ahead/local_copies.h"
#include "client/look_ahead/machine.h"
#include "client/looked_at.h"

namespace farfence::client::look {

class ProgramsPages final : public Pages {
 public:
  ProgramsPages(LookedAt& listed, LocalCopies& copies, Machine& machine)
      : listed_(listed), copies_(copies), machine_(machine) {}

  void begin_look(const Attachment& attachment, const BusyMemory& busy);
  // After this the machine must not run until it has been started again.
  void let_go();

  const std::byte* find(uintptr_t address) override;
  void note_write(uintptr_t address) override;

  [[nodiscard]] bool has_hinted_enough() const { return hint_count_ == kMostHints; }
  // Of the pages that it has hinted, with at least these marks.
  [[nodiscard]] size_t count_come(uint32_t marks = 0) const;
  [[nodiscard]] bool have_all_come() const { return count_come() == hint_count_; }

 private:
  static constexpr size_t kMostHints = 64;

  [[nodiscard]] std::span<const uint32_t> hints() const { return std::span(hints_).first(hint_count_); }
  [[nodiscard]] bool is_staying(Page page) const;
  const std::byte* while_listed(uintptr_t address, auto find_contents);
  const std::byte* find_local(uintptr_t address);
  const std::byte* find_resident(Page page);
  void hint(Page page, bool for_write);

  LookedAt& listed_;
  LocalCopies& copies_;
  Machine& machine_;
  const Arena* arena_ = nullptr;
  channel::Channel* channel_ = nullptr;
  BusyMemory busy_;
  size_t hint_count_ = 0;
  std::array<uint32_t, kMostHints> hints_{};
};

}  // namespace farfence::client::look
