#include "donor/store/tmpfs_medium.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <thread>

#include "base/directories.h"
#include "base/linux.h"
#include "base/proc_files.h"
#include "base/time.h"
#include "donor/store/layout.h"

namespace farfence::donor {

namespace {

constexpr off_t kPieceBytes = 256 << 10;  // Moved at once. Too little for a neighbour's grant.
constexpr Duration kWaitForRoom = 100ms;

void punch(const Fd& file, off_t start, off_t size) {
  FARFENCE_CHECK(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, size) == 0);
}

// Or nothing of it, since a part would grow stale.
bool write_whole(const Fd& file, std::span<const std::byte> piece, off_t start) {
  if (pwrite(file.get(), piece.data(), piece.size(), start) == std::ssize(piece)) return true;
  punch(file, start, std::ssize(piece));
  return false;
}

struct stat stat_of(int fd) {
  struct stat status{};
  FARFENCE_CHECK(fstat(fd, &status) == 0);
  return status;
}

struct statfs file_system_of(int fd) {
  struct statfs file_system{};
  FARFENCE_CHECK(fstatfs(fd, &file_system) == 0);
  return file_system;
}

uint64_t free_on(const Fd& file) {
  const struct statfs file_system = file_system_of(file.get());
  return file_system.f_blocks == 0 ? UINT64_MAX : file_system.f_bavail * file_system.f_bsize;
}

std::filesystem::path directory_of(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

// For the signal handler.
int guarded_file = -1;
std::span<std::byte> guarded_bytes;

// On tmpfs even reading a hole takes room. Without any, the instruction would fault for ever.
bool find_room_for_page(uintptr_t offset) {
  const auto start = static_cast<off_t>(offset / kPageBytes * kPageBytes);
  if (fallocate(guarded_file, FALLOC_FL_KEEP_SIZE, start, kPageBytes) == 0 || errno != ENOSPC) return true;
  constexpr std::string_view kLastWords =
      "farfence: part of the store was cut off, and its tmpfs has no room for it now; make room there, and "
      "start the donor again\n";
  if (pollfd log{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0}; poll(&log, 1, 0) == 1)
    std::ignore = write(log.fd, kLastWords.data(), kLastWords.size());
  return false;
}

// Returning runs the faulting instruction again.
void regrow_file(int signal, siginfo_t* info, void* /*context*/) {
  const auto offset =
      reinterpret_cast<uintptr_t>(info->si_addr) - reinterpret_cast<uintptr_t>(guarded_bytes.data());
  if (info->si_code != BUS_ADRERR || offset >= guarded_bytes.size() ||
      ftruncate(guarded_file, static_cast<off_t>(guarded_bytes.size())) != 0 || !find_room_for_page(offset)) {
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

// Either sign is enough, so a store is known after its header was damaged, or its end was cut off.
bool is_a_store(int file, size_t size) {
  if (size > sizeof(layout::Front) && (size - sizeof(layout::Front)) % sizeof(layout::Group) == 0)
    return true;
  layout::Header header;
  return pread(file, &header, sizeof header, 0) > 0 && header.magic == layout::kMagic &&
         header.check == layout::check_of(header);
}

// In a sparse copy of a store, most of their pages are holes.
uint64_t memory_of_tables(const Fd& file, off_t size) {
  constexpr off_t kFirstGroup = sizeof(layout::Front);
  static_assert(sizeof(layout::Group::copies) == kPageBytes);
  uint64_t bytes = 0;
  for (off_t page = 0; page < size;
       page += page < kFirstGroup ? off_t{kPageBytes} : off_t{sizeof(layout::Group)}) {
    if (lseek(file.get(), page, SEEK_DATA) == page) bytes += kPageBytes;
  }
  return bytes;
}

Result<Fd> open_locked(const std::filesystem::path& path) {
  FARFENCE_TRY(TmpfsMedium::check(path));
  Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file) return fail_errno("cannot open it");
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");
  if (fchmod(file.get(), 0600) != 0) return fail_errno("cannot make it private");
  return file;
}

// A mapping can outlast its killed process by a moment, so it must not share the descriptor that is locked.
Result<Mapping> map_store(const Fd& file, size_t size) {
  const Fd unlocked(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDWR | O_CLOEXEC));
  if (!unlocked) return fail_errno("cannot open it for mapping");
  auto mapping = Mapping::shared(unlocked.get(), size);
  FARFENCE_TRY(mapping);
  madvise(mapping->bytes().data(), size, MADV_DONTDUMP);
  FARFENCE_TRY(keep_from_swap(mapping->bytes()));
  return mapping;
}

}  // namespace

Result<> TmpfsMedium::check(const std::filesystem::path& path) {
  const std::filesystem::path directory = directory_of(path);
  FARFENCE_TRY(require_tmpfs(directory));
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) {
    if (errno != ENOENT) return fail_errno("cannot reach {}", path.string());
    FARFENCE_TRY(writable_directory_for(directory));
    return {};
  }
  if (!S_ISREG(status.st_mode)) return fail("{} is not a regular file; choose another path", path.string());
  const Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!file) return fail_errno("cannot open {}", path.string());
  if (status.st_size == 0 || is_a_store(file.get(), status.st_size)) return {};
  return fail("{} is not a donor's store, and is left as it is; choose another path, or remove the file",
              path.string());
}

