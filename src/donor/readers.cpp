#include "donor/readers.h"

#include "base/spinner.h"
#include "base/thread_room.h"
#include "base/vital_step.h"
#include "donor/backlog.h"
#include "donor/thread_count.h"
#include "net/waiter.h"
#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::donor {
namespace {

// The latest read of one page, which is served again, to nobody, while a lone thread has nothing to do.
class LatestRead {
 public:
  void remember(const net::Request& read) {
    if (read.message.size() > message_.size() || wire::header_of(read.message).count != 1) return;
    std::memcpy(message_.data(), read.message.data(), read.message.size());
    request_ = {read.caller, read.path, Bytes(message_).first(read.message.size())};
    request_->path.rehearsal = true;
  }
  [[nodiscard]] const std::optional<net::Request>& rehearsal() const { return request_; }

 private:
  alignas(8) std::array<std::byte, 256> message_{};
  std::optional<net::Request> request_;
};

// A port's requests: as they come while its thread keeps up, and otherwise by turns.
class Intake {
 public:
  explicit Intake(net::ListenerPort& port) : port_(port) {}

  // Valid until the next call.
  std::optional<net::Request> next() {
    // A socket's queue is first come, first served, so it is emptied into the backlog. If that had no bound,
    // a flood would leave no time for answers.
    constexpr size_t kTakenForEachAnswer = 4;
    constexpr size_t kBehindAfter = 32;
    std::optional<net::Request> request = port_.receive();
    if (in_a_row_ >= kBehindAfter) {
      for (size_t taken = 1; request; ++taken) {
        backlog_.add(*request);
        request = taken < kTakenForEachAnswer ? port_.receive() : std::nullopt;
      }
      request = kept_ = backlog_.take();
    }
    in_a_row_ = request ? in_a_row_ + 1 : 0;
    return request;
  }

 private:
  net::ListenerPort& port_;
  size_t in_a_row_ = 0;
  Backlog backlog_;
  std::optional<KeptRequest> kept_;
};

constexpr uint32_t kMostForServices = 12;

// See ThreadCount.
uint32_t most_at_ease(Traffic traffic, uint32_t cores) {
  const uint32_t for_services = std::min(cores * 3 / 4, kMostForServices);
  return std::max(traffic == Traffic::urgent ? for_services : for_services / 2, 1U);
}

}  // namespace

bool holds_up_scan(Bytes request) {
  wire::Reader reader(request);
  const auto* header = reader.take<wire::Header>();
  const auto* read =
      header != nullptr && header->kind == wire::Kind::read ? reader.take<wire::Read>() : nullptr;
  return read != nullptr && read->holds_up_scan != 0;
}

uint32_t Readers::most_threads(Traffic traffic) {
  const uint32_t cores = usable_cores();
  const bool may_take_all = traffic == Traffic::urgent && cores > 2;
  return may_take_all ? std::min(cores, kMostForServices) : most_at_ease(traffic, cores);
}

Readers::Readers(const Options& options, net::Listener& listener, Crowding& crowding,
                 const Event& count_changed, Saturation& saturation, Serve serve)
    : options_(options),
      most_at_ease_(most_at_ease(options.traffic, usable_cores())),
      listener_(listener),
      crowding_(crowding),
      count_changed_(count_changed),
      saturation_(saturation),
      serve_(std::move(serve)) {
  if (options.traffic == Traffic::urgent && options.spin != Duration()) {
    stand_in_.emplace(listener, crowding,
                      [this](net::ListenerPort& port, const net::Request& read, Instant now) {
                        serve_(port, read, Traffic::urgent, now);
                      });
  }
  start_thread();
}

Readers::~Readers() {
  stopping_ = true;
  stopped_.set();
}

void Readers::start_thread() {
  threads_.emplace_back([this, index = threads_.size()] { work(index); });
}

void Readers::try_to_start_thread() try {
  require_room_for_thread();
  start_thread();
} catch (const std::system_error&) {
  return;  // Out of threads. It makes do with those that it has.
}

// Threads start one after another, and each gets requests only once it has a heap.
void Readers::follow_load() try {
  if (stand_in_) stand_in_->call_if_needed();
  if (wanted_ == sharing_) return;
  const size_t wanted = std::min<size_t>(wanted_, most_threads(options_.traffic));
  if (threads_.size() < wanted && threads_.size() == working_) try_to_start_thread();
  const size_t count = std::min<size_t>(wanted, working_);
  if (count != sharing_ && listener_.use_sockets(options_.traffic, count)) sharing_ = count;
} catch (const std::bad_alloc&) {
  return;  // Even counting the cores takes memory.
}

// The services' first thread never gives way, since each of their misses would then pay for waking it.
bool Readers::may_spin(size_t index, Instant now) const {
  return (index == 0 && options_.traffic == Traffic::urgent) || (index < sharing_ && !crowding_.at(now));
}

// Services also wait for the bulk threads, which a batch reader that spins can keep from a core.
Duration Readers::spin_after(const net::Request& read, Instant now) {
  constexpr Duration kSpinBesideServices = 30us;
  if (options_.traffic == Traffic::urgent) {
    crowding_.note_service(now);
  } else if (crowding_.has_services(now)) {
    return std::min(kSpinBesideServices, options_.spin);
  }
  return holds_up_scan(read.message) ? std::min(kSpinForScan, options_.spin) : options_.spin;
}

void Readers::work(size_t index) {
  if (!begin_thread(options_.thread_name) && index != 0) return;
  set_precedence(options_.precedence);
  const auto port = listener_.open_port_at(options_.traffic, index);
  Intake intake(*port);
  ThreadCount count(listener_.sockets(options_.traffic), options_.most_busy, most_at_ease_);
  Saturation::Tally tally(saturation_, listener_.sockets(options_.traffic));
  Spinner spinner;
  LatestRead latest;
  VitalStep step;
  ++working_;
  count_changed_.set();
  for (Instant began = clock_now(); !stopping_; step.renew(began)) {
    if (index == 0 && count.wanted(began) != wanted_) {
      wanted_ = count.wanted(began);
      count_changed_.set();
    }
    if (stand_in_ && stand_in_->note_step(index, began)) count_changed_.set();
    const auto request = intake.next();
    const Instant now = clock_now();
    if (request) {
      if (serve_(*port, *request, options_.traffic, now) == wire::Kind::read) {
        spinner.spin_for(spin_after(*request, now), now);
        if (index == 0) latest.remember(*request);
      }
    } else if (!may_spin(index, now) || !spinner.spin_once()) {
      if (stand_in_) stand_in_->note_sleep(index);
      net::wait_readable({port->fd(), stopped_.fd()},
                         step.limit(std::min(port->next_due(), count.next_due())));
    } else if (latest.rehearsal() && sharing_ == 1 && port->next_due() == kNever &&
               spinner.rehearsal_due(now)) {
      serve_(*port, *latest.rehearsal(), options_.traffic, now);
    }
    const Instant ended = clock_now();
    if (request) count.add_request(ended - began, sharing_);
    if (request) tally.add(ended - began);
    began = ended;
  }
}

}  // namespace farfence::donor
