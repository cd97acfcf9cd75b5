#include "donor/auditor.h"

#include <algorithm>

#include "wire/codec.h"

namespace farfence::donor {
namespace {

constexpr size_t kMaxQueued = 4096;  // A host asks again for any that is left out.
constexpr Duration kRestWhileGivingWay = 50ms;

}  // namespace

wire::Status Auditor::on_request(Request request, Responder& responder) {
  if (request.audit.depth == wire::Depth::labels) {
    answer(request, responder);
    return wire::Status::ok;
  }
  const std::lock_guard lock(mutex_);
  const auto same = std::ranges::find_if(
      queue_, [&](const Request& other) { return other.id == request.id && other.owner == request.owner; });
  if (same != queue_.end()) {
    same->path = request.path;
  } else if (queue_.size() < kMaxQueued) {
    queue_.push_back(std::move(request));
  }
  return wire::Status::working;
}

Instant Auditor::tick(bool give_way, Instant now, Responder& responder) {
  const auto next_due = [&] {
    return queue_.empty() ? kNever : last_began_ + (give_way ? kRestWhileGivingWay : Duration());
  };
  std::unique_lock lock(mutex_);
  if (next_due() > now) return next_due();
  const Request request = std::move(queue_.front());
  queue_.pop_front();
  last_began_ = now;
  lock.unlock();
  answer(request, responder);
  lock.lock();
  return next_due();
}

// The generation is read before the copies are looked at, so the results are at least as new as their stamp.
void Auditor::answer(const Request& request, Responder& responder) const {
  wire::Writer head;
  head.put(wire::Header{.kind = wire::Kind::audit,
                        .count = static_cast<uint16_t>(request.items.size()),
                        .id = request.id,
                        .stamp = store_.generation(request.owner)});
  for (const wire::AuditItem& item : request.items) {
    wire::AuditResult result = store_.audit(request.owner, request.audit, item);
    if (item.needs_room != 0 && !store_.make_writable({request.owner, item.copy}))
      ++result.digest;  // So it fails.
    head.put(result);
  }
  responder.reply(request.path, head.bytes(), {});
}

}  // namespace farfence::donor
