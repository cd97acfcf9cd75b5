#include "host/daemon/arena/kernel_trial.h"

#include <linux/capability.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <thread>

#include "base/linux.h"
#include "base/mapping.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "host/daemon/arena/userfault.h"

namespace farfence::host {
namespace {

constexpr int kPatienceMilliseconds = 10'000;
constexpr PageRange kTried{0, 1};
constexpr std::array<std::byte, kPageBytes> kContents{std::byte{1}};

Result<> require(bool works, std::string_view ability) {
  if (works) return {};
  return fail("this kernel, or a seccomp filter, does not let far memory work: it cannot {}", ability);
}

bool may_read_others_files() {
  const uint64_t capabilities = std::strtoull(word_in("/proc/self/status", "CapEff:").c_str(), nullptr, 16);
  return (capabilities & (CAP_TO_MASK(CAP_DAC_READ_SEARCH) | CAP_TO_MASK(CAP_DAC_OVERRIDE))) != 0;
}

// A process may always take its own, whatever Yama or another security module says. So this asks a child.
Result<> try_taking_a_descriptor() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd childs_end(ends[0]);
  Fd own_end(ends[1]);
  const pid_t child = fork();
  if (child < 0) return fail_errno("cannot start a process");
  if (char none = 0; child == 0) {
    own_end = {};
    _exit(static_cast<int>(read(childs_end.get(), &none, 1)));
  }
  const Fd taken = take_descriptor(open_pidfd(child), childs_end.get());
  own_end = {};
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  if (!taken && word_in("/proc/sys/kernel/yama/ptrace_scope") == "3") {
    return fail(
        "kernel.yama.ptrace_scope is 3, so the host could take no program's descriptors; set it to 2 or "
        "less, which takes a reboot");
  }
  return require(static_cast<bool>(taken), "take descriptors with pidfd_getfd");
}

class Trial {
 public:
  explicit Trial(Fd descriptor) : space_(std::move(descriptor), address_of(0)) {}

  Result<> run() {
    madvise(memory_.as<char>(), kExtentBytes, MADV_NOHUGEPAGE);
    FARFENCE_TRY(require(
        watch(0, UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP) && watch(1, UFFDIO_REGISTER_MODE_WP),
        "register memory with userfaultfd"));
    // The kernel touches the page, so a fault that is not served fails the call and raises no signal.
    toucher_ = std::jthread([this] { madvise(memory_.as<char>(), kPageBytes, MADV_POPULATE_READ); });
    FARFENCE_TRY(require(reports({}), "report a fault on an absent page"));
    FARFENCE_TRY(require(install() && holds({.pages = kTried}), "install a write-protected page"));
    toucher_ = std::jthread([this] { madvise(memory_.as<char>(), kPageBytes, MADV_POPULATE_WRITE); });
    FARFENCE_TRY(require(reports({.write = true, .protection = true}), "report a write to a protected page"));
    FARFENCE_TRY(
        require(space_.unprotect({0, 1}) && holds({.pages = kTried, .dirty = true}), "lift protection"));
    toucher_.join();
    FARFENCE_TRY(require(move() && holds({.pages = {1, 1}, .dirty = true}) &&
                             memory_.as<std::byte>()[kPageBytes] == kContents[0],
                         "move a page"));
    FARFENCE_TRY(require(space_.poison(0), "poison a page"));
    if (space_.is_poisoned_in(getpid(), 0)) return {};
    // After a restart it would take such marks for resident pages.
    return fail("the host needs CAP_SYS_ADMIN, without which page maps hide what their entries are");
  }

 private:
  [[nodiscard]] uint64_t address_of(Page page) const {
    return reinterpret_cast<uint64_t>(memory_.as<char>() + size_t{page} * kPageBytes);
  }
  [[nodiscard]] bool watch(Page page, uint64_t mode) const {
    uffdio_register request{.range = {address_of(page), kPageBytes}, .mode = mode};
    return ioctl(space_.fd(), UFFDIO_REGISTER, &request) == 0;
  }
  bool reports(Fault expected) {
    pollfd readable{.fd = space_.fd(), .events = POLLIN};
    std::vector<Fault> faults;
    if (TEMP_FAILURE_RETRY(poll(&readable, 1, kPatienceMilliseconds)) > 0)
      space_.read_reports(faults, space_.stripes());
    return faults == std::vector{expected};
  }
  // Whether this is all that is mapped.
  [[nodiscard]] bool holds(ResidentRun expected) const {
    const auto runs = space_.resident(getpid(), {0, kExtentPages});
    if (!runs || runs->size() != expected.pages.count) return false;
    return runs->empty() || (runs->front().pages.first == expected.pages.first &&
                             runs->front().pages.count == 1 && runs->front().dirty == expected.dirty);
  }
  bool install() { return space_.install(kTried, kContents.data(), false).pages == 1; }
  [[nodiscard]] bool move() const {
    kernel::UffdioMove request{.dst = address_of(1), .src = address_of(0), .len = kPageBytes};
    return TEMP_FAILURE_RETRY(ioctl(space_.fd(), kernel::kUffdioMove, &request)) == 0;
  }

  Mapping memory_ = Mapping::zeroed(kExtentBytes);
  std::jthread toucher_;  // Closing the descriptor first lets it go.
  Userfault space_;
};

}  // namespace

Result<> try_out_kernel() {
  const auto device = Userfault::open_device();
  FARFENCE_TRY(device);
  Fd descriptor(ioctl(device->get(), USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK));
  if (!descriptor) return fail_errno("/dev/userfaultfd gives no userfaultfd; pass the real device in");
  FARFENCE_TRY(Userfault::enable(descriptor.get()));
  FARFENCE_TRY(try_taking_a_descriptor());
  FARFENCE_TRY(Trial(std::move(descriptor)).run());
  if (may_read_others_files()) return {};
  return fail("the host needs CAP_DAC_READ_SEARCH, without which it cannot take other users' programs over");
}

}  // namespace farfence::host
