#include "bench/stores/connection.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr timeval kPatience{.tv_sec = 120};

sockaddr_un address_of(const std::filesystem::path& socket) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (socket.native().size() >= sizeof address.sun_path)
    give_up("{} is too long for a socket", socket.native());
  socket.native().copy(address.sun_path, sizeof address.sun_path);
  return address;
}

Fd new_socket() { return Fd(must(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket")); }

}  // namespace

Fd listen_at(const std::filesystem::path& socket) {
  Fd listener = new_socket();
  sockaddr_un address = address_of(socket);
  must(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), "bind a socket");
  must(listen(listener.get(), SOMAXCONN), "listen on a socket");
  return listener;
}

std::pair<Fd, Fd> socket_pair() {
  std::array<int, 2> ends{};
  must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a pair of sockets");
  return {Fd(ends[0]), Fd(ends[1])};
}

Connection::Connection(const std::filesystem::path& socket) : socket_(new_socket()) {
  sockaddr_un address = address_of(socket);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket_.get(), SOL_SOCKET, option, &kPatience, sizeof kPatience);
  }
  if (connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) socket_ = Fd();
}

void Connection::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    bytes.remove_prefix(
        must(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "write to a socket"));
  }
}

std::optional<std::string> Connection::read_line() {
  std::array<char, 4096> buffer;
  size_t end = 0;
  while ((end = received_.find('\n', next_line_)) == std::string::npos) {
    const size_t got = must(recv(socket_.get(), buffer.data(), buffer.size(), 0), "read from a socket");
    if (got == 0) return std::nullopt;
    received_.erase(0, std::exchange(next_line_, 0)).append(buffer.data(), got);
  }
  const size_t begin = std::exchange(next_line_, end + 1);
  return received_.substr(begin, end - begin);
}

bool Connection::attempt(const Exchange& exchange) const {
  send(exchange.request);
  std::array<char, 32768> buffer;
  for (std::string_view rest = exchange.answer; !rest.empty();) {
    const size_t got = must(recv(socket_.get(), buffer.data(), buffer.size(), 0), "read from the server");
    if (got == 0) give_up("the server hung up");
    if (!rest.starts_with(std::string_view(buffer.data(), got))) return false;
    rest.remove_prefix(got);
  }
  return true;
}

void Connection::carry_out(const Exchange& exchange) const {
  if (!attempt(exchange)) {
    give_up("the server gave a WRONG ANSWER to `{}`",
            exchange.request.substr(0, exchange.request.find_first_of("\r\n")));
  }
}

}  // namespace farfence::bench
