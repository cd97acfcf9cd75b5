// An access that is forbidden before a call and after it is forbidden throughout.
#include <sys/uio.h>

#include <atomic>

#include "support/paged.h"

namespace behaviour {
namespace {

constexpr int kChances = 10;

// While it lives, another thread keeps trying an access that must fail. The kernel makes it, without a
// signal.
class Forbidden {
 public:
  Forbidden(decltype(process_vm_readv) access, Bytes bytes)
      : thread_([=, this](const std::stop_token& stop) {
          for (char byte = 0; !stop.stop_requested(); ++tries_) {
            const iovec here{&byte, 1};
            const iovec there{pages(bytes, tries_ % page_count(bytes)).data(), 1};
            if (access(getpid(), &here, 1, &there, 1, 0) > 0) ++passed_;
          }
        }) {
    while (tries_ == 0) std::this_thread::yield();
  }
  ~Forbidden() {
    thread_ = {};
    EXPECT_EQ(passed_, 0) << "forbidden accesses succeeded";
  }

 private:
  std::atomic<size_t> tries_ = 0;
  size_t passed_ = 0;
  std::jthread thread_;
};

void move_onto(Bytes from, Bytes to, int flags = 0) {
  must(reinterpret_cast<long>(
      mremap(from.data(), from.size(), to.size(), MREMAP_MAYMOVE | MREMAP_FIXED | flags, to.data())));
}

PAGED_SUITE(NeverWider);

TEST_P(NeverWider, MremapOfClosedPages) {
  const Bytes block = placed_block(1);
  const Bytes other = map(block.size(), PROT_NONE);
  protect(block, PROT_NONE);
  {
    const Forbidden here(process_vm_readv, block);
    const Forbidden there(process_vm_readv, other);
    for (int round = 0; round < kChances / 2; ++round) {
      move_onto(block, other, MREMAP_DONTUNMAP);
      move_onto(other, block, MREMAP_DONTUNMAP);
    }
  }
  evict(block);
  protect(block, PROT_READ);
  EXPECT_HOLDS(block, 1);
}

TEST(NeverWiderOnce, MremapOfMoreClosedPagesThanTheQuota) {
  for (const int flags : {0, MAP_32BIT}) {
    const Bytes block = map_filled(12 * kMiB, 1);
    const Bytes zeros = block.first(kMiB);
    const Bytes to = map(block.size(), PROT_NONE, flags);
    std::ranges::fill(zeros.first(kMiB / 2), std::byte{0});
    advise(zeros.last(kMiB / 2), MADV_DONTNEED);
    EXPECT_HOLDS(zeros, kZeros);
    evict(zeros);
    protect(block, PROT_NONE);
    move_onto(block, to);
    protect(to, PROT_READ);
    EXPECT_HOLDS(to.first(kMiB), kZeros);
    EXPECT_HOLDS(to.subspan(kMiB), 1, &block[kMiB]);
  }
}

TEST(NeverWiderOnce, MremapOfReadOnlyPagesOntoAHole) {
  for (int round = 0; round < kChances; ++round) {
    const Bytes area = map_filled(3 * kMiB, 1);
    const Bytes block = area.first(kMiB);
    const Bytes hole = area.subspan(kMiB, kMiB);
    protect(area, PROT_READ);
    {
      const Forbidden writes(process_vm_writev, hole);
      unmap(hole);
      move_onto(block, hole);
    }
    EXPECT_HOLDS(hole, 1, block.data());
    unmap(area);
  }
}

TEST(NeverWiderOnce, MunlockOfClosedPages) {
  const Bytes secret = map(16 * kPage);
  for (int round = 0; round < kChances; ++round) {
    protect(secret, kReadWrite);
    must(mlock(secret.data(), secret.size()));
    fill(secret, 1);
    protect(secret, PROT_NONE);
    const Forbidden reads(process_vm_readv, secret);
    must(munlock(secret.data(), secret.size()));
  }
}

}  // namespace
}  // namespace behaviour
