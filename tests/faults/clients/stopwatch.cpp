// stopwatch BYTES THREADS PINNED_BYTES
//
// Pins some memory, and has its threads write to other memory at random. It says "ok" once they have begun.
// At the end of its input it prints the seconds that the longest write took. It is meant for `farfence run`.
#include <liburing.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <iostream>
#include <latch>
#include <span>
#include <thread>
#include <vector>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/result.h"
#include "base/time.h"

namespace farfence::faults {
namespace {

std::span<char> filled(size_t bytes) {
  void* address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FARFENCE_CHECK(address != MAP_FAILED);
  return {static_cast<char*>(std::memset(address, 1, bytes)), bytes};
}

void pin(size_t bytes) {
  constexpr size_t kPieces = 8;  // The kernel takes 1 GiB in one buffer at most.
  std::array<iovec, kPieces> buffers{};
  for (iovec& buffer : buffers) buffer = {filled(bytes / kPieces).data(), bytes / kPieces};
  io_uring ring{};
  FARFENCE_CHECK(io_uring_queue_init(1, &ring, 0) == 0);
  FARFENCE_CHECK(io_uring_register_buffers(&ring, buffers.data(), buffers.size()) == 0);
}

Duration longest_write(std::span<char> memory, size_t thread_count) {
  std::vector<Duration> longest(thread_count);
  std::latch all_made(1);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop) {
      all_made.wait();
      for (Dice dice(index + 1); !stop.stop_requested();) {
        const Instant began = clock_now();
        static_cast<volatile char&>(memory[dice.below(memory.size())]) = 2;
        longest[index] = std::max(longest[index], clock_now() - began);
      }
    });
  }
  all_made.count_down();
  std::cout << "ok\n" << std::flush;
  std::cin.get();
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  return std::ranges::max(longest);
}

}  // namespace
}  // namespace farfence::faults

int main(int count, char** words) {
  using namespace farfence;
  FARFENCE_CHECK(count == 4);
  if (const size_t pinned = std::stoull(words[3]); pinned != 0) faults::pin(pinned);
  const auto memory = faults::filled(std::stoull(words[1]));
  std::cout << to_seconds(faults::longest_write(memory, std::stoull(words[2]))) << '\n';
}
