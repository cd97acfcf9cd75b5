#include "host/daemon/pool_threads.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <latch>

#include "base/proc_files.h"
#include "base/scheduling.h"
#include "base/spinner.h"
#include "base/thread_room.h"
#include "base/vital_step.h"
#include "host/link/reply_joiner.h"

namespace farfence::host {
namespace {

constexpr Duration kOfferCoreAfter = 30us;  // Until then a reply is likely to be on its way.

// Each look costs the standby a wake-up. So it looks about once in every few visits, within these bounds.
constexpr Duration kLeastGap = 100us;
constexpr Duration kLeastGapOnFewCores = 2ms;  // There each look takes a core from a program or a worker.
constexpr Duration kGapBesidePollers = 1ms;    // Of two, one looks after the more urgent.
constexpr Duration kLongestGap = 8ms;
constexpr Duration kGapForOneProcess = 50ms;  // A worker that it blocks keeps no other process waiting.
constexpr uint64_t kVisitsPerLook = 4;
constexpr Duration kDozeAfter = 100ms;

// By job.
constexpr std::array<Precedence, kJobs.size()> kPrecedences = {{
    Precedence::serves_waiters,
    // Any heavier, its workers would leave upkeep too little of the daemon's weight to hold on to a core.
    Precedence::serves_waiters_soon,
    Precedence::serves_waiters_soon,
    Precedence::serves_waiters_soon,
    Precedence::ordinary,
}};

}  // namespace

class PoolThreads::Thread final : public Worker {
 public:
  Thread(PoolThreads& owner, Pool& pool) : Worker(owner.incarnation_), owner_(owner), pool_(pool) {}

  [[nodiscard]] bool can_start_in(const Pool& pool) const { return &pool == &pool_ && !running_; }
  Result<> start() try {
    thread_ = {};
    require_room_for_thread();
    auto port = owner_.caller_.open_port();
    FARFENCE_TRY(port);
    auto bell = std::make_unique<Bell>();
    if (!bell->usable()) return fail("the daemon is out of file descriptors");
    equip(std::move(*port), std::move(bell));
    std::latch added(1);
    bool has_heap = false;
    thread_ = std::jthread([this, &added, &has_heap](const std::stop_token& stop) {
      has_heap = begin_thread(kJobNames[rank()]);
      if (!has_heap) return added.count_down();
      running_ = true;
      tid_ = gettid();
      pool_.add(*this);
      added.count_down();
      run(stop);
      equip(nullptr, nullptr);
      running_ = false;
    });
    added.wait();
    if (!has_heap) return fail("cannot start a thread: {}", strerror(ENOMEM));
    return {};
  } catch (const std::system_error& error) {
    return fail("cannot start a thread: {}", error.what());
  }
  void stop() { thread_ = {}; }
  // Gets the thread out of a read that its client has made a blocking one.
  void interrupt() const { tgkill(getpid(), tid_, SIGURG); }

 private:
  [[nodiscard]] size_t rank() const { return static_cast<size_t>(owner_.pools_.job_of(pool_)); }

  // A thread that has retired holds no descriptor.
  void equip(std::unique_ptr<net::CallerPort> port, std::unique_ptr<Bell> bell) {
    const std::scoped_lock lock(socket_mutex_, bell_mutex_);
    port_ = std::move(port);
    bell_ = std::move(bell);
  }

  void run(const std::stop_token& stop) {
    set_precedence(kPrecedences[rank()]);
    const std::stop_callback wake(stop, [&] { ring(); });
    Spinner spinner;
    // A process can hold up a visit for ever, and would do the same to the next daemon.
    VitalStep step([this] { return is_visiting(); });
    for (Instant idle_since = kNever; !stop.stop_requested();) {
      const bool worked = pool_.step(*this);
      const Instant now = clock_now();
      step.renew(now);
      // A relief takes as long as a miss, so it is left to those whose own work is no more urgent.
      for (const Job job : std::span(kJobs).first(rank())) owner_.pools_[job].supervise(now);
      if (worked) {
        idle_since = kNever;
        continue;
      }
      idle_since = std::min(idle_since, now);
      spinner.spin_for(1s, now);
      const Pool::Rest rest =
          pool_.rest(*this, spinner.spinning(now) && owner_.has_spare_core_, owner_.is_overloaded_);
      if (rest.retire) return;
      if (rest.sleep) {
        sleep(step.limit(rest.until), rest.listen);
      } else if (now - idle_since > kOfferCoreAfter) {
        spinner.spin_once();
      }
    }
  }

