#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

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

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  bool set_aside(std::span<std::byte> range) override;
  [[nodiscard]] bool has_memory(std::span<std::byte> range) const override;
  bool back(std::span<std::byte> range) override;
  void release(std::span<std::byte> range) override;
  bool offer_core() override;
  uint64_t limit() override;
  // What it could take now, beside all that any program has.
  [[nodiscard]] uint64_t free_bytes();

  // Lets this process outlive a truncation of the file, which then only loses pages. Takes over SIGBUS, so it
  // is for one medium at a time.
  void survive_truncation() const;

  // The file has been deleted, or replaced, so its contents would end with this process.
  [[nodiscard]] bool nameless() const;
  // A file to be its successor at `path`, which must name nothing, or an unused copy of the same store.
  [[nodiscard]] Result<Fd> make_successor(const std::filesystem::path& path) const;
  // Moves all contents there, a piece at a time, so that it takes no more memory. Nobody may be using them.
  // The medium is then that file, at a new address, even if it has been deleted in its turn.
  Result<> move_to(Fd successor);

  // Maps what an earlier process left in the file, which locks it in memory and spares reads a fault.
  void map_existing(const std::stop_token& stop);

 private:
  TmpfsMedium(Fd file, Mapping mapping, std::optional<MemoryBudget> budget)
      : file_(std::move(file)), mapping_(std::move(mapping)), budget_(std::move(budget)) {}

  [[nodiscard]] off_t offset_of(std::span<std::byte> range) const { return range.data() - bytes().data(); }

  Fd file_;
  Mapping mapping_;
  std::mutex budget_mutex_;
  std::optional<MemoryBudget> budget_;
};

}  // namespace farfence::donor
