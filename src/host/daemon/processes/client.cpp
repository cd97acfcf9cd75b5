#include "host/daemon/processes/client.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <filesystem>

#include "base/linux.h"
#include "base/proc_files.h"
#include "base/process.h"

namespace farfence::host {
namespace {

// A client that could shrink the channel could make the daemon fault on it.
constexpr int kChannelSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

Result<> check_kind(int fd, std::string_view kind) {
  std::error_code unreadable;
  const auto target = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), unreadable);
  if (target != fmt::format("anon_inode:[{}]", kind))
    return fail("a descriptor is not the {} expected", kind);
  return {};
}

struct stat status_of(int fd) {
  struct stat status{};
  fstat(fd, &status);
  return status;
}

Result<ClientLink> map_link(Fd memory, Fd doorbell) {
  FARFENCE_TRY(check_kind(doorbell.get(), "eventfd"));
  if ((fcntl(memory.get(), F_GET_SEALS) & (kChannelSeals | INT32_MIN)) != kChannelSeals ||
      status_of(memory.get()).st_size != sizeof(channel::Channel)) {
    return fail("a descriptor is not the channel expected");
  }
  return Mapping::shared(memory.get(), sizeof(channel::Channel)).map([&](Mapping&& mapping) {
    return ClientLink{std::move(memory), std::move(doorbell), std::move(mapping)};
  });
}

}  // namespace

Result<ClientLink> ClientLink::create(const std::string& channel_name) {
  Fd memory(memfd_create(channel_name.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  Fd doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!memory || !doorbell || ftruncate(memory.get(), sizeof(channel::Channel)) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, kChannelSeals) != 0) {
    return fail_errno("cannot make a channel");
  }
  return map_link(std::move(memory), std::move(doorbell));
}

uint64_t ClientLink::inode() const { return status_of(memory.get()).st_ino; }

Result<> check_userfaultfd(int fd) { return check_kind(fd, "userfaultfd"); }

Result<Task> Task::thread_of(int pid, Fd pidfd) {
  FARFENCE_TRY(check_kind(pidfd.get(), "pidfd"));
  // It is -1 once the thread has ended.
  const auto tid = static_cast<int>(number_in(fmt::format("/proc/self/fdinfo/{}", pidfd.get()), "Pid:"));
  if (access(fmt::format("/proc/{}/task/{}", pid, tid).c_str(), F_OK) != 0) {
    return fail("the evictor is not a thread of the process that attaches");
  }
  const uint64_t inode = status_of(pidfd.get()).st_ino;
  return Task{.pidfd = std::move(pidfd), .tid = tid, .inode = inode};
}

Result<std::optional<Task>> Task::find_evictor(const ClientRecord& record) {
  Task task{.pidfd = open_pidfd(record.evictor_tid, kernel::kPidfdThread),
            .tid = record.evictor_tid,
            .inode = record.evictor_inode};
  if (!task.pidfd && errno != ESRCH) return fail_errno("cannot look for its evictor");
  if (!task.pidfd || status_of(task.pidfd.get()).st_ino != task.inode || task.ended()) return std::nullopt;
  return task;
}

bool Task::ended() const { return pidfd.readable(); }

Result<RetakenClient> retake(const Task& evictor, const channel::Ready& numbers) {
  const auto take = [&](int number) { return take_descriptor(evictor.pidfd, number); };
  Fd userfaultfd = take(numbers.userfaultfd);
  if (!userfaultfd) return fail_errno("cannot take its descriptors");
  FARFENCE_TRY(check_userfaultfd(userfaultfd.get()));
  return map_link(take(numbers.channel), take(numbers.doorbell)).map([&](ClientLink&& link) {
    return RetakenClient{std::move(userfaultfd), std::move(link)};
  });
}

}  // namespace farfence::host
