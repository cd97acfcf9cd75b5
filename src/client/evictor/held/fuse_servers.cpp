#include "client/evictor/held/fuse_servers.h"

#include <linux/kcmp.h>

#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

// By the last part of its path, since the rest depends on the mount namespace. To ask the file could block.
bool is_device(long directory, const char* name) {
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

// It finds the tables that a library program made unseen. The call fails for a thread that has ended.
bool has_other_table(long thread, long other) { return sys(SYS_kcmp, thread, other, KCMP_FILES) > 0; }

}  // namespace

void FuseServers::open(long proc) {
  descriptors_ = open_in(proc, "self/fd");
  threads_ = open_in(proc, "self/task");
  process_id_ = sys(SYS_getpid);
  evictor_id_ = sys(SYS_gettid);
}

bool FuseServers::may_include_this_process(uint32_t most_entries) {
  uint32_t entries = 0;
  const auto is_sign = [&](const char* name) {
    return ++entries > most_entries || is_device(descriptors_, name);
  };
  if (presumed_ || any_entry(descriptors_, is_sign)) return presumed_ = true;
  if (entries == 0) return true;  // As when the first thread has ended.

  // That was the first thread's table. The numbers are no use if /proc is another PID namespace's.
  bool saw_evictor = false;
  const auto is_unlisted = [&](const char* name) {
    const auto thread = static_cast<long>(number_from([&] { return *name++; }).value_or(0));
    saw_evictor |= thread == evictor_id_;
    if (++entries > most_entries) return presumed_ = true;
    return has_other_table(thread, process_id_) && has_other_table(thread, evictor_id_);
  };
  return any_entry(threads_, is_unlisted) || !saw_evictor;
}

}  // namespace farfence::client
