#include "net/udp_socket.h"

#include <fcntl.h>
#include <linux/pkt_sched.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "net/address.h"
#include "net/socket_address.h"

namespace farfence::net {
namespace {

// 10 ms of a 25 Gbit/s link, so that a thread may lose its processor for a while. A limit, not an allocation.
constexpr int kSocketBufferBytes = 32 << 20;
// Up to a page and its headers, copying the parts together costs less than having the kernel gather them.
constexpr size_t kJoinedBytes = 4352;
// DSCP AF22, of the standard class for low-latency data. Linux reads the same bits as "low delay".
constexpr int kMark = IPTOS_DSCP_AF22;

bool set_option(const Fd& fd, int level, int option, int value) {
  return setsockopt(fd.get(), level, option, &value, sizeof value) == 0;
}

// Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max cap the size.
bool enlarge_buffer(const Fd& fd, int privileged_option, int option) {
  return set_option(fd, SOL_SOCKET, privileged_option, kSocketBufferBytes) ||
         set_option(fd, SOL_SOCKET, option, kSocketBufferBytes);
}

// Older kernels say EINVAL of a segment that is too large.
UdpSocket::Sent outcome(ssize_t sent) {
  using enum UdpSocket::Sent;
  if (sent >= 0) return yes;
  if (errno == EIO) return segments_refused;
  return errno == EMSGSIZE || errno == EINVAL ? too_large : yes;
}

UdpSocket::Sent send_joined(int fd, const SocketAddress& name, std::span<const iovec> parts) {
  std::array<std::byte, kJoinedBytes> joined;
  size_t size = 0;
  for (const iovec& part : parts) {
    std::memcpy(joined.data() + size, part.iov_base, part.iov_len);
    size += part.iov_len;
  }
  return outcome(sendto(fd, joined.data(), size, 0, name.get(), SocketAddress::kSize));
}

ssize_t receive_timed(int fd, std::span<std::byte> buffer, SocketAddress& name, Instant& arrived) {
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> control;
  msghdr message{name.get(), SocketAddress::kSize, &part, 1, control.data(), control.size()};
  const ssize_t received = recvmsg(fd, &message, 0);
  if (received <= 0) return received;
  arrived = clock_now();
  if (const cmsghdr* first = CMSG_FIRSTHDR(&message);
      first != nullptr && first->cmsg_type == SCM_TIMESTAMPNS) {
    timespec taken{};
    std::memcpy(&taken, CMSG_DATA(first), sizeof taken);
    const Duration waited =
        std::chrono::system_clock::now().time_since_epoch() - taken.tv_sec * 1s - taken.tv_nsec * 1ns;
    arrived -= std::clamp<Duration>(waited, {}, 1s);  // The time of day can jump.
  }
  return received;
}

// The control messages of one send.
class Controls {
 public:
  template <typename T>
  void add(int level, int type, const T& value) {
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(&bytes_[size_], &header, sizeof header);
    std::memcpy(&bytes_[size_ + CMSG_LEN(0)], &value, sizeof value);
    size_ += CMSG_SPACE(sizeof value);
  }

  void add_source(Ip ip) {
    if (ip.is_v4()) return add(IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {htonl(ip.v4())}});
    add(IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = to_in6(ip)});
  }

  void add_mark(Ip to) {
    to.is_v4() ? add(IPPROTO_IP, IP_TOS, kMark) : add(IPPROTO_IPV6, IPV6_TCLASS, kMark);
  }

  void attach_to(msghdr& message) {
    message.msg_control = bytes_.data();
    message.msg_controllen = size_;
  }

 private:
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof kMark) +
                                             CMSG_SPACE(sizeof(in6_pktinfo))> bytes_{};
  size_t size_ = 0;
};

Fd open_bound(Address address, bool shared = false) {
  Fd fd(socket(family_of(address.ip), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd || (address.ip == Ip() && !set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0))) return {};
  if (shared && !set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1)) return {};
  if (bind(fd.get(), SocketAddress(address).get(), SocketAddress::kSize) != 0) return {};
  return fd;
}

bool forbid_fragments(const Fd& fd, Ip ip) {
  return set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) &&
         (ip.is_v4() || set_option(fd, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO));
}

}  // namespace

Result<UdpSocket> UdpSocket::bind(Address address) { return set_up(open_bound(address), address); }

Result<UdpSocket> UdpSocket::share(int bound, Address address) {
  return set_up(Fd(fcntl(bound, F_DUPFD_CLOEXEC, 0)), address);
}

Result<UdpSocket> UdpSocket::twin() const {
  return set_up(set_option(fd_, SOL_SOCKET, SO_REUSEPORT, 1) ? open_bound(address_, /*shared=*/true) : Fd(),
                address_);
}

