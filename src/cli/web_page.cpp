#include "cli/web_page.h"

#include <microhttpd.h>

#include "base/fd.h"
#include "net/address.h"
#include "net/socket_address.h"

namespace farfence::cli {
namespace {

constexpr unsigned kMostConnections = 10'000;  // Each takes 32 KiB.
constexpr unsigned kIdleSeconds = 30;

MHD_Result answer(void* context, MHD_Connection* connection, const char* path, const char* /*method*/,
                  const char* /*version*/, const char* /*upload*/, size_t* /*upload_size*/,
                  void** /*state*/) {
  const WebPage& page = *static_cast<const WebPage*>(context);
  const bool found = std::string_view(path) == page.path;
  std::string text = found ? page.text() : fmt::format("There is only {}\n", page.path);
  MHD_Response* response = MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY);
  if (response == nullptr) return MHD_NO;
  MHD_add_response_header(response, MHD_HTTP_HEADER_CONTENT_TYPE, page.content_type);
  const MHD_Result queued =
      MHD_queue_response(connection, found ? MHD_HTTP_OK : MHD_HTTP_NOT_FOUND, response);
  MHD_destroy_response(response);
  return queued;
}

}  // namespace

Result<Address> serve_page(const WebPage& page, Address address) {
  allow_most_descriptors();
  Fd listener(socket(net::family_of(address.ip), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  net::SocketAddress name(address);
  socklen_t size = net::SocketAddress::kSize;
  const int on = 1;
  if (!listener || setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      bind(listener.get(), name.get(), size) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), name.get(), &size) != 0 ||
      MHD_start_daemon(MHD_USE_EPOLL_INTERNAL_THREAD | MHD_USE_ITC, 0, nullptr, nullptr, answer,
                       const_cast<WebPage*>(&page), MHD_OPTION_LISTEN_SOCKET, listener.release(),
                       MHD_OPTION_CONNECTION_LIMIT, kMostConnections, MHD_OPTION_CONNECTION_TIMEOUT,
                       kIdleSeconds, MHD_OPTION_END) == nullptr) {
    return fail_errno("cannot listen on {}", address);
  }
  return name.address();
}

}  // namespace farfence::cli
