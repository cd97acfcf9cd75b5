// bed_program BOARD SEAT KIND PAGES: fills its memory, and then visits its pages at the pace that the board
// gives it. It knows nothing of farfence. Each visit checks every word of the page.
//
// A `service` visits pages at random, and at random times. A `scan` visits them in order, and a `writer`
// then changes them too. A program that falls behind its pace does not make up for that.
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstdlib>
#include <string_view>
#include <thread>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/time.h"

namespace farfence::scale {
namespace {

// As SEAT in fleet.py. Times are in nanoseconds.
struct Seat {
  using Word = std::atomic<int64_t>;

  Word gap;  // From one visit to the next. Zero is a rest.
  Word filled;
  Word visits;
  Word wrong;
  Word waited;
  Word longest;
  Word waits_since;              // Zero between visits.
  std::array<Word, 320> misses;  // By their time, with eight counts for each doubling.
};

template <typename T>
T* map(size_t count, int flags, int file) {
  void* const start = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, flags, file, 0);
  if (start == MAP_FAILED) std::abort();
  return static_cast<T*>(start);
}

class Program {
 public:
  Program(Seat& seat, uint64_t seed, std::string_view kind, uint32_t pages)
      : seat_(seat),
        seed_(seed),
        kind_(kind),
        page_count_(pages),
        pages_(map<Words>(pages, MAP_PRIVATE | MAP_ANONYMOUS, -1)) {}

  [[noreturn]] void run() {
    const bool is_service = kind_ == "service";
    for (Instant due = clock_now();;) {
      const Duration gap(seat_.gap);
      if (gap == Duration::zero()) {
        due = clock_now() + kRest * (1 + dice_.below(100)) / 50;
      } else if (is_service && seat_.filled != 0) {
        timed([&] { check(dice_.below(page_count_), 0); });
        due += std::chrono::round<Duration>(gap * -std::log(1 - dice_.fraction()));
      } else {
        for (int left = kBurst; left > 0; --left) timed([&] { step(); });
        due += kBurst * gap;
      }
      due = std::max(due, clock_now() - kRest);
      std::this_thread::sleep_for(due - clock_now());
    }
  }

 private:
  using Words = std::array<uint64_t, kPageBytes / sizeof(uint64_t)>;

  static constexpr Duration kRest = 100ms;
  static constexpr Duration kQuickestMiss = 50us;
  static constexpr int kBurst = 16;

  void step() {
    const uint64_t pass = steps_ / page_count_;
    const uint64_t page = steps_++ % page_count_;
    if (pass != 0) check(page, kind_ == "writer" ? pass - 1 : 0);
    if (pass == 0 || kind_ == "writer") {
      uint64_t word = first_word(page, pass);
      for (uint64_t& stored : pages_[page]) stored = word += kStride;
    }
    if (steps_ == page_count_) seat_.filled = 1;
  }

  void check(uint64_t page, uint64_t version) {
    uint64_t word = first_word(page, version);
    uint64_t difference = 0;
    for (const uint64_t stored : pages_[page]) difference |= stored ^ (word += kStride);
    if (difference != 0) ++seat_.wrong;
  }

  static constexpr uint64_t kStride = 0x9e3779b97f4a7c15;
  [[nodiscard]] uint64_t first_word(uint64_t page, uint64_t version) const {
    return Dice(seed_, version << 32 | page).next();
  }

  void timed(auto visit) {
    const Instant began = clock_now();
    seat_.waits_since = began.time_since_epoch().count();
    visit();
    const Duration took = clock_now() - began;
    seat_.waits_since = 0;
    ++seat_.visits;
    if (took < kQuickestMiss) return;
    seat_.waited += took.count();
    seat_.longest = std::max(seat_.longest.load(), took.count());
    ++seat_.misses.at(static_cast<size_t>(8 * std::log2(took.count())));
  }

  Seat& seat_;
  uint64_t seed_;
  std::string_view kind_;
  uint32_t page_count_;
  Words* pages_;
  Dice dice_{seed_, UINT64_MAX};
  uint64_t steps_ = 0;
};

}  // namespace
}  // namespace farfence::scale

int main(int count, char** words) {
  using namespace farfence::scale;
  if (count != 5) return 2;
  const size_t index = std::strtoul(words[2], nullptr, 10);
  Seat* const board = map<Seat>(index + 1, MAP_SHARED, open(words[1], O_RDWR | O_CLOEXEC));
  const auto seed = static_cast<uint64_t>(farfence::clock_now().time_since_epoch().count());
  Program(board[index], seed, words[3], std::strtoul(words[4], nullptr, 10)).run();
}
