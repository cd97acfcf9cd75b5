#include "donor/store/tmpfs_medium.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <functional>
#include <thread>

#include "base/time.h"
#include "base/units.h"
#include "donor/store/file_names.h"
#include "donor/store/migration.h"
#include "donor/store/store_file.h"

namespace farfence::donor {

namespace {

constexpr size_t kLargestStep = 64 << 20;
constexpr Duration kWaitForRoom = 100ms;

constexpr size_t round_down(size_t bytes, size_t unit) { return bytes / unit * unit; }
constexpr size_t round_up(size_t bytes, size_t unit) { return round_down(bytes + unit - 1, unit); }

bool write_whole(const Fd& file, Bytes piece, off_t start) {
  return pwrite(file.get(), piece.data(), piece.size(), start) == std::ssize(piece);
}

// Shows `take` each piece of data within `length`, and where it starts. False if that, or reading, fails.
bool read_pieces(const Fd& file, size_t length, const std::function<bool(Bytes, off_t)>& take) {
  const auto in_use = static_cast<off_t>(length);
  std::vector<std::byte> piece(kHugePageBytes);
  for (off_t start = 0; (start = lseek(file.get(), start, SEEK_DATA)) >= 0 && start < in_use;) {
    for (const off_t end = std::min(lseek(file.get(), start, SEEK_HOLE), in_use); start < end;) {
      const auto piece_end = std::min(end, static_cast<off_t>(round_up(start + 1, kHugePageBytes)));
      const ssize_t size = pread(file.get(), piece.data(), piece_end - start, start);
      if (size <= 0 || !take(std::span(piece).first(size), start)) return false;
      start += size;
    }
  }
  return true;
}

// Few of the owners' records are used. A hole reads the same, and gives a move its first room.
void free_unused_owners(const Fd& file) {
  const auto front = read_front(file);
  const Bytes owners = layout::bytes_of(front->owners);
  for (size_t at = 0; at < owners.size(); at += kPageBytes) {
    if (std::ranges::count(owners.subspan(at, kPageBytes), std::byte{}) == kPageBytes)
      punch(file, offsetof(layout::Front, owners) + at, kPageBytes);
  }
}

// Each page is in one file or both, so a move that is cut short can be made again.
Result<> move_pieces(const Fd& file, const Fd& heir) {
  free_unused_owners(file);
  bool waited = false;
  const bool moved = read_pieces(file, stat_of(heir).st_size, [&](Bytes piece, off_t start) {
    for (size_t done = 0; done < piece.size();) {
      const Bytes rest = piece.subspan(done);
      const ssize_t written = pwrite(heir.get(), rest.data(), rest.size(), start + static_cast<off_t>(done));
      if (written > 0) {
        done += written;
      } else {
        if (!std::exchange(waited, true))
          spdlog::warn("the donor goes on once its tmpfs has room for the rest of its store");
        std::this_thread::sleep_for(kWaitForRoom);
      }
      if (done != 0) punch(file, start, done);
    }
    return true;
  });
  if (!moved) return fail_errno("cannot read it");
  if (ftruncate(file.get(), 0) != 0 || fchmod(heir.get(), S_IRUSR | S_IWUSR) != 0)
    return fail_errno("cannot finish moving it");
  return {};
}

// A store of the fleet's that has the wrong owner is for an operator to judge.
Strangers strangers_at(const std::filesystem::path& path, const layout::Claim& claim) {
  return path == kDefaultStore && !is_store_of_fleet(path, claim) ? Strangers::moved_aside
                                                                  : Strangers::refused;
}

// A file that has been moved to another has no header.
Fd left_store(const TmpfsMedium::Options& options) {
  Fd file = reopen(options.left_file);
  return file && layout::intact_header(*read_front(file)) ? std::move(file) : Fd();
}

Result<> finish_move(const std::filesystem::path& path, const Fd& left) {
  const Fd heir = left ? find_store(path, Strangers::refused).value_or(Fd()) : Fd();
  if (!heir || !is_unfinished(heir) || is_at(left, path)) return {};
  if (flock(heir.get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");
  spdlog::warn("the last donor was killed while it moved its store to {}; moving the rest", path.string());
  return move_pieces(left, heir);
}

Result<Fd> lock_store(const std::filesystem::path& path, const TmpfsMedium::Options& options) {
  FARFENCE_TRY(finish_move(path, reopen(options.left_file)));
  Fd left = left_store(options);
  if (!left) return open_locked(path, strangers_at(path, options.claim));
  if (flock(left.get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");
  return left;
}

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
  Result<Fd> file = left_store(options);
  if (!*file) file = find_store(path, strangers_at(path, options.claim));
  FARFENCE_TRY(file);
  struct stat status{};
  if (*file) {
    FARFENCE_TRY(check_migration(*file));
    FARFENCE_TRY(check_claim(*file, options.claim));
    status = stat_of(*file);
  } else {
    lstat(second_name_of(path).c_str(), &status);  // A start frees what a killed donor has left there.
  }
  const uint64_t held = status.st_blocks * S_BLKSIZE;
  const auto space = std::filesystem::space(directory_of(path));
  if (space.capacity != 0 && held + space.available < layout::bytes_for(0))
    return fail("its file system has no room for the store's tables");
  const Fd stand_in(memfd_create("store", MFD_CLOEXEC));
  return Mapping::shared(stand_in.get(), options.length).and_then([](const Mapping& mapping) {
    return keep_from_swap(mapping.bytes());
  });
}

Result<std::unique_ptr<TmpfsMedium>> TmpfsMedium::open(const std::filesystem::path& path,
                                                       const Options& options) {
  auto file = lock_store(path, options).and_then([&](Fd locked) {
    return check_claim(locked, options.claim).and_then([&] { return migrate(path, std::move(locked)); });
  });
  FARFENCE_TRY(file);
  if (const Result<> named = put_at(*file, second_name_of(path)); !named)
    spdlog::warn("the store has no second name, to save it from being deleted: {}", named.error());
  std::unique_ptr<TmpfsMedium> medium(new TmpfsMedium(path, std::move(*file), options));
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

TmpfsMedium::TmpfsMedium(std::filesystem::path path, Fd file, const Options& options)
    : path_(std::move(path)),
      file_(std::move(file)),
      options_(options),
      length_(layout::bytes_for(layout::slots_in(stat_of(file_).st_size))),
      most_bytes_(std::max({options.length, length_.load(), size_t{machine().totalram}})),
      addresses_(Mapping::reserved(most_bytes_ + kHugePageBytes)),
      start_(addresses_.bytes().data() +
             -reinterpret_cast<uintptr_t>(addresses_.bytes().data()) % kHugePageBytes) {}

Fd TmpfsMedium::open_unlocked() const { return reopen(file_.get()); }

// A mapping can outlast its killed process by a moment, so it must not share the descriptor that is locked.
Result<> TmpfsMedium::map() {
  const Fd unlocked = open_unlocked();
  if (!unlocked || mmap(start_, most_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_NORESERVE,
                        unlocked.get(), 0) == MAP_FAILED) {
    return fail_errno("cannot map it");
  }
  madvise(start_, most_bytes_, MADV_DONTDUMP);
  mapped_ = 0;
  return keep_from_swap({start_, std::max<size_t>(options_.length, length_)});
}

TmpfsMedium::~TmpfsMedium() {
  const std::filesystem::path second_name = second_name_of(path_);
  if (is_at(file_, path_) && is_at(file_, second_name)) unlink(second_name.c_str());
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
  if (options_.unbacked) return;
  const size_t before = missing_bytes_;
  const size_t length = length_;  // Another thread may change it meanwhile.
  const size_t held = bytes_held();
  const size_t missing = std::max(std::min<size_t>(length, length_), held) - held;
  if (missing > before || (missing == 0 && before != 0)) note_holes();
  missing_bytes_ = missing;  // Last, or another thread could answer for the store before they are noted.
}

// Many donors may have seen the same free memory.
size_t TmpfsMedium::next_step() {
  constexpr uint64_t kMostTakers = 256;
  if (options_.unbacked) return most_bytes_;
  return std::min(
      {free_memory_within(options_.bounds).bytes / kMostTakers, free_bytes_beside(file_), kLargestStep});
}

// A trial that fails has filled the cgroup for a moment, which can get something killed. So it is the last.
bool TmpfsMedium::meets_hidden_limit(size_t bytes) const {
  if (options_.has_hidden_cgroups && !has_met_hidden_limit_ && cgroups_refuse(bytes))
    has_met_hidden_limit_ = true;
  return has_met_hidden_limit_;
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
      meets_hidden_limit(lacking) || (length > options_.length && !keep_from_swap({start_, length}))) {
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
  if (missing_bytes_ != 0) std::ignore = set_length(length_);
  if (mapped_ == length_) {
    if (missing_bytes_ != 0) mapped_ = 0;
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

size_t TmpfsMedium::take_step(const Fd& file, size_t first, size_t end) const {
  // The steps of all its donors fit in its slack, however long each has stalled since its look.
  constexpr size_t kStepInCgroup = 64 << 10;
  const FreeMemory free = free_memory_within(options_.bounds);
  const size_t step = std::min(end - first, free.in_cgroup ? kStepInCgroup : kHugePageBytes);
  const bool taken = free.bytes != 0 && fallocate(file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(first),
                                                  static_cast<off_t>(step)) == 0;
  return taken ? step : 0;
}

bool TmpfsMedium::take_small_pages(size_t first, size_t end) {
  while (first < end) {
    const size_t step = take_step(file_, first, end);
    if (step == 0) return false;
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

Result<> TmpfsMedium::check_path_is_free(uint64_t identity) const {
  std::error_code reported_below;
  std::filesystem::create_directories(path_.parent_path(), reported_below);
  const auto occupant = find_any_store(path_, Strangers::moved_aside);
  FARFENCE_TRY(occupant);
  if (!*occupant) return {};
  if (flock(occupant->get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");
  if (layout::Header other;
      pread(occupant->get(), &other, sizeof other, 0) != 0 && other.identity != identity)
    return fail("another store has taken its place");
  return {};
}

Result<> TmpfsMedium::keep_names(uint64_t identity) const {
  if (!is_at(file_, path_)) {
    FARFENCE_TRY(check_path_is_free(identity));
    FARFENCE_TRY(put_at(file_, path_));
    spdlog::warn("the store {} was deleted, renamed or replaced while in use; it has that name again",
                 path_.string());
  }
  std::ignore = put_at(file_, second_name_of(path_));
  return {};
}

Result<Fd> TmpfsMedium::make_successor(uint64_t identity) const {
  FARFENCE_TRY(check_path_is_free(identity));
  auto successor = make_nameless_for(path_);
  FARFENCE_TRY(successor);
  const auto no_room = [] { return fail("there is no room for a copy of it"); };
  const size_t length = options_.unbacked ? bytes_held() : length_.load();
  if (std::min(free_memory_within(options_.bounds).bytes, free_bytes_beside(*successor)) < length ||
      meets_hidden_limit(length))
    return no_room();
  for (size_t taken = 0; !options_.unbacked && taken < length;) {
    const size_t step = take_step(*successor, taken, length);
    if (step == 0) return no_room();
    taken += step;
  }
  return successor;
}

// If the copy fails, the old file serves on.
Result<> TmpfsMedium::change_to(Fd successor, uint64_t identity) {
  if (ftruncate(successor.get(), std::ssize(bytes())) != 0 ||
      !read_pieces(file_, length_in_use(file_),
                   [&](Bytes piece, off_t start) { return write_whole(successor, piece, start); }) ||
      !check_path_is_free(identity) || !put_at(successor, path_)) {
    return {};
  }
  std::ignore = set_length(0);  // It may be hidden under a mount, and come back.
  file_ = std::move(successor);
  if (guarded_medium == this) guarded_file = file_.get();
  return map();
}

Result<> TmpfsMedium::leave_at_path(uint64_t identity) {
  FARFENCE_TRY(check_path_is_free(identity));
  auto heir = make_nameless_for(path_);
  FARFENCE_TRY(heir);
  const size_t length = length_in_use(file_);
  if (stat_of(*heir).st_dev != stat_of(file_).st_dev && free_bytes_beside(*heir) < length)
    return fail("it is on another tmpfs now, which has no room for it");
  if (ftruncate(heir->get(), static_cast<off_t>(length)) != 0 ||
      fchmod(heir->get(), S_IRUSR | S_IWUSR | kUnfinished) != 0)
    return fail_errno("cannot make it again");
  FARFENCE_TRY(put_at(*heir, path_));
  shrink_to(length);
  FARFENCE_TRY(move_pieces(file_, *heir));
  file_ = std::move(*heir);
  return {};
}

}  // namespace farfence::donor
