#include "net/delay_line.h"

namespace farfence::net {
namespace {

constexpr size_t kMaxSpareBuffers = 64;

}  // namespace

// Only a mark lets a message pass one from its own sender.
bool DelayLine::may_pass(const Delivery& later, const Delivery& earlier) const {
  return later.session != earlier.session ||
         (link_ != nullptr && link_->obeys_marks() && later.is_marked() && !earlier.is_marked());
}

void DelayLine::hold(const Delivery& delivery, Buffer& buffer, Instant lands_at) {
  if (in_flight_.size() + queued_.size() >= kMaxMessages) return;
  auto position = in_flight_.end();
  for (; position != in_flight_.begin() && std::prev(position)->delivery.due > lands_at; --position) {
    if (!may_pass(delivery, std::prev(position)->delivery)) {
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
    const auto through = link_ != nullptr ? link_->arrive(held.delivery.message.size(), held.delivery.due,
                                                          now, held.delivery.is_marked())
                                          : held.delivery.due;
    if (through) {
      held.delivery.arrived += std::max(*through, now) - now;
      held.delivery.due = *through;
      auto position = queued_.end();
      while (position != queued_.begin() && std::prev(position)->delivery.due > *through) --position;
      queued_.splice(position, in_flight_, in_flight_.begin());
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
