// Calls exec at a line on stdin, having given the kernel far pages to visit once the other threads are dead.
// Each is evicted if it can be. The new program prints "started".
#include <linux/futex.h>
#include <sys/syscall.h>

#include "support/paged.h"

using namespace behaviour;

namespace {

void keep_own_list(Bytes head_page, Bytes entry_page) {
  auto* entry = reinterpret_cast<robust_list*>(entry_page.data());
  auto* head = new (head_page.data()) robust_list_head{.list = {entry}, .futex_offset = sizeof *entry};
  entry->next = &head->list;
  *reinterpret_cast<pid_t*>(entry + 1) = gettid();
  must(syscall(SYS_set_robust_list, head, sizeof *head));
}

// libc leaves a mutex on record after a timeout.
void time_out_and_discard(Bytes page) {
  pthread_mutex_t* mutex = robust_mutex_at(page);
  const timespec past{};
  pthread_mutex_lock(mutex);
  pthread_mutex_timedlock(mutex, &past);
  advise(page, MADV_DONTNEED);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view kind = argv[1];
  const Bytes block = map_apart(kMiB);
  if (kind == "mutex") pthread_mutex_lock(robust_mutex_at(pages(block, 100)));
  if (kind == "discarded-mutex") time_out_and_discard(pages(block, 100));
  if (kind == "own-list") keep_own_list(pages(block, 100), pages(block, 200));
  if (kind == "tid-word") syscall(SYS_set_tid_address, pages(block, 100).data());
  press();
  evict_all_but(block, kind == "discarded-mutex" ? 0 : 1);
  must(write(STDOUT_FILENO, "ready\n", 6));
  char line = 0;
  must(read(STDIN_FILENO, &line, 1));
  execl("/bin/echo", "echo", "started", nullptr);
  return 1;
}
