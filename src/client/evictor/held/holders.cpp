#include "client/evictor/held/holders.h"

#include <poll.h>

#include <utility>

#include "client/os/kernel_files.h"

namespace farfence::client {

void Holders::open(long proc, long sysfs) {
  *this = {};
  proc_ = proc;
  sysfs_ = sysfs;
  device_events_ = open_in(sysfs, "kernel/uevent_seqnum");
  backing_devices_ = open_in(sysfs, "class/bdi");
  mounts_ = open_in(proc, "self/mountinfo");
  mount_statistics_ = open_in(proc, "self/mountstats");
  file_systems_ = open_in(proc, "filesystems");
  tls_references_ = open_in(sysfs, "module/tls/refcnt");
  tls_dependants_ = open_in(sysfs, "module/tls/holders");
}

Holders::Kind Holders::look() {
  const std::optional<uint64_t> events = Text(device_events_).number();
  if (!events || mounts_ < 0 || has_tls_sockets()) return Kind::anyone;

  pollfd mounts{.fd = static_cast<int>(mounts_), .events = POLLPRI};
  const bool mounts_changed = sys(SYS_poll, &mounts, 1, 0) != 0;
  if (std::exchange(surveyed_at_, events) != events || mounts_changed) {
    sees_nfs_ = false;
    // A server of ublk always has a ring, and so passes for one of FUSE.
    surveyed_ = exists_in(sysfs_, "class/cuse") || exists_in(sysfs_, "class/ublk-char") ? Kind::fuse_servers
                                                                                        : Kind::none;
    const auto holds_for_anyone = [&](const char* name) {
      surveyed_ = std::max(surveyed_, kind_of_backing_device(name));
      return surveyed_ == Kind::anyone;
    };
    if (any_entry(backing_devices_, holds_for_anyone)) surveyed_ = Kind::anyone;
  }
  return sees_nfs_ && nfs_has_read_directly() ? Kind::anyone : surveyed_;
}

// A disk's backing device is named MAJOR:MINOR, and those of NFS and FUSE are 0:MINOR. Other file systems
// give their own names, and are trusted only if we have read their code.
Holders::Kind Holders::kind_of_backing_device(const char* name) {
  for (const char* pinning : {"btrfs-", "cifs-", "9p-", "mtd-"}) {
    if (after(pinning, name) != nullptr) return Kind::none;
  }
  if (!is_digit(*name)) return Kind::anyone;
  std::array<char, 24> field{' '};
  size_t length = 1;
  for (; length < field.size() - 2 && (is_digit(*name) || *name == ':'); ++name) field[length++] = *name;
  field[length] = ' ';
  if (*name != '\0') return Kind::fuse_servers;  // "-fuseblk"
  if (after(" 0:", field.data()) == nullptr) return Kind::none;

  if (Text mounts(mounts_); mounts.skip_past(field.data()) && mounts.skip_past(" - ")) {
    if (!mounts.skip("nfs")) return Kind::fuse_servers;
    sees_nfs_ = true;
    return Kind::none;
  }
  const bool may_be_nfs = file_systems_ < 0 || Text(file_systems_).skip_past("\tnfs\n");
  return may_be_nfs ? Kind::anyone : Kind::fuse_servers;
}

// The count covers every process, and NFS raises it before it takes the pages.
bool Holders::nfs_has_read_directly() const {
  for (Text text(mount_statistics_); text.skip_past("\n\tbytes:\t");) {
    if (text.skip_past(" ") && text.skip_past(" ") && text.next() != '0') return true;
  }
  return mount_statistics_ < 0;
}

// The module has a reference from each socket, and from each module that depends on it.
bool Holders::has_tls_sockets() const {
  if (!exists_in(proc_, "thread-self/net/tls_stat")) return false;
  const std::optional<uint64_t> references = Text(tls_references_).number();
  uint64_t dependants = 0;
  const auto count = [&](const char* /*module*/) { return ++dependants == 0; };
  return !references || any_entry(tls_dependants_, count) || *references != dependants;
}

}  // namespace farfence::client