Result<> TmpfsMedium::check_fit(const std::filesystem::path& path, size_t size) {
  FARFENCE_TRY(check(path));
  uint64_t used = 0;  // By the tables that it has already.
  if (const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW)}) {
    const auto front = std::make_unique<layout::Front>();
    if (pread(file.get(), front.get(), sizeof *front, 0) < 0)
      return fail_errno("cannot read {}", path.string());
    if (const auto header = layout::intact_header(*front)) FARFENCE_TRY(layout::check_format(*header));
    const struct stat status = stat_of(file.get());
    used = memory_of_tables(file, status.st_size);
    size = std::max<size_t>(size, status.st_size);
  }
  const std::filesystem::space_info space = std::filesystem::space(directory_of(path));
  if (space.capacity != 0 && used + space.available < layout::bytes_used(size, 0))
    return fail("its file system has no room for the store's tables");
  const Fd stand_in(memfd_create("store", MFD_CLOEXEC));
  return Mapping::shared(stand_in.get(), size).and_then([](const Mapping& mapping) {
    return keep_from_swap(mapping.bytes());
  });
}

Result<std::unique_ptr<TmpfsMedium>> TmpfsMedium::open(const std::filesystem::path& path, size_t size,
                                                       std::optional<MemoryBudget> budget) {
  auto locked = open_locked(path);
  FARFENCE_TRY(locked);
  Fd file = std::move(*locked);
  const struct stat status = stat_of(file.get());
  size = std::max<size_t>(size, status.st_size / kPageBytes * kPageBytes);
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) return fail_errno("cannot grow it");
  auto mapping = map_store(file, size);
  FARFENCE_TRY(mapping);
  return std::unique_ptr<TmpfsMedium>(
      new TmpfsMedium(std::move(file), std::move(*mapping), std::move(budget)));
}

TmpfsMedium::~TmpfsMedium() {
  if (!overflowed_.empty()) spdlog::warn("the donor ends once its tmpfs has room for the rest of its store");
  for (write_overflow(); !overflowed_.empty() && !nameless(); write_overflow())
    std::this_thread::sleep_for(kWaitForRoom);
}

uint64_t TmpfsMedium::budget_left() {
  const std::lock_guard lock(budget_mutex_);
  return budget_ ? budget_->free_bytes() : UINT64_MAX;
}

uint64_t TmpfsMedium::step_with(uint64_t left) {
  const std::lock_guard lock(budget_mutex_);
  return budget_ ? budget_->step_with(left) : left;
}

