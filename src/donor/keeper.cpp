#include "donor/keeper.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "base/proc_files.h"
#include "base/process.h"
#include "donor/store/file_names.h"
#include "net/address.h"
#include "wire/heartbeat.h"

namespace farfence::donor {
namespace {

// Any process can take a keeper's name. But only the donor's user can have opened its store for writing.
Fd store_kept_by(int pid) {
  const std::filesystem::path folder = fmt::format("/proc/{}", pid);
  const std::filesystem::path input = folder / "fd/0";
  struct stat link{};
  struct stat file{};
  const bool is_ours = number_in(folder / "status", "Uid:") == getuid() && lstat(input.c_str(), &link) == 0 &&
                       (link.st_mode & S_IWUSR) != 0 && stat(input.c_str(), &file) == 0 &&
                       S_ISREG(file.st_mode) && file.st_uid == geteuid() &&
                       (file.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  return is_ours ? Fd(open(input.c_str(), O_RDWR | O_CLOEXEC)) : Fd();
}

// It closes its output once it can be found.
Result<int> start_keeper(const std::string& name, const Fd& store) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd output(ends[0]);
  Fd keepers_end(ends[1]);
  const std::vector<std::string> words{"farfence", std::string(Keeper::kCommand), name};
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, store.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, keepers_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO);
  pid_t pid = 0;
  errno = posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, argv_of(words).data(), environ);
  const Result<> started = errno == 0 ? Result<>() : fail_errno("cannot start a process");
  posix_spawn_file_actions_destroy(&actions);
  FARFENCE_TRY(started);
  keepers_end = {};
  char none = 0;
  TEMP_FAILURE_RETRY(read(output.get(), &none, 1));
  return pid;
}

}  // namespace

// It ends at SIGTERM, since a service manager may wait for all of a donor's processes.
void Keeper::become(const std::string& name) {
  prctl(PR_SET_NAME, name.c_str());
  sigset_t all_but_term;
  sigfillset(&all_but_term);
  sigdelset(&all_but_term, SIGTERM);
  close(STDOUT_FILENO);
  for (;;) sigsuspend(&all_but_term);
}

// Donors in containers may have one path. And reading a name never waits, as reading a command line can.
Keeper::Keeper(const std::filesystem::path& store, Address donor)
    : name_(fmt::format("keeper-{:08x}",
                        wire::digest_of(std::filesystem::absolute(store).native() + net::to_string(donor)))) {
  for (const int pid : all_process_ids()) {
    if (word_in(fmt::format("/proc/{}/comm", pid)) != name_) continue;
    Fd process = open_pidfd(pid);
    store_ = process ? store_kept_by(pid) : Fd();
    if (!store_) continue;
    pid_ = pid;
    process_ = std::move(process);
    return;
  }
}

Result<> Keeper::hold(Fd store) {
  if (process_ && !process_.readable() && is_same_file(store_.get(), store.get())) return {};
  let_go();
  const auto pid = start_keeper(name_, store);
  FARFENCE_TRY(pid);
  pid_ = *pid;
  process_ = open_pidfd(pid_);
  store_ = std::move(store);
  return {};
}

void Keeper::let_go() {
  if (!process_) return;
  send_signal(process_, SIGKILL);
  siginfo_t end{};
  waitid(P_PIDFD, process_.get(), &end, WEXITED);  // It fails for an earlier donor's child.
  process_ = {};
  store_ = {};
}

}  // namespace farfence::donor
