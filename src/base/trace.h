#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include "base/time.h"
namespace farfence {
struct TraceRecord { int64_t kind, key, t[14]; };
inline thread_local TraceRecord trace_now{};
inline int64_t trace_ns(Instant at) { return at.time_since_epoch().count(); }
inline void stamp_trace(int i) { static const bool on = getenv("FFTRACE"); if (on) trace_now.t[i] = trace_ns(clock_now()); }
inline void emit_trace(int kind, int64_t key) {
  static const bool on = getenv("FFTRACE") != nullptr;
  if (!on) return;
  thread_local TraceRecord* ring = nullptr;
  thread_local size_t next = 0;
  const size_t n = kind == 1 ? 8192 : 131072;
  if (ring == nullptr) {
    char name[64];
    snprintf(name, sizeof name, "/dev/shm/fftrace/%d", gettid());
    const int fd = open(name, O_RDWR | O_CREAT, 0666);
    if (ftruncate(fd, n * sizeof *ring) != 0) abort();
    ring = (TraceRecord*)mmap(nullptr, n * sizeof *ring, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0);
    memset(ring, 0, n * sizeof *ring);
    close(fd);
  }
  trace_now.kind = kind; trace_now.key = key; trace_now.t[13] = sched_getcpu();
  ring[next++ % n] = trace_now;
  __builtin_prefetch(&ring[next % n], 1); __builtin_prefetch(&ring[next % n].t[8], 1);
}
#define KNOB(name, otherwise) ([] { static const double v = getenv(name) ? atof(getenv(name)) : (otherwise); return v; }())
}
