// One look after another, with all that they need: how far each goes, and where looking pays.
#pragma once

#include "client/look_ahead/code.h"
#include "client/look_ahead/programs_pages.h"

namespace farfence::client::look {

// It is made in zeroed memory, of which it touches only what it uses.
class Looker {
 public:
  explicit Looker(LookedAt& listed) : pages_(listed, copies_, machine_), machine_(pages_, code_) {}

  // For a nudged thread. It returns once the pages that it has found have come, or are slow to.
  void look(const Attachment& attachment, const ucontext_t& interrupted);

 private:
  // An instruction that faults.
  struct Place {
    int32_t gain;  // In ticks, of its recent looks.
    uint32_t visits;
  };

  // Returns when the thread's own page came, or else when it gave up.
  uint64_t run(const ucontext_t& interrupted, uint64_t began);
  void await_pages() const;
  void judge(Place& place, uint64_t began, uint64_t came_at, const ProgramsPages::Arrivals& arrivals);
  [[nodiscard]] uint64_t ticks_for_miss() const;

  ProgramsPages pages_;
  Machine machine_;
  uint32_t looks_ = 0;
  uint64_t usual_wait_ = 20 * kTicksPerMicrosecond;  // From the start of a look until its own page comes.
  std::array<Place, 1021> places_;
  LocalCopies copies_;
  Code code_;
};

}  // namespace farfence::client::look
