#include "net/envelope.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace farfence::net {
namespace {

Envelope envelope_at(Bytes datagram) { return wire::resized<Envelope>(datagram.first(kLeastEnvelopeBytes)); }

bool completes(const Piece& first, Bytes rest) {
  const size_t envelope_bytes = kLeastEnvelopeBytes + first.added.size();
  size_t joined = first.bytes.size();
  while (joined < first.envelope.message_bytes && rest.size() > envelope_bytes) {
    const Envelope next = envelope_at(rest);
    if (next.tag != first.envelope.tag || next.piece_offset != joined ||
        envelope_bytes + next.piece_bytes > rest.size()) {
      return false;
    }
    joined += next.piece_bytes;
    rest = rest.subspan(envelope_bytes + next.piece_bytes);
  }
  return joined == first.envelope.message_bytes;
}

}  // namespace

std::optional<Piece> take_piece(std::span<std::byte>& received) {
  std::span<std::byte> rest = std::exchange(received, {});
  if (rest.size() < kLeastEnvelopeBytes) return std::nullopt;
  const auto least = envelope_at(rest);
  if (least.magic != kMagic) return std::nullopt;
  if (least.version != kProtocolVersion) return Piece{least, {}};

  const size_t added_bytes = 8 * size_t{least.added_words};
  const size_t after_least = added_bytes + least.piece_bytes;
  if (kLeastEnvelopeBytes + after_least > rest.size() || least.message_bytes > kMaxMessageBytes ||
      least.piece_offset + least.piece_bytes > least.message_bytes) {
    return std::nullopt;
  }
  const auto envelope = wire::resized<Envelope>(rest.first(kLeastEnvelopeBytes + added_bytes));
  rest = rest.subspan(kLeastEnvelopeBytes);

  std::byte* const aligned = rest.data() - reinterpret_cast<uintptr_t>(rest.data()) % 8;
  if (aligned != rest.data()) std::memmove(aligned, rest.data(), after_least);
  received = rest.subspan(after_least);
  return Piece{envelope, {aligned + added_bytes, envelope.piece_bytes}, {aligned, added_bytes}};
}

std::optional<Piece> take_pieces(std::span<std::byte>& received) {
  std::optional<Piece> piece = take_piece(received);
  if (!piece || piece->bytes.empty() || piece->envelope.piece_offset != 0 || !completes(*piece, received))
    return piece;
  auto* const start = const_cast<std::byte*>(piece->bytes.data());
  while (!piece->is_whole()) {
    const size_t size = envelope_at(received).piece_bytes;
    received = received.subspan(kLeastEnvelopeBytes + piece->added.size());
    std::memmove(start + piece->bytes.size(), received.data(), size);
    piece->bytes = {start, piece->bytes.size() + size};
    received = received.subspan(size);
  }
  return piece;
}

}  // namespace farfence::net
