#include "net/envelope.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace farfence::net {

std::optional<Piece> take_piece(std::span<std::byte>& received) {
  std::span<std::byte> rest = std::exchange(received, {});
  Envelope envelope;
  if (rest.size() < kShortestRefusalBytes) return std::nullopt;
  const size_t size = std::min(rest.size(), sizeof envelope);
  std::memcpy(&envelope, rest.data(), size);
  rest = rest.subspan(size);
  // Anything else may be answered, and no answer is to be larger than its question.
  if (size != sizeof envelope && envelope.purpose != Purpose::wrong_version) return std::nullopt;

  if (envelope.magic != kMagic) return std::nullopt;
  if (envelope.version != kProtocolVersion) return Piece{envelope, {}};
  if (envelope.piece_bytes > rest.size() || envelope.message_bytes > kMaxMessageBytes ||
      envelope.piece_offset + envelope.piece_bytes > envelope.message_bytes) {
    return std::nullopt;
  }

  std::byte* const aligned = rest.data() - reinterpret_cast<uintptr_t>(rest.data()) % 8;
  if (aligned != rest.data()) std::memmove(aligned, rest.data(), envelope.piece_bytes);
  received = rest.subspan(envelope.piece_bytes);
  return Piece{envelope, {aligned, envelope.piece_bytes}};
}

}  // namespace farfence::net
