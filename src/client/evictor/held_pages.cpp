// Without libc's string functions, which a sanitizer may have replaced.
#include "client/evictor/held_pages.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/mempolicy.h>
#include <poll.h>

#include "client/os/kernel.h"

namespace farfence::client {
namespace {

// A file in /proc, from its start.
class Text {
 public:
  explicit Text(long file) : file_(file) {}

  // Zero at the end.
  char next() {
    if (at_ == size_) {
      size_ = std::max(0L, sys(SYS_pread64, file_, chunk_.data(), chunk_.size(), offset_));
      offset_ += size_;
      at_ = 0;
    }
    return at_ < size_ ? chunk_[at_++] : '\0';
  }

  // The first character must not recur, unless it is the last.
  bool skip_past(const char* wanted) {
    for (const char* rest = wanted; *rest != '\0';) {
      const char character = next();
      if (character == '\0') return false;
      if (character != *rest) rest = wanted;
      if (character == *rest) ++rest;
    }
    return true;
  }

 private:
  long file_;
  long offset_ = 0;
  long size_ = 0;
  long at_ = 0;
  std::array<char, 4096> chunk_{};
};

bool is_fuse_device(long directory, const char* name) {
  constexpr std::array kDevice = std::to_array("/dev/fuse");
  std::array<char, kDevice.size()> target{};
  sys(SYS_readlinkat, directory, name, target.data(), target.size());
  return std::ranges::mismatch(target, kDevice).in1 == target.end();
}

}  // namespace

void HeldPages::open(const char* process_directory) {
  *this = {};
  const long directory = sys(SYS_open, process_directory, O_PATH | O_CLOEXEC);
  const auto open_file = [&](const char* name) {
    return sys(SYS_openat, directory, name, O_RDONLY | O_CLOEXEC);
  };
  mounts_ = open_file("mounts");
  mount_statistics_ = open_file("mountstats");
  descriptors_ = open_file("fd");
  sys(SYS_close, directory);
}

bool HeldPages::are_possible() {
  if (possible_) return true;
  pollfd change{.fd = static_cast<int>(mounts_), .events = POLLPRI};
  const bool changed = sys(SYS_poll, &change, 1, 0) != 0;
  const uint64_t now = __rdtsc();
  const uint32_t fuse_mounts_before = fuse_mounts_;
  if (changed || !surveyed_) survey_mounts();
  if (changed && fuse_mounts_ > fuse_mounts_before) fuse_mounted_at_ = now;
  possible_ |= has_nfs_ && nfs_has_read_directly();
  // A server has the device before it mounts, or gets it from fusermount just after.
  constexpr uint64_t kSecond = 1'000'000 * kTicksPerMicrosecond;
  const bool due = changed || now - fuse_mounted_at_ < 2 * kSecond || now - looked_for_fuse_at_ >= kSecond;
  if (fuse_mounts_ != 0 && due) {
    possible_ |= serves_fuse();
    looked_for_fuse_at_ = __rdtsc();
  }
  return possible_;
}

bool HeldPages::cannot_be_found() { return are_possible() && any_among(0, 0) == Answer::unknown; }

// Migration fails for a page with a reference to spare. With no nodes named, every page is migrated.
HeldPages::Answer HeldPages::any_among(uintptr_t address, size_t bytes) {
  const long result =
      raw_system_call(SYS_mbind, {address, bytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE | MPOL_MF_STRICT});
  if (result == -EIO) return Answer::yes;
  return result < 0 ? Answer::unknown : Answer::no;
}

void HeldPages::survey_mounts() {
  const auto is_mounted = [&](const char* type) { return Text(mounts_).skip_past(type); };
  surveyed_ = true;
  has_nfs_ = is_mounted(" nfs ") || is_mounted(" nfs4 ");
  fuse_mounts_ = 0;
  for (const char* type : {" fuse ", " fuse.", " fuseblk"}) {
    for (Text mounts(mounts_); mounts.skip_past(type);) ++fuse_mounts_;
  }
  possible_ |= mounts_ < 0 || is_mounted(" ceph ") || is_mounted(" lustre ");
}

// By any process. NFS counts the bytes before it takes the pages.
bool HeldPages::nfs_has_read_directly() const {
  for (Text text(mount_statistics_); text.skip_past("\n\tbytes:\t");) {
    if (text.skip_past(" ") && text.skip_past(" ") && text.next() != '0') return true;
  }
  return mount_statistics_ < 0;
}

bool HeldPages::serves_fuse() const {
  alignas(dirent64) std::array<char, 4096> entries{};
  sys(SYS_lseek, descriptors_, 0, SEEK_SET);
  long size = 0;
  while ((size = sys(SYS_getdents64, descriptors_, entries.data(), entries.size())) > 0) {
    for (long at = 0; at < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(&entries[at]);
      if (is_fuse_device(descriptors_, entry.d_name)) return true;
      at += entry.d_reclen;
    }
  }
  return size < 0;
}

}  // namespace farfence::client
