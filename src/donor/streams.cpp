#include "donor/streams.h"

namespace farfence::donor {
namespace {

constexpr size_t kMostStreams = 1024;
constexpr Duration kLongestGap = 1ms;

}  // namespace

bool Streams::add(const net::Request& request, Instant now) {
  wire::Reader reader(request.message);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr || header->kind != wire::Kind::read) return false;
  const auto* read = reader.take<wire::Read>();
  const auto items = reader.take<wire::PageItem>(header->count);
  const auto* pace = reader.take<wire::Pace>();
  if (read == nullptr || items.size() > wire::kMaxPagesPerStream || pace == nullptr ||
      pace->pages_per_reply == 0 || pace->pages_per_reply >= items.size() || by_due_.size() == kMostStreams) {
    return false;
  }
  by_due_.emplace(
      now, Stream{.request = request,
                  .header = *header,
                  .read = *read,
                  .items = {items.begin(), items.end()},
                  .pages_per_reply = std::min<size_t>(pace->pages_per_reply, wire::kMaxPagesPerMessage),
                  .gap = std::min(Duration(pace->gap_ns), kLongestGap),
                  .planned_at = now});
  return true;
}

std::optional<net::Request> Streams::take(Instant now) {
  if (next_due() > now) return std::nullopt;
  auto entry = by_due_.extract(by_due_.begin());
  Stream& stream = entry.mapped();
  const size_t count = std::min(stream.pages_per_reply, stream.items.size() - stream.taken);
  stream.header.count = static_cast<uint16_t>(count);
  net::Request request = stream.request;
  read_.clear()
      .put(stream.header)
      .put(stream.read)
      .put_all<wire::PageItem>(std::span(stream.items).subspan(stream.taken, count));
  stream.taken += count;
  if (stream.taken < stream.items.size()) {
    read_.put(wire::Pace{static_cast<uint32_t>(count), static_cast<uint32_t>(stream.gap.count())});
    stream.planned_at += stream.gap;
    entry.key() = std::max(stream.planned_at, now + stream.gap * 3 / 4);  // A burst would queue on the link.
    by_due_.insert(std::move(entry));
  }
  request.message = read_.bytes();
  return request;
}

}  // namespace farfence::donor