std::vector<MemoryPool> TmpfsMedium::pools() {
  if (!budget_) return {};
  const std::lock_guard lock(budget_mutex_);
  std::vector<MemoryPool> pools = budget_->pools();
  if (const uint64_t free = free_on(file_); free != UINT64_MAX)
    pools.push_back({fmt::format("tmpfs {}", stat_of(file_.get()).st_dev), free});
  static const std::string kKernel = word_in("/proc/sys/kernel/random/boot_id");
  for (MemoryPool& pool : pools) pool.name += " of " + kKernel;
  return pools;
}

bool TmpfsMedium::set_aside(std::span<std::byte> range) {
  if (!budget_) return free_on(file_) >= range.size();
  if (has_memory(range)) return true;
  for (auto rest = range; !rest.empty();) {
    const uint64_t left = budget_left();
    const uint64_t step = std::min(rest.size(), step_with(left));
    if (std::min(left, free_on(file_)) < bytes_missing(rest) ||
        fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, offset_of(rest), static_cast<off_t>(step)) != 0) {
      return false;
    }
    rest = rest.subspan(step);
  }
  // The page tables count against the limit too.
  constexpr size_t kBytesOfPageTable = 2 << 20;
  for (size_t at = 0; at < range.size(); at += kBytesOfPageTable) {
    if (!back(range.subspan(at, kPageBytes))) return false;
  }
  return back(range.last(kPageBytes));
}

bool TmpfsMedium::has_memory(std::span<std::byte> range) const { return bytes_missing(range) == 0; }

// SEEK_DATA and mincore overlook a page that was allocated, but never touched.
uint64_t TmpfsMedium::bytes_missing(std::span<std::byte> range) const {
  const kernel::CachestatRange asked{static_cast<uint64_t>(offset_of(range)), range.size()};
  kernel::Cachestat found{};
  if (syscall(kernel::kSysCachestat, file_.get(), &asked, &found, 0) != 0) return range.size();
  return range.size() - std::min<uint64_t>(range.size(), (found.cached + found.evicted) * kPageBytes);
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
  punch(file_, offset_of(range), std::ssize(range));
  if (!overflowed_.empty()) punch(overflow_, offset_of(range), std::ssize(range));
}

bool TmpfsMedium::offer_core() {
  const Instant before = clock_now();
  sched_yield();
  return clock_now() - before < 500us;
}

uint64_t TmpfsMedium::limit() {
  if (!budget_) return UINT64_MAX;
  const std::lock_guard lock(budget_mutex_);
  const struct statfs file_system = file_system_of(file_.get());
  // A tmpfs can be mounted without a limit.
  return std::min<uint64_t>(budget_->refresh(), file_system.f_blocks == 0
                                                    ? UINT64_MAX
                                                    : file_system.f_blocks * file_system.f_bsize);
}

bool TmpfsMedium::nameless() const { return stat_of(file_.get()).st_nlink == 0; }

Result<Fd> TmpfsMedium::make_successor(const std::filesystem::path& path) const {
  std::error_code reported_below;
  std::filesystem::create_directories(path.parent_path(), reported_below);
  const auto occupant = open_locked(path);
  FARFENCE_TRY(occupant);
  if (stat_of(occupant->get()).st_dev != stat_of(file_.get()).st_dev)
    return fail("it is on another file system");
  if (layout::Header other; pread(occupant->get(), &other, sizeof other, 0) != 0 &&
                            other.identity != layout::View(*this).front().header.identity) {
    return fail("another store has taken its place");
  }
  // Whoever put that file there may still be writing to it.
  std::string draft = path.string() + ".XXXXXX";
  Fd file(mkostemp(draft.data(), O_CLOEXEC));
  const absl::Cleanup unless_renamed = [&] { unlink(draft.c_str()); };
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0 || ftruncate(file.get(), std::ssize(bytes())) != 0 ||
      rename(draft.c_str(), path.c_str()) != 0) {
    return fail_errno("cannot make it again");
  }
  return file;
}

