#include "host/daemon/operators_port.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "net/address.h"
#include "net/every_second.h"
#include "net/socket_address.h"

namespace farfence::host {
namespace {

bool is_bound_at(const Fd& socket, Address address) {
  net::SocketAddress name;
  socklen_t size = net::SocketAddress::kSize;
  return getsockname(socket.get(), name.get(), &size) == 0 &&
         name.get()->sa_family == net::family_of(address.ip) && name.address() == address;
}

Result<net::UdpSocket> inherit_or_bind(Address address, const Remains& remains) {
  for (const Fd& socket : remains.sockets()) {
    if (is_bound_at(socket, address)) return net::UdpSocket::share(socket.get(), address);
  }
  return net::UdpSocket::bind(address);
}

// The kernel's tables give an address as the 32-bit words that it has in memory.
bool is_taken_by_own_user(Address address) {
  constexpr size_t kLocalAddress = 1;
  constexpr size_t kUser = 7;
  const bool is_v4 = address.ip.is_v4();
  const auto ip = std::bit_cast<std::array<uint32_t, 4>>(net::to_in6(address.ip));
  const std::string listed =
      fmt::format("{:08X}:{:04X}", fmt::join(std::span(ip).last(is_v4 ? 1 : 4), ""), address.port);
  std::ifstream sockets(is_v4 ? "/proc/net/udp" : "/proc/net/udp6");
  for (std::string line; std::getline(sockets, line);) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (words.size() > kUser && words[kLocalAddress] == listed)
      return words[kUser] == std::to_string(geteuid());
  }
  return false;
}

}  // namespace

Result<std::unique_ptr<OperatorsPort>> OperatorsPort::claim(Address address, const Remains& remains,
                                                            bool programs_wait) {
  auto port = std::make_unique<OperatorsPort>();
  auto socket = inherit_or_bind(address, remains);
  if (!socket && errno == EADDRINUSE && (programs_wait || !is_taken_by_own_user(address))) {
    spdlog::error("{}; programs are served, but this host shows as down until that port is free",
                  socket.error());
    port->address_ = address;
    return port;
  }
  FARFENCE_TRY(socket);
  port->address_ = socket->address();
  port->socket_ = std::move(*socket);
  return port;
}

Result<> OperatorsPort::serve(net::ClusterKeys keys, const Key& identity_key,
                              std::filesystem::path operators_file, admin::Handler handler) {
  const net::Listener::Options options{.cluster_keys = std::move(keys),
                                       .address = address_,
                                       .bound_socket = socket_ ? socket_->fd() : -1,
                                       .identity_key = identity_key};
  const auto start = [this, options, operators_file = std::move(operators_file),
                      handler = std::move(handler)] {
    return admin::Service::start(options, operators_file, handler).map([this](auto service) {
      service_ = std::move(service);
    });
  };
  if (socket_) return start();
  retries_ = net::every_second([this, start](const std::stop_token&) {
    if (!service_ && start()) spdlog::info("{} is free, and this host answers operators there", address_);
  });
  return {};
}

}  // namespace farfence::host
