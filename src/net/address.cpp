#include "net/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <charconv>
#include <cstring>

#include "net/socket_address.h"

namespace farfence::net {

Result<std::pair<std::string, uint16_t>> split_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0) {
    return fail("{:?} is not an address: write host:port, as in 10.0.0.5:7400", text);
  }
  const std::string host(text.substr(0, colon));
  if (host.find(':') != std::string::npos) {
    return fail("{:?} is not an IPv4 address or host name with a port; IPv6 is not supported", text);
  }
  const std::string_view digits = text.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end()) {
    return fail("the port in {:?} must be a number from 0 to 65535", text);
  }
  return std::pair(host, port);
}

Result<Address> parse_address(std::string_view text) {
  const auto parts = split_address(text);
  FARFENCE_TRY(parts);
  const auto& [host, port] = *parts;
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &wanted, &found); code != 0) {
    return fail("cannot find an IPv4 address for {:?}: {}", host, gai_strerror(code));
  }
  SocketAddress name;
  std::memcpy(name.get(), found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  return Address{name.address().ip, port};
}

std::string to_string(Ip ip) {
  const in6_addr bytes = to_in6(ip);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(family_of(ip), &bytes.s6_addr[ip.is_v4() ? 12 : 0], text.data(), text.size());
}

std::string to_string(Address address) {
  return address.ip.is_v4() ? fmt::format("{}:{}", to_string(address.ip), address.port)
                            : fmt::format("[{}]:{}", to_string(address.ip), address.port);
}

std::string identity_of(const CallerId& caller) {
  return fmt::format("{:02x}", fmt::join(std::span(caller).first(8), ""));
}

}  // namespace farfence::net
