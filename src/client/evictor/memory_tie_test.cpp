#include "client/evictor/memory_tie.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>

#include "base/fd.h"
#include "base/linux.h"
#include "base/mapping.h"

namespace farfence::client {
namespace {

Fd new_userfaultfd() {
  return Fd(static_cast<int>(syscall(SYS_userfaultfd, O_NONBLOCK | UFFD_USER_MODE_ONLY)));
}

bool enable_and_register(const Fd& userfaultfd, const Mapping& page) {
  uffdio_api api{.api = UFFD_API};
  uffdio_register request{.range = {reinterpret_cast<uintptr_t>(page.bytes().data()), kPageBytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  return ioctl(userfaultfd.get(), UFFDIO_API, &api) == 0 &&
         ioctl(userfaultfd.get(), UFFDIO_REGISTER, &request) == 0;
}

TEST(MemoryTie, HoldsAUserfaultfdThatWasEnabledAfterPagesHadLeft) {
  const Mapping page = Mapping::zeroed(kPageBytes);
  MemoryTie tie;
  {
    const Fd stripe = new_userfaultfd();
    ASSERT_TRUE(tie.add(stripe.get()) && tie.holds());
    ASSERT_TRUE(enable_and_register(stripe, page));
    ASSERT_TRUE(tie.holds());
  }
  EXPECT_FALSE(enable_and_register(new_userfaultfd(), page)) << "the first has let go of the page";
  EXPECT_EQ(errno, EBUSY);
  tie.close();
}

}  // namespace
}  // namespace farfence::client
