// Rival replacement policies and rival sources of miss curves, on the workloads of the quota cases.
#include <fmt/core.h>

#include <deque>
#include <list>
#include <numeric>

#include "bench/must.h"
#include "bench/quotas/program.h"
#include "host/cache/curve/curve.h"
#include "host/cache/policy/replacement.h"
#include "sim_process.h"

using namespace farfence;
using bench::Program;
using bench::Shape;

namespace {

constexpr uint32_t kQuota = 4096;
constexpr uint32_t kMapped = kQuota - host::eviction_slack(kQuota);
constexpr double kArmedTouchCost = 0.5;  // In misses: the page is parked in the daemon.

// touch returns its cost in misses.
struct Fifo {
  std::vector<bool> resident = std::vector<bool>(32 * kQuota);
  std::deque<Page> queue;
  double touch(Page page) {
    if (resident[page]) return 0;
    resident[page] = true;
    queue.push_back(page);
    if (queue.size() > kMapped) resident[queue.front()] = false, queue.pop_front();
    return 1;
  }
};

struct FixedGhosts {
  struct State {
    bool resident = false;
    int64_t left = INT32_MIN;
  };
  std::vector<State> states{32 * kQuota};
  std::deque<Page> probation, main;
  int64_t evictions = 0;
  double touch(Page page) {
    if (std::exchange(states[page].resident, true)) return 0;
    (evictions - states[page].left < kMapped ? main : probation).push_back(page);
    if (probation.size() + main.size() <= kMapped) return 1;
    auto& queue = probation.size() > main.size() / 8 ? probation : main;
    states[queue.front()] = {false, ++evictions};
    queue.pop_front();
    return 1;
  }
};

struct Clock {
  struct State {
    bool resident = false, armed = false;
  };
  std::vector<State> states{32 * kQuota};
  std::deque<Page> ring;
  double touch(Page page) {
    if (states[page].resident) return std::exchange(states[page].armed, false) ? kArmedTouchCost : 0;
    while (ring.size() == kMapped) {
      const Page hand = ring.front();
      ring.pop_front();
      if (states[hand].armed)
        states[hand] = {};
      else
        states[hand].armed = true, ring.push_back(hand);
    }
    states[page].resident = true;
    ring.push_back(page);
    return 1;
  }
};

// Probation and a protected ring; a candidate replaces an armed page that has been idle for longer.
struct Duel {
  struct State {
    bool resident = false, armed = false, touched = false;
    int64_t stamp = -1;
  };
  std::vector<State> states{32 * kQuota};
  std::deque<Page> probation, ring;
  int64_t misses = 0;
  void arm(Page page) { states[page] = {true, true, false, misses}; }
  bool challenge(Page page, int64_t stamp) {
    for (int step = 0; ring.size() >= kMapped * 9 / 10; ++step) {
      const Page hand = ring.front();
      if (step == 8 || (states[hand].armed && states[hand].stamp >= stamp)) return false;
      ring.pop_front();
      if (states[hand].armed)
        states[hand].resident = states[hand].armed = false;
      else
        arm(hand), ring.push_back(hand);
    }
    ring.push_back(page);
    return true;
  }
  double touch(Page page) {
    State& state = states[page];
    if (state.resident) return std::exchange(state.armed, false) ? state.touched = true, kArmedTouchCost : 0;
    const int64_t before = state.stamp;
    state = {true, false, false, ++misses};
    if ((before >= 0 || ring.size() < kMapped * 9 / 10) && challenge(page, before)) return 1;
    probation.push_back(page);
    if (probation.size() > kMapped / 20) arm(probation.end()[-static_cast<int>(kMapped / 20)]);
    if (probation.size() <= kMapped / 10) return 1;
    const Page leaver = probation.front();
    probation.pop_front();
    if (!states[leaver].touched || !challenge(leaver, states[leaver].stamp))
      states[leaver].resident = states[leaver].armed = false;
    return 1;
  }
};

struct Shipped {
  explicit Shipped(uint64_t pages = kMapped) : capacity(pages) {}
  uint64_t capacity;
  host::PageQueues queues;
  Dice dice{1};
  host::Replacement replacement{queues, dice};
  double touch(Page page) {
    if (queues.is_resident(page)) return 0;
    if (replacement.resident() == capacity) replacement.choose_victim();
    replacement.admit(page);
    return 1;
  }
};

template <typename Policy>
double cost_percent(const Program& program, Policy&& policy) {
  const auto pattern = make_pattern(program, 0);
  constexpr uint64_t kWarmUp = 200 * kQuota;
  double cost = 0;
  for (uint64_t i = 0; i < 4 * kWarmUp; ++i) cost += policy.touch(pattern({})) * (i >= kWarmUp);
  return 100 * cost / (3 * kWarmUp);
}

constexpr std::array kBelow = {0.25, 0.5, 0.75};
constexpr std::array kAbove = {1.5, 2.0, 4.0};
constexpr uint64_t kTouchesPerSecond = 100'000;

double error(const Program& program, const std::array<double, 3>& multiples,
             const std::function<double(double)>& predicted) {
  double sum = 0;
  for (const double multiple : multiples)
    sum += std::abs(predicted(multiple) - cost_percent(program, Shipped(kMapped * multiple)));
  return sum / 3;
}

// Clears the accessed bits, and counts them at doubling intervals. An evicted page takes its bit with it.
double accessed_bits_error(const Program& program) {
  const auto pattern = make_pattern(program, 0);
  Shipped cache;
  const double now = cost_percent(program, cache);
  std::vector<bool> touched(program.pages);
  host::Curve lru;
  double before = 0;
  uint64_t touches = 0;
  for (uint64_t until = 128; until < 8 * kTouchesPerSecond; until *= 2) {
    const uint64_t start = touches;
    for (; touches < until; ++touches) {
      const Page page = pattern({});
      cache.touch(page);
      touched[page] = true;
    }
    double referenced = 0;
    for (Page page = 0; page < program.pages; ++page)
      referenced += touched[page] && cache.queues.is_resident(page);
    // Pages touched and since evicted are added back from the count of evictions, up to the quota.
    const double distinct =
        std::min<double>(std::ranges::count(touched, true), referenced + touches * now / 100);
    if (std::midpoint(before, distinct) < kMapped)
      lru.add(std::midpoint(before, distinct), std::max(now, 100 * (distinct - before) / (until - start)));
    before = distinct;
  }
  lru.add(kMapped, now);
  const host::Curve hull = lru.hull();
  return error(program, kBelow, [&](double multiple) { return hull.at(kMapped * multiple); });
}

// A sampled page stays mapped only while every miniature holds it, so each miniature sees all its misses.
void miniatures(const Program& program, uint32_t one_in) {
  std::map<double, std::pair<Shipped, double>> minis;
  for (const double multiple : {0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 4.0}) {
    minis.emplace(std::piecewise_construct, std::tuple(multiple), std::tuple(kMapped * multiple / one_in, 0));
  }
  const auto pattern = make_pattern(program, 0);
  constexpr uint64_t kTouches = 10 * kTouchesPerSecond;
  double faults = 0;
  for (uint64_t i = 0; i < 3 * kTouches; ++i) {
    const Page page = pattern({});
    if (scramble(page + program.seed) % one_in != 0) continue;
    bool any = false;
    for (auto& [multiple, mini] : minis) {
      const bool missed = mini.first.touch(page) > 0 && i >= 2 * kTouches;
      mini.second += missed;
      any |= missed;
    }
    faults += any;
  }
  const auto predicted = [&](double multiple) { return 100 * minis.at(multiple).second * one_in / kTouches; };
  fmt::print("  {:5.1f} {:5.1f} {:5.0f}/s", error(program, kBelow, predicted),
             error(program, kAbove, predicted), (faults - minis.at(1).second) / 10);
}

}  // namespace

