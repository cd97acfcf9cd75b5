// Joins the pieces of messages that were too large for one datagram. Safe for any thread.
//
// Pieces are not authenticated: a false one spoils its message, whose tag then fails. Memory is bounded by
// forgetting the message that has gone longest without a piece.
#pragma once

#include <bitset>
#include <list>
#include <mutex>

#include "net/buffer.h"
#include "net/envelope.h"

namespace farfence::net {

// A sender's pieces start at least this far apart.
inline constexpr size_t kMinPieceBytes = 256;

class Reassembly {
 public:
  explicit Reassembly(size_t max_messages) : max_messages_(max_messages) {}

  // If the piece completes its message, swaps that into `whole` and returns true.
  bool add(const Piece& piece, Buffer& whole);

 private:
  struct Partial {
    Envelope envelope;
    size_t missing_bytes = 0;  // Zero: unused.
    std::bitset<kMaxMessageBytes / kMinPieceBytes> arrived;
    Buffer buffer = make_buffer();
  };

  Partial& bring_to_front(const Envelope& envelope);

  const size_t max_messages_;
  std::mutex mutex_;
  std::list<Partial> partials_;  // The most recent first, and the unused last.
};

}  // namespace farfence::net
