#include "host/paging/room/charge.h"

#include "base/units.h"
#include "host/fleet/reservations.h"

namespace farfence::host {

using channel::Refusal;

Charge::Charge(Context& context) : context_(context) {
  if (const auto& advance = context.map.tally().advance) charged_ = advance->exchange(0);
  context.replicas.table_room.claim(charged_);
  review();
}

void Charge::review() {
  const uint64_t extents = context_.map.tally().count_committed() + expected_;
  if (extents != charged_) context_.replicas.table_room.claim(extents);
  add(static_cast<int64_t>(extents - std::exchange(charged_, extents)));
  context_.channel.statistics.committed_pages = context_.map.tally().count_committed() * kExtentPages;
}

void Charge::add(int64_t extents) { context_.run.count_committed(extents); }

Result<> Charge::expect(uint64_t extents) {
  expect_nothing();
  if (extents == 0) return {};
  if (Result<> taken = take(extents, charged_ + extents); !taken) return taken;
  expected_ = extents;
  charged_ += extents;
  context_.replicas.table_room.claim(charged_);
  return {};
}

Result<> Charge::take(uint64_t extents, uint64_t own) {
  using enum RunTerms::Passed;
  RunTerms& run = context_.run;
  const auto past = [](const char* limit, uint64_t most) {
    return fail("{} is {}", limit, format_size(most * kExtentBytes));
  };
  if (own > run.process_limit_extents)
    return past("the host's process-commit-limit", run.process_limit_extents);
  RunTerms::Passed passed = run.try_to_commit(extents, /*assured=*/0);
  if (passed == users_limit)
    passed =
        run.try_to_commit(extents, context_.fleet.reservations.assured(*run.room, context_.map.wanted()));
  if (passed == runs_limit) return past("the run's --commit-limit", run.run_limit_extents);
  if (passed == users_limit) return past("the host's user-commit-limit", run.user->limit_extents);
  return {};
}

std::string Charge::cause_of(Refusal refusal) const {
  if (refusal == Refusal::replicas) {
    return fmt::format("donors in {} failure domains cannot be reached",
                       context_.map.wanted() == kLeastCopies ? "two" : "three");
  }
  if (refusal != Refusal::capacity) return {};
  if (context_.fleet.room.has_ended_boots())
    return "the donors have no room left, and keep pages of hosts' ended boots; see `farfence "
           "free-ended-boots`";
  const char* cause = claim() == Claim::batch
                          ? "the donors have no room left for the batch class; the rest is kept for "
                            "services and for repair"
                          : "the donors have no room left but what is kept for repair";
  return cause + context_.fleet.reservations.name_largest_holders();
}

Result<> Advance::raise() {
  const uint64_t own = parent_.context_.map.tally().count_committed();
  const uint64_t more = minus_or_zero(own, extents_->load());
  if (more == 0) return {};
  Result<> taken = parent_.take(more, own);
  if (taken) *extents_ += more;
  return taken;
}

}  // namespace farfence::host
