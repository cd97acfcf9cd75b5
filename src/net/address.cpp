#include "net/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>

#include "net/socket_address.h"
#include "net/udp_socket.h"

namespace farfence::net {
namespace {

bool is_link_local(Ip ip) { return ip.high >> 54 == 0xfe80 >> 6; }

}  // namespace

Result<std::pair<std::string, uint16_t>> split_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  const bool in_brackets = text.starts_with('[');
  if (colon == std::string_view::npos || colon == 0 || in_brackets != (text[colon - 1] == ']')) {
    return fail("{:?} is not an address: write host:port, as in 10.0.0.5:7400 or [fd00::5]:7400", text);
  }
  const std::string host(in_brackets ? text.substr(1, colon - 2) : text.substr(0, colon));
  if (in_brackets) {
    in6_addr bytes{};
    if (inet_pton(AF_INET6, host.substr(0, host.find('%')).c_str(), &bytes) != 1)
      return fail("{:?} has no IPv6 address in its brackets", text);
    if (host.find('%') != std::string::npos || is_link_local(from_in6(bytes))) {
      return fail(
          "{:?} is link-local, so it means something else on each machine; give a global or unique local "
          "address",
          text);
    }
  } else if (host.find(':') != std::string::npos) {
    return fail("{:?} is not an address: put an IPv6 address in brackets, as in [fd00::5]:7400", text);
  }
  const std::string_view digits = text.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end()) {
    return fail("the port in {:?} must be a number from 0 to 65535", text);
  }
  return std::pair(host, port);
}

Result<std::vector<Address>> addresses_of(std::string_view text) {
  const auto parts = split_address(text);
  FARFENCE_TRY(parts);
  const auto& [host, port] = *parts;
  const addrinfo wanted{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &wanted, &found); code != 0) {
    return fail("cannot find an address for {:?}: {}", host, gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> list(found, freeaddrinfo);
  std::vector<Address> addresses;
  for (; found != nullptr; found = found->ai_next) {
    SocketAddress name;
    std::memcpy(name.get(), found->ai_addr, found->ai_addrlen);
    const Address address{name.address().ip, port};
    if (!is_link_local(address.ip) && std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  if (addresses.empty()) return fail("cannot find an address for {:?} that is not link-local", host);
  std::ranges::stable_partition(addresses, [](Address address) { return address.ip.is_v4(); });
  return addresses;
}

Result<std::vector<Address>> own_addresses_of(std::string_view text) {
  return addresses_of(text).map([](std::vector<Address> all) {
    std::vector<Address> own = all;
    std::erase_if(own, [](Address address) { return !UdpSocket::bind({address.ip, 0}); });
    return own.empty() ? all : own;
  });
}

Result<Address> parse_address(std::string_view text) {
  return addresses_of(text).map([](const std::vector<Address>& all) { return all.front(); });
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
