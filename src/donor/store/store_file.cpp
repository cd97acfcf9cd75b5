#include "donor/store/store_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <xxhash.h>

#include <bit>
#include <set>

#include "base/directories.h"
#include "base/proc_files.h"
#include "base/uptime.h"
#include "crypto/key_agreement.h"
#include "donor/store/file_names.h"
#include "donor/store/migration.h"
#include "net/address.h"

namespace farfence::donor {

namespace {

// Either sign is enough, so a store is known after its headers were damaged, or its end was cut off.
bool is_a_store(const Fd& file) {
  const size_t length = stat_of(file).st_size;
  return length == layout::bytes_for(layout::slots_in(length)) || is_length_of_earlier_store(length) ||
         layout::intact_header(*read_front(file));
}

std::optional<layout::Claim> claim_on(const Fd& file) {
  const auto front = read_front(file);
  const auto header = layout::intact_header(*front);
  const bool has_one = header && header->format_version == layout::kFormatVersion;
  return has_one && layout::is_intact(front->claim) ? std::optional(front->claim) : std::nullopt;
}

uint64_t hash_of(Address address) {
  const std::string text = net::to_string(address);
  return XXH3_64bits(text.data(), text.size());
}

uint64_t hash_of_boot() {
  const std::string boot = word_in("/proc/sys/kernel/random/boot_id");
  return XXH3_64bits(boot.data(), boot.size());
}

}  // namespace

Fd reopen(int file) { return Fd(open(fmt::format("/proc/self/fd/{}", file).c_str(), O_RDWR | O_CLOEXEC)); }

struct stat stat_of(const Fd& file) {
  struct stat status{};
  FARFENCE_CHECK(fstat(file.get(), &status) == 0);
  return status;
}

uint64_t free_bytes_beside(const Fd& file) {
  struct statfs file_system{};
  FARFENCE_CHECK(fstatfs(file.get(), &file_system) == 0);
  return file_system.f_blocks == 0 ? UINT64_MAX : file_system.f_bavail * file_system.f_bsize;
}

void punch(const Fd& file, size_t start, size_t size) {
  FARFENCE_CHECK(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(start),
                           static_cast<off_t>(size)) == 0);
}

std::unique_ptr<layout::Front> read_front(const Fd& file) {
  auto front = std::make_unique<layout::Front>();
  read_part(file, 0, *front);
  return front;
}

size_t length_in_use(const Fd& file) {
  const uint32_t slots = layout::slots_in(stat_of(file).st_size);
  uint32_t end = 0;
  decltype(layout::Group::copies) records;
  uint32_t with_room = 0;
  std::set<uint32_t> shared_bodies;
  const uint32_t count =
      layout::records_in_use(layout::intact_header(*read_front(file)).value_or(layout::Header()), slots);
  for (uint32_t index = 0; index < count; ++index) {
    if (index % layout::kGroupRecords == 0) read_part(file, layout::offset_of_record(index), records);
    const layout::CopyRecord& record = records[index % layout::kGroupRecords];
    if (!layout::is_intact(record)) continue;
    if (record.tenancy().read_only == 0 || shared_bodies.insert(record.tenancy().body).second) ++with_room;
    end = std::max({end, std::min(with_room, slots), index / layout::kSlotRecords + 1});
    if (record.tenancy().body < slots) end = std::max(end, record.tenancy().body + 1);
  }
  return layout::bytes_for(end);
}

Result<Fd> find_any_store(const std::filesystem::path& path, Strangers strangers) {
  FARFENCE_TRY(require_tmpfs(directory_of(path)));
  const Fd found(::open(path.c_str(), O_PATH | O_CLOEXEC | O_NOFOLLOW));
  if (!found && errno != ENOENT) return fail_errno("cannot reach {}", path.string());
  if (!found || (strangers == Strangers::moved_aside && stat_of(found).st_uid != geteuid())) {
    FARFENCE_TRY(writable_directory_for(directory_of(path)));
    return Fd();
  }
  const struct stat status = stat_of(found);
  if (!S_ISREG(status.st_mode)) return fail("{} is not a regular file; choose another path", path.string());
  Fd file(::open(path_of(found).c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file) return fail_errno("cannot open {}", path.string());
  if (status.st_size != 0 && !is_a_store(file)) {
    return fail("{} is not a donor's store, and is left as it is; choose another path, or remove the file",
                path.string());
  }
  return file;
}

Result<Fd> find_store(const std::filesystem::path& path, Strangers strangers) {
  auto file = find_any_store(path, strangers);
  if (!file || !*file) return file;
  const struct stat status = stat_of(*file);
  // A change of its owner or mode would not shut out somebody who has it open.
  if (status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return fail(
        "another user can write {}, whose owner is {} and mode {:03o}; remove the file, or if you trust it, "
        "replace it with a copy that only user {} can open",
        path.string(), status.st_uid, status.st_mode & ACCESSPERMS, geteuid());
  }
  return file;
}

Result<Fd> open_locked(const std::filesystem::path& path, Strangers strangers) {
  auto file = find_store(path, strangers);
  if (file && !*file) {
    FARFENCE_TRY(make_nameless_for(path).and_then([&](const Fd& made) { return put_at(made, path); }));
    file = find_store(path, strangers);  // By its name, for tools that list open files.
  }
  FARFENCE_TRY(file);
  if (fchmod(file->get(), 0600) != 0) return fail_errno("cannot make it private");
  if (flock(file->get(), LOCK_EX | LOCK_NB) != 0) return fail("another donor is using it");
  return file;
}

std::filesystem::path second_name_of(const std::filesystem::path& path) {
  return directory_of(path) / fmt::format(".{}.link", path.filename().string());
}

layout::Claim claim_of(const Key& cluster_key, Address address, std::string_view name) {
  return {.fleet = std::bit_cast<std::array<uint64_t, 4>>(derive_key(cluster_key, "store's fleet", {}))[0],
          .address = hash_of(address),
          .name = Name::from(name),
          .spare = {hash_of_boot(), static_cast<uint64_t>(machine_uptime().count())}};
}

std::optional<uint64_t> last_opened_at(const Fd& file) {
  const auto claim = claim_on(file);
  if (!claim || claim->opened_at() == 0) return std::nullopt;
  return claim->kernel_boot() == hash_of_boot() ? claim->opened_at() : 0;
}

Result<> check_claim(const Fd& file, const layout::Claim& own) {
  const auto claim = claim_on(file);
  if (!claim || claim->fleet == own.fleet || claim->address == own.address) return {};
  return fail(
      "it is the store of {}, a donor with another cluster key and another address, and is left as it is; "
      "choose another path, or remove the file. If that was this donor, change its key and its address one "
      "at a time",
      claim->name.view());
}

bool is_store_of_fleet(const std::filesystem::path& path, const layout::Claim& own) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  const auto claim = file && S_ISREG(stat_of(file).st_mode) ? claim_on(file) : std::nullopt;
  return claim && claim->fleet == own.fleet;
}

bool is_store_of(const Fd& file, Address address) {
  const auto claim = claim_on(file);
  return claim ? claim->address == hash_of(address) : layout::intact_header(*read_front(file)).has_value();
}

}  // namespace farfence::donor
