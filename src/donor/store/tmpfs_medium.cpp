#include "donor/store/tmpfs_medium.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <vector>

#include "base/geometry.h"

namespace farfence::donor {

namespace {

// The ledger is a set of read locks on the file system's root directory, so it needs no file and no
// permission to write, and an entry ends with its process. An entry starts at its store's inode number
// times kAccountSpan, and has one byte for each page that is promised and not yet used.
constexpr off_t kAccountSpan = off_t{1} << 34;
constexpr off_t kAccounts = off_t{1} << 28;

using RangeLock = struct flock;

struct stat stat_of(int fd) {
  struct stat status{};
  FARFENCE_CHECK(fstat(fd, &status) == 0);
  return status;
}

Result<Fd> open_file_system_root(const std::filesystem::path& path, dev_t device) {
  std::error_code error;
  std::filesystem::path root = std::filesystem::canonical(path, error);
  for (struct stat above{};
       root.has_relative_path() && stat(root.parent_path().c_str(), &above) == 0 && above.st_dev == device;) {
    root = root.parent_path();
  }
  Fd fd(open(root.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd) return fail_errno("cannot open {}, where donors note the room they have promised", root.string());
  return fd;
}

// The kernel names one lock of another holder at a time, in no order.
uint64_t others_debt_pages(int ledger) {
  uint64_t pages = 0;
  std::vector<std::pair<off_t, off_t>> unsearched{{0, kAccounts * kAccountSpan}};
  while (!unsearched.empty()) {
    const auto [start, end] = unsearched.back();
    unsearched.pop_back();
    RangeLock found{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = end - start};
    if (start >= end || fcntl(ledger, F_OFD_GETLK, &found) != 0) continue;
    if (found.l_type == F_UNLCK || found.l_len == 0) continue;
    pages += found.l_len;
    unsearched.emplace_back(start, found.l_start);
    unsearched.emplace_back(found.l_start + found.l_len, end);
  }
  return pages;
}

// For the signal handler.
int guarded_file = -1;
std::span<std::byte> guarded_bytes;

// Returning runs the faulting instruction again.
void regrow_file(int signal, siginfo_t* info, void* /*context*/) {
  const auto offset =
      reinterpret_cast<uintptr_t>(info->si_addr) - reinterpret_cast<uintptr_t>(guarded_bytes.data());
  if (info->si_code != BUS_ADRERR || offset >= guarded_bytes.size() ||
      ftruncate(guarded_file, static_cast<off_t>(guarded_bytes.size())) != 0) {
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  }
}

Result<> keep_from_swap(std::span<std::byte> bytes) {
  if (mlock2(bytes.data(), bytes.size(), MLOCK_ONFAULT) == 0) return {};
  if (struct sysinfo machine{}; sysinfo(&machine) == 0 && machine.totalswap == 0) return {};
  return fail(
      "this machine has swap and the store cannot be locked in memory; raise the donor's limit "
      "(LimitMEMLOCK=infinity, or ulimit -l unlimited), or turn swap off");
}

Result<> require_tmpfs(const std::filesystem::path& directory) {
  struct statfs file_system{};
  if (statfs(directory.c_str(), &file_system) != 0) return fail_errno("cannot reach {}", directory.string());
  if (file_system.f_type != TMPFS_MAGIC) {
    return fail("{} is not on tmpfs; choose a place such as /dev/shm", directory.string());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<TmpfsMedium>> TmpfsMedium::open(const std::filesystem::path& path, size_t size) {
  FARFENCE_TRY(require_tmpfs(path.has_parent_path() ? path.parent_path() : "."));
  Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file) return fail_errno("cannot open it");
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");

  const struct stat status = stat_of(file.get());
  size = std::max<size_t>(size, status.st_size / kPageBytes * kPageBytes);
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) return fail_errno("cannot grow it");
  // A mapping can outlast its killed process by a moment, so it must not share the descriptor that is locked.
  const Fd unlocked(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  auto mapping = Mapping::shared(unlocked.get(), size);
  FARFENCE_TRY(mapping);
  madvise(mapping->bytes().data(), size, MADV_DONTDUMP);
  FARFENCE_TRY(keep_from_swap(mapping->bytes()));
  auto ledger = open_file_system_root(path, status.st_dev);
  FARFENCE_TRY(ledger);
  const auto account = static_cast<off_t>(status.st_ino % kAccounts) * kAccountSpan;
  return std::unique_ptr<TmpfsMedium>(
      new TmpfsMedium(std::move(file), std::move(*mapping), std::move(*ledger), account));
}

bool TmpfsMedium::back(std::span<std::byte> range) {
  // The first try also fails if the range was cut off the file.
  return back_memory(range) ||
         (ftruncate(file_.get(), static_cast<off_t>(bytes().size())) == 0 && back_memory(range));
}

void TmpfsMedium::survive_truncation() const {
  guarded_file = file_.get();
  guarded_bytes = bytes();
  struct sigaction action{};
  action.sa_sigaction = regrow_file;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

void TmpfsMedium::release(std::span<std::byte> range) {
  FARFENCE_CHECK(fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                           range.data() - bytes().data(), static_cast<off_t>(range.size())) == 0);
}

void TmpfsMedium::post_debt(uint64_t bytes) {
  const auto pages = static_cast<off_t>(bytes / kPageBytes);
  RangeLock owed{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = account_, .l_len = pages};
  RangeLock rest{
      .l_type = F_UNLCK, .l_whence = SEEK_SET, .l_start = account_ + pages, .l_len = kAccountSpan - pages};
  if (pages > 0) fcntl(ledger_.get(), F_OFD_SETLK, &owed);
  fcntl(ledger_.get(), F_OFD_SETLK, &rest);
}

// Posting before looking means that of two donors who claim the same room, at least one sees the other.
uint64_t TmpfsMedium::claim(uint64_t wanted) {
  const uint64_t used = stat_of(file_.get()).st_blocks * S_BLKSIZE;
  post_debt(wanted - std::min(wanted, used));
  const uint64_t promised = others_debt_pages(ledger_.get()) * kPageBytes;
  struct statfs file_system{};
  FARFENCE_CHECK(fstatfs(file_.get(), &file_system) == 0);
  if (file_system.f_blocks == 0) return wanted;  // Mounted without a limit.
  const uint64_t available = file_system.f_bavail * file_system.f_bsize;
  return std::min(wanted, used + available - std::min(available, promised));
}

void TmpfsMedium::map_existing(const std::stop_token& stop) {
  constexpr off_t kStep = kExtentBytes;
  for (off_t start = 0; !stop.stop_requested() && (start = lseek(file_.get(), start, SEEK_DATA)) >= 0;) {
    const off_t end = std::min(lseek(file_.get(), start, SEEK_HOLE), start + kStep);
    if (end > start) madvise(bytes().data() + start, end - start, MADV_POPULATE_READ);
    start = std::max(end, start + static_cast<off_t>(kPageBytes));
  }
}

}  // namespace farfence::donor
