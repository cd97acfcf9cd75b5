#include "cli/supervisor/post.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdlib>

#include "base/geometry.h"

namespace farfence::cli {
namespace {

constexpr const char* kPostVariable = "FARFENCE_SUPERVISOR_FD";
constexpr size_t kNoteBytes = 1 << 20;
constexpr size_t kPostBytes = kPageBytes + (2 * kNoteBytes);

// A supervisor of 0.7.0 has made only the first page.
Result<Mapping> map_post(const Fd& file) {
  if (lseek(file.get(), 0, SEEK_END) < off_t{kPostBytes} && ftruncate(file.get(), kPostBytes) != 0)
    return fail_errno("cannot make memory to share");
  return Mapping::shared(file.get(), kPostBytes);
}

void name_process(const char* name) { prctl(PR_SET_NAME, name); }

}  // namespace

struct Post::Note {
  pid_t author;
  pid_t last_serving;  // When it was left.
  uint64_t size;
  std::array<uint8_t, kNoteBytes - 16> bytes;
};

Result<Post> Post::create() {
  Fd file(memfd_create("farfence-supervisor", 0));
  if (!file) return fail_errno("cannot make memory to share");
  auto mapping = map_post(file);
  FARFENCE_TRY(mapping);
  setenv(kPostVariable, std::to_string(file.get()).c_str(), 1);
  Post post(std::move(file), std::move(*mapping));
  post.shared().supervisor = getpid();
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&post.shared().turn, &kind);
  return post;
}

Result<std::optional<Post>> Post::join() {
  const char* const number = std::getenv(kPostVariable);
  if (number == nullptr) return std::nullopt;
  const Fd file(static_cast<int>(std::strtol(number, nullptr, 10)));
  auto mapping = map_post(file);
  FARFENCE_TRY(mapping);
  Post post({}, std::move(*mapping));
  name_process("farfence");  // It may have been started by a descriptor's number.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != post.shared().supervisor) return fail("the supervisor has ended");
  return post;
}

bool Post::try_turn() const { return take_turn(pthread_mutex_trylock(&shared().turn)); }

void Post::await_turn() const {
  name_process("farfence-next");
  shared().standing_by = getpid();
  wake_supervisor();
  FARFENCE_CHECK(take_turn(pthread_mutex_lock(&shared().turn)));
  name_process("farfence");
}

bool Post::take_turn(int outcome_of_lock) const {
  if (outcome_of_lock == EOWNERDEAD) outcome_of_lock = pthread_mutex_consistent(&shared().turn);
  if (outcome_of_lock != 0) return false;
  shared().well_at = clock_now();
  shared().holder = getpid();
  return true;
}

void Post::report_serving() const {
  shared().serving = getpid();
  wake_supervisor();
}

// The kernel's protocol for robust futexes gives the mutex's first word, and a main thread's id is the pid.
pid_t Post::holder() const { return std::atomic_ref(shared().turn.__data.__lock).load() & FUTEX_TID_MASK; }

void Post::pass_turn_on(pid_t holder) const {
  const std::atomic_ref word(shared().turn.__data.__lock);
  for (int seen = word; holder != 0 && (seen & FUTEX_TID_MASK) == holder;) {
    if (word.compare_exchange_weak(seen, (seen & ~FUTEX_TID_MASK) | FUTEX_OWNER_DIED)) break;
  }
  syscall(SYS_futex, &shared().turn.__data.__lock, FUTEX_WAKE, INT_MAX);
}

Post::Note& Post::slot_of(uint64_t note) const {
  return reinterpret_cast<Note*>(&mapping_.bytes()[kPageBytes])[note % 2];
}

void Post::leave_note(std::span<const uint8_t> note) const {
  Note& slot = slot_of(shared().notes + 1);
  slot.author = getpid();
  slot.last_serving = shared().serving;
  slot.size = note.size() <= slot.bytes.size() ? note.size() : 0;
  std::ranges::copy(note.first(slot.size), slot.bytes.begin());
  ++shared().notes;
}

std::vector<uint8_t> Post::note() const {
  for (;;) {
    const uint64_t notes = shared().notes;
    const pid_t serving = shared().serving;
    const Note& slot = slot_of(notes);
    const bool is_current = serving == slot.author || serving == slot.last_serving;
    std::vector<uint8_t> copy(slot.bytes.begin(), slot.bytes.begin() + (is_current ? slot.size : 0));
    std::atomic_thread_fence(std::memory_order_acquire);
    if (shared().notes == notes) return copy;
  }
}

void Post::wake_supervisor() const { kill(shared().supervisor, SIGCHLD); }

}  // namespace farfence::cli
