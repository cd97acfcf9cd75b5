#include "bench/scenarios/floor.h"

#include <netinet/in.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include "base/histogram.h"
#include "base/linux.h"
#include "bench/scenarios/mix.h"
#include "bench/workloads/checked_pages.h"

namespace farfence::bench {
namespace {

using Words = CheckedPages::Words;

constexpr uint32_t kPages = 32768;
constexpr uint32_t kScatter = 20251;  // Odd, so multiplying by it visits every page once.
constexpr Duration kThinkTime = 10us;

// Runs a function in a child process, which is killed with this object. The child never returns or unwinds.
class Child {
 public:
  explicit Child(const std::function<void()>& body) : pid_(must(fork(), "fork")) {
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    [&]() noexcept { body(); }();
    _exit(0);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

 private:
  pid_t pid_;
};

// Keeps this process, and the children that it starts meanwhile, on its present CPU.
class OneCpu {
 public:
  OneCpu() {
    sched_getaffinity(0, sizeof before_, &before_);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    must(sched_setaffinity(0, sizeof one, &one), "stay on one CPU");
  }
  OneCpu(const OneCpu&) = delete;
  OneCpu& operator=(const OneCpu&) = delete;
  ~OneCpu() { sched_setaffinity(0, sizeof before_, &before_); }

 private:
  cpu_set_t before_{};
};

// Two UDP sockets on loopback, each connected to the other.
std::array<Fd, 2> connected_sockets() {
  std::array<Fd, 2> sockets;
  std::array<sockaddr, 2> addresses{};
  for (size_t i = 0; i < 2; ++i) {
    sockets[i] = Fd(must(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
    addresses[i] =
        std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}});
    socklen_t size = sizeof(sockaddr);
    must(bind(sockets[i].get(), &addresses[i], size), "bind to loopback");
    must(getsockname(sockets[i].get(), &addresses[i], &size), "learn a socket's port");
  }
  for (size_t i = 0; i < 2; ++i)
    must(connect(sockets[i].get(), &addresses[1 - i], sizeof(sockaddr)), "connect");
  return sockets;
}

// An empty region under userfaultfd, and a donor that holds its pages.
class BarePager {
 public:
  explicit BarePager(Duration one_way_latency) : donor_([=, this] { lend(2 * one_way_latency); }) {
    uffdio_api api{.api = UFFD_API};
    must(ioctl(userfaultfd_.get(), UFFDIO_API, &api), "set userfaultfd up");
    uffdio_register region{.range = {address_of(0), pages_.size_bytes()},
                           .mode = UFFDIO_REGISTER_MODE_MISSING};
    must(ioctl(userfaultfd_.get(), UFFDIO_REGISTER, &region), "register with userfaultfd");
  }

  template <typename Condition>
  void spin_until(Condition condition) const {
    while (!condition()) {
      if (share_cpus_) sched_yield();
    }
  }

  [[nodiscard]] Page next_fault() const {
    uffd_msg message{};
    while (read(userfaultfd_.get(), &message, sizeof message) < 0) continue;
    return (message.arg.pagefault.address - address_of(0)) / kPageBytes;
  }

  void load(Page page) const {
    Words words;
    send(sockets_[0].get(), &page, sizeof page, 0);
    spin_until([&] { return recv(sockets_[0].get(), &words, sizeof words, 0) > 0; });
    uffdio_copy copy{
        .dst = address_of(page), .src = reinterpret_cast<uintptr_t>(&words), .len = sizeof words};
    must(ioctl(userfaultfd_.get(), UFFDIO_COPY, &copy), "install a page");
  }

  // Reads scattered pages for up to a second. Each read is timed together with the `hint` before it.
  Duration median_miss(const std::function<void(Page)>& hint) const {
    Histogram times;
    const Instant end = clock_now() + 1s;
    for (uint32_t i = 0; i < kPages && clock_now() < end; ++i) {
      const Page page = i * kScatter % kPages;
      const Instant start = clock_now();
      hint(page);
      if (pages_[page].back() != ~uint64_t{page}) give_up("the floor read a WRONG VALUE");
      const Instant done = clock_now();
      times.record(done - start);
      spin_until([&] { return clock_now() >= done + kThinkTime; });
    }
    return times.quantile(0.5);
  }

 private:
  [[nodiscard]] uint64_t address_of(Page page) const { return reinterpret_cast<uintptr_t>(&pages_[page]); }

  // Runs in the donor, whose copy of the region is ordinary memory.
  void lend(Duration round_trip) const {
    for (Page page = 0; page < kPages; ++page) pages_[page].fill(~uint64_t{page});
    for (Page page = 0;;) {
      spin_until([&] { return recv(sockets_[1].get(), &page, sizeof page, 0) > 0; });
      const Instant due = clock_now() + round_trip;
      spin_until([&] { return clock_now() >= due; });
      send(sockets_[1].get(), &pages_[page], kPageBytes, 0);
    }
  }

  bool share_cpus_ = usable_cpus() < 3;  // The program, the server and the donor all spin.
  MappedArray<Words> pages_{kPages, Place::under_test};
  std::array<Fd, 2> sockets_ = connected_sockets();
  Fd userfaultfd_{
      static_cast<int>(must(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY), "open userfaultfd"))};
  Child donor_;
};

}  // namespace

Duration hinted_floor(Duration one_way_latency) {
  const BarePager pager(one_way_latency);
  const MappedArray<std::atomic<uint32_t>> ring(1, Place::local);
  std::atomic<uint32_t>& wanted = ring[0];  // The page plus one, until it is installed.
  const Child server([&] {
    for (;;) {
      pager.spin_until([&] { return wanted != 0; });
      pager.load(wanted - 1);
      wanted = 0;
    }
  });
  return pager.median_miss([&](Page page) {
    wanted = page + 1;
    pager.spin_until([&] { return wanted == 0; });
  });
}

Duration fault_floor(Duration one_way_latency) {
  const BarePager pager(one_way_latency);
  const OneCpu one_cpu;
  const Child server([&] {
    for (;;) pager.load(pager.next_fault());
  });
  return pager.median_miss([](Page) {});
}

}  // namespace farfence::bench
