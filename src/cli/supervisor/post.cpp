#include "cli/supervisor/post.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/geometry.h"

namespace farfence::cli {
namespace {

constexpr const char* kPostVariable = "FARFENCE_SUPERVISOR_FD";

}  // namespace

Result<Post> Post::create() {
  Fd file(memfd_create("farfence-supervisor", 0));
  if (!file || ftruncate(file.get(), kPageBytes) != 0) return fail_errno("cannot make a page to share");
  auto mapping = Mapping::shared(file.get(), kPageBytes);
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
  auto mapping = Mapping::shared(file.get(), kPageBytes);
  FARFENCE_TRY(mapping);
  Post post({}, std::move(*mapping));
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != post.shared().supervisor) return fail("the supervisor has ended");
  return post;
}

bool Post::try_turn() const { return take_turn(pthread_mutex_trylock(&shared().turn)); }

void Post::await_turn() const {
  const auto name = [](const char* text) { prctl(PR_SET_NAME, text); };
  name("farfence-next");
  shared().standing_by = getpid();
  wake_supervisor();
  FARFENCE_CHECK(take_turn(pthread_mutex_lock(&shared().turn)));
  name("farfence");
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

void Post::wake_supervisor() const { kill(shared().supervisor, SIGCHLD); }

}  // namespace farfence::cli
