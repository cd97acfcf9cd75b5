// Joins the pieces of messages that were too large for one datagram. Safe for any thread: messages are spread
// over bins, each with its own lock, so threads that join different ones seldom meet.
//
// Pieces are not authenticated: a false one spoils its message, whose tag then fails. Memory is bounded by
// forgetting the message of its bin that has gone longest without a piece. One that has lost a piece gives
// its buffer to a later message, so few buffers are ever made.
#pragma once

#include <bitset>
#include <list>
#include <vector>

#include "base/spinning_mutex.h"
#include "base/time.h"
#include "net/buffer.h"
#include "net/envelope.h"

namespace farfence::net {

// A sender's pieces start at least this far apart.
inline constexpr size_t kMinPieceBytes = 256;

class Reassembly {
 public:
  explicit Reassembly(size_t max_messages, size_t bins = 1)
      : most_in_bin_(max_messages / bins), bins_(bins) {}

  // If the piece completes its message, swaps that into `whole` and returns true.
  bool add(const Piece& piece, Instant now, Buffer& whole);

 private:
  struct Partial {
    Envelope envelope;
    size_t missing_bytes = 0;  // Zero: unused.
    Instant last_piece_at{};
    std::bitset<kMaxMessageBytes / kMinPieceBytes> arrived;
    Buffer buffer = make_buffer();
  };

  struct alignas(64) Bin {
    SpinningMutex mutex;
    std::list<Partial> partials;  // The most recent first, and the unused last.
  };

  Partial& bring_to_front(std::list<Partial>& partials, const Envelope& envelope, Instant now) const;

  const size_t most_in_bin_;
  std::vector<Bin> bins_;
};

}  // namespace farfence::net
