#include "host/fleet/reservations.h"

#include <functional>
#include <ranges>

#include "base/units.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr Duration kRestAfterRefusal = 1s;
constexpr Duration kRestWhileDonorsGrow = 100ms;

Reservations::Report report_on(const RunRoom& room) {
  return {room.name,
          std::max(room.wanted, room.sum_over_sharers(std::mem_fn(&RunRoom::wanted))),
          std::max(room.held, room.sum_over_sharers(std::mem_fn(&RunRoom::held))),
          room.used + room.sum_over_sharers([](const RunRoom& run) { return run.used.load(); }),
          room.refusal,
          room.shared != nullptr};
}

}  // namespace

SharedRoom Reservations::open(const Name& name) {
  auto room = std::make_shared<RunRoom>();
  room->name = name;
  const std::lock_guard lock(state_.mutex);
  std::erase_if(all_, [](const std::weak_ptr<RunRoom>& known) { return known.expired(); });
  all_.push_back(room);
  return room;
}

void Reservations::ask(const SharedRoom& room, Size size) {
  const std::lock_guard lock(state_.mutex);
  want(room, size);
}

void Reservations::restore(const SharedRoom& room, Size size) {
  const std::lock_guard lock(state_.mutex);
  room->held = size.extents();
  room->copies = size.copies;
  want(room, size);
}

void Reservations::configure(const SharedRoom& room, Size size) {
  const std::lock_guard lock(state_.mutex);
  room->configured = size.bytes != 0;
  if (inherited_copies_ != 0) {
    room->copies = size.copies;
    room->held = std::min(size.extents(), inherited_copies_ / size.copies);
    inherited_copies_ -= room->held * room->copies;
  }
  want(room, size);
}

void Reservations::share(const SharedRoom& room, const SharedRoom& configured) {
  const std::lock_guard lock(state_.mutex);
  if (room->shared == configured) return;
  for (const SharedRoom& either : {room->shared, configured}) {
    if (!either) continue;
    std::erase_if(either->sharers,
                  [&](const auto& sharer) { return sharer.expired() || sharer.lock() == room; });
  }
  if (configured) configured->sharers.push_back(room);
  room->shared = configured;
  state_.wake();
}

Reservations::Outlook Reservations::outlook(Size size) const {
  const std::lock_guard lock(state_.mutex);
  const auto refusal = room_.judge_reservation(size.extents(), size.copies);
  if (refusal == Refusal::none) return Outlook::fits;
  return refusal == Refusal::capacity && room_.is_too_much(size.extents() * size.copies) ? Outlook::never
                                                                                         : Outlook::later;
}

uint64_t Reservations::assured(const RunRoom& room, size_t copies) const {
  const std::lock_guard lock(state_.mutex);
  return room.assured(copies);
}

void Reservations::want(const SharedRoom& room, Size size) {
  const uint64_t extents = size.extents();
  if (extents == 0 && room->wanted == 0) return;
  if (std::exchange(room->copies, size.copies) < size.copies) room->held = 0;
  std::erase_if(state_.rooms, [&](const std::weak_ptr<RunRoom>& known) { return known.lock() == room; });
  if (extents != 0) state_.rooms.push_back(room);
  room->wanted = extents;
  room->announced = room->held = std::min(room->held, extents);
  room->refusal = Refusal::none;
  room->asked_at.reset();
  state_.wake();
}

Reservations::Report Reservations::report(const RunRoom& room) const {
  const std::lock_guard lock(state_.mutex);
  return report_on(room);
}

std::vector<Reservations::Report> Reservations::reports() const {
  const std::lock_guard lock(state_.mutex);
  std::vector<Report> reports;
  for (const std::weak_ptr<RunRoom>& known : state_.rooms) {
    if (const SharedRoom room = known.lock(); room && !room->shared) reports.push_back(report_on(*room));
  }
  return reports;
}

std::vector<wire::Holder> Reservations::holders() const {
  std::vector<wire::Holder> holders;
  for (const std::weak_ptr<RunRoom>& known : all_) {
    const SharedRoom room = known.lock();
    if (!room || room->shared) continue;
    const Report report = report_on(*room);
    holders.push_back({.extents = std::max(report.held, report.used),
                       .run = wire::Holder::Text::from(room->name.view()),
                       .host = wire::Holder::Text::from(state_.options.host_name.view())});
  }
  return holders;
}

std::string Reservations::name_largest_holders() const {
  const std::lock_guard lock(state_.mutex);
  std::vector<wire::Holder> largest = holders();
  // A host that has just taken room may have told only the donors that gave it.
  wire::Holders others{};
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    const wire::Holders& said = state_.words[donor].others_largest;
    if (state_.view[donor].up() && said[0].extents > others[0].extents) others = said;
  }
  largest.insert(largest.end(), others.begin(), others.end());
  std::ranges::stable_sort(largest, std::greater(), &wire::Holder::extents);
  std::string text;
  for (const auto& [extents, run, host] : largest | std::views::take(wire::kHoldersNamed)) {
    if (extents == 0) break;
    text += fmt::format("{} {:?} on {} ({})", text.empty() ? "; the largest holders are" : ",", run.view(),
                        host.view(), format_size(extents * kExtentBytes));
  }
  return text;
}

Instant Reservations::tick(Instant now, absl::FunctionRef<bool(Instant)> has_heard_since) {
  if (!state_.watching) return kNever;
  inherited_copies_ = 0;
  std::erase_if(state_.rooms, [](const std::weak_ptr<RunRoom>& known) { return known.expired(); });
  Instant next = kNever;
  uint64_t configured_copies = 0;
  for (const std::weak_ptr<RunRoom>& known : state_.rooms) {
    const SharedRoom room = known.lock();
    if (!room) continue;
    while (room->wanted > room->held) {
      const Instant asked_at = room->asked_at.emplace(room->asked_at.value_or(now));
      if (asked_at > now) next = std::min(next, asked_at);
      if (asked_at > now || !has_heard_since(asked_at)) break;
      judge(*room, now);
    }
    configured_copies += room->configured ? room->held * room->copies : 0;
  }
  state_.record.configured_copies = configured_copies;
  return next;
}

// It is judged before it is announced too, so that one that cannot fit hinders nobody, even for a moment.
void Reservations::judge(RunRoom& room, Instant now) {
  const uint64_t now_kept = state_.reserved().extents;
  const uint64_t announced = std::exchange(room.announced, room.wanted);
  const uint64_t then_kept = state_.reserved().extents;
  room.announced = announced;
  const auto refusal = room_.judge_reservation(then_kept - std::min(then_kept, now_kept), room.copies);
  if (refusal == Refusal::none) {
    room.held = std::exchange(room.announced, room.wanted);
    room.asked_at = now + 1ns;  // A heartbeat of this instant may have left already.
  } else {
    room.announced = room.held;
    room.refusal = refusal.value_or(Refusal::none);
    // At random, or two hosts that want the same room could thwart each other for ever.
    room.asked_at = now + (refusal ? kRestAfterRefusal : kRestWhileDonorsGrow) + 1ms * (state_.random() % 20);
  }
}

}  // namespace farfence::host
