#include "net/inbox.h"

#include <cstring>

namespace farfence::net {
namespace {

// So that a flood of rubbish cannot keep a thread from its other work.
constexpr int kMaxReadsPerCall = 64;
constexpr Duration kAboutDue = 1us;
constexpr Duration kJustNow = 5us;

}  // namespace

std::optional<Delivery> Inbox::receive(Gate& gate) {
  for (int reads = 0; reads < kMaxReadsPerCall; ++reads) {
    // A system call now, or the bookkeeping afterwards, would make the message later than the link says.
    if (auto released = delay_line_.empty() ? std::nullopt : delay_line_.release(clock_now() + kAboutDue)) {
      while (clock_now() < released->due) continue;
      return released;
    }
    if (unread_.empty()) read_socket();
    if (unread_.empty()) break;
    while (const std::optional<Piece> piece = take_pieces(unread_)) {
      if (auto delivery = examine(*piece, gate)) return delivery;
    }
  }
  return std::nullopt;
}

// Asking the kernel for times of arrival slows a service's miss, and a thread that polls knows them anyway.
void Inbox::read_socket() {
  const Instant now = clock_now();
  const bool knows_arrival = socket_->traffic() == Traffic::urgent && now - found_empty_at_ < kJustNow;
  if (knows_arrival) arrived_ = found_empty_at_;
  unread_ = socket_->receive(*received_, from_, knows_arrival ? nullptr : &arrived_);
  if (unread_.empty()) found_empty_at_ = now;
}

std::optional<Delivery> Inbox::examine(const Piece& piece, Gate& gate) {
  if (!gate.screen(piece, from_)) return std::nullopt;
  Bytes message = piece.bytes;
  if (!piece.is_whole()) {
    if (!reassembly_.add(piece, arrived_, assembled_)) return std::nullopt;
    message = {assembled_->data(), piece.envelope.message_bytes};
  }
  std::optional<Delivery> delivery = gate.admit(piece, message, from_);
  if (!delivery) return std::nullopt;
  delivery->arrived = arrived_ + Duration(piece.envelope.delay_ns);
  delivery->purpose = piece.envelope.purpose;
  delivery->stamp_ns = piece.envelope.stamp_ns;
  delivery->echo = piece.envelope.echo;
  if (!has_link_ && piece.envelope.delay_ns == 0) return delivery;

  // The delay line takes a whole buffer, and received_ cannot be spared while more datagrams lie in it.
  const bool in_received = piece.is_whole() && unread_.empty();
  if (piece.is_whole() && !in_received) {
    std::memcpy(assembled_->data(), message.data(), message.size());
    delivery->message = {assembled_->data(), message.size()};
  }
  delay_line_.hold(*delivery, in_received ? received_ : assembled_,
                   clock_now() + Duration(piece.envelope.delay_ns));
  return std::nullopt;
}

}  // namespace farfence::net
