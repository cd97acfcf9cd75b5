#include "sim_host.h"

#include <list>

#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;
using bench::Program;

constexpr Duration kSlice = 2ms;

// One process of a program. Its threads advance as one, each touch taking a thread's share of the time.
struct Actor {
  SimProcess process;
  bench::Pattern pattern;
  Instant clock;
  Instant next_request;
  uint64_t touches = 0;
  Duration waited{};
};

class SimProgram {
 public:
  SimProgram(const Program& program, std::unique_ptr<host::CacheRun> run, int pid, Instant now)
      : program_(program),
        run_(std::move(run)),
        pid_(pid),
        think_time_(program.shape == bench::Shape::idle ? 0 : std::llround(1e9 / program.rate)) {
    actors_.emplace_back(SimProcess(*run_, program.pages + program.buffer_pages, now),
                         make_pattern(program, 0), now);
    actors_.front().process.account().set_pid(pid, /*evictor_tid=*/0);
  }

  void run_until(Instant end) {
    if (stopped_) return;
    for (Actor& actor : actors_) actor.process.tend(actor.clock);
    Actor& first = actors_.front();
    for (; filled_ < program_.pages && first.clock < end; filled_at_ = first.clock)
      first.clock += first.process.touch(filled_++, first.clock);
    while (is_filled() && actors_.size() <= program_.workers)
      actors_.emplace_back(first.process.fork(*run_, first.clock), make_pattern(program_, actors_.size()),
                           first.clock);
    if (program_.shape == bench::Shape::idle || program_.workers > 0)
      first.clock = std::max(first.clock, end);
    for (Actor& actor : actors_) play(actor, end);
  }

  void stop() { stopped_ = true; }
  [[nodiscard]] bool is_filled() const { return filled_ == program_.pages; }
  [[nodiscard]] const std::string& name() const { return program_.name; }
  // Of the first process, which stands for all.
  [[nodiscard]] int pid() const { return pid_; }
  [[nodiscard]] Duration processor_time() const {
    const bench::Progress done = progress();
    const Duration spun = program_.slowdown != 0 ? done.waited : Duration();
    return think_time_ * static_cast<int64_t>(done.touches * program_.threads) + spun;
  }
  [[nodiscard]] host::CacheRun& run() const { return *run_; }
  [[nodiscard]] bench::Progress progress() const {
    bench::Progress sum;
    for (const Actor& actor : actors_) {
      sum.touches += actor.touches;
      sum.waited += actor.waited;
      sum.fetched += actor.process.fetched();
      sum.quota += actor.process.account().target();
    }
    return sum;
  }

 private:
  void play(Actor& actor, Instant end) const {
    for (; actor.clock < end; ++actor.touches) {
      if (program_.buffer_pages > 0 && actor.clock >= actor.next_request) serve_request(actor);
      const Page page = actor.pattern(actor.clock - filled_at_);
      const Duration wait = actor.process.touch(page, actor.clock);
      actor.waited += wait;
      actor.clock += think_time_ + wait / program_.threads +
                     bench::rest_after(program_, think_time_, actor.clock - filled_at_);
    }
  }

  void serve_request(Actor& actor) const {
    const PageRange buffer{program_.pages, program_.buffer_pages};
    for (Page page = buffer.first; page < buffer.end(); ++page)
      actor.clock += actor.process.touch(page, actor.clock);
    actor.process.discard(buffer);
    actor.next_request = actor.clock + bench::kRequestInterval;
  }

  Program program_;
  std::unique_ptr<host::CacheRun> run_;
  int pid_;
  std::list<Actor> actors_;
  Duration think_time_;
  Instant filled_at_;
  Page filled_ = 0;
  bool stopped_ = false;
};

class SimHost final : public bench::Testbed {
 public:
  explicit SimHost(const bench::HostSpec& spec)
      : cache_(must(host::Cache::create(
            {.bytes = spec.cache_frames * kPageBytes,
             .damping = spec.damping,
             .processor_time = [this](int pid, int) {
               return std::ranges::find(programs_, pid, &SimProgram::pid)->processor_time();
             }}))) {}

  void start(const std::vector<Program>& programs) override {
    for (const Program& program : programs) {
      auto run = must(cache_->open_run(
          {.name = Name::from(program.name),
           .reserve_bytes = program.reserve_frames * kPageBytes,
           .limit_bytes = program.limit_frames * kPageBytes,
           .run_class = program.latency ? channel::Class::latency : channel::Class::batch,
           .slowdown_thousandths = static_cast<uint32_t>(std::lround(program.slowdown * 1000))},
          {}, now_));
      while (!must(run->reservation_in_hand())) run_for(kSlice);
      programs_.emplace_back(program, std::move(run), ++last_pid_, now_);
    }
    while (!std::ranges::all_of(programs_, &SimProgram::is_filled)) run_for(kSlice);
  }

  void run_for(Duration duration) override {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ = std::min(end, now_ + kSlice);
      for (SimProgram& program : programs_) program.run_until(now_);
      if (now_ < next_tick_) continue;
      cache_->displace_stopped_runs([] { return host::kUnlimited; });
      next_tick_ = cache_->tick(now_);
    }
  }

  void stop(const std::string& name) override {
    std::ranges::find(programs_, name, &SimProgram::name)->stop();
  }

  void end(const std::string& name) override {
    programs_.erase(std::ranges::find(programs_, name, &SimProgram::name));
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
  int last_pid_ = 0;
};

}  // namespace

std::unique_ptr<bench::Testbed> make_sim_host(const bench::HostSpec& spec) {
  return std::make_unique<SimHost>(spec);
}

}  // namespace farfence::cache_sim
