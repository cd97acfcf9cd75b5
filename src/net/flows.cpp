#include "net/flows.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <atomic>

namespace farfence::net {
namespace {

constexpr Duration kBetweenReviews = 10s;  // Longer than the time between heartbeats.

std::atomic<size_t> detours_in_process = 0;

// A host that is cut off wants one for every flow of every port. The machine's port numbers and the daemon's
// descriptors must not run out.
size_t most_detours() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<rlim_t>(1024, files.rlim_cur / 8);
}

bool watch(const Fd& set, UdpSocket& socket) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &socket}};
  return epoll_ctl(set.get(), EPOLL_CTL_ADD, socket.fd(), &event) == 0;
}

}  // namespace

Result<std::unique_ptr<Flows>> Flows::open(Ip ip) {
  auto home = UdpSocket::bind({ip, 0});
  FARFENCE_TRY(home);
  auto flows = std::make_unique<Flows>(std::move(*home));
  if (!flows->waited_) return fail_errno("cannot open a UDP socket");
  return flows;
}

Flows::Flows(UdpSocket home) : home_(std::move(home)), waited_(fcntl(home_.fd(), F_DUPFD_CLOEXEC, 0)) {}

Flows::~Flows() {
  for (Flow* flow : detoured_) *flow = {};
  detours_in_process -= detoured_.size();
}

void Flows::on_request(Flow& flow, Ip to) {
  if (home_.reach(to)) detoured_.empty() ? wait_on(home_.fd()) : watch(waited_, home_);
  flow.was_used = true;
  if (!flow.doubt.on_request()) return;
  flow.is_away = false;
  if (!flow.doubt.is_turn_of_home()) take_detour(flow, to);
}

// If something is short, the flow stays at home until its next try. Half of the detours are for flows that
// have been refused one, a quarter for those that have been refused twice, and so on. So flows take turns.
void Flows::take_detour(Flow& flow, Ip to) {
  if (const size_t most = most_detours(); detours_in_process + (most / 2 >> flow.refusals) >= most) {
    if (flow.detour) flow.review_at = {};
    flow.refusals = flow.detour ? 0 : std::min(flow.refusals + 1, 10);
    return;
  }
  flow.refusals = 0;
  auto socket = UdpSocket::bind({home_.address().ip, 0});
  if (!socket) return;
  socket->reach(to);
  if (detoured_.empty()) {
    const Fd set(epoll_create1(EPOLL_CLOEXEC));
    if (!watch(set, home_) || !wait_on(set.get())) return;
  }
  if (!flow.detour) {
    detoured_.push_back(&flow);
    ++detours_in_process;
  }
  flow.is_away = watch(waited_, flow.detour.emplace(std::move(*socket)));
  flow.review_at = std::min(flow.review_at, clock_now() + kBetweenReviews);
}

const UdpSocket* Flows::readable_detour() {
  std::array<epoll_event, 2> events{};  // One may be the home socket's.
  if (detoured_.empty() || epoll_wait(fd(), events.data(), events.size(), 0) <= 0) return nullptr;
  return static_cast<const UdpSocket*>(events[events[0].data.ptr == &home_ ? 1 : 0].data.ptr);
}

bool Flows::review(Flow& flow, Instant now) {
  if (!std::exchange(flow.was_used, false) || detours_in_process >= most_detours()) flow.is_away = false;
  flow.review_at = flow.is_away ? now + kBetweenReviews : kNever;
  if (flow.is_away) return true;
  flow.detour.reset();
  std::erase(detoured_, &flow);
  --detours_in_process;
  if (detoured_.empty()) wait_on(home_.fd());
  return false;
}

bool Flows::wait_on(int fd) { return dup3(fd, waited_.get(), O_CLOEXEC) >= 0; }

}  // namespace farfence::net
