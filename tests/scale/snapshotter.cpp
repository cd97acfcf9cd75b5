// snapshotter SIZE PERIOD: rewrites random pages of SIZE until standard input ends, like a busy store. Every
// PERIOD, unless that is zero, it forks a child that checks a part of the snapshot for half of that time.
// It prints a line when its memory is full, and its figures as JSON at the end.
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <random>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/units.h"

namespace farfence {
namespace {

struct alignas(kPageBytes) Record {
  uint64_t stamp;
};

class Table {
 public:
  explicit Table(size_t pages) : records_(pages), stamps_(pages) {
    for (size_t page = 0; page < pages; ++page) records_[page].stamp = stamps_[page] = dice_.next();
  }

  void rewrite_one() {
    const size_t page = check_one();
    records_[page].stamp = stamps_[page] = dice_.next();
  }

  size_t check_one() {
    const size_t page = dice_.below(records_.size());
    if (records_[page].stamp != stamps_[page])
      throw std::runtime_error(fmt::format("page {} is wrong", page));
    return page;
  }

 private:
  Dice dice_{std::random_device()()};
  std::vector<Record> records_;
  std::vector<uint64_t> stamps_;
};

void reap() {
  if (int status = 0; wait(&status) > 0 && status != 0) throw std::runtime_error("a snapshot was wrong");
}

void snapshot(Table& table, Duration life) {
  reap();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::system_category(), "fork");
  if (child > 0) return;
  for (const Instant end = clock_now() + life; clock_now() < end; usleep(1000)) table.check_one();
  _exit(0);
}

void run(uint64_t bytes, Duration period) {
  Table table(bytes / kPageBytes);
  fmt::print("full\n");
  std::fflush(stdout);
  const Instant start = clock_now();
  uint64_t writes = 0;
  Instant next_fork = period == Duration() ? kNever : start + period * (std::random_device()() % 100) / 100;
  for (pollfd input{.fd = STDIN_FILENO, .events = POLLIN}; writes % 64 != 0 || poll(&input, 1, 0) == 0;
       ++writes) {
    table.rewrite_one();
    if (clock_now() < next_fork) continue;
    next_fork += period;
    snapshot(table, period / 2);
  }
  fmt::print("{{\"writes_per_second\":{:.0f}}}\n",
             static_cast<double>(writes) / to_seconds(clock_now() - start));
  reap();
}

}  // namespace
}  // namespace farfence

int main(int argc, char** argv) try {
  const auto size = farfence::parse_size(argc == 3 ? argv[1] : "");
  const auto period = farfence::parse_duration(argc == 3 ? argv[2] : "");
  if (!size || !period) throw std::runtime_error("give a SIZE and a PERIOD");
  farfence::run(*size, *period);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "snapshotter: {}\n", error.what());
  return 1;
}
