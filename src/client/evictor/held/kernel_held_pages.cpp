#include "client/evictor/held/kernel_held_pages.h"

#include <linux/mempolicy.h>

#include "client/os/kernel_files.h"

namespace farfence::client {

MaybeFailure KernelHeldPages::check_test_is_allowed() {
  if (any_among(0, 0) != Answer::unknown) return std::nullopt;
  return Failure{
      FARFENCE_ERROR_SYSTEM,
      Message({"mbind is forbidden, but paging needs it to find pages that the kernel is writing to: "
               "allow that call (for a container, see docs/deploy.md)"})};
}

void KernelHeldPages::open(const char* proc, const char* sysfs) {
  const long proc_directory = open_in(AT_FDCWD, proc, O_PATH);
  holders_.open(proc_directory, open_in(AT_FDCWD, sysfs, O_PATH));
  fuse_servers_.open(proc_directory);
}

bool KernelHeldPages::are_possible() {
  const Holders::Kind kind = holders_.look();
  if (kind != Holders::Kind::fuse_servers) return kind == Holders::Kind::anyone;
  return fuse_servers_.may_include_this_process();
}

// Migration fails for a page with a reference to spare. With no nodes named, every page is migrated.
KernelHeldPages::Answer KernelHeldPages::any_among(uintptr_t address, size_t bytes) {
  const long result =
      raw_system_call(SYS_mbind, {address, bytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE | MPOL_MF_STRICT});
  if (result == -EIO) return Answer::yes;
  return result < 0 ? Answer::unknown : Answer::no;
}

}  // namespace farfence::client
