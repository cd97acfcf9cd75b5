// Addresses as people write them, and as sockets take them.
#pragma once

#include <fmt/format.h>
#include <netinet/in.h>

#include <string>
#include <string_view>

#include "base/result.h"
#include "wire/transport.h"

namespace farfence::net {

inline constexpr uint32_t kLoopbackIp = INADDR_LOOPBACK;

// Takes "host:port" apart, and resolves nothing. Port zero is allowed, for listeners.
Result<std::pair<std::string, uint16_t>> split_address(std::string_view text);
// Resolves the host too, which may block.
Result<Address> parse_address(std::string_view text);
std::string to_string(Address address);
// The start of a caller's key, by which operators tell apart hosts of one name.
std::string identity_of(const CallerId& caller);

inline sockaddr_in to_sockaddr(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

inline Address from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

}  // namespace farfence::net

template <>
struct fmt::formatter<farfence::Address> : fmt::formatter<std::string_view> {
  auto format(farfence::Address address, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(farfence::net::to_string(address), context);
  }
};
