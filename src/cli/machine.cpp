#include "cli/machine.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include <sstream>

#include "base/fd.h"
#include "base/memory_limit.h"
#include "base/units.h"

namespace farfence::cli {

Result<std::string> check_kernel() {
  utsname machine{};
  uname(&machine);
  std::pair<int, int> version;
  char dot = 0;
  std::istringstream(machine.release) >> version.first >> dot >> version.second;
  if (version < std::pair(6, 12)) {
    return fail("this is Linux {}, and a host needs 6.12 or later: install a newer kernel and reboot",
                machine.release);
  }
  std::string verdict = fmt::format("Linux {} is new enough", machine.release);
  if (version < std::pair(6, 16)) {
    verdict +=
        ". Before 6.16, evicting scattered pages interrupts a program's CPUs for each page instead of each "
        "batch, so programs that miss often at random are slower";
  }
  if (version < std::pair(6, 13))
    verdict += ". Before 6.13, each hole that munmap leaves in far memory counts towards vm.max_map_count";
  return verdict;
}

Result<> check_userfaultfd() {
  if (Fd(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC))) return {};
  if (errno == ENOENT) {
    return fail(
        "there is no /dev/userfaultfd: boot a kernel with CONFIG_USERFAULTFD, or pass the device into this "
        "container");
  }
  return fail("{}: start the host as root (with sudo); programs that use it need no privilege",
              fail_errno("cannot open /dev/userfaultfd").value());
}

Result<> check_memory(uint64_t bytes) {
  const MemoryBound bound = tightest(memory_bounds());
  if (bytes <= bound.bytes()) return {};
  if (bound.kind == MemoryBound::Kind::machine) {
    return fail("it needs {} of memory, and this machine has {}; lower it", format_size(bytes),
                format_size(bound.bytes()));
  }
  return fail("it needs {} of memory, and the cgroup {} allows {}; lower it, or raise that limit",
              format_size(bytes), bound.path.string(), format_size(bound.bytes()));
}

}  // namespace farfence::cli
