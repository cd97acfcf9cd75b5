#pragma once

#include <map>

#include "host/paging/room/charge.h"
#include "host/replicas/commitment.h"

namespace farfence::host {

// Gets room for the extents that are marked `on_touch`: when a write waits for one, and a little ahead of a
// program that fills memory in order. Until then their pages are mapped only write-protected.
//
// An extent that is only read borrows room for a moment, in which it is shown the kernel's zeros. No read
// waits for that: it takes a frame meanwhile, or if there is no room.
//
// One request is with the donors at a time, and none beside a commit call or a fork.
class WriteRoom {
 public:
  // How long a write waits while it is refused room, and if a donor's return might help.
  static constexpr Duration kPatience = 5s;
  static constexpr Duration kPatienceWithOutage = 60s;
  // A write fails only on a request that is made so long after it. What was freed before it is then free.
  static constexpr Duration kLeastWait = 400ms;

  WriteRoom(Context& context, Charge& charge) : context_(context), charge_(charge) {}

  // For a write that lacks room, and again at each look. False once it has waited long enough.
  [[nodiscard]] bool await(const Fault& fault, Instant now);
  // The same for one that lacks a frame, while some extent has lost every copy and has been given no new
  // place.
  [[nodiscard]] bool await_home(const Fault& fault, Instant now);
  // Raises SIGBUS for either. False if it has to wait for its turn.
  [[nodiscard]] bool fail(const Fault& fault, Instant now);
  // For a write to a page that held nothing.
  void look_ahead_of(Page page);
  // For a read of such a page. Returns whether its neighbours will get zeros, and so need no filling.
  bool note_read(Page page, Instant now);
  // A commit call counts on the room that its extents have, so none may be given back.
  void keep(Extent first, Extent end);
  // Of the room that was granted ahead of writes, or borrowed. Returns whether there was any.
  bool give_back_unused();
  // These extents have been released.
  void forget(Extent first, Extent end);

  // Whether `begin` has something new to ask for.
  bool take_news() { return std::exchange(news_, false); }
  [[nodiscard]] bool has_work() const {
    return busy() || !needs_.empty() || !ahead_.empty() || !read_.empty() || !borrowed_.empty() || signalled_;
  }
  [[nodiscard]] bool busy() const { return !asked_.empty(); }
  // These two need the gate closed. `step` returns when to call both again.
  Instant step(Instant now);
  void begin(Instant now);

  [[nodiscard]] uint64_t verdicts() const { return verdicts_; }
  [[nodiscard]] Instant waiting_since() const;

 private:
  struct Need {
    Instant since;
    Instant looked_at;
    Instant ask_at{};
    Instant refused_since = kNever;  // Other than for an outage.
    // The rest is of the latest refusal.
    Instant asked_at{};
    channel::Refusal refusal{};
    std::string cause;
    bool in_outage = false;
    bool hopeless = false;
  };
  struct Write {
    Instant since = kNever;  // A signal ends its wait.
    Instant looked_at{};
    bool signalled = false;
  };

  [[nodiscard]] bool lacks_room(Extent extent) const;
  Write& look_at(const Fault& fault, Instant now);
  void choose(Instant now);
  std::optional<channel::Refusal> ask(Instant now);
  void end(channel::Refusal verdict, const std::string& cause, Instant now);
  void note_refusal(Extent extent, Need& need, Instant now);
  void use_borrowed_room();
  bool give_back_if_unwritten(Extent extent);
  void release(Extent extent);

  Context& context_;
  Charge& charge_;
  std::map<Extent, Need> needs_;
  Need home_;
  std::map<std::pair<int, Page>, Write> writes_;  // By thread.
  std::map<Extent, bool> given_up_;   // A write has failed there, and whether it had waited out an outage.
  absl::btree_set<Extent> ahead_;     // To be asked for.
  std::deque<Extent> granted_ahead_;  // Lately.
  std::map<Extent, Page> read_;       // To borrow room for, each with a page that was read.
  std::map<Extent, Page> borrowed_;
  std::vector<Extent> asked_;
  Instant asked_at_{};
  std::optional<Commitment> commitment_;
  Extent looked_ahead_of_ = kArenaExtents;
  Instant sparing_until_{};  // After a refusal, extents are asked for singly, and none ahead.
  Fault failed_;             // The last write that did.
  bool signalled_ = false;   // Its thread has yet to be woken.
  bool news_ = false;
  uint64_t verdicts_ = 0;
};

}  // namespace farfence::host
