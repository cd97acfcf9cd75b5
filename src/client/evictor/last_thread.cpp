#include "client/evictor/last_thread.h"

#include <sys/wait.h>

#include <utility>

#include "client/os/task_stat.h"

namespace farfence::client {
namespace {

constinit long stat_file = -1;  // In the evictor's table.
constinit Word exits = 0;       // Counted from the first thread's exit, before which none is the last.
constinit std::atomic<int> last_status = 0;

void end_if_last_thread_left() {
  const TaskStat first_thread(stat_file);
  if (!first_thread.is_zombie() || first_thread.number(TaskStat::threads) != 2) return;
  constexpr int kSignalled = 128;  // As shells report it.
  const auto status = static_cast<int>(first_thread.number(TaskStat::wait_status));
  if (exits != 0) sys(SYS_exit_group, last_status.load());
  sys(SYS_exit_group, WIFSIGNALED(status) ? kSignalled + WTERMSIG(status) : WEXITSTATUS(status));
}

}  // namespace

bool note_thread_exit(long process_id, int status) {
  const bool counts = exits != 0 ? sys(SYS_getpid) == process_id : sys(SYS_gettid) == process_id;
  if (!counts) return false;
  last_status = status;
  ++exits;
  return true;
}

void LastThreadWatch::open() {
  exits = 0;
  stat_file = sys(SYS_open, "/proc/self/stat", O_RDONLY | O_CLOEXEC);
}

void LastThreadWatch::sleep_while(const Word& bell, uint32_t value) {
  if (const uint32_t count = exits; std::exchange(exits_seen_, count) != count)
    nanoseconds_ = kShortestNanoseconds;
  const timespec timeout{.tv_sec = 0, .tv_nsec = nanoseconds_};
  if (client::sleep_while(bell, value, &timeout)) return;
  end_if_last_thread_left();
  nanoseconds_ = std::min(2 * nanoseconds_, kLongestNanoseconds);
}

}  // namespace farfence::client