  void sleep(Instant due, bool listen) {
    std::unique_lock lock(socket_mutex_);
    const Instant until = std::min({due, port_->next_due(), joiner_.next_due()});
    lock.unlock();
    const int signals = listen ? owner_.signals_of(pool_).epoll.get() : -1;
    bell_->sleep(until, port_->fd(), signals);
    bell_->take();
    if (owner_.standby_dozes_ && owner_.standby_dozes_.exchange(false)) owner_.standby_bell_.ring();
  }

  std::optional<Bytes> receive() override {
    while (const std::optional<net::Reply> reply = port_ ? port_->receive() : std::nullopt) {
      const Instant now = clock_now();
      reply_times_ = {
          .on_link = reply->transit, .queued = reply->queued, .unread = now - reply->arrived.value_or(now)};
      if (const auto joined = joiner_.add(reply->message, now)) return joined;
    }
    return joiner_.next_due() == kNever ? std::nullopt : joiner_.take_overdue(clock_now());
  }
  void transmit(Address to, Traffic traffic, Bytes head, Bytes payload) override {
    port_->send(to, traffic, head, payload);
  }
  [[nodiscard]] bool is_blocked() const override {
    return text_in(fmt::format("/proc/self/task/{}/stat", tid_.load())).find(") R ") == std::string::npos;
  }
  void ring() override {
    const std::lock_guard lock(bell_mutex_);
    if (bell_) bell_->ring();
  }

