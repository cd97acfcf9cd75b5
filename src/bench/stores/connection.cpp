#include "bench/stores/connection.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr timeval kPatience{.tv_sec = 120};

}  // namespace

Connection::Connection(const std::filesystem::path& socket)
    : socket_(must(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket")) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (socket.native().size() >= sizeof address.sun_path)
    give_up("{} is too long for a socket", socket.native());
  socket.native().copy(address.sun_path, sizeof address.sun_path);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket_.get(), SOL_SOCKET, option, &kPatience, sizeof kPatience);
  }
  if (connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) socket_ = Fd();
}

bool Connection::attempt(const Exchange& exchange) const {
  for (std::string_view rest = exchange.request; !rest.empty();) {
    rest.remove_prefix(
        must(send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL), "write to the store"));
  }
  std::array<char, 32768> buffer;
  for (std::string_view rest = exchange.answer; !rest.empty();) {
    const size_t got = must(recv(socket_.get(), buffer.data(), buffer.size(), 0), "read from the store");
    if (got == 0) give_up("the store hung up");
    if (!rest.starts_with(std::string_view(buffer.data(), got))) return false;
    rest.remove_prefix(got);
  }
  return true;
}

void Connection::carry_out(const Exchange& exchange) const {
  if (!attempt(exchange)) {
    give_up("the store gave a WRONG ANSWER to `{}`", exchange.request.substr(0, exchange.request.find('\r')));
  }
}

}  // namespace farfence::bench
