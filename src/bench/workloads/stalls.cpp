#include "bench/workloads/stalls.h"

#include <sys/wait.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "bench/harness/cpu_use.h"
#include "bench/measure/recording.h"
#include "bench/workloads/random_reader.h"

namespace farfence::bench {
namespace {

// A call's work may go on after it has returned, and a stall is recorded only when it ends.
constexpr Duration kAftermath = 500ms;
constexpr int kForks = 3;

WorkloadOptions reading(uint64_t bytes, uint64_t seed) {
  return {.kind = Kind::random, .bytes = bytes, .seed = seed, .zipf = 0.5};
}

template <typename Call>
Duration time_call(Call call) {
  const Instant start = clock_now();
  call();
  return clock_now() - start;
}

// The child checks some pages, and notes a wrong one in the shared meter.
Duration time_fork(RandomReader& memory, Worker& checker) {
  pid_t child = 0;
  const Duration took = time_call([&] { child = must(fork(), "fork"); });
  memory.query(checker);
  if (child == 0) _exit(0);
  int status = 0;
  must(waitpid(child, &status, 0), "wait for the child");
  if (status != 0) give_up("the child of fork failed");
  return took;
}

}  // namespace

nlohmann::ordered_json time_stalls(uint64_t bytes, uint64_t reader_bytes, uint64_t seed,
                                   const std::vector<pid_t>& daemons) {
  const MappedArray<Meter> meters(2, Place::local);
  Meter& meter = meters[0];
  meter.thread_count = 1;
  Worker checker(meters[1], 0, seed);
  std::optional<RandomReader> large(std::in_place, reading(bytes, seed));
  RandomReader small(reading(reader_bytes, seed + 1));
  std::atomic<uint64_t> queries = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    for (Worker worker(meter, 0, seed); !stop.stop_requested(); ++queries) small.query(worker);
  });

  const auto during = [&](int repeats, const auto& call) -> nlohmann::ordered_json {
    const FarCpuUse use(daemons, {getpid()});
    const Recording recording(meter, clock_now());
    Duration longest_call{};
    for (int i = 0; i < repeats; ++i) {
      longest_call = std::max<Duration>(longest_call, call());
      std::this_thread::sleep_for(kAftermath);
    }
    for (const uint64_t seen = queries; queries == seen;) std::this_thread::sleep_for(1ms);
    return {{"stall", to_seconds(recording.report(clock_now()).longest_read)},
            {"call", to_seconds(longest_call)},
            {"cores", use.cores()}};
  };
  std::this_thread::sleep_for(kAftermath);
  nlohmann::ordered_json figures;
  figures["steady"] = during(kForks, [] { return 0s; });
  figures["fork"] = during(kForks, [&] { return time_fork(*large, checker); });
  figures["munmap"] = during(1, [&] { return time_call([&] { large.reset(); }); });
  if (meter.wrong_reads + meters[1].wrong_reads > 0) give_up("read a WRONG VALUE");
  return figures;
}

}  // namespace farfence::bench
