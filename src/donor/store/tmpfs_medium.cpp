#include "donor/store/tmpfs_medium.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "base/units.h"
#include "donor/store/migration.h"
#include "donor/store/store_file.h"

namespace farfence::donor {

namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kLargestStep = 64 << 20;
constexpr int kMadvCollapse = 25;  // Linux 6.1.
constexpr Duration kWaitForRoom = 100ms;

constexpr size_t round_down(size_t bytes, size_t unit) { return bytes / unit * unit; }
constexpr size_t round_up(size_t bytes, size_t unit) { return round_down(bytes + unit - 1, unit); }

// Or nothing of it, since a part would grow stale.
bool write_whole(const Fd& file, std::span<const std::byte> piece, off_t start) {
  if (pwrite(file.get(), piece.data(), piece.size(), start) == std::ssize(piece)) return true;
  punch(file, start, std::ssize(piece));
  return false;
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

struct sysinfo machine() {
  struct sysinfo info{};
  FARFENCE_CHECK(sysinfo(&info) == 0);
  return info;
}

// Of a file with holes. Unused slots that have their memory are the room for repair.
size_t length_to_keep(const Fd& file) {
  const auto in_use = static_cast<off_t>(length_in_use(file));
  return layout::bytes_for(layout::slots_in(std::max(in_use, lseek(file.get(), in_use, SEEK_HOLE))));
}

// For the signal handler.
int guarded_file = -1;
TmpfsMedium* guarded_medium = nullptr;

// On tmpfs even reading a hole takes room. Without any, the instruction would fault for ever.
bool find_room_for(size_t byte) {
  if (fallocate(guarded_file, 0, static_cast<off_t>(byte), 1) == 0 || errno != ENOSPC) return true;
  constexpr std::string_view kLastWords =
      "farfence: part of the store was cut off, and its tmpfs has no room for it now; make room there, and "
      "start the donor again\n";
  if (pollfd log{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0}; poll(&log, 1, 0) == 1)
    std::ignore = write(log.fd, kLastWords.data(), kLastWords.size());
  return false;
}

// The page comes back as zeros, which its checksum shows up.
bool mend(const siginfo_t& error) {
  const auto bytes = guarded_medium->bytes();
  const auto offset = reinterpret_cast<uintptr_t>(error.si_addr) - reinterpret_cast<uintptr_t>(bytes.data());
  const bool poisoned = error.si_code == BUS_MCEERR_AR || error.si_code == BUS_MCEERR_AO;
  if (offset >= bytes.size() || (!poisoned && error.si_code != BUS_ADRERR)) return false;
  const auto page = static_cast<off_t>(round_down(offset, kPageBytes));
  if (poisoned && fallocate(guarded_file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, page, kPageBytes) != 0)
    return false;
  guarded_medium->note_holes();
  // The end comes first, since a store without its headers is known only by its length.
  return find_room_for(bytes.size() - 1) && find_room_for(offset);
}

// Returning runs the faulting instruction again.
void on_bus_error(int signal, siginfo_t* info, void* /*context*/) {
  if (mend(*info)) return;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Result<> keep_from_swap(std::span<std::byte> bytes) {
  if (mlock2(bytes.data(), bytes.size(), MLOCK_ONFAULT) == 0 || machine().totalswap == 0) return {};
  return fail(
      "this machine has swap and the store cannot be locked in memory; raise the donor's limit "
      "(LimitMEMLOCK=infinity, or ulimit -l unlimited), or turn swap off");
}

}  // namespace

Result<> TmpfsMedium::check(const std::filesystem::path& path, const Options& options) {
  FARFENCE_TRY(check_place(path));
  uint64_t held = 0;
  if (const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW)}) {
    FARFENCE_TRY(check_migration(file));
    FARFENCE_TRY(check_claim(file, options.claim));
    held = stat_of(file).st_blocks * S_BLKSIZE;
  }
  const auto space = std::filesystem::space(path.has_parent_path() ? path.parent_path() : ".");
  if (space.capacity != 0 && held + space.available < layout::bytes_for(0))
    return fail("its file system has no room for the store's tables");
  const Fd stand_in(memfd_create("store", MFD_CLOEXEC));
  return Mapping::shared(stand_in.get(), options.length).and_then([](const Mapping& mapping) {
    return keep_from_swap(mapping.bytes());
  });
}

Result<std::unique_ptr<TmpfsMedium>> TmpfsMedium::open(const std::filesystem::path& path,
                                                       const Options& options) {
  auto file = open_locked(path).and_then([&](Fd locked) {
    return check_claim(locked, options.claim).and_then([&] { return migrate(path, std::move(locked)); });
  });
  FARFENCE_TRY(file);
  std::unique_ptr<TmpfsMedium> medium(new TmpfsMedium(std::move(*file), options));
  FARFENCE_TRY(medium->map());
  if (!options.unbacked && medium->has_holes()) {  // It is new, or a sparse copy, or was growing.
    medium->length_ = length_to_keep(medium->file_);
    if (!medium->set_length(medium->length_) || (medium->has_holes() && !medium->take(0, medium->length_))) {
      return fail(
          "it needs {} for what it holds, and there is no room for that; make some, or remove the file",
          format_size(medium->length_));
    }
  }
  if (!medium->set_length(medium->length_)) return fail_errno("cannot set its length");
  return medium;
}

