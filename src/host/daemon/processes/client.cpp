#include "host/daemon/processes/client.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "base/linux.h"
#include "base/proc_files.h"
#include "base/process.h"

namespace farfence::host {
namespace {

// A client that could shrink the channel could make the daemon fault on it.
constexpr int kChannelSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

Result<> check_kind(int fd, std::string_view kind) {
  std::array<char, 64> target{};  // The library's call would look the name up twice.
  if (readlink(fmt::format("/proc/self/fd/{}", fd).c_str(), target.data(), target.size() - 1) < 0 ||
      target.data() != fmt::format("anon_inode:[{}]", kind))
    return fail("a descriptor is not the {} expected", kind);
  return {};
}

struct stat status_of(int fd) {
  struct stat status{};
  fstat(fd, &status);
  return status;
}

// It never waits for a file system.
std::optional<dev_t> device_of(int fd) {
  struct statx status{};
  if (statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Any other file might be one that cannot be mapped.
bool is_channel(int fd) {
  constexpr int kOfNote = kChannelSeals | F_SEAL_WRITE | F_SEAL_FUTURE_WRITE | INT32_MIN;
  const struct stat status = status_of(fd);
  return (fcntl(fd, F_GET_SEALS) & kOfNote) == kChannelSeals && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR &&
         status.st_size == channel::kChannelFileBytes && status.st_uid == geteuid();
}

// Linux 6.12 says EINVAL, and later ones ENOENT, if the number lives on as a group's, or names a thread.
bool says_no_such_task(int error) { return error == ESRCH || error == EINVAL || error == ENOENT; }

// Empty if it has no such descriptor, or is ending.
Result<Fd> take_from(const Task& evictor, int number) {
  Fd descriptor = take_descriptor(evictor.pidfd, number);
  if (!descriptor && errno != EBADF && errno != ESRCH) return fail_errno("cannot take its descriptors");
  return descriptor;
}

Result<ClientLink> map_link(Fd memory, Fd doorbell) {
  return Mapping::shared(memory.get(), sizeof(channel::Channel)).map([&](Mapping&& mapping) {
    return ClientLink{std::move(memory), std::move(doorbell), std::move(mapping)};
  });
}

}  // namespace

Result<ClientLink> ClientLink::create(const std::string& channel_name) {
  Fd memory(memfd_create(channel_name.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  Fd doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!memory || !doorbell || ftruncate(memory.get(), channel::kChannelFileBytes) != 0 ||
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

Result<Task> Task::process(int pid) {
  Fd pidfd = open_pidfd(pid);
  if (!pidfd) return fail_errno("cannot watch process {}", pid);
  const uint64_t inode = status_of(pidfd.get()).st_ino;
  return Task{.pidfd = std::move(pidfd), .tid = pid, .inode = inode};
}

Result<std::optional<Task>> Task::find(ProcessId id, unsigned pidfd_flags) {
  Task task{.pidfd = open_pidfd(id.pid, pidfd_flags), .tid = id.pid, .inode = id.inode};
  if (!task.pidfd && !says_no_such_task(errno)) return fail_errno("cannot look for task {}", id.pid);
  if (!task.pidfd || status_of(task.pidfd.get()).st_ino != task.inode || task.ended()) return std::nullopt;
  return task;
}

Result<std::optional<Task>> Task::find_evictor(const ClientRecord& record) {
  return find({.inode = record.evictor_inode, .pid = record.evictor_tid}, kernel::kPidfdThread);
}

bool Task::ended() const { return pidfd.readable(); }

bool Task::is_ending() const { return !take_descriptor(pidfd, -1) && errno == ESRCH; }

Result<> check_can_retake(const Task& evictor, const channel::Ready& numbers) {
  return take_from(evictor, numbers.channel).map([](const Fd&) {});
}

Result<Fd> take_stripe(const Task& evictor, const channel::Channel& channel, Stripe stripe) {
  auto taken = take_from(evictor, channel.striping.descriptors[stripe]);
  FARFENCE_TRY(taken);
  const bool was_taken = (channel.striping.taken & channel::only(stripe)) != 0;
  // A look into /proc takes ten times as long. Of the kernel's nameless files, no other knows that request.
  static const std::optional<dev_t> nameless = device_of(Fd(eventfd(0, EFD_CLOEXEC)).get());
  if (was_taken && nameless && device_of(taken->get()) == nameless && Userfault::is_enabled(taken->get()))
    return taken;
  if (!check_userfaultfd(taken->get())) return Fd();
  if (!was_taken && !Userfault::is_enabled(taken->get()))
    FARFENCE_TRY(Userfault::enable(taken->get(), channel.removals.reported));
  return taken;
}

Result<std::optional<RetakenClient>> retake(const Task& evictor, const channel::Ready& numbers) {
  std::vector<Fd> taken;
  for (const int number : {numbers.userfaultfd, numbers.channel, numbers.doorbell}) {
    auto descriptor = take_from(evictor, number);
    FARFENCE_TRY(descriptor);
    if (!*descriptor) return std::nullopt;
    taken.push_back(std::move(*descriptor));
  }
  if (!check_userfaultfd(taken[0].get()) || !is_channel(taken[1].get()) ||
      !check_kind(taken[2].get(), "eventfd")) {
    return std::nullopt;
  }
  auto link = map_link(std::move(taken[1]), std::move(taken[2]));
  FARFENCE_TRY(link);
  auto arena = std::make_shared<Userfault>(std::move(taken[0]), numbers.arena_address);
  // A child of fork uses its stripes before any answer.
  const channel::Striping& shared = link->channel().striping;
  const StripeSet not_refused = shared.offered & (shared.taken | ~shared.answered);
  for (Stripe stripe = 1; stripe < channel::kStripes; ++stripe) {
    if ((not_refused & channel::only(stripe)) == 0) continue;
    auto descriptor = take_stripe(evictor, link->channel(), stripe);
    FARFENCE_TRY(descriptor);
    if (!*descriptor) return std::nullopt;
    arena->add(stripe, std::move(*descriptor));
  }
  return RetakenClient{std::move(arena), std::move(*link)};
}

}  // namespace farfence::host
