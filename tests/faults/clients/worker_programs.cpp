// The starter. A program that it starts with damaged arguments, or that is killed, leaves a bad status.
#include <spawn.h>
#include <sys/mman.h>

#include <cstring>
#include <filesystem>

#include "memory.h"
#include "worker.h"

namespace farfence::faults {

// Taking writing away evicts the page, so the child will have to wait for the daemon and a donor.
void Worker::write_command() {
  const std::filesystem::path own = history_.name();
  const std::vector<std::string> words{
      "/bin/sh",
      "-c",
      R"(exec "$@" </dev/null >/dev/null)",
      "sh",
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("recorder_plain"),
      own.parent_path() / fmt::format("child{}of{}", ++forks_, own.filename().string()),
      "w",
      std::to_string(64 * kPageBytes),
      "1",
      std::to_string(forks_)};
  void* page = nullptr;
  FARFENCE_CHECK(allocate(kPageBytes, &page) == FARFENCE_OK);
  auto* next = static_cast<char*>(page);
  for (const std::string& word : words) next = stpcpy(command_.emplace_back(next), word.c_str()) + 1;
  command_.push_back(nullptr);
  FARFENCE_CHECK(mprotect(page, kPageBytes, PROT_READ) == 0);
}

void Worker::start_program() {
  pid_t pid = 0;
  if (forks_ % 2 != 0) {
    FARFENCE_CHECK(posix_spawn(&pid, command_[0], nullptr, nullptr, command_.data(), environ) == 0);
  } else if (pid = fork(); pid == 0) {
    execv(command_[0], command_.data());
    _exit(EXIT_FAILURE);
  }
  if (pid < 0) return history_.add({.kind = Kind::fork, .seen = static_cast<uint32_t>(errno)});
  child_ = pid;
  release(std::exchange(command_, {}).front(), kPageBytes);
  write_command();
}

}  // namespace farfence::faults
