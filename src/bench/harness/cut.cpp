#include "bench/harness/cut.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/process.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

bool is_udp_socket(const Fd& fd) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  return getsockopt(fd.get(), SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_UDP;
}

}  // namespace

Cut::Cut(pid_t pid) {
  sock_filter keep_nothing = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{.len = 1, .filter = &keep_nothing};
  const Fd process = open_pidfd(pid);
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid))) {
    Fd fd = take_descriptor(process, std::stoi(entry.path().filename()));
    if (!is_udp_socket(fd)) continue;
    must(setsockopt(fd.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), "filter a socket");
    sockets_.push_back(std::move(fd));
  }
  if (sockets_.empty()) give_up("cannot reach the sockets of process {}; that takes CAP_SYS_PTRACE", pid);
}

Cut::~Cut() {
  const int unused = 0;
  for (const Fd& socket : sockets_)
    setsockopt(socket.get(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
}

}  // namespace farfence::bench
