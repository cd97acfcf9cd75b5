#include "host/fleet/room_claim.h"

namespace farfence::host {

RoomClaim::RoomClaim(const HostRoom& room, SharedRoom run, Claim claim, size_t extents, size_t copies)
    : room_(room), run_(std::move(run)), claim_(claim), extents_(extents), copies_(copies) {}

void RoomClaim::resize(size_t extents) {
  if (extents == extents_) return;
  const std::lock_guard lock(room_.state_.mutex);
  if (std::exchange(covered_, false)) run_->claimed -= extents_;
  extents_ = extents;
  seek_cover();
}

void RoomClaim::seek_cover() {
  if (covered_ || extents_ == 0 || own_part() != extents_) return;
  covered_ = true;
  run_->claimed += extents_;
}

Ceiling RoomClaim::ceiling() {
  const std::lock_guard lock(room_.state_.mutex);
  seek_cover();
  if (covered_) {
    FleetTable table = room_.table();
    table.reserved = {};
    return Room(std::move(table)).ceiling(widened_ ? Claim::repair : Claim::latency);
  }
  Ceiling ceiling = Room(table_without_own_part()).ceiling(claim_);
  ceiling.reserved_heard = room_.reserved_by_others().for_each_of_two();
  return ceiling;
}

bool RoomClaim::widen() {
  if (!covered_ || widened_) return false;
  const std::lock_guard lock(room_.state_.mutex);
  // A fleet that has changed since the reservation may lack room for a further loss, and yet hold everything.
  const FleetTable table = room_.table();
  return widened_ = !room_.is_too_much(table.copies_wanted()) || !Room(table).shortage();
}

bool RoomClaim::ask_for_room(Wants& wants, size_t spare_copies) {
  std::optional<Request> request;
  if (const std::lock_guard lock(room_.state_.mutex);
      covered_ && widened_ && !room_.state_.some_host_repairs()) {
    Lack lack{wire::Need::second};
    if (const auto roomy = domain_with_most_room(room_.state_.view, wire::kFullCeiling))
      lack.other_domains.insert(*roomy);
    const size_t copies = extents_ * (kLeastCopies - lack.other_domains.size());
    request = {&wants, lack, static_cast<int>(copies + spare_copies)};
  }
  if (request) wants.count(request->lack, request->copies);
  stop_asking();
  asked_ = request;
  return asked_.has_value();
}

bool RoomClaim::has_gained_room() {
  if (!asked_) return false;
  const std::lock_guard lock(room_.state_.mutex);
  FleetTable table = room_.table();
  table.reserved = {};
  const uint64_t fit = std::min<uint64_t>(Room(std::move(table)).extents_left(Claim::repair), extents_);
  return std::exchange(most_that_fitted_, std::max(most_that_fitted_, fit)) < fit;
}

void RoomClaim::stop_asking() {
  if (const auto old = std::exchange(asked_, std::nullopt)) old->wants->count(old->lack, -old->copies);
}

bool RoomClaim::leaves_room_for_repair() const {
  if (covered_) return true;
  const std::lock_guard lock(room_.state_.mutex);
  FleetTable table = table_without_own_part();
  table.add(extents_, copies_);
  return room_.leaves_room_for_repair(Room(std::move(table)));
}

FleetTable RoomClaim::table_without_own_part() const {
  FleetTable table = room_.table();
  table.unreserve(wire::Reserved::of(own_part(), copies_));
  return table;
}

uint64_t RoomClaim::own_part() const {
  if (!run_) return 0;
  const uint64_t assured = run_->assured(copies_);
  return std::min<uint64_t>(extents_, assured - std::min(assured, run_->used + run_->claimed));
}

}  // namespace farfence::host
