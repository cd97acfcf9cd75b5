// Preloaded into a host daemon, it spoils the calls that map pages, as the file in SPOIL_MAPPING says. That
// has a word and a page's address: "refuse" fails each call for the page, and "forget" wakes none of its
// waiters.
#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>

extern "C" int ioctl(int fd, unsigned long request, void* argument) {
  if (request == UFFDIO_COPY) {
    auto& copy = *static_cast<uffdio_copy*>(argument);
    std::string how;
    uint64_t address = 0;
    std::ifstream(std::getenv("SPOIL_MAPPING")) >> how >> address;
    const bool is_hit = address - copy.dst < copy.len;
    if (is_hit && how == "forget") copy.mode |= UFFDIO_COPY_MODE_DONTWAKE;
    if (is_hit && how == "refuse") {
      errno = ENOMEM;
      return -1;
    }
  }
  return static_cast<int>(syscall(SYS_ioctl, fd, request, argument));
}
