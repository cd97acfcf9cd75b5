// Preloaded into a daemon, it refuses segmented sends as the kernel does on an IPsec route.
#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  const cmsghdr* control = CMSG_FIRSTHDR(message);
  if (control != nullptr && control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_SEGMENT) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_sendmsg, fd, message, flags);
}
