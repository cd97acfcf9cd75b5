#include "donor/server.h"

#include "base/scheduling.h"
#include "base/spinner.h"
#include "base/thread_room.h"
#include "base/vital_step.h"
#include "donor/commands.h"
#include "donor/streams.h"
#include "net/waiter.h"

namespace farfence::donor {

namespace {

constexpr Duration kBacklog = 200us;  // A bulk thread that is busy for this long without a break needs help.
constexpr size_t kRepliesPerTick = 4;
constexpr Duration kPullBacklog = 1ms;  // A puller that is behind for this long needs help.
constexpr Duration kHelpPullFor = 5ms;

// A service's read should seldom find its thread busy.
Readers::Options for_services(bool polls) {
  return {Traffic::urgent, "donor-urgent", Precedence::serves_waiters, 0.5, polls ? 10ms : 0ms};
}

Readers::Options for_batch_runs(bool polls) {
  return {Traffic::batch, "donor-batch", Precedence::stores_pages, 0.8, polls ? 10ms : 0ms};
}

}  // namespace

Server::Server(Donor& donor, net::Listener& listener, bool polls, const net::ClusterKeys& cluster_keys,
               const std::filesystem::path& operators_file)
    : donor_(donor),
      listener_(listener),
      polls_(polls),
      admin_([&donor](const admin::Json& request) { return run_command(donor, request, clock_now()); },
             cluster_keys, operators_file),
      bulk_limit_(std::clamp<size_t>(usable_cores() / 2, 1, kMaxBulkThreads)),
      copier_(donor.store(), listener, (bulk_limit_ + 1) / 2,
              [this](net::ListenerPort& port, const net::Request& write) {
                dispatch(port, write, Traffic::bulk, clock_now());
              }),
      urgent_(for_services(polls), listener, crowding_, readers_changed_, donor.services_readers,
              std::bind_front(&Server::dispatch, this)),
      batch_(for_batch_runs(polls), listener, crowding_, readers_changed_, donor.batch_readers,
             std::bind_front(&Server::dispatch, this)),
      control_([this] { serve_control(); }) {
  summon(0);
}

Server::~Server() {
  const std::lock_guard lock(summons_mutex_);
  stopping_ = true;
  stopped_.set();
  for (BulkThread& bulk : bulk_) bulk.summoned.notify_one();
}

wire::Kind Server::dispatch(net::ListenerPort& port, const net::Request& request, Traffic traffic,
                            Instant now) {
  const wire::Kind kind = wire::header_of(request.message).kind;
  if (kind == wire::Kind::heartbeat) {
    donor_.set_busy(net::wait_readable({bulk_watch_->fd()}, now) != 0);
    donor_.store().look_for_holes();  // On this answer, a host may let another copy go.
  }
  if (kind == wire::Kind::admin) {
    admin_.answer(port, request);
  } else if (donor_.handle(request, traffic, now, port)) {
    work_to_pull_[0].set();
  }
  return kind;
}

void Server::serve_control() {
  begin_thread("donor-control");
  set_precedence(Precedence::serves_waiters);
  const auto port = listener_.open_port(Traffic::control);
  for (VitalStep step; !stopping_; step.renew(clock_now())) {
    if (const auto request = port->receive()) {
      dispatch(*port, *request, Traffic::control, clock_now());
    } else if ((net::wait_readable({readers_changed_.fd(), port->fd(), stopped_.fd()},
                                   step.limit(port->next_due())) &
                1) != 0) {
      readers_changed_.clear();
      urgent_.follow_load();
      batch_.follow_load();
    }
  }
  donor_.say_farewell(*port);
}

void Server::serve_bulk(size_t index) {
  if (!begin_thread("donor-bulk") && index != 0) return;
  set_precedence(Precedence::stores_pages);
  const auto port = listener_.open_port(Traffic::bulk);
  BulkThread& self = bulk_[index];
  Instant busy_since = kNever;
  Streams streams;
  Spinner spinner;
  Crowding::Watch watch(crowding_);
  std::atomic<bool> is_dismissed = false;
  for (VitalStep step([&] { return is_dismissed.load(); }); !stopping_; step.renew(clock_now())) {
    is_dismissed = false;
    if (const Instant held = donor_.bulk_held_until(); clock_now() < held) {
      busy_since = kNever;
      net::wait_readable({stopped_.fd()}, step.limit(held));
      continue;
    }
    auto request = streams.take(clock_now());
    if (!request) request = port->receive();
    const Instant now = clock_now();
    if (request) {
      watch.look(now);
      busy_since = std::min(busy_since, now);
      if (now - busy_since > kBacklog && index + 1 < bulk_limit_) summon(index + 1);
      if (polls_ && index == 0 && holds_up_scan(request->message)) spinner.spin_for(kSpinForScan, now);
      if (copier_.defer(*request)) {
        donor_.put_off(*request, now, *port);
      } else if (!streams.add(*request, now)) {
        dispatch(*port, *request, Traffic::bulk, now);
      }
      continue;
    }
    busy_since = kNever;
    if (spinner.spin_once()) continue;
    const Instant due = std::min(port->next_due(), streams.next_due());
    if (index == 0) {  // Each datagram would wake every thread that slept on the socket.
      net::wait_readable({port->fd(), stopped_.fd()}, step.limit(due));
    } else if (due != kNever) {
      net::wait_readable({stopped_.fd()}, step.limit(due));
    } else {
      is_dismissed = true;
      std::unique_lock lock(summons_mutex_);
      self.summoned.wait(lock, [&] { return stopping_ || std::exchange(self.wanted, false); });
    }
  }
}

void Server::summon(size_t index) try {
  BulkThread& bulk = bulk_[index];
  const std::lock_guard lock(summons_mutex_);
  if (stopping_) return;
  bulk.wanted = true;
  bulk.summoned.notify_one();
  if (bulk.thread.joinable()) return;
  require_room_for_thread();
  bulk.thread = std::jthread([this, index] { serve_bulk(index); });
} catch (const std::system_error&) {
  if (index == 0) throw;  // Out of threads. It makes do with those that it has.
}

Result<> Server::run(net::Caller& caller, int stop_fd) {
  std::vector<std::unique_ptr<net::CallerPort>> ports;
  while (ports.size() < std::min(bulk_limit_, kMaxPullers)) {
    auto port = caller.open_port();
    FARFENCE_TRY(port);
    ports.push_back(std::move(*port));
  }
  std::vector<std::jthread> others;
  for (size_t index = 1; index < ports.size(); ++index) {
    others.emplace_back([&, index] {
      begin_thread("donor-pull");
      pull(index, *ports[index], stop_fd);
    });
  }
  pull(0, *ports[0], stop_fd);
  return {};
}

// A reply comes to the thread that asked, and a thread asks when it is free, so the load spreads by itself.
void Server::pull(size_t index, net::CallerPort& caller, int stop_fd) {
  set_precedence(index == 0 ? Precedence::repairs : Precedence::serves_waiters_soon);
  const auto port = listener_.open_port(Traffic::bulk);
  const Event& work = work_to_pull_[index];
  Crowding::Watch watch(crowding_);
  Instant behind_since = kNever;
  Instant helps_until{};
  for (VitalStep step;; step.renew(clock_now())) {
    size_t replies = 0;
    for (std::optional<net::Reply> reply; replies < kRepliesPerTick && (reply = caller.receive());
         ++replies) {
      donor_.on_reply(reply->from, reply->message, clock_now());
    }
    const Instant now = clock_now();
    watch.look(now);
    Instant due = kNever;
    if (index == 0) {
      due = donor_.tick(now, caller, *port);
    } else if (now < helps_until) {
      due = std::min(donor_.pull(now, caller, *port), helps_until);
    } else if (std::exchange(helps_until, {}) != Instant() || replies != 0) {
      work_to_pull_[0].set();  // For whatever comes next.
    }
    behind_since = replies == kRepliesPerTick || due <= now ? std::min(behind_since, now) : kNever;
    if (behind_since < now - kPullBacklog && index + 1 < kMaxPullers) work_to_pull_[index + 1].set();
    const uint32_t ready =
        net::wait_readable({stop_fd, work.fd(), caller.fd()}, step.limit(std::min(due, caller.next_due())));
    if ((ready & 1) != 0) return;
    if ((ready & 2) == 0) continue;
    work.clear();
    helps_until = clock_now() + kHelpPullFor;
  }
}

}  // namespace farfence::donor
