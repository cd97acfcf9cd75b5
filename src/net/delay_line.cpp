#include "net/delay_line.h"

namespace farfence::net {
namespace {

constexpr size_t kMaxSpareBuffers = 64;

}  // namespace

void DelayLine::hold(const Delivery& delivery, Buffer& buffer, Instant lands_at) {
  if (in_flight_.size() + queued_.size() >= kMaxMessages) return;
  // It may pass other nodes' messages, but never one from its own sender.
  auto position = in_flight_.end();
  for (; position != in_flight_.begin() && std::prev(position)->delivery.due > lands_at; --position) {
    if (std::prev(position)->delivery.session == delivery.session) {
      lands_at = std::prev(position)->delivery.due;
      break;
    }
  }
  if (spare_.empty()) spare_.emplace_front();
  Held& held = spare_.front();
  held.delivery = delivery;
  held.delivery.due = lands_at;
  std::swap(held.buffer, buffer);
  in_flight_.splice(position, spare_, spare_.begin());
}

std::optional<Delivery> DelayLine::release(Instant now) {
  while (!in_flight_.empty() && in_flight_.front().delivery.due <= now) {
    Held& held = in_flight_.front();
    const auto through = link_ != nullptr
                             ? link_->arrive(held.delivery.message.size(), held.delivery.due, now)
                             : held.delivery.due;
    if (through) {
      held.delivery.arrived += std::max(*through, now) - now;
      held.delivery.due = *through;
      queued_.splice(queued_.end(), in_flight_, in_flight_.begin());
    } else {
      recycle_front(in_flight_);
    }
  }
  if (queued_.empty() || queued_.front().delivery.due > now) return std::nullopt;
  recycle_front(queued_);
  return spare_.front().delivery;
}

Instant DelayLine::next_due() const {
  return std::min(in_flight_.empty() ? kNever : in_flight_.front().delivery.due,
                  queued_.empty() ? kNever : queued_.front().delivery.due);
}

void DelayLine::recycle_front(List& list) {
  spare_.splice(spare_.begin(), list, list.begin());
  if (spare_.size() > kMaxSpareBuffers) spare_.pop_back();
}

}  // namespace farfence::net
