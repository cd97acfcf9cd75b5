#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/fd.h"
#include "base/mapping.h"
#include "donor/store/medium.h"
#include "donor/store/memory_budget.h"

namespace farfence::donor {

// A sparse file on tmpfs, mapped, kept from swap, and locked against other donors.
class TmpfsMedium : public Medium {
 public:
  // Whether a store may be opened there: on tmpfs, and in place of no other file. Changes nothing.
  static Result<> check(const std::filesystem::path& path);
  // Also whether a store of that size would open: its format, room for its tables, and the memory lock.
  static Result<> check_fit(const std::filesystem::path& path, size_t size);
  // Creates the file, or grows it to `size`. A longer file is mapped whole. What is set aside stays within
  // the budget. With none, for tests, memory is taken only as pages are written.
  static Result<std::unique_ptr<TmpfsMedium>> open(const std::filesystem::path& path, size_t size,
                                                   std::optional<MemoryBudget> budget = MemoryBudget({}));

  // Waits until the file has room for any overflow.
  ~TmpfsMedium() override;

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  bool set_aside(std::span<std::byte> range) override;
  [[nodiscard]] bool has_memory(std::span<std::byte> range) const override;
  bool back(std::span<std::byte> range) override;
  void release(std::span<std::byte> range) override;
  bool offer_core() override;
  uint64_t limit() override;
  std::vector<MemoryPool> pools() override;

  // Lets this process outlive a truncation of the file, which then only loses pages. Takes over SIGBUS, so it
  // is for one medium at a time.
  void survive_truncation() const;

  // The file has been deleted, or replaced, so its contents would end with this process.
  [[nodiscard]] bool nameless() const;
  // A file to be its successor at `path`, which must name nothing, or an unused copy of the same store.
  [[nodiscard]] Result<Fd> make_successor(const std::filesystem::path& path) const;
  // Moves all contents there, a piece at a time, so that it takes no more memory. Nobody may be using them.
  // The medium is then that file, at a new address, even if it has been deleted in its turn.
  // A piece whose room another program takes meanwhile overflows: it is served from this process's memory.
  Result<> move_to(Fd successor);
  // True if there is overflow, and the file now has room for all of it.
  bool make_room_for_overflow();
  // Writes what fits of the overflow to the file. Nobody may be using the contents, whose address changes.
  Result<> take_in_overflow();

  // Maps what an earlier process left in the file, which locks it in memory and spares reads a fault.
  void map_existing(const std::stop_token& stop);

 private:
  TmpfsMedium(Fd file, Mapping mapping, std::optional<MemoryBudget> budget)
      : file_(std::move(file)), mapping_(std::move(mapping)), budget_(std::move(budget)) {}

  [[nodiscard]] off_t offset_of(std::span<std::byte> range) const { return range.data() - bytes().data(); }

  [[nodiscard]] uint64_t bytes_missing(std::span<std::byte> range) const;
  [[nodiscard]] uint64_t budget_left();
  [[nodiscard]] uint64_t step_with(uint64_t left);
  void write_overflow();

  struct Piece {
    off_t start = 0;
    off_t size = 0;
  };

  Fd file_;
  Fd overflow_;  // Has each such piece where the file should.
  std::vector<Piece> overflowed_;
  Mapping mapping_;
  std::mutex budget_mutex_;
  std::optional<MemoryBudget> budget_;
};

}  // namespace farfence::donor
