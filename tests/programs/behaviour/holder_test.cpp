// No call parts a page from whatever in the kernel holds it. A pipe stands for a direct read from NFS.
#include <fcntl.h>
#include <liburing.h>
#include <sys/uio.h>

#include <array>

#include "support/paged.h"

namespace behaviour {
namespace {

class InPipe {
 public:
  explicit InPipe(Bytes page) {
    fill(page, 2);
    must(pipe(ends_.data()));
    const iovec whole{page.data(), kPage};
    must(vmsplice(ends_[1], &whole, 1, 0));
  }

  // Whether the pipe sees a write to the page, wherever that now is.
  [[nodiscard]] bool is(Bytes page) const {
    std::array<std::byte, kPage> seen{};
    fill(page, 3);
    must(read(ends_[0], seen.data(), kPage));
    return std::ranges::equal(seen, page);
  }

 private:
  std::array<int, 2> ends_{};
};

TEST(Holder, ARegisteredBufferOutlastsMadvFree) {
  io_uring ring{};
  must(io_uring_queue_init(1, &ring, 0));
  const Bytes contents = map_filled(16 * kPage, 3);
  const int file = file_holding(contents);
  for (const size_t size : {contents.size(), 16 * kMiB}) {
    const Bytes block = map_filled(size, 1);
    const Bytes buffer = block.first(contents.size());
    const iovec whole{buffer.data(), buffer.size()};
    must(io_uring_register_buffers(&ring, &whole, 1));
    advise(block, MADV_FREE);
    fill(buffer, 2);
    io_uring_prep_read_fixed(io_uring_get_sqe(&ring), file, buffer.data(), buffer.size(), 0, 0);
    must(io_uring_submit_and_wait(&ring, 1));
    io_uring_cq_advance(&ring, 1);
    EXPECT_HOLDS(buffer, 3, contents.data());
    must(io_uring_unregister_buffers(&ring));
  }
}

TEST(Holder, MadvFreeOfALongRangeDiscardsTheRest) {
  const Bytes block = map_filled(16 * kMiB, 1);
  const InPipe held(pages(block, 0));
  advise(block, MADV_FREE);
  if (runs_far()) {
    EXPECT_HOLDS(block.last(4 * kMiB), kZeros);
  }
  EXPECT_TRUE(held.is(pages(block, 0)));
}

TEST(Holder, ForkLeavesWithheldMemoryAlone) {
  for (const int advice : {MADV_DONTFORK, MADV_WIPEONFORK}) {
    // More ranges than the daemon is told of.
    const Bytes block = map_filled(200 * kPage, 1);
    for (size_t page = 0; page < page_count(block); page += 2) advise(pages(block, page), advice);
    const InPipe first(pages(block, 0));
    const InPipe last(pages(block, 198));
    EXPECT_TRUE(succeeds(start_child([&] {
      press();
      for (const size_t page : {0, 198}) {
        EXPECT_EQ(read_faults(pages(block, page)), advice == MADV_DONTFORK);
        if (advice == MADV_WIPEONFORK) {
          EXPECT_HOLDS(pages(block, page), kZeros);
        }
        EXPECT_HOLDS(pages(block, page + 1), 1);
      }
    })));
    EXPECT_TRUE(first.is(pages(block, 0)));
    EXPECT_TRUE(last.is(pages(block, 198)));

    advise(block, advice == MADV_DONTFORK ? MADV_DOFORK : MADV_KEEPONFORK);
    EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(pages(block, 0), 3); })));
  }
}

// The page moves with its holder, or the call is refused and changes nothing.
void move_held_page(size_t size, int protection, int destinations_flags) {
  const Bytes from = map_filled(size, 1);
  const Bytes to = map(size, PROT_NONE, destinations_flags);
  protect(from, protection);
  const InPipe held(pages(from, 100));
  const bool has_moved =
      mremap(from.data(), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, to.data()) != MAP_FAILED;
  if (!has_moved) {
    EXPECT_EQ(errno, EBUSY);
  }
  const Bytes block = has_moved ? to : from;
  EXPECT_TRUE(held.is(pages(block, 100)));
  EXPECT_HOLDS(pages(block, 0, 100), 1, from.data());
  EXPECT_HOLDS(block.subspan(101 * kPage), 1, pages(from, 101).data());
}

TEST(Holder, MremapOverFarMemoryOutlastsTheCache) { move_held_page(16 * kMiB, kReadWrite, 0); }
TEST(Holder, MremapOverLocalMemory) { move_held_page(kMiB, kReadWrite, MAP_32BIT); }
TEST(Holder, MremapOfWritableCode) { move_held_page(kMiB / 2, kReadWrite | PROT_EXEC, 0); }

}  // namespace
}  // namespace behaviour
