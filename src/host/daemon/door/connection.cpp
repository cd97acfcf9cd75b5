#include "host/daemon/door/connection.h"

#include <algorithm>
#include <array>

namespace farfence::host {
namespace {

// A message of one part, with room for descriptors.
struct Envelope {
  explicit Envelope(std::span<std::byte> body) : part{body.data(), body.size()} {}

  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(channel::kMostDescriptors * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Connection::Connection(Fd socket) : socket_(std::move(socket)) {
  socklen_t size = sizeof peer_;
  getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer_, &size);
}

bool Connection::receive_bytes(std::span<std::byte> message, std::vector<Fd>& descriptors) const {
  Envelope envelope(message);
  const ssize_t size = recvmsg(socket_.get(), &envelope.header, MSG_CMSG_CLOEXEC | MSG_TRUNC | MSG_DONTWAIT);
  const cmsghdr* rights = size < 0 ? nullptr : CMSG_FIRSTHDR(&envelope.header);
  if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    const size_t count = (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int fd : std::span(reinterpret_cast<const int*>(CMSG_DATA(rights)), count)) {
      descriptors.emplace_back(fd);
    }
  }
  return size == std::ssize(message);
}

void Connection::answer(channel::Answer message, const std::vector<int>& descriptors) const {
  message.features = channel::kFeatures;
  Envelope envelope(std::as_writable_bytes(std::span(&message, 1)));
  cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  const size_t size = descriptors.size() * sizeof(int);
  *rights = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::ranges::copy(descriptors, reinterpret_cast<int*>(CMSG_DATA(rights)));
  envelope.header.msg_controllen = size == 0 ? 0 : CMSG_SPACE(size);
  sendmsg(socket_.get(), &envelope.header, MSG_NOSIGNAL | MSG_DONTWAIT);
}

void Connection::refuse(channel::Refusal refusal, std::string_view reason) const {
  answer({refusal, decltype(channel::Answer::reason)::from(reason)});
}

}  // namespace farfence::host
