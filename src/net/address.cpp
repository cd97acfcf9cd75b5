#include "net/address.h"

#include <netdb.h>

#include <charconv>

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
  const uint32_t ip = from_sockaddr(*reinterpret_cast<const sockaddr_in*>(found->ai_addr)).ip;
  freeaddrinfo(found);
  return Address{ip, port};
}

std::string to_string(Address address) {
  const uint32_t ip = address.ip;
  return fmt::format("{}.{}.{}.{}:{}", ip >> 24, (ip >> 16) & 0xff, (ip >> 8) & 0xff, ip & 0xff,
                     address.port);
}

std::string identity_of(const CallerId& caller) {
  return fmt::format("{:02x}", fmt::join(std::span(caller).first(8), ""));
}

}  // namespace farfence::net
