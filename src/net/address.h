// Addresses as people write them.
#pragma once

#include <fmt/format.h>
#include <netinet/in.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "wire/transport.h"

namespace farfence::net {

inline constexpr Ip kLoopbackIp = INADDR_LOOPBACK;

// Takes "host:port" or "[IPv6 address]:port" apart, and resolves nothing. Port zero is allowed, for
// listeners.
Result<std::pair<std::string, uint16_t>> split_address(std::string_view text);
// Resolves the host too, which may block. Those of IPv4 come first, and there is at least one.
Result<std::vector<Address>> addresses_of(std::string_view text);
// Those of them that this machine has, unless it has none.
Result<std::vector<Address>> own_addresses_of(std::string_view text);
// For text that to_string made.
Result<Address> parse_address(std::string_view text);
std::string to_string(Ip ip);
std::string to_string(Address address);
// The start of a caller's key, by which operators tell apart hosts of one name.
std::string identity_of(const CallerId& caller);

}  // namespace farfence::net

template <>
struct fmt::formatter<farfence::Address> : fmt::formatter<std::string_view> {
  auto format(farfence::Address address, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(farfence::net::to_string(address), context);
  }
};
