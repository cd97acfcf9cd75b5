#include "host/state/recorded_address.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <set>

namespace farfence::host {
namespace {

TEST(RecordedAddress, IsWholeAfterEveryInstructionOfItsWriter) {
  static constexpr std::array<Address, 4> kAddresses{{{}, {{1, 2}, 3}, {{4, 5}, 6}, {{7, 8}, 9}}};
  void* const shared =
      mmap(nullptr, sizeof(RecordedAddress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& record = *static_cast<RecordedAddress*>(shared);
  const pid_t writer = fork();
  if (writer == 0) {
    if (ptrace(PTRACE_TRACEME) == 0) raise(SIGSTOP);
    for (const Address address : kAddresses) record.store(address);
    _exit(0);
  }
  std::set<Address> seen;
  for (int status = 0; waitpid(writer, &status, 0) == writer && WIFSTOPPED(status);) {
    seen.insert(record.load());
    ptrace(PTRACE_SINGLESTEP, writer, nullptr, nullptr);
  }
  EXPECT_EQ(seen, std::set(kAddresses.begin(), kAddresses.end()));
  munmap(shared, sizeof(RecordedAddress));
}

}  // namespace
}  // namespace farfence::host
