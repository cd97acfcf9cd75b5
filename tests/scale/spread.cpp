// spread SPACE TOUCHED: commits SPACE, and writes TOUCHED of it, in 2 MiB pieces that are evenly spread.
// Then obeys lines on standard input: "scan" reads it all in order, and "miss" reads at random. Every page
// that it reads is checked, and every step is answered with a line of JSON.
#include <fmt/format.h>
#include <sys/mman.h>

#include <iostream>
#include <random>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/histogram.h"
#include "base/units.h"

namespace farfence {
namespace {

constexpr size_t kWords = kPageBytes / sizeof(uint64_t);
constexpr size_t kPiecePages = 512;
constexpr int kMisses = 20'000;
constexpr Duration kLongestHit = 8us;

class Spread {
 public:
  Spread(uint64_t* base, size_t space, size_t touched)
      : base_(base), pages_(touched / kPageBytes), stride_(space / touched * kPiecePages) {}

  void fill() {
    sweep([&](size_t page) {
      uint64_t* words = words_of(page);
      for (size_t word = 0; word < kWords; ++word) words[word] = expected(page, word);
    });
  }

  void scan() {
    sweep([&](size_t page) { check(page); });
  }

  void miss() {
    static Histogram misses;
    misses = {};
    for (int count = 0, tries = 0; count < kMisses && tries < 100 * kMisses; ++tries) {
      const size_t page = dice_.below(pages_);
      const Instant start = clock_now();
      static_cast<void>(*static_cast<volatile uint64_t*>(words_of(page)));
      if (const Duration time = clock_now() - start; time > kLongestHit) {
        misses.record(time);
        ++count;
      }
      check(page);
    }
    fmt::print("{{\"p50_us\":{:.1f},\"p99_us\":{:.1f}}}\n", 1e6 * to_seconds(misses.quantile(0.5)),
               1e6 * to_seconds(misses.quantile(0.99)));
  }

 private:
  [[nodiscard]] uint64_t* words_of(size_t page) const {
    return base_ + (page / kPiecePages * stride_ + page % kPiecePages) * kWords;
  }
  [[nodiscard]] uint64_t expected(size_t page, size_t word) const { return seed_ + page * kWords + word; }

  void check(size_t page) const {
    const uint64_t* words = words_of(page);
    uint64_t difference = 0;
    for (size_t word = 0; word < kWords; ++word) difference |= words[word] ^ expected(page, word);
    if (difference != 0) throw std::runtime_error(fmt::format("page {} is wrong", page));
  }

  void sweep(const auto& visit) const {
    const Instant start = clock_now();
    for (size_t page = 0; page < pages_; ++page) visit(page);
    const double gib = static_cast<double>(pages_ * kPageBytes) / (1 << 30);
    fmt::print("{{\"gib_per_second\":{:.3f}}}\n", gib / to_seconds(clock_now() - start));
  }

  uint64_t* base_;
  size_t pages_;
  size_t stride_;  // From one piece to the next, in pages.
  uint64_t seed_ = scramble(std::random_device()());
  Dice dice_{seed_};
};

void run(uint64_t space, uint64_t touched) {
  if (touched == 0 || touched > space || touched % (kPiecePages * kPageBytes) != 0) {
    throw std::runtime_error("TOUCHED must be a multiple of 2 MiB, and no more than SPACE");
  }
  void* base =
      mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (base == MAP_FAILED) throw std::system_error(errno, std::system_category(), "mmap");
  Spread spread(static_cast<uint64_t*>(base), space, touched);
  spread.fill();
  for (std::string command; std::fflush(stdout) == 0 && std::getline(std::cin, command);) {
    command == "scan" ? spread.scan() : spread.miss();
  }
}

}  // namespace
}  // namespace farfence

int main(int argc, char** argv) try {
  const auto space = farfence::parse_size(argc == 3 ? argv[1] : "");
  const auto touched = farfence::parse_size(argc == 3 ? argv[2] : "");
  if (!space || !touched) throw std::runtime_error("give two sizes, SPACE and TOUCHED");
  farfence::run(*space, *touched);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "spread: {}\n", error.what());
  return 1;
}
