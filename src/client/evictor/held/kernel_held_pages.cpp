#include "client/evictor/held/kernel_held_pages.h"

#include <linux/mempolicy.h>
#include <sys/resource.h>

#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

// By the last part of its path, since the rest depends on the mount namespace. To ask the file could block.
bool is_fuse_device(long directory, const char* name) {
  std::array<char, 256> target{};
  const long length = sys(SYS_readlinkat, directory, name, target.data(), target.size() - 1);
  if (length < 0) return length != -ENOENT;
  for (const char* at = target.data(); *at != '\0'; ++at) {
    for (const char* device : {"/fuse", "/cuse"}) {
      const char* rest = after(device, at);
      if (rest != nullptr && (*rest == '\0' || after(" (deleted)", rest) != nullptr)) return true;
    }
  }
  return false;
}

}  // namespace

void KernelHeldPages::open(const char* proc, const char* sysfs) {
  looking_ = 0;
  const long proc_directory = open_in(AT_FDCWD, proc, O_PATH);
  holders_.open(proc_directory, open_in(AT_FDCWD, sysfs, O_PATH));
  descriptors_ = open_in(proc_directory, "self/fd");
}

bool KernelHeldPages::are_possible() {
  const WordLock lock(looking_);
  const Holders::Kind kind = holders_.look();
  if (kind != Holders::Kind::fuse_servers) return kind == Holders::Kind::anyone;
  return may_serve_fuse();
}

// A FUSE device can be handed in at any time and unseen, so each look is a new one. Where the look would cost
// as much as the test, the process is taken for a server from then on.
bool KernelHeldPages::may_serve_fuse() {
  constexpr uint32_t kEntriesAsDearAsTest = 256;
  uint32_t entries = 0;
  const auto is_sign = [&](const char* name) {
    return ++entries > kEntriesAsDearAsTest || is_fuse_device(descriptors_, name);
  };
  if (taken_for_server_ || any_entry(descriptors_, is_sign)) return taken_for_server_ = true;
  return entries == 0;  // As when the first thread has ended.
}

// Migration fails for a page with a reference to spare. With no nodes named, every page is migrated.
bool KernelHeldPages::migrate(uintptr_t address, size_t bytes) {
  return raw_system_call(SYS_mbind, {address, bytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE | MPOL_MF_STRICT}) == 0;
}

std::optional<long> KernelHeldPages::count_own_faults() {
  rusage usage{};
  if (sys(SYS_getrusage, RUSAGE_THREAD, &usage) < 0) return std::nullopt;
  return usage.ru_minflt + usage.ru_majflt;
}

}  // namespace farfence::client
