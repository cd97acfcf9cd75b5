// An Address as sockets take it.
#pragma once

#include <endian.h>
#include <netinet/in.h>

#include <array>
#include <bit>

#include "wire/address.h"

namespace farfence::net {

inline sa_family_t family_of(Ip ip) { return ip.is_v4() ? AF_INET : AF_INET6; }

inline in6_addr to_in6(Ip ip) {
  return std::bit_cast<in6_addr>(std::array{htobe64(ip.high), htobe64(ip.low)});
}

inline Ip from_in6(const in6_addr& bytes) {
  const auto [high, low] = std::bit_cast<std::array<uint64_t, 2>>(bytes);
  return {be64toh(high), be64toh(low)};
}

class SocketAddress {
 public:
  SocketAddress() = default;  // For the kernel to fill.

  // An IPv6 socket takes IPv4 addresses in their own form too, unless it is to be bound to them.
  explicit SocketAddress(Address address) {
    if (address.ip.is_v4()) {
      v4_ = {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip.v4())}};
    } else {
      v6_ = {.sin6_family = AF_INET6, .sin6_port = htons(address.port), .sin6_addr = to_in6(address.ip)};
    }
  }

  [[nodiscard]] Address address() const {
    if (v6_.sin6_family == AF_INET) return {ntohl(v4_.sin_addr.s_addr), ntohs(v4_.sin_port)};
    return {from_in6(v6_.sin6_addr), ntohs(v6_.sin6_port)};
  }

  sockaddr* get() { return reinterpret_cast<sockaddr*>(this); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(this); }
  static constexpr socklen_t kSize = sizeof(sockaddr_in6);  // Linux ignores what an IPv4 address leaves over.

 private:
  union {
    sockaddr_in6 v6_{};
    sockaddr_in v4_;
  };
};

}  // namespace farfence::net
