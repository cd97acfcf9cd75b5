#include "client/evictor/held/holders.h"

#include <poll.h>

#include <utility>

#include "client/os/kernel_files.h"

namespace farfence::client {

namespace {

// Proprietary, out-of-tree and unsigned modules. The kernel notes one before it runs, and never forgets.
constexpr uint64_t kForeignCode = (1 << 0) | (1 << 12) | (1 << 13);

// There KVM writes to the pages of a nested guest through plain references. Later kernels pin them.
bool may_be_linux_6_12(long proc) {
  const long file = open_in(proc, "sys/kernel/osrelease");
  Text release(file);
  const bool matches = release.skip("6.12.") || release.failed();
  sys(SYS_close, file);
  return matches;
}

}  // namespace

Holders::Module::Module(long sysfs, const char* path) {
  const long directory = open_in(sysfs, path, O_PATH);
  if (directory < 0) return;
  references_ = open_in(directory, "refcnt");
  dependants_ = open_in(directory, "holders");
  sys(SYS_close, directory);
}

// It has a reference from each socket or open device, and from each module that depends on it.
bool Holders::Module::may_be_in_use() const {
  const std::optional<uint64_t> references = Text(references_).number();
  uint64_t dependants = 0;
  const auto count = [&](const char* /*module*/) { return ++dependants == 0; };
  return !references || any_entry(dependants_, count) || *references != dependants;
}

void Holders::open(long proc, long sysfs) {
  *this = {};
  proc_ = proc;
  sysfs_ = sysfs;
  kvm_holds_ = may_be_linux_6_12(proc);
  taints_ = open_in(proc, "sys/kernel/tainted");
  device_events_ = open_in(sysfs, "kernel/uevent_seqnum");
  backing_devices_ = open_in(sysfs, "class/bdi");
  mounts_ = open_in(proc, "self/mountinfo");
  mount_statistics_ = open_in(proc, "self/mountstats");
  file_systems_ = open_in(proc, "filesystems");
  tls_ = Module(sysfs, "module/tls");
  vmci_ = Module(sysfs, "module/vmw_vmci");
  if (kvm_holds_)
    kvm_ = Module(sysfs, exists_in(sysfs, "module/kvm_amd") ? "module/kvm_amd" : "module/kvm_intel");
}

Holders::Kind Holders::look() {
  const std::optional<uint64_t> events = Text(device_events_).number();
  const uint64_t taints = Text(taints_).number().value_or(kForeignCode);
  if (!events || mounts_ < 0 || (taints & kForeignCode) != 0) return Kind::anyone;
  if (exists_in(proc_, "thread-self/net/tls_stat") && tls_.may_be_in_use()) return Kind::anyone;

  pollfd mounts{.fd = static_cast<int>(mounts_), .events = POLLPRI};
  const bool mounts_changed = sys(SYS_poll, &mounts, 1, 0) != 0;
  if (std::exchange(surveyed_at_, events) != events || mounts_changed) {
    sees_nfs_ = false;
    sees_vmci_ = exists_in(sysfs_, "class/misc/vmci");
    sees_kvm_ = kvm_holds_ && exists_in(sysfs_, "class/misc/kvm");
    // A server of ublk always has a ring, and so passes for one of FUSE.
    surveyed_ = exists_in(sysfs_, "class/cuse") || exists_in(sysfs_, "class/ublk-char") ? Kind::fuse_servers
                                                                                        : Kind::none;
    const auto holds_for_anyone = [&](const char* name) {
      surveyed_ = std::max(surveyed_, kind_of_backing_device(name));
      return surveyed_ == Kind::anyone;
    };
    if (any_entry(backing_devices_, holds_for_anyone) || exists_in(sysfs_, "bus/pci/drivers/bcm-vk"))
      surveyed_ = Kind::anyone;
  }
  const bool in_use = (sees_nfs_ && nfs_has_read_directly()) || (sees_vmci_ && vmci_.may_be_in_use()) ||
                      (sees_kvm_ && kvm_.may_be_in_use());
  return in_use ? Kind::anyone : surveyed_;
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
    if (!mounts.skip("nfs")) return mounts.failed() ? Kind::anyone : Kind::fuse_servers;
    sees_nfs_ = true;
    return Kind::none;
  }
  Text known(file_systems_);
  return known.skip_past("\tnfs\n") || known.failed() ? Kind::anyone : Kind::fuse_servers;
}

// The count covers every process, and NFS raises it before it takes the pages.
bool Holders::nfs_has_read_directly() const {
  Text text(mount_statistics_);
  while (text.skip_past("\n\tbytes:\t")) {
    if (text.skip_past(" ") && text.skip_past(" ") && text.next() != '0') return true;
  }
  return text.failed();
}

}  // namespace farfence::client
