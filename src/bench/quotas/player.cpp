#include "bench/quotas/player.h"

#include <farfence.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>

#include "base/mapping.h"
#include "bench/quotas/testbed.h"
#include "bench/workloads/checked_pages.h"

namespace farfence::bench {
namespace {

// Thinking is sleeping, so that 48 programs need few cores. Batches keep the wake-ups rare.
constexpr std::chrono::duration<double> kThinkTime = 4ms;
constexpr Duration kScoreInterval = 50ms;
constexpr Duration kLongestHit = 5us;

class PatternReader final : public CheckedPages {
 public:
  explicit PatternReader(const Program& program)
      : CheckedPages(program.pages * kPageBytes, program.seed),
        program_(program),
        batch_(std::ceil(kThinkTime.count() * program.rate / program.threads)) {
    for (uint32_t thread = 0; thread < program.threads * (1 + program.workers); ++thread)
      patterns_.push_back(make_pattern(program, thread));
  }

  void query(Worker& worker) override {
    const Duration time = clock_now() - start_;
    const auto touch_next = [&] {
      const Page page = patterns_[worker.index()](time);
      worker.expect(touch(page, worker.draw_intent(program_.writes)), &pages()[page]);
    };
    const bool computes = program_.slowdown != 0;
    for (uint32_t i = 0; i < batch_; ++i) computes ? compute_with(touch_next) : touch_next();
    touches_ += batch_;
    const Duration thought = batch_ * think_time_;
    std::this_thread::sleep_for(computes ? rest_after(program_, thought, time) : thought);
  }

  [[nodiscard]] uint64_t touches() const { return touches_; }
  [[nodiscard]] Duration waited() const { return Duration(waited_); }

 private:
  // A hit is part of the thinking.
  void compute_with(auto touch_next) {
    const Instant began = clock_now();
    touch_next();
    const Duration took = clock_now() - began;
    const Duration wait = took > kLongestHit ? took : Duration();
    waited_ += wait.count();
    while (clock_now() < began + wait + think_time_) continue;
  }

  const Program& program_;
  std::atomic<uint64_t> touches_;
  std::atomic<Duration::rep> waited_;
  Duration think_time_{std::llround(1e9 * program_.threads / program_.rate)};
  uint32_t batch_;
  std::vector<Pattern> patterns_;
  Instant start_ = clock_now();
};

[[noreturn]] void serve_requests(uint32_t buffer_pages) {
  for (;; std::this_thread::sleep_for(kRequestInterval))
    std::ranges::fill(Mapping::zeroed(buffer_pages * kPageBytes).bytes(), std::byte{1});
}

// Returns the caller's number among the workers, from 1, or 0 in their parent.
uint32_t fork_workers(uint32_t count) {
  for (uint32_t worker = 1; worker <= count; ++worker) {
    const pid_t child = fork();
    if (child < 0) give_up("cannot fork a worker");
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return worker;
  }
  return 0;
}

}  // namespace

void play(const std::string& program_as_json) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Program program = nlohmann::json::parse(program_as_json);
  const Mapping shared = must(Mapping::shared(kScoreboardFd, sizeof(Scoreboard)));
  Scoreboard& board = *shared.as<Scoreboard>();
  const MappedArray<Meter> meter(1, Place::local);

  PatternReader reader(program);
  const uint32_t process = fork_workers(program.workers);
  if (program.shape != Shape::idle && (process > 0 || program.workers == 0)) {
    for (uint32_t thread = 0; thread < program.threads; ++thread) {
      std::thread([&, index = process * program.threads + thread] {
        for (Worker worker(meter[0], index, program.seed);;) reader.query(worker);
      }).detach();
    }
    if (program.buffer_pages > 0) std::thread(serve_requests, program.buffer_pages).detach();
  }
  farfence_statistics statistics{};
  Progress scored;
  while (meter[0].wrong_reads == 0 && waitpid(-1, nullptr, WNOHANG) <= 0 &&
         farfence_get_statistics(&statistics) == FARFENCE_OK) {
    // The touches with the misses, so that both are of one instant.
    const Progress before = std::exchange(scored, {reader.touches(), statistics.pages_read,
                                                   statistics.quota_bytes / kPageBytes, reader.waited()});
    board.touches += scored.touches - before.touches;
    board.fetched += scored.fetched - before.fetched;
    board.quota_frames += scored.quota - before.quota;
    board.waited += (scored.waited - before.waited).count();
    board.filled = true;
    std::this_thread::sleep_for(kScoreInterval);
  }
  std::_Exit(1);
}

}  // namespace farfence::bench
