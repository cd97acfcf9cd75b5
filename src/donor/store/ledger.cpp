#include "donor/store/ledger.h"

#include <fcntl.h>

#include <map>
#include <vector>

#include "base/geometry.h"
#include "crypto/page_seal.h"

namespace farfence::donor {

namespace {

// An entry starts at a random multiple of kAccountSpan, and locks one byte for each page.
constexpr off_t kAccountSpan = off_t{1} << 34;
constexpr off_t kAccounts = off_t{1} << 28;

using RangeLock = struct flock;

}  // namespace

Result<Ledger> Ledger::open(const std::filesystem::path& path) {
  Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file)
    return fail_errno("cannot open {}, where donors note the room they have promised", path.string());
  return Ledger(std::move(file), random_value<uint32_t>() % kAccounts * kAccountSpan);
}

void Ledger::post(uint64_t bytes) const {
  const auto pages = static_cast<off_t>(bytes / kPageBytes);
  RangeLock owed{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = account_, .l_len = pages};
  RangeLock rest{
      .l_type = F_UNLCK, .l_whence = SEEK_SET, .l_start = account_ + pages, .l_len = kAccountSpan - pages};
  if (pages > 0) fcntl(file_.get(), F_OFD_SETLK, &owed);
  fcntl(file_.get(), F_OFD_SETLK, &rest);
}

// The kernel names one lock of another holder at a time, in no order. It names one again if that has grown
// meanwhile.
uint64_t Ledger::others_bytes() const {
  std::map<off_t, off_t> entries;
  std::vector<std::pair<off_t, off_t>> unsearched{{0, kAccounts * kAccountSpan}};
  while (!unsearched.empty()) {
    const auto [start, end] = unsearched.back();
    unsearched.pop_back();
    RangeLock found{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = end - start};
    if (start >= end || fcntl(file_.get(), F_OFD_GETLK, &found) != 0) continue;
    if (found.l_type == F_UNLCK || found.l_len == 0) continue;
    entries[found.l_start] = found.l_len;
    unsearched.emplace_back(start, found.l_start);
    unsearched.emplace_back(found.l_start + found.l_len, end);
  }
  uint64_t pages = 0;
  for (const auto& [account, length] : entries) pages += length;
  return pages * kPageBytes;
}

}  // namespace farfence::donor
