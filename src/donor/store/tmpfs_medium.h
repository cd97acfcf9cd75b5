#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "base/fd.h"
#include "base/mapping.h"
#include "donor/store/medium.h"

namespace farfence::donor {

// A sparse file on tmpfs, mapped, kept from swap, and locked against other donors.
//
// tmpfs cannot set room aside without filling it, so the donors that share one keep a ledger of what each
// has promised and not yet used. Should another program fill it all the same, `back` fails.
class TmpfsMedium : public Medium {
 public:
  // Creates the file, or grows it to `size`. A longer file is mapped whole.
  static Result<std::unique_ptr<TmpfsMedium>> open(const std::filesystem::path& path, size_t size);

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  bool back(std::span<std::byte> range) override;
  void release(std::span<std::byte> range) override;
  uint64_t claim(uint64_t wanted) override;

  // Lets this process outlive a truncation of the file, which then only loses pages. Takes over SIGBUS, so it
  // is for one medium, kept until the process ends.
  void survive_truncation() const;

  // Maps what an earlier process left in the file, which locks it in memory and spares reads a fault.
  void map_existing(const std::stop_token& stop);

 private:
  TmpfsMedium(Fd file, Mapping mapping, Fd ledger, off_t account)
      : file_(std::move(file)), mapping_(std::move(mapping)), ledger_(std::move(ledger)), account_(account) {}

  void post_debt(uint64_t bytes);

  Fd file_;
  Mapping mapping_;
  Fd ledger_;
  off_t account_;
};

}  // namespace farfence::donor
