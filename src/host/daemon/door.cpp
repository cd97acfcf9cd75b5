#include "host/daemon/door.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr size_t kMostDescriptors = 3;
constexpr size_t kHandshakesPerUser = 512;
constexpr unsigned kMostIdlePorters = 4;
constexpr timeval kPatience{.tv_sec = 30, .tv_usec = 0};

tl::unexpected<Refused> refuse(Refusal refusal, std::string reason) {
  return tl::unexpected(Refused{refusal, std::move(reason)});
}

Refused blame_host(const std::string& reason) { return {Refusal::host, reason}; }
Refused blame_client(const std::string& reason) { return {Refusal::invalid, reason}; }

// A message of one part, with room for descriptors.
struct Envelope {
  explicit Envelope(std::span<std::byte> body) : part{body.data(), body.size()} {}

  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostDescriptors * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

class Door::Connection {
 public:
  explicit Connection(Fd socket) : socket_(std::move(socket)) {
    socklen_t size = sizeof peer_;
    getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer_, &size);
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &kPatience, sizeof kPatience);
  }

  [[nodiscard]] int pid() const { return peer_.pid; }
  [[nodiscard]] uint32_t user() const { return peer_.uid; }

  // Returns whether the message was whole, and of that size.
  template <typename Message>
  bool receive(Message& message, std::vector<Fd>& descriptors) const {
    Envelope envelope(std::as_writable_bytes(std::span(&message, 1)));
    // A call with a timeout is interrupted even by a pause of the daemon.
    const ssize_t size =
        TEMP_FAILURE_RETRY(recvmsg(socket_.get(), &envelope.header, MSG_CMSG_CLOEXEC | MSG_TRUNC));
    const cmsghdr* rights = size < 0 ? nullptr : CMSG_FIRSTHDR(&envelope.header);
    if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
      const size_t count = (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int);
      for (const int fd : std::span(reinterpret_cast<const int*>(CMSG_DATA(rights)), count)) {
        descriptors.emplace_back(fd);
      }
    }
    return size == sizeof message;
  }

  void answer(channel::Answer message, std::initializer_list<int> descriptors = {}) const {
    Envelope envelope(std::as_writable_bytes(std::span(&message, 1)));
    cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
    const size_t size = descriptors.size() * sizeof(int);
    *rights = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::ranges::copy(descriptors, reinterpret_cast<int*>(CMSG_DATA(rights)));
    envelope.header.msg_controllen = size == 0 ? 0 : CMSG_SPACE(size);
    sendmsg(socket_.get(), &envelope.header, MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  void conclude(const Outcome& outcome) const {
    using Reason = decltype(channel::Answer::reason);
    answer(outcome ? channel::Answer{}
                   : channel::Answer{outcome.error().refusal, Reason::from(outcome.error().reason)});
  }

  struct Readiness {
    channel::Ready ready;
    Fd userfaultfd;
    Task evictor;
  };

  [[nodiscard]] Result<Readiness> exchange(int first, const ClientLink& link) const {
    answer({}, {first, link.memory.get(), link.doorbell.get()});
    channel::Ready ready;
    std::vector<Fd> descriptors;
    if (!receive(ready, descriptors) || descriptors.size() != 2) return fail("the handshake broke off");
    if (ready.arena_address % kPageBytes != 0) return fail("the arena does not start on a page");
    FARFENCE_TRY(check_userfaultfd(descriptors[0].get()));
    return Task::thread_of(pid(), std::move(descriptors[1])).map([&](Task&& evictor) {
      return Readiness{ready, std::move(descriptors[0]), std::move(evictor)};
    });
  }

 private:
  Fd socket_;
  ucred peer_{};
};

Result<Fd> Door::listen_at(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    return fail("the socket's path is over {} bytes: {}", sizeof address.sun_path - 1, path.string());
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  if (const Fd probe(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
      connect(probe.get(), name, sizeof address) == 0) {
    return fail("another host daemon is serving {}", path.string());
  }
  std::error_code reported_by_bind;
  std::filesystem::create_directories(path.parent_path(), reported_by_bind);
  if (std::filesystem::is_socket(path, reported_by_bind)) unlink(path.c_str());
  Fd listening(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (bind(listening.get(), name, sizeof address) != 0 || chmod(path.c_str(), 0666) != 0 ||
      listen(listening.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen at {}", path.string());
  }
  return listening;
}

Result<std::unique_ptr<Door>> Door::open(Fd listening, const Parts& host) {
  auto device = Userfault::open_device();
  FARFENCE_TRY(device);
  std::unique_ptr<Door> door(new Door(std::move(listening), std::move(*device), host));
  if (const std::lock_guard lock(door->mutex_); !door->add_porter()) return fail("cannot start a thread");
  return door;
}

Door::Door(Fd socket, Fd device, const Parts& host)
    : socket_(std::move(socket)), device_(std::move(device)), host_(host) {}

// The socket's file stays, which tells a program that starts meanwhile to wait for the next daemon.
Door::~Door() {
  shutdown(socket_.get(), SHUT_RDWR);
  std::unique_lock lock(mutex_);
  closed_ = true;
  const auto porters = std::move(porters_);
  lock.unlock();
}

bool Door::add_porter() try {
  if (closed_) return false;
  porters_.remove_if([](const auto& porter) { return porter.wait_for(0s) == std::future_status::ready; });
  porters_.push_back(std::async(std::launch::async, [this] { attend(); }));
  ++idle_porters_;
  return true;
} catch (const std::system_error&) {
  return false;
}

void Door::attend() {
  pthread_setname_np(pthread_self(), "door");
  for (;;) {
    Fd accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!accepted && errno == EINVAL) return;
    if (!accepted) {
      std::this_thread::sleep_for(10ms);  // Out of descriptors, until some process ends.
      continue;
    }
    host_.waits.on_accepted();
    const Connection connection(std::move(accepted));
    if (const Outcome begun = begin_handshake(connection.user()); !begun) {
      connection.conclude(begun);
      continue;
    }
    connection.conclude(greet(connection));
    host_.processes.premake();
    const std::lock_guard lock(mutex_);
    users_.erase(users_.find(connection.user()));
    if (idle_porters_ == kMostIdlePorters) return;
    ++idle_porters_;
  }
}

Door::Outcome Door::begin_handshake(uint32_t user) {
  const std::lock_guard lock(mutex_);
  if (users_.count(user) >= kHandshakesPerUser)
    return refuse(Refusal::limit, "too many of your processes are attaching at once");
  if (idle_porters_ == 1 && !add_porter()) return refuse(Refusal::host, "the host daemon is out of threads");
  --idle_porters_;
  users_.insert(user);
  return {};
}

Door::Outcome Door::greet(const Connection& connection) {
  channel::Hello hello;
  std::vector<Fd> unwanted;
  const bool whole = connection.receive(hello, unwanted);
  if (hello.version != channel::kProtocolVersion) {
    return refuse(Refusal::invalid,
                  fmt::format("the library speaks protocol {}, but the host daemon speaks {}", hello.version,
                              channel::kProtocolVersion));
  }
  if (!whole) return refuse(Refusal::invalid, "malformed greeting");
  if (hello.purpose == channel::Purpose::adopt) return adopt(connection, hello.ticket);
  if (hello.purpose != channel::Purpose::attach && hello.purpose != channel::Purpose::open_run)
    return refuse(Refusal::invalid, "malformed greeting");

  const auto handshake = host_.waits.begin_handshake({hello.spec.name, connection.pid(), clock_now()});
  Outcome outcome = admit(connection, hello);
  host_.waits.end_handshake(handshake);
  if (!outcome && outcome.error().refusal != Refusal::invalid)
    host_.refusals.note(hello.spec.name.view(), outcome.error().refusal, outcome.error().reason, clock_now());
  return outcome;
}

Door::Outcome Door::admit(const Connection& connection, const channel::Hello& hello) {
  auto run = host_.admission.join(hello, connection.user(), connection.pid());
  FARFENCE_TRY(run);
  host_.cgroups.take_in({connection.pid(), cache_of(*run)});
  return hello.purpose == channel::Purpose::attach ? attach(connection, std::move(*run)) : Outcome();
}

Door::Outcome Door::attach(const Connection& connection, std::shared_ptr<Run> run) {
  auto link = host_.processes.new_link().map_error(blame_host);
  FARFENCE_TRY(link);
  auto client = connection.exchange(device_.get(), *link).map_error(blame_client);
  FARFENCE_TRY(client);
  FARFENCE_TRY(Userfault::enable(client->userfaultfd.get()).map_error(blame_host));
  return host_.processes
      .start_new(std::move(run), std::move(client->userfaultfd), std::move(*link),
                 client->ready.arena_address, connection.pid())
      .and_then([&](const auto& process) {
        return host_.processes.enrol(process, connection.pid(), std::move(client->evictor), client->ready);
      })
      .map_error(blame_host);
}

Door::Outcome Door::adopt(const Connection& connection, uint64_t ticket) {
  const auto process = host_.processes.claim_child(ticket);
  if (!process) return refuse(Refusal::invalid, "this daemon did not see that fork");
  host_.cgroups.take_in({connection.pid(), cache_of(process->origin().run)});
  auto client =
      connection.exchange(process->origin().arena->fd(), process->origin().link).map_error(blame_client);
  FARFENCE_TRY(client);
  return host_.processes.enrol(process, connection.pid(), std::move(client->evictor), client->ready)
      .map_error(blame_host);
}

}  // namespace farfence::host
