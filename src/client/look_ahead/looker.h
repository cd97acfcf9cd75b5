// One look after another, with all that they need: how far each goes, and where looking pays.
#pragma once

#include <optional>

#include "client/look_ahead/code.h"
#include "client/look_ahead/programs_pages.h"

namespace farfence::client::look {

class Looker {
 public:
  // Null if there is no memory for one, or none may be both writable and executable. It lasts for ever, but a
  // child of fork does not inherit it.
  static Looker* make(LookedAt& listed);

  // For a nudged thread. It returns once the pages that it has found have come, or are slow to.
  void look(const Attachment& attachment, const ucontext_t& interrupted);

 private:
  Looker(LookedAt& listed, std::span<std::byte, Code::kRoomBytes> room)
      : pages_(listed, copies_, machine_), machine_(pages_), code_(room) {}

  // The ticks that some kind of looking has saved. It is done only while that is no loss.
  class Account {
   public:
    // Each time that it is left out earns a little, so it is tried again in the end.
    bool allows(uint64_t ticks_for_miss);
    void add(int64_t ticks, uint64_t ticks_for_miss);

   private:
    int32_t saved_;
  };

  // An instruction that faults.
  struct Place {
    Account looks;
    Account further_passes;
  };

  struct Pass {
    uint64_t began;
    uint64_t ended;
    uint64_t last_find;  // Zero if there was none.
    bool is_whole;       // It went as far as any can.
  };

  // Returns about when it came, unless it is slow to.
  std::optional<uint64_t> run_until_own_page_comes(const ucontext_t& interrupted);
  Pass run_pass(const ucontext_t& interrupted, const Pass& last);
  bool run_a_little();
  [[nodiscard]] bool may_follow(const Pass& pass) const;
  [[nodiscard]] uint64_t end_of_waiting(const Pass& pass) const;
  void await_pages() const;
  [[nodiscard]] int64_t gain(size_t first_hint, uint64_t since) const;
  [[nodiscard]] uint64_t ticks_for_miss() const;

  ProgramsPages pages_;
  Machine machine_;
  uint64_t looks_ = 0;
  uint64_t deadline_ = 0;
  // Translating pays only later, so looks that do it lose these ticks, and not their places'. They grow by a
  // hundredth of each miss, and by a part of what other looks save.
  int64_t for_translating_ = 40'000 * kTicksPerMicrosecond;
  uint64_t usual_wait_ = 20 * kTicksPerMicrosecond;  // From the start of a look until its own page comes.
  std::array<Place, 1021> places_;
  LocalCopies copies_;
  Code code_;  // Last, since it takes its own memory.
};

}  // namespace farfence::client::look
