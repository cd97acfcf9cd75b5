// What can be told of a store's file without serving from it.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <memory>

#include "base/fd.h"
#include "base/result.h"
#include "crypto/page_seal.h"
#include "donor/store/layout.h"

namespace farfence::donor {

// Marks a file that has yet to get some pieces. A donor of any release clears it before it serves from one.
inline constexpr mode_t kUnfinished = S_ISVTX;

// A descriptor of its own, with no lock. None if `file` is negative.
Fd reopen(int file);
struct stat stat_of(const Fd& file);
inline bool is_unfinished(const Fd& file) { return (stat_of(file).st_mode & kUnfinished) != 0; }
// On its file system. UINT64_MAX if that has no limit.
uint64_t free_bytes_beside(const Fd& file);
void punch(const Fd& file, size_t start, size_t size);

// What lies beyond the end of the file reads as zeros.
template <typename T>
void read_part(const Fd& file, size_t offset, T& part) {
  const ssize_t size = pread(file.get(), &part, sizeof part, static_cast<off_t>(offset));
  FARFENCE_CHECK(size >= 0 || errno == EIO);
  std::ranges::fill(layout::bytes_of(part).subspan(std::max<ssize_t>(size, 0)), std::byte{});
}
std::unique_ptr<layout::Front> read_front(const Fd& file);

// The length that it needs for its records, and for the bodies that they name.
size_t length_in_use(const Fd& file);

// What becomes of something that another user has put at a store's path.
enum class Strangers { refused, moved_aside };

// The store at `path`, or no descriptor if one would be made there. It must be on tmpfs, and be no other kind
// of file. Changes nothing.
Result<Fd> find_any_store(const std::filesystem::path& path, Strangers strangers);
// One that is to be served must also be this user's alone.
Result<Fd> find_store(const std::filesystem::path& path, Strangers strangers);
// Creates it if it is missing, and locks it against other donors.
Result<Fd> open_locked(const std::filesystem::path& path, Strangers strangers = Strangers::refused);
// A store has this name too while it is in use, so that deleting the first leaves a file to link again.
std::filesystem::path second_name_of(const std::filesystem::path& path);

// For a store that is opened now.
layout::Claim claim_of(const Key& cluster_key, Address address, std::string_view name);
// By the machine's uptime, or zero if that was before this boot. Nothing if the store does not say.
std::optional<uint64_t> last_opened_at(const Fd& file);
// A store moves within its fleet, and stays with a donor whose fleet gets a new key. Otherwise it is
// another's.
Result<> check_claim(const Fd& file, const layout::Claim& own);
// Whether a donor with the same cluster key has used it, whoever owns it.
bool is_store_of_fleet(const std::filesystem::path& path, const layout::Claim& own);
// Whether it is a store, and no donor at another address has opened it last.
bool is_store_of(const Fd& file, Address address);

}  // namespace farfence::donor
