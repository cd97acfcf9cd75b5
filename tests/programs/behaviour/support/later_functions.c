// What the cases and their libraries call, and glibc 2.28 lacks.
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int __xstat(int version, const char* path, void* status);
int __fxstat(int version, int file, void* status);

char __libc_single_threaded = 0;

int stat(const char* path, void* status) { return __xstat(1, path, status); }
int fstat(int file, void* status) { return __fxstat(1, file, status); }
pid_t gettid(void) { return (pid_t)syscall(SYS_gettid); }
int tgkill(pid_t process, pid_t thread, int signal) {
  return (int)syscall(SYS_tgkill, process, thread, signal);
}
int close_range(unsigned first, unsigned last, int flags) {
  return (int)syscall(SYS_close_range, first, last, flags);
}
pid_t _Fork(void) { return fork(); }

int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock, const struct timespec* until) {
  struct timespec now;
  struct timespec real;
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &real);
  real.tv_sec += until->tv_sec - now.tv_sec + 1;
  return pthread_mutex_timedlock(mutex, &real);
}
