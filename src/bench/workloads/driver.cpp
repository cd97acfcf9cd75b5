#include "bench/workloads/driver.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include "bench/interrupt.h"
#include "bench/workloads/forker.h"
#include "bench/workloads/graph.h"
#include "bench/workloads/join.h"
#include "bench/workloads/random_reader.h"
#include "bench/workloads/scan.h"
#include "bench/workloads/sparse_pages.h"

namespace farfence::bench {
namespace {

// A line of JSON, made without the heap.
void print_second(const Report& second) {
  const auto micros = [](Duration time) { return 1e6 * to_seconds(time); };
  fmt::memory_buffer line;
  fmt::format_to(
      std::back_inserter(line),
      R"({{"ended":{:.3f},"seconds":{:.3f},"accesses":{},"misses":{},"access_p99_us":{:.1f},)"
      R"("miss_p99_us":{:.1f},"query_p99_us":{:.1f},"longest_read_us":{:.1f},"longest_write_us":{:.1f}}}{})",
      to_seconds(std::chrono::system_clock::now().time_since_epoch()), to_seconds(second.duration),
      second.accesses, second.misses, micros(second.access_p99), micros(second.miss_p99),
      micros(second.query_p99), micros(second.longest_read), micros(second.longest_write), '\n');
  std::ignore = write(STDOUT_FILENO, line.data(), line.size());
}

// Lives on the stack, as the workload does, so that the only far memory in use is the workload's data.
class Driver {
 public:
  Driver(Workload& workload, const WorkloadOptions& options, Meter& meter)
      : workload_(workload), options_(options), meter_(meter), warming_(options.threads) {}

  Report run(Duration duration) {
    catch_interrupts();
    mallopt(M_ARENA_MAX, 1);  // Or each thread would commit an extent as it ends.
    meter_.thread_count = options_.threads;
    std::optional<SparsePages> sparse;
    if (options_.sparse_bytes > 0) sparse.emplace(options_.sparse_bytes, options_.spacing, options_.seed);
    Report report = measure(duration);
    Worker checker(meter_, 0, options_.seed);
    if (options_.reread) workload_.reread(checker);
    if (sparse) sparse->reread(checker);
    report.wrong_reads = meter_.wrong_reads;
    return report;
  }

 private:
  static constexpr Duration kTick = 20ms;

  [[nodiscard]] bool running() const { return !finished_ && !interrupted() && meter_.wrong_reads == 0; }

  Report measure(Duration duration) {
    std::vector<std::jthread> threads;
    const absl::Cleanup finish = [this] { finished_ = true; };
    threads.reserve(options_.threads);
    for (uint32_t index = 0; index < options_.threads; ++index) {
      threads.emplace_back(&Driver::work, this, index);
    }
    warming_.wait();
    meter_.warm = true;

    const Instant start = clock_now();
    Recording recording(meter_, start);
    while (running() && clock_now() - start < duration) {
      std::this_thread::sleep_for(kTick);
      const auto second = recording.tick(clock_now());
      if (second && options_.timeline) print_second(*second);
    }
    return recording.report(clock_now());
  }

  void work(uint32_t index) {
    prctl(PR_SET_TIMERSLACK, 1);  // Or a sleeping service would start every query 50 us late.
    Worker worker(meter_, index, options_.seed);
    const double warm_up =
        options_.warm_up * static_cast<double>(options_.bytes) / kPageBytes / options_.threads;
    while (running() && static_cast<double>(worker.accesses()) < warm_up) workload_.query(worker);
    warming_.count_down();

    for (Instant arrival = clock_now(); running();) {
      if (meter_.resting) rest();
      arrival = options_.rate > 0 ? arrival + poisson_gap(worker.dice(), options_.rate / options_.threads)
                                  : clock_now();
      wait_until(arrival);
      workload_.query(worker);
      worker.record_query(clock_now() - arrival);
    }
  }

  void rest() {
    ++meter_.threads_at_rest;
    while (meter_.resting && running()) std::this_thread::sleep_for(kTick);
    --meter_.threads_at_rest;
  }

  void wait_until(Instant arrival) const {
    for (Instant now = clock_now(); now < arrival && running(); now = clock_now()) {
      if (options_.sleep) std::this_thread::sleep_for(std::min(arrival - now, kTick));
    }
  }

  Workload& workload_;
  const WorkloadOptions& options_;
  Meter& meter_;
  std::latch warming_;
  std::atomic<bool> finished_ = false;
};

template <typename Chosen>
Report drive(const WorkloadOptions& options, Duration duration, Meter& meter) {
  Chosen workload(options);
  return Driver(workload, options, meter).run(duration);
}

}  // namespace

Report run_workload(const WorkloadOptions& options, Duration duration, Meter& meter) {
  if (options.pages_for_each_thread() < 2)
    give_up("--size must give each of the {} threads two pages", options.threads);
  switch (options.kind) {
    case Kind::graph:
      return drive<Graph>(options, duration, meter);
    case Kind::scan:
      return drive<Scan>(options, duration, meter);
    case Kind::forker:
      return drive<Forker>(options, duration, meter);
    case Kind::join:
      return drive<Join>(options, duration, meter);
    case Kind::random:
      break;
  }
  return drive<RandomReader>(options, duration, meter);
}

}  // namespace farfence::bench
