#include "bench/floors/parts.h"

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/linux.h"

namespace farfence::bench {

Child::Child(const std::function<void()>& body) : pid_(must(fork(), "fork")) {
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  [&]() noexcept { body(); }();
  _exit(0);
}

Child::~Child() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Child::check() const {
  siginfo_t ending{};
  waitid(P_PID, pid_, &ending, WEXITED | WNOHANG | WNOWAIT);
  if (ending.si_pid != 0) give_up("a process of the floor ended early");
}

LoopbackSocket::LoopbackSocket()
    : fd(must(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket")),
      address(
          std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}})) {
  socklen_t size = sizeof address;
  must(bind(fd.get(), &address, size), "bind to loopback");
  must(getsockname(fd.get(), &address, &size), "learn a socket's port");
}

Fd catch_faults(std::span<Words> pages, int flags) {
  Fd userfaultfd(static_cast<int>(
      must(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY | flags), "open userfaultfd")));
  uffdio_api api{.api = UFFD_API};
  must(ioctl(userfaultfd.get(), UFFDIO_API, &api), "set userfaultfd up");
  uffdio_register region{.range = {reinterpret_cast<uintptr_t>(pages.data()), pages.size_bytes()},
                         .mode = UFFDIO_REGISTER_MODE_MISSING};
  must(ioctl(userfaultfd.get(), UFFDIO_REGISTER, &region), "register with userfaultfd");
  return userfaultfd;
}

bool install(const Fd& userfaultfd, const Words* address, const Words& words) {
  uffdio_copy copy{.dst = reinterpret_cast<uintptr_t>(address),
                   .src = reinterpret_cast<uintptr_t>(&words),
                   .len = sizeof words};
  return ioctl(userfaultfd.get(), UFFDIO_COPY, &copy) == 0;
}

}  // namespace farfence::bench
