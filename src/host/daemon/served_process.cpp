#include "host/daemon/served_process.h"

#include <linux/futex.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <csignal>

#include "net/waiter.h"

namespace farfence::host {
namespace {

// How long a lane goes on polling after its last work.
constexpr Duration kLatencyPatience = 5ms;
constexpr Duration kBatchPatience = 200us;
constexpr Duration kBulkPatience = 100us;

void wake_futex(std::atomic<uint32_t>& word) { syscall(SYS_futex, &word, FUTEX_WAKE, INT32_MAX); }

// Gets a thread out of a read that its client has made a blocking one.
void interrupt_until(std::thread& thread, const std::atomic<bool>& finished) {
  struct sigaction ignore{};
  ignore.sa_handler = [](int) {};
  sigaction(SIGURG, &ignore, nullptr);
  while (!finished) {
    pthread_kill(thread.native_handle(), SIGURG);
    std::this_thread::sleep_for(100us);
  }
}

template <typename Body>
Result<> start_thread(std::thread& thread, const char* name, Body body) try {
  thread = std::thread([=] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
  return {};
} catch (const std::system_error& error) {
  return fail("cannot start a thread: {}", error.what());
}

}  // namespace

ServedProcess::ServedProcess(const HostServices& host, Origin origin)
    : host_(host), origin_(std::move(origin)), pid_(0), ended_(!origin_.taking_over) {}

Result<std::shared_ptr<ServedProcess>> ServedProcess::start(const HostServices& host, Origin origin) {
  std::shared_ptr<ServedProcess> self(new ServedProcess(host, std::move(origin)));
  FARFENCE_TRY(self->open(self->demand_, Traffic::urgent));
  FARFENCE_TRY(self->open(self->first_bulk_, Traffic::bulk));

  Origin& from = self->origin_;
  uint64_t inherited = 0;
  for (const ResidentRun& run : from.resident) inherited += run.pages.count;
  ServedProcess* const process = self.get();
  self->membership_ =
      from.run->cache->join(from.pid, inherited, [process] { process->wake_bulk_lane(); }, clock_now());
  self->partition_.emplace(PartitionParts{.fleet = host.fleet,
                                          .link = host.link,
                                          .run = from.run->terms,
                                          .replicas = *from.replicas,
                                          .channel = from.link.channel(),
                                          .space = *from.arena,
                                          .surroundings = *process,
                                          .frames = *self->membership_.frames,
                                          .policy = *self->membership_.policy},
                           std::exchange(from.resident, {}), from.taking_over, clock_now());
  FARFENCE_TRY(start_thread(self->demand_.thread, "demand", [process] { process->run_demand_lane(); }));
  FARFENCE_TRY(start_thread(self->first_bulk_.thread, "bulk", [process] { process->run_bulk_lane(0); }));
  return self;
}

ServedProcess::~ServedProcess() {
  stopping_ = true;
  const auto stop = [](Worker& worker) {
    worker.bell.ring();
    if (worker.thread.joinable()) worker.thread.join();
  };
  demand_.bell.ring();
  stop(first_bulk_);
  for (const auto& worker : more_bulk_) {
    if (worker) stop(*worker);
  }
  if (demand_.thread.joinable()) interrupt_until(demand_.thread, demand_finished_);
  stop(demand_);
  partition_.reset();
  if (ended_) origin_.replicas->release_all();
}

void ServedProcess::set_process(int pid, Fd pidfd) {
  pidfd_ = std::move(pidfd);
  pid_ = pid;
  ended_ = false;
}

Result<> ServedProcess::open(Worker& worker, Traffic traffic) {
  if (!worker.bell.usable()) return fail("the daemon is out of file descriptors");
  auto port = host_.caller.open_port();
  FARFENCE_TRY(port);
  worker.port = std::move(*port);
  worker.lane.emplace(*worker.port, traffic, host_.fleet.incarnation());
  return {};
}

Result<> ServedProcess::start_bulk_lane(size_t index) {
  Worker& worker = *(more_bulk_[index - 1] = std::make_unique<Worker>());
  FARFENCE_TRY(open(worker, Traffic::bulk));
  return start_thread(worker.thread, "bulk", [this, index] { run_bulk_lane(index); });
}

bool ServedProcess::take_replies(Worker& worker, size_t most) {
  size_t taken = 0;
  for (; taken < most; ++taken) {
    const auto reply = worker.port->receive();
    if (!reply) break;
    partition_->on_reply(reply->message, *worker.lane, clock_now());
  }
  return taken != 0;
}

void ServedProcess::run_demand_lane() {
  std::atomic<uint32_t>& polling = origin_.link.channel().hints.polling;
  Poller poller(host_.polling);
  std::vector<Fault> faults;
  for (Instant due{}; !stopping_;) {
    const bool replied = take_replies(demand_, 4);
    faults.clear();
    if (Fd child = origin_.arena->read_reports(faults)) on_fork(std::move(child));
    const Instant now = clock_now();
    const bool asked = !faults.empty() || partition_->has_hints();
    if (demand_.bell.take() || asked || now >= due) due = partition_->serve(faults, *demand_.lane, now);
    if (asked || replied) {
      poller.note_work(now);
      continue;
    }

    const bool latency_class = origin_.run->terms.latency_class;
    const bool stay =
        poller.keep_polling(latency_class ? kLatencyPatience : kBatchPatience, latency_class, now);
    if (polling.load(std::memory_order_relaxed) != uint32_t{stay}) polling = uint32_t{stay};
    if (stay || partition_->has_hints()) continue;
    demand_.bell.sleep([&] {
      net::wait_readable({origin_.arena->fd(), demand_.port->fd(), demand_.bell.fd()},
                         std::min(due, demand_.port->next_due()));
    });
  }
  polling = 0;
  demand_finished_ = true;
}

void ServedProcess::on_fork(Fd child) {
  auto inheritance = partition_->on_fork();
  if (!inheritance) return;  // The child cannot adopt a partition, so its parent ends it and tries again.
  host_.nursery.on_birth({.inheritance = std::move(*inheritance),
                          .userfaultfd = std::move(child),
                          .arena_address = origin_.arena_address,
                          .run = origin_.run});
}

void ServedProcess::run_bulk_lane(size_t index) {
  Worker& worker = index == 0 ? first_bulk_ : *more_bulk_[index - 1];
  const int doorbell = index == 0 ? origin_.link.doorbell.get() : -1;
  Poller poller(host_.polling);
  for (Instant due{}; !stopping_;) {
    const bool replied = take_replies(worker, 2);
    const bool rung = worker.bell.take() || (index == 0 && drain_eventfd(doorbell));
    const Instant now = clock_now();
    if (replied || rung || now >= due) {
      const Partition::Next next = partition_->maintain(*worker.lane, now);
      due = next.due;
      if (next.backlog && index + 1 < kMostBulkLanes) {
        if (!more_bulk_[index])
          start_bulk_lane(index + 1).or_else([](const auto& why) { spdlog::warn(why); });
        more_bulk_[index]->bell.ring();
      }
      if (replied || rung) poller.note_work(now);
      continue;
    }
    if (poller.keep_polling(kBulkPatience, false, now)) continue;
    worker.bell.sleep([&] {
      net::wait_readable({worker.port->fd(), worker.bell.fd(), doorbell},
                         std::min(due, worker.port->next_due()));
    });
  }
}

void ServedProcess::ring_evictor() {
  std::atomic<uint32_t>& bell = origin_.link.channel().evictor_bell;
  ++bell;
  wake_futex(bell);
}

void ServedProcess::wake_caller() { wake_futex(origin_.link.channel().mailbox.answered); }

void ServedProcess::stop_process(std::string_view reason) {
  if (pid_ == 0 || ended_.exchange(true)) return;
  spdlog::error("killing process {}: {}", pid_.load(), reason);
  kill_through(pidfd_);
}

}  // namespace farfence::host