  PoolThreads& owner_;
  Pool& pool_;
  std::unique_ptr<net::CallerPort> port_;
  ReplyJoiner joiner_;
  SpinningMutex bell_mutex_;
  std::unique_ptr<Bell> bell_;
  std::atomic<int> tid_ = 0;
  std::atomic<bool> running_ = false;
  std::jthread thread_;
};

PoolThreads::PoolThreads(net::Caller& caller, uint64_t incarnation, Pools::Cores cores)
    : caller_(caller),
      incarnation_(incarnation),
      least_gap_(cores.all < 4 ? kLeastGapOnFewCores : kLeastGap),
      pools_(cores, [this](Job) -> Signals& { return signals_.emplace_back(standby_bell_); }) {}

Result<std::unique_ptr<PoolThreads>> PoolThreads::start(net::Caller& caller, uint64_t incarnation,
                                                        Pools::Cores cores, bool keeps_cores_awake) {
  struct sigaction interruption{};
  interruption.sa_handler = [](int) {};
  sigaction(SIGURG, &interruption, nullptr);
  std::unique_ptr<PoolThreads> self(new PoolThreads(caller, incarnation, cores));
  for (const Job job : kJobs) FARFENCE_TRY(self->hire(self->pools_[job]));
  if (keeps_cores_awake) FARFENCE_TRY(self->awake_cores_.start());
  self->standby_ = std::jthread([owner = self.get()](const std::stop_token& stop) { owner->stand_by(stop); });
  return self;
}

PoolThreads::~PoolThreads() {
  standby_ = {};
  for (Thread& thread : threads_) thread.stop();
}

Result<> PoolThreads::hire(Pool& pool) {
  const auto idle = std::ranges::find_if(threads_, [&](const Thread& one) { return one.can_start_in(pool); });
  if (idle != threads_.end()) return idle->start();
  return threads_.emplace_back(*this, pool).start();
}

unsigned PoolThreads::polling() {
  unsigned pollers = 0;
  for (const Job job : kJobs) pollers += pools_[job].polling();
  return pollers;
}

// The daemon outweighs programs, so a worker that spins on a core keeps them from it, however often it
// yields. With few threads for each core, Linux moves them away from it. With many, services wait behind it.
void PoolThreads::look_for_spare_cores(Instant now) {
  constexpr Duration kEvery = 100ms;
  constexpr double kLeastIdle = 0.25;
  constexpr double kMostRunnableForEachCore = 3;
  if (now - idle_cores_.measured_at() < kEvery || (has_spare_core_ && polling() == 0)) return;
  const double kept_awake =
      to_seconds(awake_cores_.take_time_spent()) / to_seconds(now - idle_cores_.measured_at());
  has_spare_core_ = idle_cores_.measure(now) + kept_awake >= (has_spare_core_ ? kLeastIdle : 1 + kLeastIdle);
  is_overloaded_ = idle_cores_.runnable_for_each_core() > kMostRunnableForEachCore;
}

void PoolThreads::stand_by(const std::stop_token& stop) {
  begin_thread("standby");
  set_precedence(Precedence::serves_waiters);
  const std::stop_callback wake(stop, [&] { standby_bell_.ring(); });
  Duration gap = kLongestGap;
  uint64_t visits = 0;
  Instant active_at = clock_now();
  for (VitalStep step; !stop.stop_requested();) {
    const Instant now = clock_now();
    step.renew(now);
    if (standby_bell_.take()) active_at = now;
    const uint64_t before = std::exchange(visits, 0);
    for (const Job job : kJobs) {
      Pool& pool = pools_[job];
      visits += pool.visits();
      pool.supervise(now);
      if (!pool.needs_worker()) continue;
      if (const auto hired = hire(pool); !hired) {
        spdlog::warn("making do with fewer threads: {}", hired.error());
        std::this_thread::sleep_for(1s);
      }
    }
    look_for_spare_cores(now);
    awake_cores_.set_wanted(
        pools_[Job::service_faults].polling() + pools_[Job::busy_service_faults].polling() != 0);
    if (visits != before) active_at = now;
    const unsigned pollers = polling();
    gap = std::clamp(visits - before >= kVisitsPerLook ? gap / 2 : gap * 2, least_gap_, kLongestGap);
    if (pools_.processes() <= 1) gap = kGapForOneProcess;
    if (pollers != 0) gap = pollers == 1 ? kLeastGap : kGapBesidePollers;
    // A worker that wakes after this store rings, and one that woke before it is seen to be awake.
    standby_dozes_ = now - active_at > kDozeAfter;
    const bool dozes =
        standby_dozes_ && std::ranges::all_of(kJobs, [&](Job job) { return pools_[job].is_asleep(); });
    standby_bell_.sleep(step.limit(dozes ? kNever : now + gap));
  }
}

Pool::Signals PoolThreads::Signals::take_signals() {
  std::array<epoll_event, 16> events;  // NOLINT(cppcoreguidelines-pro-type-member-init): the call fills it.
  Pool::Signals signals;
  const int count = epoll_wait(epoll.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0)))
    signals.push_back({static_cast<uint32_t>(event.data.u64), Stripes{1} << (event.data.u64 >> 32)});
  return signals;
}

void PoolThreads::listen(const Pool& pool, int fd, uint32_t number, unsigned stripe) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = uint64_t{stripe} << 32 | number}};
  if (epoll_ctl(signals_of(pool).epoll.get(), EPOLL_CTL_ADD, fd, &event) != 0)
    spdlog::error("a process will wait, since its descriptor cannot be watched: {}", strerror(errno));
}

void PoolThreads::stop_listening(int fd) {
  for (const Signals& signals : signals_) {
    if (epoll_ctl(signals.epoll.get(), EPOLL_CTL_DEL, fd, nullptr) == 0) return;
  }
}

void PoolThreads::withdraw(PooledPartition& partition) {
  for (std::vector<Worker*> visitors; !(visitors = partition.close()).empty();) {
    for (Worker* visitor : visitors) static_cast<Thread*>(visitor)->interrupt();
    std::this_thread::sleep_for(50us);
  }
  partition.stop();
}

}  // namespace farfence::host
