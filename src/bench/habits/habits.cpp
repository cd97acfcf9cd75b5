#include "bench/habits/habits.h"

#include <bit>
#include <cstring>
#include <iostream>
#include <map>
#include <memory>

#include "base/dice.h"
#include "bench/workloads/memory.h"
#include "bench/workloads/options.h"

namespace farfence::bench {
namespace {

constexpr size_t kDataBytes = 16 * kMiB;
constexpr size_t kTableBytes = 256 * kMiB;

using Bytes = std::span<volatile uint8_t>;

// From malloc, which may be a preloaded allocator's.
struct Block {
  std::unique_ptr<void, decltype(&std::free)> memory{nullptr, std::free};
  size_t size = 0;

  Block() = default;
  Block(void* allocated, size_t bytes) : memory(allocated, std::free), size(bytes) {
    if (allocated == nullptr) give_up("cannot allocate {} bytes", bytes);
  }
  static Block plain(size_t bytes) { return {std::malloc(bytes), bytes}; }
  static Block zeroed(size_t bytes) { return {std::calloc(1, bytes), bytes}; }

  [[nodiscard]] Bytes bytes() const { return {static_cast<uint8_t*>(memory.get()), size}; }
};

class Habits {
 public:
  Habits() { std::memset(data_.memory.get(), 1, kDataBytes); }

  uint64_t practise(const std::string& habit, uint64_t steps, uint64_t seed) {
    static const std::map<std::string, void (Habits::*)()> all = {{"small-maps", &Habits::map_small},
                                                                  {"large-maps", &Habits::map_large},
                                                                  {"discard", &Habits::discard},
                                                                  {"lazy-free", &Habits::free_lazily},
                                                                  {"seal", &Habits::seal},
                                                                  {"buffers", &Habits::use_buffer},
                                                                  {"waves", &Habits::make_wave},
                                                                  {"sparse", &Habits::write_sparsely},
                                                                  {"unwritten", &Habits::read_unwritten},
                                                                  {"grow", &Habits::grow_columns}};
    const auto step = all.at(habit);
    dice_ = Dice(seed);
    sum_ = 0;
    for (uint64_t i = 0; i < steps; ++i) (this->*step)();
    return sum_;
  }

 private:
  // Each doubling is half as likely.
  size_t draw_size(size_t least, int doublings) {
    return least << std::min(std::countr_one(dice_.next()), doublings);
  }

  void write(Bytes bytes) {
    auto value = static_cast<uint8_t>(dice_.next());
    for (size_t at = 0; at < bytes.size(); at += kPageBytes) bytes[at] = value++;
  }

  void read(Bytes bytes) {
    for (size_t at = 0; at < bytes.size(); at += kPageBytes) sum_ += bytes[at];
  }

  void use(Bytes bytes) {
    write(bytes);
    read(bytes);
  }

  void read_data() { sum_ += data_.bytes()[dice_.below(kDataBytes)]; }

  void use_mapping(size_t size) { use(MappedArray<uint8_t>(size, Place::under_test)); }
  void map_small() { use_mapping(draw_size(16 << 10, 4)); }
  void map_large() { use_mapping(draw_size(4 * kMiB, 3)); }

  void purge_and_reuse(int advice) {
    const size_t size = draw_size(64 << 10, 5);
    const std::span<uint8_t> range = pool_.subspan(dice_.below(pool_.size() / size) * size, size);
    must(madvise(range.data(), size, advice), "give memory back");
    use(range);
  }
  void discard() { purge_and_reuse(MADV_DONTNEED); }
  void free_lazily() { purge_and_reuse(MADV_FREE); }

  void seal() {
    const std::span<uint8_t> table = pool_.first(kMiB);
    must(mprotect(table.data(), table.size(), PROT_READ | PROT_WRITE), "unseal a table");
    write(table);
    must(mprotect(table.data(), table.size(), PROT_READ), "seal a table");
    read(table);
  }

  void use_buffer() { use(Block::plain(draw_size(64 << 10, 10)).bytes()); }

  void make_wave() {
    std::vector<Block> objects(100'000);
    for (Block& object : objects) write((object = Block::plain(draw_size(64, 6))).bytes());
    for (const Block& object : objects) read(object.bytes());
  }

  void write_sparsely() {
    const Block table = Block::zeroed(kTableBytes);
    std::array<uint32_t, 2000> places{};
    for (uint32_t& place : places) {
      place = dice_.below(kTableBytes);
      table.bytes()[place] = place;
      for (int i = 0; i < 20; ++i) read_data();
    }
    for (const uint32_t place : places) sum_ += table.bytes()[place];
  }

  void read_unwritten() {
    if (empty_table_.size == 0) empty_table_ = Block::zeroed(kTableBytes);
    for (int i = 0; i < 1000; ++i) {
      sum_ += empty_table_.bytes()[dice_.below(kTableBytes)];
      read_data();
    }
  }

  void grow_columns() {
    constexpr size_t kRowsBytes = 64 << 10;
    constexpr size_t kColumnBytes = 4 * kMiB;
    std::array<Block, 12> columns;
    for (size_t used = 0; used < kColumnBytes; used += kRowsBytes) {
      for (Block& column : columns) {
        if (column.size < used + kRowsBytes) {
          const size_t size = used + (used / 8) + kRowsBytes;
          column = {std::realloc(column.memory.release(), size), size};
        }
        std::memset(static_cast<char*>(column.memory.get()) + used, static_cast<uint8_t>(dice_.next()),
                    kRowsBytes);
      }
    }
    for (const Block& column : columns) read(column.bytes().first(kColumnBytes));
  }

  Block data_ = Block::plain(kDataBytes);
  MappedArray<uint8_t> pool_{kDataBytes, Place::under_test};
  Block empty_table_;
  Dice dice_{0};
  uint64_t sum_ = 0;
};

}  // namespace

void answer_with_habits() {
  Habits habits;
  std::string habit;
  for (uint64_t steps = 0, seed = 0; std::cin >> habit >> steps >> seed;) {
    const Instant start = clock_now();
    const uint64_t sum = habits.practise(habit, steps, seed);
    std::cout << sum << ' ' << (clock_now() - start).count() << std::endl;
  }
}

}  // namespace farfence::bench
