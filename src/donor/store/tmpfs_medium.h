#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/fd.h"
#include "base/mapping.h"
#include "base/time.h"
#include "donor/store/free_memory.h"
#include "donor/store/layout.h"

namespace farfence::donor {

// Any user can make files beside it, so a donor clears this path of theirs. Another might be a typing error.
inline constexpr const char* kDefaultStore = "/dev/shm/farfence-donor.store";

// A file on tmpfs, mapped, kept from swap, and locked against other donors. It has no holes, and is in huge
// pages where the kernel gives them.
class TmpfsMedium : public Medium {
 public:
  struct Options {
    size_t length = 0;      // That it is to have. It may grow to this, or to the machine's memory.
    layout::Claim claim{};  // A store that is another donor's is refused.
    std::vector<MemoryBound> bounds{};
    bool has_hidden_cgroups = false;  // Above those, with limits of their own.
    bool unbacked = false;            // For tests: memory is taken only as pages are touched.
    int left_file =
        -1;  // That a killed process was using. If it is a store, it counts, whatever the path has.
  };

  // Whether it would open: its place, format and claim, room for its tables, and the memory lock. Changes
  // nothing.
  static Result<> check(const std::filesystem::path& path, const Options& options);
  // Creates the file, or migrates one of an earlier format.
  static Result<std::unique_ptr<TmpfsMedium>> open(const std::filesystem::path& path, const Options& options);

  // Takes its second name away, so that removing the store frees its memory.
  ~TmpfsMedium() override;

  [[nodiscard]] std::span<std::byte> bytes() const override { return {start_, length_}; }
  [[nodiscard]] size_t most_bytes() const override { return most_bytes_; }
  size_t next_step() override;
  bool grow_to(size_t length) override;
  void shrink_to(size_t length) override;
  bool offer_core() override;

  // For the thread that changes the length. Maps the next part of what an earlier process left in the file,
  // which locks it in memory, and puts it in huge pages. Starts again if somebody has made holes.
  // False if there was nothing to do.
  bool map_next();
  [[nodiscard]] size_t bytes_in_small_pages() const override {
    return std::min<size_t>(small_bytes_, length_);
  }

  // Lets this process outlive a truncation of the file, or a page that the hardware has poisoned. Either then
  // only loses pages. Takes over SIGBUS, so it is for one medium at a time.
  void survive_bus_errors();
  [[nodiscard]] uint64_t holes_found() const override { return holes_found_; }
  void look_for_holes() override;
  void note_holes() { ++holes_found_; }  // Safe in a signal handler.

  // Another descriptor, which keeps no later donor out.
  [[nodiscard]] Fd open_unlocked() const;
  // Gives the file back whichever of its two names it has lost. It fails if the next start would not find it.
  // Here and below, the path must name nothing, or an unused copy of the store that has this `identity`.
  Result<> keep_names(uint64_t identity) const;

  // For a file that cannot have its name back. A nameless one for its path, which has all its memory.
  [[nodiscard]] Result<Fd> make_successor(uint64_t identity) const;
  // Copies the contents, and lets go of its own file only once that one is whole and has the name.
  // Nobody may be using them.
  Result<> change_to(Fd successor, uint64_t identity);
  // For a process that is about to end, and the file with it. Moves what is in use to its path a piece at a
  // time, so that it takes no more memory. Waits if another program takes the room. After a kill, `open`
  // moves the rest of its `left_file`.
  Result<> leave_at_path(uint64_t identity);

 private:
  TmpfsMedium(std::filesystem::path path, Fd file, const Options& options);

  Result<> map();
  [[nodiscard]] bool set_length(size_t length) const;
  [[nodiscard]] size_t bytes_held() const;
  [[nodiscard]] bool has_holes() const { return bytes_held() < length_; }
  [[nodiscard]] bool meets_hidden_limit(size_t bytes) const;
  [[nodiscard]] bool take(size_t first, size_t end);
  [[nodiscard]] bool take_small_pages(size_t first, size_t end);
  [[nodiscard]] bool collapse(size_t first, size_t end) const;
  void collapse_each(size_t first, size_t end);
  // Returns how much it took, from `first` on. Zero if there was no memory.
  [[nodiscard]] size_t take_step(const Fd& file, size_t first, size_t end) const;
  Result<> check_path_is_free(uint64_t identity) const;

  const std::filesystem::path path_;
  Fd file_;
  const Options options_;
  std::atomic<size_t> length_;
  const size_t most_bytes_;
  Mapping addresses_;
  std::byte* const start_;  // In those, aligned to a huge page.
  size_t mapped_ = 0;
  mutable std::atomic<bool> has_met_hidden_limit_ = false;
  std::atomic<size_t> missing_bytes_ = 0;  // At the last look for holes.
  std::atomic<uint64_t> holes_found_ = 0;
  std::atomic<size_t> small_bytes_ = 0;
};

}  // namespace farfence::donor
