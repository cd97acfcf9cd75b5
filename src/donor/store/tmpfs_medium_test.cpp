#include "donor/store/tmpfs_medium.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "base/proc_files.h"
#include "donor/store/layout.h"

namespace {
off_t longest_walk = 0;
}  // namespace

// Linux looks for a hole page by page, and keeps the file locked meanwhile.
extern "C" off_t lseek(int fd, off_t offset, int whence) noexcept {
  const off_t found = syscall(SYS_lseek, fd, offset, whence);
  if (whence == SEEK_HOLE) longest_walk = std::max(longest_walk, found - offset);
  return found;
}

namespace farfence::donor {
namespace {

uint64_t shared_bytes_mapped() { return 1024 * number_in("/proc/self/smaps_rollup", "Pss_Shmem:"); }

TEST(TmpfsMedium, MapsWhatExistsInShortStepsAndFillsNoHole) {
  const std::filesystem::path path = fmt::format("/dev/shm/farfence-medium-test-{}", getpid());
  constexpr size_t kWritten = 5 * kExtentBytes + kPageBytes;
  const auto open = [&] { return TmpfsMedium::open(path, layout::bytes_for(1), {}).value(); };
  auto medium = open();
  for (const size_t start : {kPageBytes, kWritten + 2 * kPageBytes})
    std::ranges::fill(medium->bytes().subspan(start, kWritten), std::byte{1});
  medium.reset();
  medium = open();
  const uint64_t mapped_before = shared_bytes_mapped();
  medium->map_existing({});

  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  std::filesystem::remove(path);
  EXPECT_LE(longest_walk, kExtentBytes);
  EXPECT_EQ(status.st_blocks * S_BLKSIZE, 2 * kWritten);
  EXPECT_GE(shared_bytes_mapped() - mapped_before, 2 * kWritten);
}

TEST(TmpfsMedium, TheCheckRefusesAStoreOfALaterFormat) {
  const std::filesystem::path path = fmt::format("/dev/shm/farfence-medium-test-{}", getpid());
  const auto medium = TmpfsMedium::open(path, layout::bytes_for(1), {}).value();
  const auto check_with = [&](uint64_t version) {
    layout::Header& header = layout::View(*medium).front().header;
    header = {.magic = layout::kMagic, .format_version = version};
    header.check = layout::check_of(header);
    return TmpfsMedium::check_fit(path, layout::bytes_for(1));
  };
  const Result<> current = check_with(layout::kFormatVersion);
  const Result<> later = check_with(layout::kFormatVersion + 1);
  std::filesystem::remove(path);
  EXPECT_TRUE(current);
  ASSERT_FALSE(later);
  EXPECT_NE(later.error().find("format version"), std::string::npos);
}

}  // namespace
}  // namespace farfence::donor
