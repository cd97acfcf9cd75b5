#include "bench/workloads/leaving.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/fd.h"
#include "bench/workloads/checked_pages.h"
#include "bench/workloads/zipf.h"

namespace farfence::bench {
namespace {

constexpr Duration kLongWait = 1ms;
constexpr Duration kNoWait = 10us;

struct Waits {
  Duration longest{};
  uint64_t long_ones = 0;
};

class Rewriter final : public CheckedPages {
 public:
  using CheckedPages::CheckedPages;

  void query(Worker& worker) override {
    const Page page = scatter(popularity_.draw(worker.dice()), pages().size());
    worker.expect(touch(page, Intent::read), &pages()[page]);
    note_wait(/*write=*/false);
    touch(page, Intent::write);
    note_wait(/*write=*/true);
  }

  // A read that fetches nothing can only have waited for a page that was leaving.
  Waits leaving, misses, writes;

 private:
  [[nodiscard]] Duration time_without_core() const {
    std::array<char, 128> line{};
    must(pread(scheduling_.get(), line.data(), line.size() - 1, 0), "read the scheduler's statistics");
    return Duration(std::strtoll(std::strchr(line.data(), ' '), nullptr, 10));
  }

  // Each interval begins where the last one ended, so every loss of the core falls within one.
  void note_wait(bool write) {
    Instant now = clock_now();
    if (now - noted_ > kNoWait) {
      Duration without_core = time_without_core();
      for (Duration earlier = -1s; earlier != without_core; without_core = time_without_core()) {
        earlier = without_core;
        now = clock_now();
      }
      const uint64_t count = process_misses();
      const bool missed = std::exchange(miss_count_, count) != count;
      const Duration wait = now - noted_ - (without_core - std::exchange(without_core_, without_core));
      Waits& waits = write ? writes : (missed ? misses : leaving);
      waits.longest = std::max(waits.longest, wait);
      waits.long_ones += wait > kLongWait ? 1 : 0;
    }
    noted_ = now;
  }

  Zipf popularity_{static_cast<uint32_t>(pages().size()), 0.5};
  Fd scheduling_{must(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC), "open schedstat")};
  uint64_t miss_count_ = process_misses();
  Duration without_core_ = time_without_core();
  Instant noted_ = clock_now();
};

}  // namespace

nlohmann::ordered_json time_leaving_pages(uint64_t bytes, uint64_t seed, Duration duration) {
  const MappedArray<Meter> meter(1, Place::local);
  Worker worker(meter[0], 0, seed);
  Rewriter rewriter(bytes, seed);
  for (const Instant end = clock_now() + duration; clock_now() < end;) rewriter.query(worker);
  if (meter[0].wrong_reads > 0) give_up("read a WRONG VALUE");
  nlohmann::ordered_json found;
  for (const auto& [name, waits] : {std::pair("leaving pages", rewriter.leaving),
                                    {"misses", rewriter.misses},
                                    {"writes", rewriter.writes}}) {
    found[name] = {{"longest", to_seconds(waits.longest)}, {"over 1 ms", waits.long_ones}};
  }
  return found;
}

}  // namespace farfence::bench