int main(int, char** argv) {
  const uint64_t seed = std::stoull(argv[1]);
  const auto size = [](double quotas) { return static_cast<uint32_t>(quotas * kQuota); };
  std::vector<Program> programs = {
      {.name = "Zipf 0.8", .shape = Shape::zipf, .pages = size(10), .exponent = 0.8},
      {.name = "Zipf 1.1", .shape = Shape::zipf, .pages = size(10), .exponent = 1.1},
      {.name = "graph", .shape = Shape::graph, .pages = size(4)},
      {.name = "hot set 0.7", .shape = Shape::hot_set, .pages = size(10), .hot = size(0.7)},
      {.name = "hot set 2", .shape = Shape::hot_set, .pages = size(10), .hot = size(2)},
      {.name = "uniform 3", .shape = Shape::uniform, .pages = size(3)},
      {.name = "loop 1.5", .shape = Shape::loop, .pages = size(1.5)},
      {.name = "loop 1.1", .shape = Shape::loop, .pages = size(1.1)},
      {.name = "Zipf and scan", .shape = Shape::zipf_and_scan, .pages = size(30), .hot = size(10)},
      {.name = "drifting", .shape = Shape::drifting, .pages = size(20), .hot = size(0.7)},
      {.name = "jumping", .shape = Shape::jumping, .pages = size(20), .hot = size(0.7)},
  };
  for (Program& program : programs) program.seed = seed;
  fmt::print("cost, %: FIFO, fixed ghosts, CLOCK, Duel, shipped\n");
  for (const Program& p : programs) {
    fmt::print("{:14} {:6.1f} {:6.1f} {:6.1f} {:6.1f} {:6.1f}\n", p.name, cost_percent(p, Fifo()),
               cost_percent(p, FixedGhosts()), cost_percent(p, Clock()), cost_percent(p, Duel()),
               cost_percent(p, Shipped()));
  }
  fmt::print("error: accessed bits below; miniatures 1/16 and 1/128: below, above, extra faults\n");
  for (const Program& program : std::span(programs).first(7)) {
    fmt::print("{:14} {:5.1f}", program.name, accessed_bits_error(program));
    for (const uint32_t one_in : {16, 128}) miniatures(program, one_in);
    fmt::print("\n");
  }
}
