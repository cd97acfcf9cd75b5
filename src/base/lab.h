// Scratch: stamps on every miss, and switches that take turns within one run. lab/run.py reads them.
#pragma once
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <initializer_list>

namespace lab {
struct Record { int16_t kind, cpu; uint32_t page; int64_t t; int32_t v[12]; };
constexpr size_t kRecords = 3 << 20;
struct Shared {
  int64_t slice, count, on;
  int64_t knobs[16][32];
  alignas(8192) std::atomic<uint64_t> next;
  alignas(4096) Record records[kRecords];
};
inline Shared* shared() {
  static Shared* const s = [] {
    const char* path = getenv("LAB_FILE");
    const int fd = path ? open(path, O_RDWR) : -1;
    void* p = mmap(nullptr, sizeof(Shared), 3, fd < 0 ? MAP_SHARED | MAP_ANONYMOUS : MAP_SHARED | MAP_POPULATE, fd, 0);
    if (fd >= 0) close(fd);
    return static_cast<Shared*>(p);
  }();
  return s;
}
inline int64_t clock() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
inline int64_t ns(auto instant) { return instant.time_since_epoch().count(); }
inline int64_t knob(char letter) {
  Shared* s = shared();
  if (s->count == 0) return 0;
  return s->knobs[__builtin_ia32_rdtsc() / s->slice % s->count][letter - 'a'];
}
struct Stamps { int64_t send, delay, sent, kernel, read, lands, due, released, opened, mapped; };
inline thread_local Stamps T;
// Times are kept relative to `t`; anything small is kept as it is.
inline void add(int kind, uint32_t page, int64_t t, std::initializer_list<int64_t> values) {
  Shared* s = shared();
  if (!s->on) return;
  static thread_local uint64_t next = 0;
  if (next % 64 == 0) next = s->next.fetch_add(64);
  if (next >= kRecords) return;
  Record& r = s->records[next++];
  r.kind = kind; r.cpu = sched_getcpu(); r.page = page; r.t = t;
  int i = 0;
  for (int64_t v : values) r.v[i++] = v > 4000000000L ? v - t : v;
  const uint64_t tsc = __builtin_ia32_rdtsc();
  r.v[11] = s->on * 10000 + tsc / s->slice % s->count * 100 + tsc % s->slice * 100 / s->slice;
  __builtin_prefetch(&r + 1, 1);
}
}  // namespace lab
