#include "host/paging/evicting/shipment.h"

namespace farfence::host {

// Each page is sealed once, and messages that have the same pages share their payload.
void Shipment::send(const channel::Channel& channel, const PageSealer& sealer, Lane& lane) const {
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
        } else {
          sealer.seal(item.page, item.version, channel.outbox[item.slot].data(), payload[index]);
        }
      }
    }
    last = &message;

    const wire::Header header{
        .kind = wire::Kind::write, .count = static_cast<uint16_t>(payload.size()), .id = message.donor};
    wire::Writer& writer = lane.outgoing.add(message.address, Traffic::bulk, header, std::as_bytes(payload));
    for (size_t index = 0; index < payload.size(); ++index) {
      const Item& item = items[message.items[index]];
      writer.put(wire::PageItem{.copy = message.copies[index],
                                .version = item.version,
                                .tag = item.slot,
                                .offset = static_cast<uint16_t>(item.page % kExtentPages)});
    }
    lane.outgoing.flush(lane.sender);
  }
}

}  // namespace farfence::host
