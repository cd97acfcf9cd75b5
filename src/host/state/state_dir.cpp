#include "host/state/state_dir.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "crypto/key_file.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordPrefix = "partition-";
constexpr std::string_view kHostName = "host";
constexpr std::string_view kKeyName = "identity.key";

Result<Fd> open_directory(const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) fs::permissions(path, fs::perms::owner_all, error);
  Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return fail_errno("cannot open the directory {}", path.string());
  return directory;
}

Result<Mapping> map_backed_file(const fs::path& path, size_t size) {
  auto mapping = Mapping::file(path, size);
  if (mapping && !back_memory(mapping->bytes())) return fail("no room for {}", path.string());
  return mapping;
}

// On disk before any donor hears of it, so that no incarnation is ever used twice.
Result<uint64_t> next_incarnation(const fs::path& path, int directory) {
  return map_backed_file(path, sizeof(uint64_t)).and_then([&](const Mapping& counter) -> Result<uint64_t> {
    const uint64_t incarnation = ++*counter.as<uint64_t>();
    if (msync(counter.bytes().data(), sizeof incarnation, MS_SYNC) != 0 || fsync(directory) != 0) {
      return fail_errno("cannot save {}", path.string());
    }
    return incarnation;
  });
}

}  // namespace

Result<> StateDir::check(const fs::path& identity_dir, const fs::path& state_dir) {
  decltype(HostRecord::format)::value_type format = 0;
  if (const Fd host(::open((state_dir / kHostName).c_str(), O_RDONLY | O_CLOEXEC));
      host && pread(host.get(), &format, sizeof format, offsetof(HostRecord, format)) < 0) {
    return fail_errno("cannot read the state in {}", state_dir.string());
  }
  const fs::path key_path = identity_dir / kKeyName;
  const bool known = access(key_path.c_str(), F_OK) == 0;
  if (format != 0 && format != kStateFormat) {
    return fail(
        "{} has state format {}, but this daemon reads format {}; start the earlier daemon, or end its "
        "programs and remove that directory",
        state_dir.string(), format, kStateFormat);
  }
  if (format != 0 && !known) {
    return fail(
        "{} is missing, and donors hold this host's pages under it; restore it, or remove {} to give "
        "those pages up",
        key_path.string(), state_dir.string());
  }
  if (known) FARFENCE_TRY(read_key_file(key_path));
  return {};
}

Result<StateDir> StateDir::open(const fs::path& identity_dir, const fs::path& state_dir) {
  StateDir state;
  state.dir_ = state_dir;
  auto identity = open_directory(identity_dir);
  FARFENCE_TRY(identity);
  state.lock_ = std::move(*identity);
  if (flock(state.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("another host daemon is using {}", identity_dir.string());
  }
  FARFENCE_TRY(open_directory(state_dir));
  FARFENCE_TRY(check(identity_dir, state_dir));

  auto host = map_backed_file(state_dir / kHostName, sizeof(HostRecord));
  FARFENCE_TRY(host);
  state.host_ = std::move(*host);
  HostRecord& record = state.host();
  const fs::path key_path = identity_dir / kKeyName;
  const auto key = access(key_path.c_str(), F_OK) == 0 ? read_key_file(key_path) : create_key_file(key_path);
  FARFENCE_TRY(key);
  state.identity_key_ = *key;
  const auto incarnation = next_incarnation(identity_dir / "incarnation", state.lock_.get());
  FARFENCE_TRY(incarnation);
  state.incarnation_ = *incarnation;
  if (record.format == 0) {
    record.boot = state.incarnation_;
    record.format = kStateFormat;
  }
  return state;
}

std::string StateDir::channel_name() const {
  struct stat identity{};
  fstat(lock_.get(), &identity);
  return fmt::format("farfence-channel-{}-{}", identity.st_dev, identity.st_ino);
}

Result<StateDir::Unnamed> StateDir::new_record() const {
  Fd file(::open(dir_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file || ftruncate(file.get(), sizeof(PartitionRecord)) != 0 ||
      fallocate(file.get(), 0, 0, offsetof(PartitionRecord, extents)) != 0) {
    return fail_errno("cannot make a page table in {}", dir_.string());
  }
  return Mapping::shared(file.get(), sizeof(PartitionRecord)).map([&](Mapping&& mapping) {
    return Unnamed{std::move(file), std::move(mapping)};
  });
}

fs::path StateDir::path_of(const ClientRecord& client) const {
  return dir_ / fmt::format("{}{}", kRecordPrefix, client.evictor_inode);
}

Result<> StateDir::name_record(int file, const ClientRecord& client) const {
  const std::string unnamed = fmt::format("/proc/self/fd/{}", file);
  if (linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path_of(client).c_str(), AT_SYMLINK_FOLLOW) != 0) {
    return fail_errno("cannot save a page table in {}", dir_.string());
  }
  return {};
}

void StateDir::remove_record(const ClientRecord& client) const { unlink(path_of(client).c_str()); }

Result<std::vector<Mapping>> StateDir::existing_records() const {
  std::vector<Mapping> records;
  for (const auto& entry : fs::directory_iterator(dir_)) {
    if (!entry.path().filename().string().starts_with(kRecordPrefix)) continue;
    auto record = Mapping::file(entry.path(), sizeof(PartitionRecord));
    FARFENCE_TRY(record);
    records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace farfence::host
