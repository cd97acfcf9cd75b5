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
  // By another descriptor of a socket that is bound there.
  static Result<UdpSocket> share(int bound, Address address);

  // Another socket at the same address; see steering.h. `bind` still finds that address taken.
  [[nodiscard]] Result<UdpSocket> twin() const;

  // Lets it send to `ip`. For the first of the other family it changes its port, and takes all the machine's
  // addresses. Datagrams of that family then leave from the chosen one, and the others as
  // before. A socket on loopback stays there. True if another socket is now behind its descriptor.
  bool reach(Ip ip) {
    return ip.is_v4() != address_.ip.is_v4() && !is_dual_ && !address_.ip.is_loopback() && become_dual();
  }
  // Whether the address that it was bound to leaves open which one it sends from.
  [[nodiscard]] bool has_choice_of_source(Ip to) const {
    return to.is_v4() != address_.ip.is_v4() || address_.ip.is_any();
  }
  // Makes that choice for the next sends. The kernel makes it for the wildcard, and for the other family.
  void choose_source(Ip ip) { chosen_source_ = ip; }
  // One that the kernel would choose now. The wildcard if there is none.
  static Ip source_for(Address to);

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] Address address() const { return address_; }
  // Where it reaches itself.
  [[nodiscard]] Address self() const;

  // Marks the datagrams of a class that goes first, for switches and for this machine's own sending queue.
  // Bulk is the default.
  void set_class(Traffic traffic);
  [[nodiscard]] Traffic traffic() const { return class_; }

  // From now on, receive says when the kernel took each datagram. Not while another thread receives.
  void note_arrivals();
  // The kernel may join datagrams from one sender. Empty if there is none.
  std::span<std::byte> receive(std::span<std::byte> buffer, Address& from, Instant* arrived = nullptr) const;

  // Sends the parts joined together, and cut into datagrams of `segment_bytes` unless that is zero.
  Sent send(Address to, std::span<iovec> parts, uint16_t segment_bytes, bool marked_alone = false) const;
  void send(Address to, Bytes datagram) const;

  // The largest datagram that the kernel would now send there.
  [[nodiscard]] std::optional<uint32_t> largest_datagram_to(Address to) const;

 private:
  UdpSocket(Fd fd, Address address) : fd_(std::move(fd)), address_(address), is_dual_(address.ip == Ip()) {}

  static Result<UdpSocket> set_up(Fd fd, Address address);
  bool become_dual();
  // The address to send from, if the kernel must be told.
  [[nodiscard]] std::optional<Ip> source_to_name(Ip to) const {
    if (!has_choice_of_source(to)) return is_dual_ ? std::optional(address_.ip) : std::nullopt;
    if (chosen_source_.is_any() || chosen_source_.is_v4() != to.is_v4()) return std::nullopt;
    return chosen_source_;
  }

  Fd fd_;
  Address address_;
  Ip chosen_source_;
  bool is_dual_;  // Bound to ::, whatever address_ says.
  Traffic class_ = Traffic::bulk;
  bool notes_arrivals_ = false;
};

inline constexpr uint32_t kIpAndUdpHeaderBytes = 28;
inline constexpr uint32_t kIpv6AndUdpHeaderBytes = 48;

}  // namespace farfence::net
