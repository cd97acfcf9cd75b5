#pragma once

#include <string>

#include "host/paging/context.h"

namespace farfence::host {

// One process's part in what its run and its user have committed, and the words for a refusal of more.
class Charge {
 public:
  explicit Charge(Context& context);
  Charge(const Charge&) = delete;
  ~Charge() { add(-static_cast<int64_t>(charged_)); }

  // After extents have gained or lost their room.
  void review();
  // So many are being asked for. They are charged, unless a limit refuses them.
  [[nodiscard]] Result<> expect(uint64_t extents);
  void expect_nothing() {
    expected_ = 0;
    review();
  }
  // After a takeover, the counts of the run, its user, reserved room and `state-dir` lack every process that
  // has yet to be restored. Until they are whole, no room is granted or refused.
  [[nodiscard]] bool counts_are_whole() const { return !context_.fleet.is_restoring(); }
  [[nodiscard]] Claim claim() const { return context_.run.latency_class ? Claim::latency : Claim::batch; }

  // Empty unless the donors refused.
  [[nodiscard]] std::string cause_of(channel::Refusal refusal) const;
  static constexpr const char* kNoRoomForState =
      "the file system of the host's state-dir has no room for its page table";

 private:
  friend class Advance;

  void add(int64_t extents);
  // Adds them if the limits allow that, with `own` as what this process then has.
  [[nodiscard]] Result<> take(uint64_t extents, uint64_t own);

  Context& context_;
  uint64_t charged_ = 0;
  uint64_t expected_ = 0;
};

// What a parent is charged for the child that it prepares, so that forks at the same moment see each other.
// It passes to the child's own Charge, or ends with this.
class Advance {
 public:
  explicit Advance(Charge& parent) : parent_(parent) {}
  Advance(Advance&&) = default;
  ~Advance() {
    if (extents_) parent_.add(-static_cast<int64_t>(extents_->exchange(0)));
  }

  // Raises it to all that the parent has now, unless a limit refuses that.
  [[nodiscard]] Result<> raise();
  void offer_to(ExtentTally& child) const { child.advance = extents_; }

 private:
  Charge& parent_;
  std::shared_ptr<std::atomic<uint64_t>> extents_ = std::make_shared<std::atomic<uint64_t>>(0);
};

}  // namespace farfence::host
