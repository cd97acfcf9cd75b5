#include "net/reassembly.h"

#include <algorithm>
#include <cstring>

namespace farfence::net {
namespace {

bool of_same_message(const Envelope& a, const Envelope& b) {
  return a.tag == b.tag && a.token == b.token && a.message_bytes == b.message_bytes;
}

}  // namespace

bool Reassembly::add(const Piece& piece, Buffer& whole) {
  if (piece.bytes.empty()) return false;
  const std::scoped_lock lock(mutex_);
  Partial& partial = bring_to_front(piece.envelope);
  auto arrived = partial.arrived[piece.envelope.piece_offset / kMinPieceBytes];
  if (arrived || piece.bytes.size() > partial.missing_bytes) return false;
  arrived = true;
  // Not std::ranges::copy, which g++ 12 turns into a loop over single bytes.
  std::memcpy(partial.buffer->data() + piece.envelope.piece_offset, piece.bytes.data(), piece.bytes.size());
  partial.missing_bytes -= piece.bytes.size();
  if (partial.missing_bytes != 0) return false;

  std::swap(partial.buffer, whole);
  partials_.splice(partials_.end(), partials_, partials_.begin());
  return true;
}

Reassembly::Partial& Reassembly::bring_to_front(const Envelope& envelope) {
  auto found = std::ranges::find_if(partials_, [&](const Partial& partial) {
    return partial.missing_bytes == 0 || of_same_message(partial.envelope, envelope);
  });
  if (found == partials_.end()) {
    if (partials_.size() < max_messages_) partials_.emplace_back();
    found = std::prev(partials_.end());
    found->missing_bytes = 0;
  }
  if (found->missing_bytes == 0) {
    found->envelope = envelope;
    found->missing_bytes = envelope.message_bytes;
    found->arrived.reset();
  }
  partials_.splice(partials_.begin(), partials_, found);
  return *found;
}

}  // namespace farfence::net
