#include "bench/quotas/player.h"

#include <farfence.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "base/mapping.h"
#include "bench/workloads/checked_pages.h"

namespace farfence::bench {
namespace {

// Thinking is sleeping, so that 48 programs need few cores. Batches keep the wake-ups rare.
constexpr std::chrono::duration<double> kThinkTime = 4ms;
constexpr Duration kScoreInterval = 50ms;

class PatternReader final : public CheckedPages {
 public:
  explicit PatternReader(const Program& program)
      : CheckedPages(program.pages * kPageBytes, program.seed),
        program_(program),
        batch_(std::ceil(kThinkTime.count() * program.rate / program.threads)) {
    for (uint32_t thread = 0; thread < program.threads; ++thread)
      patterns_.push_back(make_pattern(program, thread));
  }

  void query(Worker& worker) override {
    const Duration time = clock_now() - start_;
    for (uint32_t i = 0; i < batch_; ++i) {
      const Page page = patterns_[worker.index()](time);
      worker.expect(touch(page, worker.draw_intent(program_.writes)), &pages()[page]);
    }
    touches_ += batch_;
    std::this_thread::sleep_for(std::chrono::duration<double>(batch_ * program_.threads / program_.rate));
  }

  [[nodiscard]] uint64_t touches() const { return touches_; }

 private:
  const Program& program_;
  std::atomic<uint64_t> touches_;
  uint32_t batch_;
  std::vector<Pattern> patterns_;
  Instant start_ = clock_now();
};

}  // namespace

void play(const std::string& program_as_json) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Program program = nlohmann::json::parse(program_as_json);
  const Mapping shared = must(Mapping::shared(kScoreboardFd, sizeof(Scoreboard)));
  Scoreboard& board = *shared.as<Scoreboard>();
  const MappedArray<Meter> meter(1, Place::local);

  PatternReader reader(program);
  for (uint32_t thread = 0; thread < program.threads && program.shape != Shape::idle; ++thread) {
    std::thread([&, thread] {
      for (Worker worker(meter[0], thread, program.seed);;) reader.query(worker);
    }).detach();
  }
  farfence_statistics statistics{};
  while (meter[0].wrong_reads == 0 && farfence_get_statistics(&statistics) == FARFENCE_OK) {
    board.touches = reader.touches();  // With the misses, so that both are of one instant.
    board.fetched = statistics.pages_read;
    board.quota_frames = statistics.quota_bytes / kPageBytes;
    board.filled = true;
    std::this_thread::sleep_for(kScoreInterval);
  }
  std::_Exit(1);
}

}  // namespace farfence::bench
