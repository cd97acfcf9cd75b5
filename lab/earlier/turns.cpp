// Takes turns among variants. Knobs: 0 spin us, 1 yield, 2 idle spinners, 3 poll always, 4.. free
#include "src/base/lab.h"
#include <sched.h>
#include <sys/prctl.h>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>
#include <fstream>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <sys/resource.h>
#include <cstring>
#include <map>
uint64_t now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
// Knob 4: us after which a preempted service is moved. 5: 1 = to any CPU. 6: pollers too.
void rescuer(std::vector<int> cpus) {
  setpriority(PRIO_PROCESS, gettid(), -20);
  struct Cpu { perf_event_mmap_page* top; uint64_t tail = 0, idle_since = 0; };
  std::vector<Cpu> all; constexpr size_t B = 256 * 4096;
  for (int c : cpus) {
    perf_event_attr a{.type = PERF_TYPE_SOFTWARE, .size = sizeof a, .config = PERF_COUNT_SW_DUMMY};
    a.context_switch = a.sample_id_all = a.watermark = 1; a.wakeup_watermark = B; a.sample_type = PERF_SAMPLE_TID;
    int fd = syscall(SYS_perf_event_open, &a, -1, c, -1, 0); if (fd < 0) return perror("perf");
    all.push_back({(perf_event_mmap_page*)mmap(0, B + 4096, PROT_READ, MAP_SHARED, fd, 0)});
  }
  struct W { uint64_t since; int cpu; }; std::map<int, W> waiting;
  for (;;) {
    if (!lab::knob(4) && !lab::knob(7)) { usleep(1000); waiting.clear(); for (auto& c : all) c.tail = c.top->data_head; continue; }
    uint64_t t = now();
    for (size_t i = 0; i < all.size(); i++) { Cpu& c = all[i];
      uint64_t head = __atomic_load_n(&c.top->data_head, __ATOMIC_ACQUIRE);
      auto at = [&](uint64_t o) { return (char*)c.top + 4096 + o % B; };
      while (c.tail < head) {
        auto h = *(perf_event_header*)at(c.tail); if (!h.size) { c.tail = head; break; }
        int other = *(int*)at(c.tail + 12), own = *(int*)at(c.tail + 20); c.tail += h.size;
        if (h.type != PERF_RECORD_SWITCH_CPU_WIDE || !(h.misc & PERF_RECORD_MISC_SWITCH_OUT)) continue;
        c.idle_since = other == 0 ? t : 0; waiting.erase(other);
        int k = own > 0 ? lab::shared->kind[own].load() : 0;
        if ((h.misc & PERF_RECORD_MISC_SWITCH_OUT_PREEMPT) && (k == 1 || (k == 2 && lab::knob(6)))) waiting[own] = {t, cpus[i]}, lab::count(13);
      }
    }
    for (auto it = waiting.begin(); it != waiting.end(); ++it) {
      if (!lab::knob(4) || t - it->second.since < lab::knob(4) * 1000) continue;
      cpu_set_t was, to{}; int tid = it->first;
      if (sched_getaffinity(tid, sizeof was, &was)) { waiting.erase(it); break; }
      if (lab::knob(5)) { to = was; CPU_CLR(it->second.cpu, &to); it->second.since = t + 80000 - lab::knob(4) * 1000; if (it->second.since > t) it->second.since = t; }
      else { size_t best = 0; for (size_t i = 0; i < all.size(); i++) if (all[i].idle_since > all[best].idle_since) best = i;
        if (!all[best].idle_since) break; all[best].idle_since = 0; CPU_SET(cpus[best], &to); }
      sched_setaffinity(tid, sizeof to, &to); sched_setaffinity(tid, sizeof was, &was);
      lab::count(14); lab::count(15, (now() - t) / 1000);
      waiting.erase(it); break;
    }
  }
}
int main(int argc, char** argv) {
  int fd = open("/dev/shm/nudgelab.shared", O_RDWR | O_CREAT | O_TRUNC, 0666); ftruncate(fd, sizeof(lab::Shared)); lab::attach();
  cpu_set_t all; sched_getaffinity(0, sizeof all, &all); std::vector<int> cpus;
  for (int c = 0; c < CPU_SETSIZE; c++) if (CPU_ISSET(c, &all)) cpus.push_back(c);
  cpus.resize(cpus.size() - cpus.size() / 4);
  if (!fork()) { prctl(PR_SET_PDEATHSIG, 9); setsid(); std::ofstream("/proc/self/autogroup") << -10; rescuer(cpus); _exit(0); }
  setsid(); std::ofstream("/proc/self/autogroup") << 19;
  static std::atomic<uint32_t> spinners;
  for (unsigned i = 0; i < cpus.size(); i++) std::thread([=] {
    cpu_set_t s{}; CPU_SET(cpus[i], &s); sched_setaffinity(0, sizeof s, &s); sched_param p{}; sched_setscheduler(0, SCHED_IDLE, &p);
    for (;;) if (uint32_t n = spinners; cpus.size() - 1 - i < n) sched_yield(); else spinners.wait(n);
  }).detach();
  for (;;) {
    timespec t; clock_gettime(CLOCK_MONOTONIC, &t); uint64_t slot = (t.tv_sec * 1000000000ull + t.tv_nsec) / 100000000;
    uint32_t k[16] = {}; const char* p = argv[1 + slot % (argc - 1)];
    for (int i, v, n; sscanf(p, "%d=%d%n", &i, &v, &n) == 2; p += n + (p[n] == ',')) k[i] = v;
    for (int i = 0; i < 16; i++) lab::shared->knob[i] = k[i];
    lab::shared->slot = slot % 4096; spinners = k[2]; spinners.notify_all();
    t = {time_t((slot + 1) / 10), long((slot + 1) % 10 * 100000000)}; clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0);
  }
}
