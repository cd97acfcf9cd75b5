#pragma once

#include <string>

#include "host/paging/context.h"

namespace farfence::host {

// One process's part in what its run and its user have committed, and the words for a refusal of more.
class Charge {
 public:
  explicit Charge(Context& context) : context_(context) { review(); }
  Charge(const Charge&) = delete;
  ~Charge() { add(-static_cast<int64_t>(charged_)); }

  // After extents have gained or lost their room.
  void review();
  // So many are being asked for. They are charged before the check, so that two processes cannot both take
  // the last of a limit.
  void expect(uint64_t extents) {
    expected_ = extents;
    review();
  }
  // After a takeover, the counts of the run, its user, reserved room and `state-dir` lack every process that
  // has yet to be restored. Until they are whole, no room is granted or refused.
  [[nodiscard]] bool counts_are_whole() const { return !context_.fleet.is_restoring(); }
  // Whether all that is charged, and `for_child` more, is allowed.
  [[nodiscard]] Result<> check_limits(uint64_t for_child = 0) const;
  [[nodiscard]] Claim claim() const { return context_.run.latency_class ? Claim::latency : Claim::batch; }

  // Empty unless the donors refused.
  [[nodiscard]] std::string cause_of(channel::Refusal refusal) const;
  static constexpr const char* kNoRoomForState =
      "the file system of the host's state-dir has no room for its page table";

 private:
  void add(int64_t extents);

  Context& context_;
  uint64_t charged_ = 0;
  uint64_t expected_ = 0;
};

}  // namespace farfence::host
