#include "host/daemon/door/door.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "base/thread_room.h"
#include "crypto/key_agreement.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr unsigned kMostIdlePorters = 4;
constexpr Duration kPatience = 30s;
constexpr std::chrono::milliseconds kLongestSleep = 1s;

// Each has up to three descriptors, so one user's take under half of the daemon's.
size_t handshakes_per_user() {
  constexpr rlim_t kMost = 512;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::clamp<rlim_t>(descriptors.rlim_cur / 8, 1, kMost);
}

bool watch(const Fd& epoll, int socket, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = socket}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket, &event) == 0;
}

int listener_of(const Fd& connected) {
  ucred listener{};
  socklen_t size = sizeof listener;
  getsockopt(connected.get(), SOL_SOCKET, SO_PEERCRED, &listener, &size);
  return listener.pid;
}

// A socket keeps the name that it was bound to, which begins so. Until 0.7.0 that was its path.
constexpr std::string_view kDraftName = ".farfence-socket-";

// Their callers then come to the next daemon.
void hang_up_on_callers(const Remains& remains, const std::filesystem::path& path) {
  for (const Fd& socket : remains.sockets()) {
    sockaddr_un name{};
    socklen_t size = sizeof name - 1;
    getsockname(socket.get(), reinterpret_cast<sockaddr*>(&name), &size);
    if (name.sun_family != AF_UNIX) continue;
    const std::filesystem::path bound = name.sun_path;
    if (bound != path && !bound.filename().native().starts_with(kDraftName)) continue;
    shutdown(socket.get(), SHUT_RDWR);
    while (Fd(accept4(socket.get(), nullptr, nullptr, SOCK_CLOEXEC))) continue;
  }
}

// It takes the last one's place in one step, and only once every user can call it.
Result<Fd> put_socket_at(const std::filesystem::path& path) {
  std::error_code reported_later;
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  std::filesystem::create_directories(parent, reported_later);
  const Fd folder(open(parent.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return fail_errno("cannot listen at {}", path.string());
  // By a descriptor, since the folder's name may leave no room in an address.
  const std::string draft =
      fmt::format("/proc/self/fd/{}/{}{:x}", folder.get(), kDraftName, random_value<uint64_t>());
  sockaddr_un address{.sun_family = AF_UNIX};
  draft.copy(address.sun_path, sizeof address.sun_path);
  const unsigned how = std::filesystem::is_socket(path, reported_later) ? 0 : RENAME_NOREPLACE;
  Fd listening(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (bind(listening.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      fchmodat(AT_FDCWD, draft.c_str(), 0666, AT_SYMLINK_NOFOLLOW) == 0 &&
      listen(listening.get(), SOMAXCONN) == 0 &&
      renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(), how) == 0) {
    return listening;
  }
  auto failure = fail_errno("cannot listen at {}", path.string());
  unlink(draft.c_str());
  return failure;
}

}  // namespace

Result<Fd> Door::listen_at(const std::filesystem::path& path, const Remains& remains) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    return fail("the socket's path is over {} bytes: {}", sizeof address.sun_path - 1, path.string());
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  hang_up_on_callers(remains, path);
  if (const Fd probe(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
      connect(probe.get(), name, sizeof address) == 0 && !remains.include(listener_of(probe))) {
    return fail("another host daemon is serving {}", path.string());
  }
  return put_socket_at(path);
}

Result<std::unique_ptr<Door>> Door::open(Fd listening, const Handshake::Parts& host) {
  auto device = Userfault::open_device();
  FARFENCE_TRY(device);
  Fd epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll || !watch(epoll, listening.get(), EPOLLIN)) return fail_errno("cannot wait for callers");
  std::unique_ptr<Door> door(new Door(std::move(listening), std::move(*device), std::move(epoll), host));
  if (const std::lock_guard lock(door->mutex_); !door->add_porter()) return fail("cannot start a thread");
  return door;
}

Door::Door(Fd socket, Fd device, Fd epoll, const Handshake::Parts& host)
    : socket_(std::move(socket)),
      device_(std::move(device)),
      epoll_(std::move(epoll)),
      host_(host),
      clock_(2 * kLongestSleep) {}

// The socket's file stays, which tells a program that starts meanwhile to wait for the next daemon.
Door::~Door() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  shutdown(socket_.get(), SHUT_RDWR);
  const auto porters = std::move(porters_);
  lock.unlock();
}

bool Door::add_porter() try {
  porters_.remove_if([](const auto& porter) { return porter.wait_for(0s) == std::future_status::ready; });
  require_room_for_thread();
  porters_.push_back(std::async(std::launch::async, [this] { attend(); }));
  ++idle_porters_;
  return true;
} catch (const std::system_error&) {
  return false;
}

void Door::attend() {
  if (!begin_thread("door")) {
    const std::lock_guard lock(mutex_);
    --idle_porters_;
    return;
  }
  for (;;) {
    epoll_event event{};
    const bool woken = epoll_wait(epoll_.get(), &event, 1, kLongestSleep.count()) == 1;
    std::unique_lock lock(mutex_);
    if (closed_) return;
    hang_up_on_the_silent();
    if (!woken) continue;
    if (event.data.fd == socket_.get()) {
      accept_caller(lock);
      continue;
    }
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, event.data.fd, nullptr);
    auto handshake = std::move(awaited_.extract(event.data.fd).mapped().handshake);
    if (--idle_porters_ == 0) add_porter();  // If that fails, other callers wait for this step.
    lock.unlock();
    const bool goes_on = handshake->step();
    lock.lock();
    if (goes_on) {
      await_message(std::move(handshake));
    } else {
      users_.erase(users_.find(handshake->connection().user()));
    }
    if (idle_porters_ == kMostIdlePorters) return;
    ++idle_porters_;
  }
}

void Door::accept_caller(std::unique_lock<std::mutex>& lock) {
  Fd accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!accepted) {
    if (errno == EAGAIN) return;
    lock.unlock();
    std::this_thread::sleep_for(10ms);  // Out of descriptors, until some process ends.
    return;
  }
  host_.waits.on_accepted();
  Connection connection(std::move(accepted));
  if (users_.count(connection.user()) >= handshakes_per_user()) {
    connection.refuse(Refusal::busy, {});
    return;
  }
  users_.insert(connection.user());
  await_message(std::make_unique<Handshake>(std::move(connection), host_, device_.get()));
}

void Door::await_message(std::unique_ptr<Handshake> handshake) {
  const Connection& connection = handshake->connection();
  if (!watch(epoll_, connection.socket(), EPOLLIN | EPOLLONESHOT)) {
    connection.refuse(Refusal::host, "the host daemon cannot wait for another caller");
    users_.erase(users_.find(connection.user()));
    return;
  }
  awaited_[connection.socket()] = {std::move(handshake), clock_.read(clock_now()) + kPatience};
}

// Each then comes to a porter, as a caller that has hung up.
void Door::hang_up_on_the_silent() {
  const Instant now = clock_.read(clock_now());
  for (const auto& [socket, awaited] : awaited_) {
    if (awaited.until < now) shutdown(socket, SHUT_RD);
  }
}

}  // namespace farfence::host
