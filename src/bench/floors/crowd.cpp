#include "bench/floors/crowd.h"

#include <sys/epoll.h>
#include <sys/prctl.h>

#include <deque>
#include <list>
#include <numeric>
#include <thread>

#include "base/linux.h"
#include "base/process.h"
#include "base/scheduling.h"
#include "bench/floors/nudge.h"
#include "bench/floors/parts.h"
#include "bench/harness/pace.h"

namespace farfence::bench {
namespace {

constexpr uint32_t kServicePages = 4096;    // Of each service. It drops them all once it has read them all.
constexpr uint32_t kDonorPages = 32768;     // Too many for the processor's caches.
constexpr uint32_t kServiceScatter = 2531;  // Odd, so multiplying by it visits every page once.
constexpr size_t kMostDonors = 4;
constexpr size_t kCpusForEachPoller = 12;
constexpr size_t kCpusToSpin = 6;
constexpr Duration kServiceThinkTime = 3us;
constexpr Duration kSettle = 200ms;

// A reply is the page, and begins with its request.
struct Request {
  uint32_t service;
  Page page;
};

// What a service shares with its poller and with the harness.
struct Desk {
  static constexpr Page kNone = ~Page{0};

  alignas(64) std::atomic<Page> asked;  // The poller takes it, and leaves kNone.
  alignas(64) std::atomic<bool> served;
  std::atomic<int> userfaultfd;  // Its number in the service, once that is ready.
  std::atomic<bool> refused;
  Histogram times;
};

class BareHost {
 public:
  BareHost(const Crowd& crowd, Wait wait) : crowd_(crowd), wait_(wait) {}

  std::optional<Histogram> measure() {
    start_donors();
    const Confinement host(crowd_.machines.host);
    for (unsigned i = 0; i < crowd_.busy_processes; ++i) others_.emplace_back(keep_busy);
    for (uint32_t i = 0; i < crowd_.services; ++i) services_.emplace_back([this, i] { run_service(i); });
    await("the floor's services", [&] {
      check();
      return std::ranges::all_of(desks_, [](const Desk& desk) { return desk.userfaultfd != 0; });
    });
    if (std::ranges::any_of(desks_, [](const Desk& desk) { return desk.refused.load(); })) return {};
    const size_t pollers = std::clamp<size_t>(crowd_.machines.host.size() / kCpusForEachPoller, 1, 2);
    for (size_t i = 0; i < pollers; ++i) others_.emplace_back([=, this] { poll(i, pollers); });

    pause_for(kSettle);
    const Histogram before = all_times();
    pause_for(crowd_.duration);
    await("the floor's first miss", [&] {  // On crowded cores, a short turn can end without one.
      check();
      return all_times().count() > before.count();
    });
    Histogram times = all_times();
    return times -= before;
  }

 private:
  void check() const {
    std::ranges::for_each(services_, &Child::check);
    std::ranges::for_each(others_, &Child::check);
  }

  [[nodiscard]] Histogram all_times() const {
    Histogram all;
    for (const Desk& desk : desks_) all += desk.times;
    return all;
  }

  void start_donors() {
    const Cpus& cpus = crowd_.machines.donors;
    const MappedArray<std::atomic<size_t>> filled(1, Place::local);
    for (size_t i = 0; i < donors_.size(); ++i) {
      const Confinement own_cpu(share_cpus_ ? cpus : Cpus{cpus[i * cpus.size() / donors_.size()]});
      others_.emplace_back([&] { lend(donors_[i].fd, filled[0]); });
    }
    await("the floor's donors", [&] {
      check();
      return filled[0] == donors_.size();
    });
  }

  // Each of the rest runs in a process of its own.

  static void keep_busy() {
    std::vector<uint64_t> words(size_t{8} << 20, 1);
    for (volatile uint64_t sum = 0;;) sum = std::reduce(words.begin(), words.end(), uint64_t{sum});
  }

  void lend(const Fd& socket, std::atomic<size_t>& filled) const {
    struct Held {
      Request request;
      sockaddr from;
      Instant due;
    };
    const MappedArray<Words> store(kDonorPages, Place::under_test);
    madvise(store.data(), store.size_bytes(), MADV_HUGEPAGE);
    for (Words& words : store) words.fill(1);
    ++filled;
    std::deque<Held> held;
    for (Dice dice(crowd_.seed);; take_turns()) {
      Held next{};
      socklen_t size = sizeof next.from;
      if (!held.empty() && clock_now() >= held.front().due) {
        Words& words = store[dice.below(kDonorPages)];
        words[0] = std::bit_cast<uint64_t>(held.front().request);
        sendto(socket.get(), &words, sizeof words, 0, &held.front().from, size);
        held.pop_front();
      } else if (recvfrom(socket.get(), &next.request, sizeof next.request, 0, &next.from, &size) > 0) {
        next.due = clock_now() + crowd_.round_trip;
        held.push_back(next);
      }
    }
  }

