#include "sim_host.h"

#include <list>

#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;
using bench::Program;

constexpr Duration kSlice = 2ms;

// A program's threads advance as one, each touch taking a thread's share of the time.
class SimProgram {
 public:
  SimProgram(const Program& program, std::unique_ptr<host::CacheRun> run, Instant now)
      : program_(program),
        run_(std::move(run)),
        process_(*run_, program.pages, now),
        pattern_(make_pattern(program, 0)),
        think_time_(program.shape == bench::Shape::idle ? 0 : std::llround(1e9 / program.rate)),
        clock_(now) {}

  void run_until(Instant end) {
    process_.tend(clock_);
    for (; filled_ < program_.pages && clock_ < end; filled_at_ = clock_)
      clock_ += process_.touch(filled_++, clock_);
    if (program_.shape == bench::Shape::idle) clock_ = std::max(clock_, end);
    for (; clock_ < end; ++touches_) {
      clock_ += think_time_ + process_.touch(pattern_(clock_ - filled_at_), clock_) / program_.threads;
    }
  }

  [[nodiscard]] bool is_filled() const { return filled_ == program_.pages; }
  [[nodiscard]] const std::string& name() const { return program_.name; }
  [[nodiscard]] const host::CacheRun& run() const { return *run_; }
  [[nodiscard]] bench::Progress progress() const {
    return {touches_, process_.fetched(), process_.account().target()};
  }

 private:
  Program program_;
  std::unique_ptr<host::CacheRun> run_;
  SimProcess process_;
  bench::Pattern pattern_;
  Duration think_time_;
  Instant clock_;
  Instant filled_at_;
  Page filled_ = 0;
  uint64_t touches_ = 0;
};

class SimHost final : public bench::Testbed {
 public:
  explicit SimHost(const bench::HostSpec& spec)
      : cache_(
            must(host::Cache::create({.bytes = spec.cache_frames * kPageBytes, .damping = spec.damping}))) {}

  void start(const std::vector<Program>& programs) override {
    for (const Program& program : programs) {
      auto run = must(
          cache_->open_run({.name = Name::from(program.name),
                            .reserve_bytes = program.reserve_frames * kPageBytes,
                            .limit_bytes = program.limit_frames * kPageBytes,
                            .run_class = program.latency ? channel::Class::latency : channel::Class::batch},
                           {}, now_));
      while (!must(run->reservation_in_hand())) run_for(kSlice);
      programs_.emplace_back(program, std::move(run), now_);
    }
    while (!std::ranges::all_of(programs_, &SimProgram::is_filled)) run_for(kSlice);
  }

  void run_for(Duration duration) override {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ = std::min(end, now_ + kSlice);
      for (SimProgram& program : programs_) program.run_until(now_);
      if (now_ >= next_tick_) next_tick_ = cache_->tick(now_);
    }
  }

  [[nodiscard]] std::vector<bench::Progress> progress() const override {
    std::vector<bench::Progress> all;
    for (const SimProgram& program : programs_) all.push_back(program.progress());
    return all;
  }

  [[nodiscard]] nlohmann::json explain(const std::string& name) const override {
    return std::ranges::find(programs_, name, &SimProgram::name)->run().explain();
  }

 private:
  std::unique_ptr<host::Cache> cache_;
  std::list<SimProgram> programs_;
  Instant now_{1h};
  Instant next_tick_;
};

}  // namespace

std::unique_ptr<bench::Testbed> make_sim_host(const bench::HostSpec& spec) {
  return std::make_unique<SimHost>(spec);
}

}  // namespace farfence::cache_sim
