#include "client/preload/roll_calls.h"

#include <sys/stat.h>

#include <cstring>

#include "client/attachment.h"
#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

constinit std::atomic<bool> has_called_roll = false;

bool is_own_thread(uint64_t thread) {
  const Attachment* const attachment = current_attachment();
  return attachment != nullptr && attachment->host.evictor.has_thread(thread);
}

bool is_list_of_threads(int directory) {
  struct stat opened{};
  struct stat threads{};
  return sys(SYS_newfstatat, directory, "", &opened, AT_EMPTY_PATH) == 0 &&
         sys(SYS_newfstatat, AT_FDCWD, "/proc/self/task", &threads, 0) == 0 &&
         opened.st_dev == threads.st_dev && opened.st_ino == threads.st_ino;
}

// Returns how many bytes are left.
long drop_own_threads(int directory, char* entries, long bytes) {
  for (long at = 0; at < bytes;) {
    const auto& entry = *reinterpret_cast<const dirent64*>(entries + at);
    const long length = entry.d_reclen;
    const std::optional<uint64_t> number = number_from([name = entry.d_name]() mutable { return *name++; });
    if (number && is_own_thread(*number) && is_list_of_threads(directory)) {
      bytes -= length;
      std::memmove(entries + at, entries + at + length, bytes - at);
    } else {
      at += length;
    }
  }
  return bytes;
}

}  // namespace

bool is_roll_call_of_own_thread(int thread, int signal) {
  const bool can_be_blocked = signal > 0 && signal < NSIG && signal != SIGKILL && signal != SIGSTOP;
  if (!can_be_blocked || !is_own_thread(thread)) return false;
  has_called_roll = true;
  return true;
}

std::optional<long> list_after_roll_call(int directory, void* entries, unsigned bytes) {
  if (!has_called_roll) return std::nullopt;
  for (;;) {
    const long listed = sys(SYS_getdents64, directory, entries, bytes);
    if (listed <= 0) return listed;
    // Zero would mean the list's end.
    if (const long left = drop_own_threads(directory, static_cast<char*>(entries), listed)) return left;
  }
}

}  // namespace farfence::client