// A piece leaves the old file first, which makes room for it on a full tmpfs.
Result<> TmpfsMedium::move_to(Fd successor) {
  constexpr size_t kMostOverflowed = 1024;  // Each is a mapping. Any more wait here.
  if (!overflow_) overflow_ = Fd(memfd_create("store overflow", MFD_CLOEXEC));
  if (!overflow_ || ftruncate(overflow_.get(), std::ssize(bytes())) != 0)
    return fail_errno("cannot write it back");
  for (const auto& [start, size] : overflowed_) punch(file_, start, size);
  std::vector<std::byte> piece(kPieceBytes);
  for (off_t start = 0; (start = lseek(file_.get(), start, SEEK_DATA)) >= 0;) {
    for (const off_t end = lseek(file_.get(), start, SEEK_HOLE); start < end;) {
      const ssize_t size = pread(file_.get(), piece.data(), std::min(end - start, std::ssize(piece)), start);
      if (size <= 0) return fail_errno("cannot write it back");
      punch(file_, start, size);
      const auto content = std::span(piece).first(size);
      while (!write_whole(successor, content, start)) {
        if (overflowed_.size() < kMostOverflowed && write_whole(overflow_, content, start)) {
          overflowed_.push_back({start, size});
          break;
        }
        std::this_thread::sleep_for(kWaitForRoom);
      }
      start += size;
    }
  }
  file_ = std::move(successor);
  return take_in_overflow();
}

bool TmpfsMedium::make_room_for_overflow() {
  return !overflowed_.empty() && std::ranges::all_of(overflowed_, [&](const Piece& piece) {
    return set_aside(bytes().subspan(piece.start, piece.size));
  });
}

void TmpfsMedium::write_overflow() {
  std::erase_if(overflowed_, [&](const Piece& piece) {
    std::vector<std::byte> content(piece.size);
    const bool written = pread(overflow_.get(), content.data(), piece.size, piece.start) == piece.size &&
                         write_whole(file_, content, piece.start);
    if (written) punch(overflow_, piece.start, piece.size);
    return written;
  });
}

Result<> TmpfsMedium::take_in_overflow() {
  const size_t size = bytes().size();
  mapping_ = {};  // First, since both would count against a limit on locked memory.
  write_overflow();
  auto mapping = map_store(file_, size);
  FARFENCE_TRY(mapping);
  mapping_ = std::move(*mapping);
  if (overflowed_.empty()) return {};
  spdlog::error("the tmpfs has no room for part of the store, which is served from memory until it has");
  for (const auto& [start, length] : overflowed_) {
    if (mmap(&bytes()[start], length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, overflow_.get(),
             start) == MAP_FAILED) {
      return fail_errno("cannot map what has not been written back");
    }
  }
  return keep_from_swap(bytes());
}

// SEEK_HOLE would walk a whole stretch of pages with the file locked, and freeing a body would wait for it.
void TmpfsMedium::map_existing(const std::stop_token& stop) {
  std::array<unsigned char, kExtentPages> exists{};
  for (off_t start = 0; !stop.stop_requested() && (start = lseek(file_.get(), start, SEEK_DATA)) >= 0 &&
                        start < std::ssize(bytes());) {
    const auto step = bytes().subspan(start, std::min<size_t>(kExtentBytes, bytes().size() - start));
    if (mincore(step.data(), step.size(), exists.data()) != 0) return;
    for (size_t page = 0, pages = step.size() / kPageBytes; page < pages; ++page) {
      const size_t first = page;
      while (page < pages && (exists[page] & 1) != 0) ++page;
      if (page > first) madvise(&step[first * kPageBytes], (page - first) * kPageBytes, MADV_POPULATE_READ);
    }
    start += std::ssize(step);
  }
}

}  // namespace farfence::donor
