// A bound UDP socket that never blocks and never lets IP fragment. Safe for any thread.
#pragma once

#include <sys/uio.h>

#include <optional>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"
#include "wire/transport.h"

namespace farfence::net {

class UdpSocket {
 public:
  // The kernel's limit on the datagrams of one send.
  static constexpr size_t kMaxSegments = 64;

  // Any other failure is a loss like those on the way.
  enum class Sent : uint8_t { yes, too_large, segments_refused };

  static Result<UdpSocket> bind(Address address);

  // Moves to another port number, under the same descriptor, or stays if it cannot. What is unread is lost,
  // and so is the class. Not while another thread uses it.
  void change_port();

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] Address address() const { return address_; }
  // Where it reaches itself.
  [[nodiscard]] Address self() const;

  // Lets urgent datagrams pass others in this machine's own sending queue, if that has bands. Bulk is the
  // default.
  void set_class(Traffic traffic) const;

  // From now on, receive says when the kernel took each datagram. Not while another thread receives.
  void note_arrivals();
  // The kernel may join datagrams from one sender. Empty if there is none.
  std::span<std::byte> receive(std::span<std::byte> buffer, Address& from, Instant* arrived = nullptr) const;

  // Sends the parts joined together, and cut into datagrams of `segment_bytes` unless that is zero.
  [[nodiscard]] Sent send(Address to, std::span<iovec> parts, uint16_t segment_bytes) const;
  void send(Address to, Bytes datagram) const;

  // The largest datagram that the kernel would now send there.
  [[nodiscard]] std::optional<uint32_t> largest_datagram_to(Address to) const;

 private:
  UdpSocket(Fd fd, Address address) : fd_(std::move(fd)), address_(address) {}

  Fd fd_;
  Address address_;
  bool notes_arrivals_ = false;
};

inline constexpr uint32_t kIpAndUdpHeaderBytes = 28;

}  // namespace farfence::net