Result<UdpSocket> UdpSocket::set_up(Fd fd, Address address) {
  if (!fd) return fail_errno("cannot open a UDP socket at {}", address);
  SocketAddress name;
  socklen_t size = SocketAddress::kSize;
  if (!enlarge_buffer(fd, SO_RCVBUFFORCE, SO_RCVBUF) || !enlarge_buffer(fd, SO_SNDBUFFORCE, SO_SNDBUF) ||
      !forbid_fragments(fd, address.ip) || !set_option(fd, SOL_UDP, UDP_GRO, 1) ||
      getsockname(fd.get(), name.get(), &size) != 0) {
    return fail_errno("cannot set up the UDP socket at {}", address);
  }
  return UdpSocket(std::move(fd), name.address());
}

bool UdpSocket::become_dual() {
  const auto other = bind({Ip(), 0});
  if (!other || dup3(other->fd(), fd(), O_CLOEXEC) < 0) return false;
  address_.port = other->address_.port;
  is_dual_ = true;
  notes_arrivals_ = false;
  set_class(std::exchange(class_, Traffic::bulk));
  return true;
}

Ip UdpSocket::source_for(Address to) {
  const Fd probe = open_bound({to.ip.is_v4() ? Ip(INADDR_ANY) : Ip(), 0});
  SocketAddress name;
  socklen_t size = SocketAddress::kSize;
  const bool found = probe && connect(probe.get(), SocketAddress(to).get(), SocketAddress::kSize) == 0 &&
                     getsockname(probe.get(), name.get(), &size) == 0;
  return found ? name.address().ip : Ip();
}

Address UdpSocket::self() const { return {address_.ip.is_any() ? kLoopbackIp : address_.ip, address_.port}; }

void UdpSocket::set_class(Traffic traffic) {
  if (goes_first(std::exchange(class_, traffic)) == goes_first(traffic)) return;
  const int mark = goes_first(traffic) ? kMark : 0;
  FARFENCE_CHECK(set_option(fd_, IPPROTO_IP, IP_TOS, mark));
  if (is_dual_ || !address_.ip.is_v4()) FARFENCE_CHECK(set_option(fd_, IPPROTO_IPV6, IPV6_TCLASS, mark));
  FARFENCE_CHECK(set_option(fd_, SOL_SOCKET, SO_PRIORITY,
                            goes_first(traffic) ? TC_PRIO_INTERACTIVE : TC_PRIO_BESTEFFORT));
}

void UdpSocket::note_arrivals() {
  if (!std::exchange(notes_arrivals_, true)) FARFENCE_CHECK(set_option(fd_, SOL_SOCKET, SO_TIMESTAMPNS, 1));
}

std::span<std::byte> UdpSocket::receive(std::span<std::byte> buffer, Address& from, Instant* arrived) const {
  SocketAddress name;
  socklen_t size = SocketAddress::kSize;
  const ssize_t received = notes_arrivals_ && arrived != nullptr
                               ? receive_timed(fd(), buffer, name, *arrived)
                               : recvfrom(fd(), buffer.data(), buffer.size(), 0, name.get(), &size);
  if (received <= 0) return {};
  from = name.address();
  return buffer.first(received);
}

UdpSocket::Sent UdpSocket::send(Address to, std::span<iovec> parts, uint16_t segment_bytes,
                                bool marked_alone) const {
  SocketAddress name(to);
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  const std::optional<Ip> source = source_to_name(to.ip);
  if (segment_bytes == 0 && size <= kJoinedBytes && !source && !marked_alone)
    return send_joined(fd(), name, parts);

  msghdr message{.msg_name = name.get(),
                 .msg_namelen = SocketAddress::kSize,
                 .msg_iov = parts.data(),
                 .msg_iovlen = parts.size()};
  Controls controls;
  if (segment_bytes != 0) controls.add(SOL_UDP, UDP_SEGMENT, segment_bytes);
  if (source) controls.add_source(*source);
  if (marked_alone) controls.add_mark(to.ip);
  controls.attach_to(message);
  return outcome(sendmsg(fd(), &message, 0));
}

void UdpSocket::send(Address to, Bytes datagram) const {
  iovec part{const_cast<std::byte*>(datagram.data()), datagram.size()};
  send(to, {&part, 1}, 0);
}

std::optional<uint32_t> UdpSocket::largest_datagram_to(Address to) const {
  const bool v4 = to.ip.is_v4();
  const Ip any = v4 ? Ip(INADDR_ANY) : Ip();
  const Fd probe = open_bound({v4 == address_.ip.is_v4() ? address_.ip : any, 0});
  uint32_t mtu = 0;
  socklen_t size = sizeof mtu;
  if (!probe || connect(probe.get(), SocketAddress(to).get(), SocketAddress::kSize) != 0 ||
      getsockopt(probe.get(), v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &size) != 0) {
    return std::nullopt;
  }
  return mtu - (v4 ? kIpAndUdpHeaderBytes : kIpv6AndUdpHeaderBytes);
}

}  // namespace farfence::net
