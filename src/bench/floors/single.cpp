#include "bench/floors/single.h"

#include "base/histogram.h"
#include "base/linux.h"
#include "base/scheduling.h"
#include "bench/floors/parts.h"
#include "bench/harness/cpus.h"

namespace farfence::bench {
namespace {

constexpr uint32_t kPages = 32768;
constexpr uint32_t kScatter = 20251;  // Odd, so multiplying by it visits every page once.
constexpr Duration kThinkTime = 10us;

// Two UDP sockets on loopback, each connected to the other.
std::array<Fd, 2> connected_sockets() {
  std::array<LoopbackSocket, 2> ends;
  for (size_t i = 0; i < 2; ++i)
    must(connect(ends[i].fd.get(), &ends[1 - i].address, sizeof(sockaddr)), "connect");
  return {std::move(ends[0].fd), std::move(ends[1].fd)};
}

// An empty region under userfaultfd, and a donor that holds its pages.
class BarePager {
 public:
  explicit BarePager(Duration one_way_latency) : donor_([=, this] { lend(2 * one_way_latency); }) {
    userfaultfd_ = catch_faults(pages_);
  }

  template <typename Condition>
  void spin_until(Condition condition) const {
    bench::spin_until(share_cpus_, condition);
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
    if (!install(userfaultfd_, &pages_[page], words)) must(-1, "install a page");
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

  bool share_cpus_ = usable_cores() < 3;  // The program, the server and the donor all spin.
  MappedArray<Words> pages_{kPages, Place::under_test};
  std::array<Fd, 2> sockets_ = connected_sockets();
  Fd userfaultfd_;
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
  const Confinement one_cpu({sched_getcpu()});
  const Child server([&] {
    for (;;) pager.load(pager.next_fault());
  });
  return pager.median_miss([](Page) {});
}

}  // namespace farfence::bench
