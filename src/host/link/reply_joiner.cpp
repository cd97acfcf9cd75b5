#include "host/link/reply_joiner.h"

namespace farfence::host {
namespace {

constexpr Duration kLongestWait = 400us;  // Well short of when a request counts as lost.

}  // namespace

std::optional<Bytes> ReplyJoiner::add(Bytes reply, Instant now) {
  wire::Reader reader(reply);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr || header->kind != wire::Kind::read || header->status != wire::Status::ok)
    return reply;
  const auto items = reader.take<wire::PageItem>(header->count);
  const auto* next = reader.take<wire::Pace>();
  auto partial = std::ranges::find_if(partials_, [&](const Partial& one) {
    return one.header.id == header->id && one.header.stamp == header->stamp &&
           one.items.size() + items.size() <= wire::kMaxPagesPerMessage;
  });
  const bool is_first = partial == partials_.end();
  const size_t count = items.size() + (is_first ? 0 : partial->items.size());
  const Instant due = is_first ? now + kLongestWait : partial->due;
  const bool waits = next != nullptr && count + next->pages_per_reply <= wire::kMaxPagesPerMessage &&
                     now + Duration(next->gap_ns) < due;
  if (items.empty() || (is_first && !waits)) return reply;

  if (is_first) partial = start();
  partial->header = *header;
  partial->due = due;
  partial->items.insert(partial->items.end(), items.begin(), items.end());
  const Bytes payload = reader.rest();
  partial->bytes.insert(partial->bytes.end(), payload.begin(), payload.end());
  return waits ? std::nullopt : std::optional(finish(partial));
}

std::optional<Bytes> ReplyJoiner::take_overdue(Instant now) {
  return now < next_due() ? std::nullopt : std::optional(finish(partials_.begin()));
}

Instant ReplyJoiner::next_due() const { return partials_.empty() ? kNever : partials_.front().due; }

ReplyJoiner::Partials::iterator ReplyJoiner::start() {
  if (spare_.empty()) spare_.emplace_back();
  const auto partial = spare_.begin();
  partials_.splice(partials_.end(), spare_, partial);
  partial->items.clear();
  partial->bytes.resize(kLongestHead);
  return partial;
}

Bytes ReplyJoiner::finish(Partials::iterator partial) {
  spare_.splice(spare_.begin(), partials_, partial);
  partial->header.count = static_cast<uint16_t>(partial->items.size());
  const Bytes head = head_.clear().put(partial->header).put_all<wire::PageItem>(partial->items).bytes();
  const auto message = std::span(partial->bytes).subspan(kLongestHead - head.size());
  std::ranges::copy(head, message.begin());
  return message;
}

}  // namespace farfence::host