TmpfsMedium::TmpfsMedium(Fd file, const Options& options)
    : file_(std::move(file)),
      options_(options),
      length_(layout::bytes_for(layout::slots_in(stat_of(file_).st_size))),
      most_bytes_(std::max({options.length, length_.load(), size_t{machine().totalram}})),
      addresses_(Mapping::reserved(most_bytes_ + kHugePageBytes)),
      start_(addresses_.bytes().data() +
             -reinterpret_cast<uintptr_t>(addresses_.bytes().data()) % kHugePageBytes) {}

// A mapping can outlast its killed process by a moment, so it must not share the descriptor that is locked.
Result<> TmpfsMedium::map() {
  const Fd unlocked(::open(path_of(file_).c_str(), O_RDWR | O_CLOEXEC));
  if (!unlocked || mmap(start_, most_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_NORESERVE,
                        unlocked.get(), 0) == MAP_FAILED) {
    return fail_errno("cannot map it");
  }
  madvise(start_, most_bytes_, MADV_DONTDUMP);
  mapped_ = 0;
  return keep_from_swap({start_, std::max<size_t>(options_.length, length_)});
}

TmpfsMedium::~TmpfsMedium() {
  if (!overflowed_.empty()) spdlog::warn("the donor ends once its tmpfs has room for the rest of its store");
  for (write_overflow(); !overflowed_.empty() && stat_of(file_).st_nlink != 0; write_overflow())
    std::this_thread::sleep_for(kWaitForRoom);
}

bool TmpfsMedium::set_length(size_t length) const {
  return ftruncate(file_.get(), static_cast<off_t>(length)) == 0;
}

size_t TmpfsMedium::bytes_held() const {
  const struct stat status = stat_of(file_);
  // A huge page may reach past the end.
  return std::min<size_t>(std::min(status.st_blocks * S_BLKSIZE, status.st_size), length_);
}

// Holes that are made while others are being filled can go unseen. So the end of the filling counts too.
void TmpfsMedium::look_for_holes() {
  const size_t missing = length_ - bytes_held();
  const size_t before = std::exchange(missing_bytes_, missing);
  if (missing > before || (missing == 0 && before != 0)) note_holes();
  if (missing != 0) std::ignore = set_length(length_);
}

// Many donors may have seen the same free memory.
size_t TmpfsMedium::next_step() {
  constexpr uint64_t kMostTakers = 256;
  if (options_.unbacked) return most_bytes_;
  return std::min(
      {free_memory_within(options_.bounds).bytes / kMostTakers, free_bytes_beside(file_), kLargestStep});
}

bool TmpfsMedium::grow_to(size_t length) {
  const size_t before = length_;
  if (options_.unbacked) {
    if (set_length(length)) length_ = length;
    return length_ == length;
  }
  const auto in_pages = [](size_t bytes) { return round_up(bytes, kPageBytes); };
  const uint64_t held = stat_of(file_).st_blocks * S_BLKSIZE;  // A huge page may reach past the end.
  const uint64_t lacking = in_pages(length) - std::clamp(held, in_pages(before), in_pages(length));
  if (std::min(free_memory_within(options_.bounds).bytes, free_bytes_beside(file_)) < lacking ||
      (length > options_.length && !keep_from_swap({start_, length}))) {
    return false;
  }
  if (!set_length(length) || !take(before, length)) {
    std::ignore = set_length(before);
    return false;
  }
  if (mapped_ == before) mapped_ = length;
  length_ = length;
  return true;
}

void TmpfsMedium::shrink_to(size_t length) {
  length_ = length;
  mapped_ = std::min(mapped_, length);
  FARFENCE_CHECK(set_length(length));
}

bool TmpfsMedium::map_next() {
  if (options_.unbacked) return false;
  look_for_holes();
  if (mapped_ == length_) {
    if (overflowed_.empty() && missing_bytes_ != 0) mapped_ = 0;
    return false;
  }
  if (mapped_ == 0) small_bytes_ = 0;
  const size_t first = std::exchange(mapped_, std::min<size_t>(mapped_ + kLargestStep, length_));
  if (missing_bytes_ != 0) {
    std::ignore = take(first, mapped_);
    return true;
  }
  if (!collapse(first, mapped_)) collapse_each(first, mapped_);
  std::ignore = back_memory({start_ + first, mapped_ - first});
  return true;
}

// It makes and maps the huge pages that end in the range, on any tmpfs, whatever the machine's settings. Each
// must have one small page already. In a full cgroup it fails, where a small page would get something killed.
bool TmpfsMedium::collapse(size_t first, size_t end) const {
  first = round_down(first, kHugePageBytes);
  return madvise(start_ + first, round_down(end, kHugePageBytes) - first, kMadvCollapse) == 0;
}

