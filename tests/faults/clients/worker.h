#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/dice.h"
#include "base/geometry.h"
#include "history.h"

namespace farfence::faults {

enum class Role : char {
  reader = 'r',
  borrower = 'b',   // Nearly all of its accesses make their page dirty and leave it as it was.
  writer = 'w',     // Half of its accesses write.
  scanner = 's',    // Writes every page in order.
  litterer = 'l',   // Writes every page, a block at a time, and each block in no order.
  allocator = 'a',  // A writer that also allocates, discards and frees.
  forker = 'f',     // A writer that also forks. The child reads and writes while its parent goes on.
  purger = 'p',     // In a patch of its own, also discards and protects a few pages at a time.
  splitter = 'x',   // A purger that also forks. So does its child purge.
  mover = 'v',      // A purger that also moves its patch with mremap.
  hinter = 'h',     // A writer that prefetches its next few pages.
  trimmer = 'j',    // A splitter whose discards come from what looks like an allocator's library.
  heaper = 'k',     // Keeps its pages in blocks from malloc, trims the heap, and forks. So does its child.
  starter = 'e',    // A writer that also starts programs, which are small recorders.
  holder = 'o',     // A writer that leaves pages in a pipe. No thread of its process may fork.
  sealer = 'm',     // A purger that also maps briefly, frees lazily, and seals long runs of pages.
  pinner = 'i',     // A writer that also writes by reads, which have long pinned their pages.
  discarder = 'd',  // In a patch of its own, discards pages that are both resident and on donors.
  sweeper = 'u',    // Reads every page in order, quickly, and records only a few.
  locker = 'n',     // Keeps a few of a sweeper's latest pages locked.
};

// The memory that all workers use, in equal pieces.
struct Region {
  size_t piece_pages = 0;
  std::vector<std::byte*> pieces;
  static inline std::atomic<uint32_t> swept = 0;  // Pages that sweepers have read.

  [[nodiscard]] uint32_t pages() const { return static_cast<uint32_t>(piece_pages * pieces.size()); }
};

// Makes SIGBUS end a worker's access, and not the program.
void catch_bus_errors();

// One thread's work. It owns one cell of every page, so threads fault on the same pages without sharing data,
// and each history can be judged alone. It records what it sees, and judges nothing.
class Worker {
 public:
  Worker(const Region& region, Role role, size_t index, size_t workers, uint64_t seed, History history);

  void fill();
  void work(const std::stop_token& stop);
  void sweep();
  void seal();
  void finish() const { history_.add({.kind = Kind::finished}); }

 private:
  // An allocator's own allocations. Their pages are numbered after the region's.
  static constexpr uint32_t kBlocks = 4;
  static constexpr uint32_t kBlockPages = 24;
  static constexpr size_t kBlockStride = 128 * kPageBytes;
  static constexpr size_t kBlockBytes = kBlockPages * kBlockStride;
  // A purger has no blocks, so its patch takes their numbers.
  static constexpr uint32_t kPatchPages = 1024;
  // So do a heaper's.
  static constexpr uint32_t kHeapBlocks = 256;
  static constexpr uint32_t kMostHeapBlockPages = 8;

  [[nodiscard]] std::byte* address_of(uint32_t page) const;
  [[nodiscard]] std::span<uint64_t> cell(uint32_t page) const;
  [[nodiscard]] uint64_t word(uint32_t page, uint32_t stamp, size_t index) const;
  [[nodiscard]] uint32_t stamp_in(uint32_t page) const;
  void access(uint32_t page, bool write);
  void step();

  [[nodiscard]] uint32_t first_page_of_block(uint32_t block) const;
  void access_block(uint32_t block, bool write);
  void note_zeroed(uint32_t block) const;
  void change_a_block();

  void protect(PageRange pages, int protection) const;
  void empty(PageRange pages) const;
  void purge();
  void keep_a_habit();
  void move_patch();
  void discard_stored_pages();
  void sweep_on();
  void lock_behind_sweeper();
  void access_prefetched();

  void access_heap_block(uint32_t block, bool write);
  void change_heap();

  void work_while_held();
  void read_through_pipe();
  void write_by_pinned_read();

  void write_command();
  void start_program();
  void fork_child();
  void reap_child(int options);

  const Region& region_;
  Role role_;
  size_t cell_words_;
  size_t cell_offset_;
  uint64_t salt_;
  Dice dice_;
  History history_;
  uint32_t last_stamp_ = 0;
  uint32_t steps_ = 0;
  std::array<std::byte*, kBlocks> blocks_{};
  std::byte* patch_ = nullptr;
  std::array<std::span<std::byte>, kHeapBlocks> heap_{};
  uint32_t heap_blocks_ = 0;
  std::array<void*, 2> ballast_{};
  std::array<std::byte*, 32> locked_{};
  std::vector<char*> command_;  // A starter's next arguments, which have a page to themselves.
  std::array<uint32_t, 8> prefetched_{};
  uint32_t forks_ = 0;
  std::optional<pid_t> child_;
};

}  // namespace farfence::faults
