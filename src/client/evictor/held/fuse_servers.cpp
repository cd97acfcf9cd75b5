#include "client/evictor/held/fuse_servers.h"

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

}  // namespace

void FuseServers::open(long proc) { descriptors_ = open_in(proc, "self/fd"); }

bool FuseServers::may_include_this_process() {
  constexpr uint32_t kEntriesAsDearAsTest = 256;
  uint32_t entries = 0;
  const auto is_sign = [&](const char* name) {
    return ++entries > kEntriesAsDearAsTest || is_device(descriptors_, name);
  };
  if (presumed_ || any_entry(descriptors_, is_sign)) return presumed_ = true;
  return entries == 0;  // As when the first thread has ended.
}

}  // namespace farfence::client