  // Serves every `step`th service.
  void poll(size_t first, size_t step) const {
    set_precedence(share_cpus_ ? Precedence::ordinary : Precedence::serves_waiters);
    const LoopbackSocket socket;
    const Fd faults(must(epoll_create1(0), "make an epoll set"));
    std::vector<Fd> userfaultfds;
    for (const Child& service : services_) {
      const size_t index = userfaultfds.size();
      userfaultfds.push_back(take_descriptor(open_pidfd(service.pid()), desks_[index].userfaultfd));
      const int fd = must(userfaultfds.back().get(), "take a service's userfaultfd");
      epoll_event event{EPOLLIN, {.u32 = static_cast<uint32_t>(index)}};
      if (wait_ == Wait::asleep && index % step == first) epoll_ctl(faults.get(), EPOLL_CTL_ADD, fd, &event);
    }

    size_t unanswered = 0;
    const auto ask = [&](Request request) {
      const sockaddr& donor = donors_[request.page % donors_.size()].address;
      sendto(socket.fd.get(), &request, sizeof request, 0, &donor, sizeof donor);
      ++unanswered;
    };
    for (Words words;; take_turns()) {
      epoll_event event{};
      uffd_msg fault{};
      if (wait_ != Wait::asleep) {
        for (uint32_t i = first; i < desks_.size(); i += step) {
          if (desks_[i].asked != Desk::kNone) ask({i, desks_[i].asked.exchange(Desk::kNone)});
        }
      } else if (epoll_wait(faults.get(), &event, 1, 0) > 0 &&
                 read(userfaultfds[event.data.u32].get(), &fault, sizeof fault) > 0) {
        ask({event.data.u32, page_at(fault.arg.pagefault.address)});
      }
      if (unanswered == 0 || recv(socket.fd.get(), &words, sizeof words, 0) < 0) continue;
      const auto request = std::bit_cast<Request>(words[0]);
      install(userfaultfds[request.service], &pages_[request.page], words);
      desks_[request.service].served = true;
      --unanswered;
    }
  }

  void run_service(uint32_t index) const {
    static const BareHost& host = *this;  // For the signal's handler.
    static Desk& desk = desks_[index];
    prctl(PR_SET_TIMERSLACK, 1);
    const Fd userfaultfd = catch_faults(pages_, O_NONBLOCK);
    desk.times += Histogram();  // So that its own pages fault now.
    desk.asked = Desk::kNone;
    desk.refused = wait_ == Wait::nudged && !nudge_at_faults([](const char* at) { host.on_fault(desk, at); });
    desk.userfaultfd = userfaultfd.get();

    Dice dice(crowd_.seed, index);
    uint32_t step = 0;
    for (Instant arrival = clock_now();; arrival += poisson_gap(dice, crowd_.rate)) {
      std::this_thread::sleep_until(arrival);
      for (uint64_t misses = 1 + dice.below(2); misses > 0; --misses) {
        time_miss({index, step * kServiceScatter % kServicePages});
        if (++step % kServicePages == 0) madvise(pages_.data(), pages_.size_bytes(), MADV_DONTNEED);
      }
    }
  }

  void time_miss(Request request) const {
    Desk& desk = desks_[request.service];
    const Instant start = clock_now() + kServiceThinkTime;
    spin_until(false, [&] { return clock_now() >= start; });
    if (wait_ == Wait::hinted) fetch(desk, request.page);
    const uint64_t found = *static_cast<const volatile uint64_t*>(pages_[request.page].data());
    desk.times.record(clock_now() - start);
    if (found != std::bit_cast<uint64_t>(request)) give_up("the floor read a WRONG VALUE");
  }

  void on_fault(Desk& desk, const char* address) const {
    const auto* const page = reinterpret_cast<const Words*>(address);
    if (page >= pages_.data() && page < pages_.data() + kServicePages) {
      fetch(desk, page - pages_.data());
    } else {
      // A local fault that the kernel has to retry would be cut short by the signal each time.
      std::ignore = char{*static_cast<const volatile char*>(address)};
    }
  }

  void fetch(Desk& desk, Page page) const {
    desk.served = false;
    desk.asked = page;
    spin_until(share_cpus_, [&] { return desk.served.load(); });
  }

  [[nodiscard]] Page page_at(uint64_t address) const {
    return (address - reinterpret_cast<uintptr_t>(pages_.data())) / kPageBytes;
  }

  void take_turns() const {
    if (share_cpus_) sched_yield();
  }

  const Crowd& crowd_;
  Wait wait_;
  bool share_cpus_ = crowd_.machines.host.size() < kCpusToSpin;
  MappedArray<Words> pages_{kServicePages, Place::under_test};  // Each service has its own, at this address.
  MappedArray<Desk> desks_{crowd_.services, Place::local};
  std::vector<LoopbackSocket> donors_{share_cpus_ ? 1 : std::min(crowd_.machines.donors.size(), kMostDonors)};
  std::list<Child> services_;
  std::list<Child> others_;
};

}  // namespace

std::optional<Histogram> bare_misses(const Crowd& crowd, Wait wait) {
  return BareHost(crowd, wait).measure();
}

}  // namespace farfence::bench
