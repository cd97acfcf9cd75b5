#include "net/envelope.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace farfence::net {

std::optional<Piece> take_piece(std::span<std::byte>& received) {
  std::span<std::byte> rest = std::exchange(received, {});
  if (rest.size() < kLeastEnvelopeBytes) return std::nullopt;
  const auto least = wire::resized<Envelope>(rest.first(kLeastEnvelopeBytes));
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

}  // namespace farfence::net
