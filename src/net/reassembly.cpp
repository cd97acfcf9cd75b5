#include "net/reassembly.h"

#include <algorithm>
#include <cstring>

namespace farfence::net {
namespace {

constexpr Duration kLongestGap = 100ms;  // Between the arrivals of pieces that left together.

bool of_same_message(const Envelope& a, const Envelope& b) {
  return a.tag == b.tag && a.token == b.token && a.message_bytes == b.message_bytes;
}

}  // namespace

bool Reassembly::add(const Piece& piece, Instant now, Buffer& whole) {
  if (piece.bytes.empty()) return false;
  auto& [mutex, partials] = bins_[static_cast<size_t>(piece.envelope.tag[0]) % bins_.size()];
  const std::scoped_lock lock(mutex);
  Partial& partial = bring_to_front(partials, piece.envelope, now);
  auto arrived = partial.arrived[piece.envelope.piece_offset / kMinPieceBytes];
  if (arrived || piece.bytes.size() > partial.missing_bytes) return false;
  arrived = true;
  // Not std::ranges::copy, which g++ 12 turns into a loop over single bytes.
  std::memcpy(partial.buffer->data() + piece.envelope.piece_offset, piece.bytes.data(), piece.bytes.size());
  partial.missing_bytes -= piece.bytes.size();
  if (partial.missing_bytes != 0) return false;

  std::swap(partial.buffer, whole);
  partials.splice(partials.end(), partials, partials.begin());
  return true;
}

Reassembly::Partial& Reassembly::bring_to_front(std::list<Partial>& partials, const Envelope& envelope,
                                                Instant now) const {
  auto found = std::ranges::find_if(partials, [&](const Partial& partial) {
    return partial.missing_bytes == 0 || of_same_message(partial.envelope, envelope);
  });
  if (found == partials.end()) {
    const bool one_is_abandoned = !partials.empty() && now - partials.back().last_piece_at > kLongestGap;
    if (!one_is_abandoned && partials.size() < most_in_bin_) partials.emplace_back();
    found = std::prev(partials.end());
    found->missing_bytes = 0;
  }
  if (found->missing_bytes == 0) {
    found->envelope = envelope;
    found->missing_bytes = envelope.message_bytes;
    found->arrived.reset();
  }
  found->last_piece_at = now;
  partials.splice(partials.begin(), partials, found);
  return *found;
}

}  // namespace farfence::net
