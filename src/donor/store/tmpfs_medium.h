#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <stop_token>

#include "base/fd.h"
#include "base/mapping.h"
#include "donor/store/medium.h"
#include "donor/store/memory_budget.h"

namespace farfence::donor {

// A sparse file on tmpfs, mapped, kept from swap, and locked against other donors.
//
// tmpfs cannot set room aside without filling it, so the donors that share one keep a ledger of what each
// has promised and not yet used. Should another program fill it all the same, `back` fails.
class TmpfsMedium : public Medium {
 public:
  // Whether a store may be opened there: on tmpfs, and in place of no other file. Changes nothing.
  static Result<> check(const std::filesystem::path& path);
  // Also whether a store of that size would open: its format, room for its tables, and the memory lock.
  static Result<> check_fit(const std::filesystem::path& path, size_t size);
  // Creates the file, or grows it to `size`. A longer file is mapped whole. Claims stay within `bounds`.
  static Result<std::unique_ptr<TmpfsMedium>> open(const std::filesystem::path& path, size_t size,
                                                   const std::vector<MemoryBound>& bounds = {});

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  bool back(std::span<std::byte> range) override;
  void release(std::span<std::byte> range) override;
  bool offer_core() override;
  uint64_t claim(uint64_t wanted) override;
  uint64_t limit() override;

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
  TmpfsMedium(Fd file, Mapping mapping, Ledger ledger, MemoryBudget memory)
      : file_(std::move(file)),
        mapping_(std::move(mapping)),
        ledger_(std::move(ledger)),
        memory_(std::move(memory)) {}

  [[nodiscard]] uint64_t used_bytes() const;
  [[nodiscard]] uint64_t claim_tmpfs(uint64_t wanted) const;

  Fd file_;
  Mapping mapping_;
  Ledger ledger_;
  MemoryBudget memory_;
  // Set while a memory limit is below what was granted. A write past it is refused, as it would be fatal.
  std::atomic<uint64_t> most_used_bytes_ = UINT64_MAX;
};

}  // namespace farfence::donor
