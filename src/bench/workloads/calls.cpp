#include "bench/workloads/calls.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <functional>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/histogram.h"
#include "bench/workloads/memory.h"

namespace farfence::bench {
namespace {

constexpr int kRepeats = 5;

// Nothing is freed until the end, or an allocator would hand the same block out again at no cost.
Duration time_malloc(uint64_t bytes) {
  Histogram times;
  std::array<void* volatile, kRepeats> blocks{};
  for (void* volatile& block : blocks) {
    const Instant start = clock_now();
    block = std::malloc(bytes);
    times.record(clock_now() - start);
    if (block == nullptr) give_up("cannot allocate {} bytes", bytes);
  }
  for (void* block : blocks) std::free(block);
  return times.quantile(0.5);
}

Duration time_mmap(uint64_t bytes) {
  Histogram times;
  for (int i = 0; i < kRepeats; ++i) {
    const Instant start = clock_now();
    const MappedArray<std::byte> memory(bytes, Place::under_test);
    times.record(clock_now() - start);
  }
  return times.quantile(0.5);
}

struct ChildTimes {
  Duration fork;  // Until both sides have returned.
  Duration exit;  // From then until the child is reaped.
};

ChildTimes time_one_child(const std::function<bool()>& reads_right) {
  const MappedArray<Instant> child_returned(1, Place::local);
  const Instant start = clock_now();
  const pid_t child = must(fork(), "fork");
  if (child == 0) {
    child_returned[0] = clock_now();
    _exit(reads_right() ? 0 : 1);
  }
  const Instant parent_returned = clock_now();
  int status = 0;
  must(waitpid(child, &status, 0), "wait for the child");
  if (status != 0) give_up("the child of fork failed");
  return {std::max(parent_returned, child_returned[0]) - start, clock_now() - child_returned[0]};
}

ChildTimes time_child(uint64_t bytes) {
  const MappedArray<std::byte> memory(bytes, Place::under_test);
  std::memset(memory.data(), 1, bytes);
  Histogram forks;
  Histogram exits;
  for (int i = 0; i < kRepeats; ++i) {
    const ChildTimes times = time_one_child([] { return true; });
    forks.record(times.fork);
    exits.record(times.exit);
  }
  return {forks.quantile(0.5), exits.quantile(0.5)};
}

}  // namespace

nlohmann::ordered_json time_calls(uint64_t bytes) {
  const Duration malloc_time = time_malloc(bytes);
  const Duration mmap_time = time_mmap(bytes);
  const ChildTimes child = time_child(bytes);
  return {{"malloc", to_seconds(malloc_time)},
          {"mmap", to_seconds(mmap_time)},
          {"fork", to_seconds(child.fork)},
          {"exit", to_seconds(child.exit)}};
}

void answer_with_large_calls(uint64_t bytes) {
  std::thread([] {}).join();  // Now the process is paged.
  std::cout << "ready" << std::endl;
  std::optional<MappedArray<uint8_t>> memory;
  uint8_t written = 0;
  for (std::string call; std::cin >> call;) {
    Duration took{};
    if (call == "map") {
      const Instant start = clock_now();
      memory.emplace(bytes, Place::under_test);
      took = clock_now() - start;
    } else {
      memory->back() = ++written;
      took = time_one_child([&] { return memory->back() == written && memory->front() == 0; }).fork;
    }
    std::cout << took.count() << std::endl;
  }
}

}  // namespace farfence::bench