void TmpfsMedium::collapse_each(size_t first, size_t end) {
  for (size_t at = round_down(first, kHugePageBytes); at + kHugePageBytes <= end; at += kHugePageBytes) {
    if (!collapse(at, at + kHugePageBytes)) small_bytes_ += kHugePageBytes;
  }
}

bool TmpfsMedium::take(size_t first, size_t end) {
  const size_t huge_end = round_down(end, kHugePageBytes);
  bool ready = !free_memory_within(options_.bounds).in_cgroup;
  for (size_t at = round_down(first, kHugePageBytes); ready && at < huge_end; at += kHugePageBytes)
    ready = back_memory({start_ + at, 1});
  if (ready && collapse(first, end)) return take_small_pages(huge_end, end);
  if (!take_small_pages(first, end)) return false;
  collapse_each(first, end);
  return true;
}

bool TmpfsMedium::take_small_pages(size_t first, size_t end) {
  // The steps of all its donors fit in its slack, however long each has stalled since its look.
  constexpr size_t kStepInCgroup = 64 << 10;
  while (first < end) {
    const FreeMemory free = free_memory_within(options_.bounds);
    const size_t step = std::min(end - first, free.in_cgroup ? kStepInCgroup : kHugePageBytes);
    if (free.bytes == 0 ||
        fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(first), static_cast<off_t>(step)) != 0)
      return false;
    std::ignore = back_memory({start_ + first, step});  // It fails at a poisoned page, which can wait.
    first += step;
  }
  return true;
}

void TmpfsMedium::survive_bus_errors() {
  guarded_file = file_.get();
  guarded_medium = this;
  struct sigaction action{};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

bool TmpfsMedium::offer_core() {
  const Instant before = clock_now();
  sched_yield();
  return clock_now() - before < 500us;
}

bool TmpfsMedium::is_at(const std::filesystem::path& path) const {
  const struct stat own = stat_of(file_);
  struct stat there{};
  return lstat(path.c_str(), &there) == 0 && there.st_dev == own.st_dev && there.st_ino == own.st_ino;
}

bool TmpfsMedium::link_at(const std::filesystem::path& path) const {
  return linkat(AT_FDCWD, path_of(file_).c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

Result<Fd> TmpfsMedium::make_successor(const std::filesystem::path& path) const {
  std::error_code reported_below;
  std::filesystem::create_directories(path.parent_path(), reported_below);
  const auto occupant = open_locked(path);
  FARFENCE_TRY(occupant);
  if (stat_of(*occupant).st_dev != stat_of(file_).st_dev &&
      free_bytes_beside(*occupant) < length_in_use(file_))
    return fail("it is on another tmpfs now, which has no room for it");
  if (layout::Header other; pread(occupant->get(), &other, sizeof other, 0) != 0 &&
                            other.identity != layout::View(*this).front().header.identity) {
    return fail("another store has taken its place");
  }
  // Whoever put that file there may still be writing to it.
  std::string draft = path.string() + ".XXXXXX";
  Fd file(mkostemp(draft.data(), O_CLOEXEC));
  const absl::Cleanup unless_renamed = [&] { unlink(draft.c_str()); };
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0 ||
      ftruncate(file.get(), layout::bytes_for(0)) != 0 || rename(draft.c_str(), path.c_str()) != 0) {
    return fail_errno("cannot make it again");
  }
  return file;
}

// A piece leaves the old file first, which makes room for it on a full tmpfs.
Result<> TmpfsMedium::move_to(Fd successor) {
  constexpr size_t kMostOverflowed = 1024;  // Each is a mapping. Any more wait here.
  if (overflowed_.empty()) shrink_to(length_in_use(file_));
  if (!overflow_) overflow_ = Fd(memfd_create("store overflow", MFD_CLOEXEC));
  if (!overflow_ || ftruncate(overflow_.get(), std::ssize(bytes())) != 0 ||
      ftruncate(successor.get(), std::ssize(bytes())) != 0) {
    return fail_errno("cannot write it back");
  }
  for (const auto& [start, size] : overflowed_) punch(file_, start, size);
  std::vector<std::byte> piece(kHugePageBytes);
  for (off_t start = 0; (start = lseek(file_.get(), start, SEEK_DATA)) >= 0;) {
    for (const off_t end = lseek(file_.get(), start, SEEK_HOLE); start < end;) {
      const auto piece_end = std::min(end, static_cast<off_t>(round_up(start + 1, kHugePageBytes)));
      const ssize_t size = pread(file_.get(), piece.data(), piece_end - start, start);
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
  std::ignore = set_length(0);  // It may be hidden under a mount, and come back.
  file_ = std::move(successor);
  return take_in_overflow();
}

bool TmpfsMedium::make_room_for_overflow() {
  return !overflowed_.empty() && std::ranges::all_of(overflowed_, [&](const Piece& piece) {
    return fallocate(file_.get(), 0, piece.start, piece.size) == 0;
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
  write_overflow();
  FARFENCE_TRY(map());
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

}  // namespace farfence::donor
