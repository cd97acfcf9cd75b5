#include "client/evictor/daemon_socket.h"

#include <utility>

#include "base/release.h"

namespace farfence::client {
namespace {

channel::Hello own_hello(const Invitation& invitation) {
  static constexpr auto kOwnRelease = channel::Release::from(kRelease);
  channel::Hello hello = invitation.hello;
  hello.features = channel::kFeatures;
  hello.release = kOwnRelease;
  return hello;
}

// One message, and the descriptors that go with it.
struct Packet {
  Packet(const void* data, size_t size, size_t descriptor_count) : body{const_cast<void*>(data), size} {
    rights.header.cmsg_len = CMSG_LEN(descriptor_count * sizeof(int));
    header.msg_controllen = descriptor_count == 0 ? 0 : rights.header.cmsg_len;
  }

  struct {
    struct {
      size_t cmsg_len;
      int cmsg_level = SOL_SOCKET;
      int cmsg_type = SCM_RIGHTS;
    } header;
    std::array<int, channel::kMostDescriptors> descriptors{};
  } rights;
  iovec body;
  msghdr header{.msg_iov = &body, .msg_iovlen = 1, .msg_control = &rights};
};

template <typename... Args>
long sys_uninterrupted(long number, Args... args) {
  long result = -EINTR;
  while (result == -EINTR) result = sys(number, args...);
  return result;
}

Failure unreachable(std::string_view path, long result) {
  const bool absent = result == -ENOENT || result == -ECONNREFUSED;
  return {absent ? FARFENCE_ERROR_UNREACHABLE : FARFENCE_ERROR_SYSTEM,
          Message({"cannot reach the host daemon at ", path, ": ", cause_of(result),
                   absent ? " (is it running?)" : ""})};
}

}  // namespace

MaybeFailure Invitation::make(const char* socket_path, const channel::RunSpec& spec) {
  std::array<char, PATH_MAX> directory{};
  const bool relative = socket_path[0] != '/';
  if (const long result = relative ? sys(SYS_getcwd, directory.data(), directory.size()) : 0; result < 0) {
    return kernel_failure("find the current directory", result);
  }
  const Message path({directory.data(), relative ? "/" : "", socket_path});
  if (path.view().size() >= sizeof socket.sun_path) {
    return Failure{FARFENCE_ERROR_INVALID,
                   Message({"a socket's path can have 107 bytes at most: ", path.view()})};
  }
  std::ranges::copy(path.view(), socket.sun_path);
  hello.spec = spec;
  return failure_if_negative("get random bytes",
                             sys_uninterrupted(SYS_getrandom, &hello.token, sizeof hello.token, 0));
}

void report_refused_exec(const Invitation& invitation, std::string_view reason) {
  channel::Hello hello = own_hello(invitation);
  hello.purpose = channel::Purpose::refused_exec;
  hello.reason = decltype(hello.reason)::from(reason);
  const long socket = sys(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (socket < 0) return;
  const Packet out(&hello, sizeof hello, 0);
  if (sys(SYS_connect, socket, &invitation.socket, sizeof invitation.socket) == 0)
    sys(SYS_sendmsg, socket, &out.header, MSG_NOSIGNAL);
  sys(SYS_close, socket);
}

DaemonSocket::~DaemonSocket() {
  if (fd_ >= 0) sys(SYS_close, fd_);
}

MaybeFailure DaemonSocket::greet(const Invitation& invitation, std::span<int> received) {
  for (;; sys(SYS_nanosleep, &kPatience, nullptr)) {
    MaybeFailure failure = greet_once(invitation, received);
    if (refusal_ != channel::Refusal::busy) return failure;
    refusal_ = {};
    sys(SYS_close, fd_);
  }
}

MaybeFailure DaemonSocket::greet_once(const Invitation& invitation, std::span<int> received) {
  fd_ = sys(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  if (fd_ < 0) return kernel_failure("make a socket", fd_);
  const long result = sys_uninterrupted(SYS_connect, fd_, &invitation.socket, sizeof invitation.socket);
  if (result < 0) return unreachable(invitation.socket.sun_path, result);
  const channel::Hello hello = own_hello(invitation);
  say(std::as_bytes(std::span(&hello, 1)), {});
  return await_answer(received);
}

void DaemonSocket::say_ready(const channel::Ready& ready, std::span<const int> descriptors) {
  say(std::as_bytes(std::span(&ready, 1)), descriptors);
}

void DaemonSocket::say(std::span<const std::byte> message, std::span<const int> descriptors) {
  Packet out(message.data(), message.size(), descriptors.size());
  std::ranges::copy(descriptors, out.rights.descriptors.begin());
  sent_ = sys_uninterrupted(SYS_sendmsg, fd_, &out.header, MSG_NOSIGNAL);
}

MaybeFailure DaemonSocket::await_answer(std::span<int> received, bool are_optional) {
  channel::Answer answer;
  Packet in(&answer, sizeof answer, received.size());
  const auto receive = [&] { return sys_uninterrupted(SYS_recvmsg, fd_, &in.header, MSG_CMSG_CLOEXEC); };
  const long result = sent_ < 0 ? sent_ : receive();
  const bool unheard = result == -EPIPE || result == -ECONNRESET;
  if (unheard) receive();  // A busy daemon answers and hangs up without listening.
  refusal_ = answer.refusal;
  if (result == 0 || unheard)
    return Failure{FARFENCE_ERROR_UNREACHABLE, Message({"the host daemon hung up"})};
  if (result < 0) return kernel_failure("talk to the host daemon", result);
  if (answer.refusal != channel::Refusal::none) {
    return Failure{error_of(answer.refusal), Message({"the host daemon refuses: ", answer.reason.view()})};
  }
  if (result != sizeof answer) return kernel_failure("understand the host daemon", -EPROTO);
  stripes_ = answer.stripes;
  standing_ = answer.standing;
  if (received.size() > channel::kStripes)
    received = received.first(received.size() - std::popcount(~stripes_));
  if (!received.empty() &&
      (in.header.msg_controllen == 0 || in.rights.header.cmsg_len != CMSG_LEN(received.size_bytes()))) {
    if (are_optional) return std::nullopt;
    return kernel_failure("receive descriptors from the host daemon", -EMFILE);
  }
  std::copy_n(in.rights.descriptors.begin(), received.size(), received.begin());
  return std::nullopt;
}

}  // namespace farfence::client
