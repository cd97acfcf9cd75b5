#pragma once
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include "base/linux.h"
#include "base/mapping.h"
#include "base/fd.h"
#include "base/geometry.h"
namespace farfence::host {
class WarmFrame {
 public:
  WarmFrame() {
    pages_.bytes()[0] = pages_.bytes()[kPageBytes] = std::byte{1};
    uffdio_api api{.api = UFFD_API};
    ioctl(fd_.get(), UFFDIO_API, &api);
    uffdio_register r{.range = {address(), kPageBytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
    FARFENCE_CHECK(ioctl(fd_.get(), UFFDIO_REGISTER, &r) == 0);
  }
  void prepare() {
    uffdio_copy copy{.dst = address(), .src = address() + kPageBytes, .len = kPageBytes};
    ioctl(fd_.get(), UFFDIO_COPY, &copy);
  }
 private:
  uint64_t address() { return reinterpret_cast<uint64_t>(pages_.bytes().data()); }
  Mapping pages_ = Mapping::zeroed(2 * kPageBytes);
  Fd fd_{static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))};
};
}
