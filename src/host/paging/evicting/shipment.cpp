#include "host/paging/evicting/shipment.h"

#include "wire/short_pages.h"

namespace farfence::host {
namespace {

// Returns how many bytes of the pages it left out.
size_t send_message(const Shipment& shipment, const Shipment::Message& message,
                    std::span<const wire::SealedPage> pages, Lane& lane) {
  absl::InlinedVector<wire::PageItem, wire::kMaxPagesPerMessage> items;
  std::array<std::byte, wire::kMaxPagesPerMessage * sizeof(wire::SealedPage)> shortened;
  std::byte* end = shortened.data();
  for (size_t index = 0; index < pages.size(); ++index) {
    const Shipment::Item& item = shipment.items[message.items[index]];
    items.push_back({.copy = message.copies[index],
                     .version = item.version,
                     .tag = item.slot,
                     .offset = static_cast<uint16_t>(item.page % kExtentPages)});
    if (shipment.compress) end = std::ranges::copy(wire::shorten(pages[index], items.back()), end).out;
  }
  const Bytes payload = shipment.compress ? Bytes(shortened.data(), end) : std::as_bytes(pages);
  const wire::Header header{
      .kind = wire::Kind::write, .count = static_cast<uint16_t>(items.size()), .id = message.donor};
  lane.outgoing.add(message.address, Traffic::bulk, header, payload).put_all<wire::PageItem>(items);
  lane.outgoing.flush(lane.sender);
  return pages.size_bytes() - payload.size();
}

}  // namespace

// Each page is sealed once, and messages that have the same pages share their payload.
void Shipment::send(const channel::Channel& channel, const PageSealer& sealer, Lane& lane) {
  size_t pages = 0;
  for (const Message& message : messages) pages += message.items.size();
  if (lane.sealed.size() < pages) lane.sealed.resize(pages);

  absl::InlinedVector<const wire::SealedPage*, 4 * wire::kMaxPagesPerMessage> sealed(items.size());
  std::span<wire::SealedPage> room = lane.sealed;
  std::span<wire::SealedPage> payload;
  const Message* last = nullptr;
  for (const Message& message : messages) {
    if (last == nullptr || last->items != message.items) {
      payload = room.first(message.items.size());
      room = room.subspan(payload.size());
      for (size_t index = 0; index < payload.size(); ++index) {
        const Item& item = items[message.items[index]];
        if (const auto* earlier = std::exchange(sealed[message.items[index]], &payload[index])) {
          payload[index] = *earlier;
        } else if (compress) {
          sealer.seal_compressed(item.page, item.version, channel.outbox[item.slot].data(), payload[index]);
        } else {
          sealer.seal(item.page, item.version, channel.outbox[item.slot].data(), payload[index]);
        }
      }
    }
    last = &message;
    bytes_saved += send_message(*this, message, payload, lane);
  }
  for (Comparison& each : comparisons)
    each.seal = sealer.seal_of(each.page, each.version, channel.outbox[each.slot].data(), compress);
}

}  // namespace farfence::host
