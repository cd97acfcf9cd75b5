#include "host/daemon/arena/core_watch.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <mutex>

#include "base/proc_files.h"

namespace farfence::host {
namespace {

// Otherwise the kernel gives the threads outside the namespace the idle thread's id.
bool sees_every_thread() {
  constexpr ino_t kFirstPidNamespace = 0xEFFFFFFC;
  struct stat own{};
  return stat("/proc/self/ns/pid", &own) == 0 && own.st_ino == kFirstPidNamespace;
}

}  // namespace

Result<std::shared_ptr<CoreWatch>> CoreWatch::shared() try {
  static std::mutex mutex;
  static std::weak_ptr<CoreWatch> present;
  const std::lock_guard lock(mutex);
  if (auto cores = present.lock()) return cores;
  auto cores = std::make_shared<CoreWatch>();
  if (auto watched = cores->watch(); !watched) return fail("{}", watched.error());
  present = cores;
  return cores;
} catch (const std::bad_alloc&) {
  return fail("the daemon is out of mappings");
}

Result<> CoreWatch::watch() {
  if (!sees_every_thread()) return fail("the daemon is in a namespace of process ids");
  perf_event_attr event{.type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = PERF_COUNT_SW_DUMMY};
  event.sample_type = PERF_SAMPLE_TID | PERF_SAMPLE_TIME;
  event.context_switch = event.sample_id_all = event.watermark = 1;
  event.wakeup_watermark = UINT32_MAX;
  for (int number = 0; number < std::min(get_nprocs_conf(), CPU_SETSIZE); ++number) {
    Core& core = cores_.emplace_back();
    const Fd fd(static_cast<int>(syscall(SYS_perf_event_open, &event, -1, number, -1, PERF_FLAG_FD_CLOEXEC)));
    if (!fd && errno == ENODEV) continue;  // It is offline.
    if (!fd || !core.switches.attach(fd)) return fail_errno("cannot watch a core's context switches");
    core.package =
        number_in(fmt::format("/sys/devices/system/cpu/cpu{}/topology/physical_package_id", number));
  }
  return {};
}

// A core that has never switched counts as idle. If it is not, the thread's arrival puts that right.
std::optional<uint32_t> CoreWatch::take_idle_core(int tid, const cpu_set_t& allowed, uint32_t near) {
  if (near >= cores_.size() || !cores_[near].package) return std::nullopt;
  struct Idle {
    uint32_t number;
    uint64_t head;
    Instant since;
  };
  std::optional<Idle> best;
  for (uint32_t number = 0; number < cores_.size(); ++number) {
    const Core& core = cores_[number];
    if (!CPU_ISSET(number, &allowed) || core.package != cores_[near].package) continue;
    const uint64_t head = core.switches.head();
    const Switch last = core.switches.ending_at(head);
    if (last.running() == tid) return std::nullopt;
    if (last.running() == 0 && core.taken_at_head != head && (!best || last.time > best->since))
      best = {number, head, last.time};
  }
  if (!best || cores_[best->number].taken_at_head.exchange(best->head) == best->head) return std::nullopt;
  return best->number;
}

}  // namespace farfence::host
