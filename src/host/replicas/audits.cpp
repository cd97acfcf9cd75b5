#include "host/replicas/audits.h"

#include "host/fleet/repair_throttle.h"

namespace farfence::host {
namespace {

using wire::Depth;
using Asking = RepairThrottle::Asking;

struct Terms {
  Asking asking;
  Duration patience;
  Duration turn_poll;
};

constexpr Terms terms_of(Depth depth) {
  return depth == Depth::labels ? Terms{Asking::prompt, 30ms, 500us} : Terms{Asking::queued, 200ms, 20ms};
}

}  // namespace

std::optional<Audits::Topic> Audits::topic_of(const Copy& copy) const {
  if (!copy.granted || !map_.view()[copy.donor()].up() || !(copy.doubted || copy.unchecked))
    return std::nullopt;
  return Topic{copy.donor(), copy.doubted ? Depth::labels : Depth::pages};
}

void Audits::consider(Extent extent) {
  for (const Copy& copy : map_.copies(extent)) {
    if (const auto topic = topic_of(copy)) queues_[*topic].waiting.insert(extent);
  }
}

Instant Audits::send(Outgoing& outgoing, Instant now) {
  Instant next = kNever;
  bool busy = false;  // Faults may wait meanwhile, so one request is made at a time.
  for (auto at = queues_.begin(); at != queues_.end();) {
    auto& [topic, queue] = *at;
    if (!map_.view()[topic.donor].up()) queue = {};  // Its return will change those extents.
    if (now >= queue.due && !busy && !(queue.waiting.empty() && queue.asked.empty())) {
      queue.due = ask(topic, queue, outgoing, now);
      busy = queue.sendings.last == now;
    }
    const bool done = queue.waiting.empty() && queue.asked.empty();
    if (!done) next = std::min(next, std::max(queue.due, now));
    at = done ? queues_.erase(at) : std::next(at);
  }
  return next;
}

// Returns when to ask again.
Instant Audits::ask(Topic topic, Queue& queue, Outgoing& outgoing, Instant now) {
  const Terms terms = terms_of(topic.depth);
  const Duration round_trip = fleet_.round_trip(topic.donor);
  const Instant overdue = now + terms.patience + 4 * round_trip;
  if (!fleet_.repairs.begin_asking(topic.donor, terms.asking, now, overdue))
    return now + std::max(round_trip, terms.turn_poll);
  if (queue.asked.empty()) take_next(topic, queue);
  if (queue.asked.empty()) {
    fleet_.repairs.end_asking(topic.donor, terms.asking);
    return now;
  }
  if (queue.sendings.count != 0 && terms.asking == Asking::prompt)
    fleet_.note_unanswered(topic.donor, queue.sendings);
  queue.sendings.add(now);

  const wire::Header header{.kind = wire::Kind::audit,
                            .count = static_cast<uint16_t>(queue.asked.size()),
                            .id = own_part_of(queue.last_version)};
  wire::Writer& writer = outgoing.add(map_.view()[topic.donor].address, Traffic::bulk, header)
                             .put(wire::Audit{.last_version = queue.last_version, .depth = topic.depth});
  for (const Asked& asked : queue.asked) {
    wire::AuditItem item{.copy = asked.copy.id};
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      if (asked.wanted[offset] != 0) wire::set_bit(item.wanted, offset);
    }
    writer.put(item);
  }
  return overdue + std::min<Duration>(now - queue.sendings.first, 500ms);
}

void Audits::take_next(Topic topic, Queue& queue) {
  for (size_t left = wire::copies_per_audit(topic.depth); left != 0 && !queue.waiting.empty(); --left) {
    const Extent extent = queue.waiting.extract(queue.waiting.begin()).value();
    for (const Copy& copy : map_.copies(extent)) {
      if (topic_of(copy) != topic) continue;
      Asked& asked = queue.asked.emplace_back(extent, copy.ref, map_.setbacks(extent, copy.id()));
      pages_.relied_on(extent, asked.wanted);
    }
  }
  queue.last_version = fleet_.next_version();  // Never repeated, even by the next daemon.
  queue.sendings = {};
}

void Audits::on_reply(const wire::Header& header, wire::Reader reader) {
  const auto found = std::ranges::find_if(queues_, [&](const auto& entry) {
    return !entry.second.asked.empty() && own_part_of(entry.second.last_version) == header.id;
  });
  if (found == queues_.end() || header.status == wire::Status::working) return;
  auto& [topic, queue] = *found;
  fleet_.repairs.end_asking(topic.donor, terms_of(topic.depth).asking);
  const auto results = reader.take<wire::AuditResult>(queue.asked.size());
  if (!map_.donors().is_current(topic.donor, header) || header.status != wire::Status::ok || results.empty())
    return;
  for (size_t index = 0; index < results.size(); ++index)
    judge(topic.depth, queue.asked[index], results[index]);
  queue.asked.clear();
  queue.due = {};
}

void Audits::judge(Depth depth, const Asked& asked, const wire::AuditResult& result) {
  const Extent extent = asked.extent;
  const wire::CopyId id = asked.copy.id;
  const Copy* copy = map_.find(extent, id);
  if (copy == nullptr || topic_of(*copy) != Topic{static_cast<DonorIndex>(asked.copy.donor), depth} ||
      map_.setbacks(extent, id) != asked.setbacks) {
    return;
  }
  uint64_t digest = 0;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    if (asked.wanted[offset] != 0 && !wire::has_bit(result.later, offset))
      digest += wire::audit_term(offset, asked.wanted[offset]);
  }
  if (result.copy != id || digest != result.digest) return map_.set_complete(extent, id, false);
  if (depth == Depth::labels) fleet_.repairs.count_copy();
  map_.set_audited(extent, id, depth);
}

}  // namespace farfence::host
