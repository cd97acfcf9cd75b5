// Holds pages that are all alike, the first half clean and the rest dirty, for the kernel to move about.
// It prints their address and size, and then obeys commands, one to a line, answering each:
//   merge   asks for same-page merging
//   read    reads the pages for a second
//   write   rewrites every other page, has them all evicted, and answers how many then hold something stale
#include <sys/prctl.h>

#include <algorithm>
#include <chrono>
#include <iostream>

#include "base/linux.h"
#include "support/paged.h"

namespace behaviour {
namespace {

constexpr std::byte kAlike{7};

void read_through(Bytes bytes) {
  for (size_t page = 0; page < page_count(bytes); ++page) touch(pages(bytes, page));
}

size_t write_and_count_stale(Bytes block) {
  for (size_t page = 0; page < page_count(block); page += 2) fill(pages(block, page), 2);
  evict(block);
  size_t stale = 0;
  for (size_t index = 0; index < page_count(block); ++index) {
    const Bytes page = pages(block, index);
    const bool right = index % 2 == 0 ? mismatch(page, 2).empty() : std::ranges::count(page, kAlike) == kPage;
    stale += right ? 0 : 1;
  }
  return stale;
}

size_t obey(const std::string& command, Bytes block) {
  using namespace std::chrono;
  if (command == "merge") prctl(farfence::kernel::kPrSetMemoryMerge, 1, 0, 0, 0);
  for (const auto end = steady_clock::now() + 1s; command == "read" && steady_clock::now() < end;)
    read_through(block);
  return command == "write" ? write_and_count_stale(block) : 0;
}

}  // namespace
}  // namespace behaviour

int main() {
  using namespace behaviour;
  const Bytes block = map_apart(4 * kMiB);  // Each half has room for a huge page.
  std::ranges::fill(block, kAlike);
  protect(block, PROT_READ);  // This writes them back.
  protect(block, kReadWrite);
  read_through(block);
  std::ranges::fill(block.last(block.size() / 2), kAlike);
  std::cout << std::unitbuf << block.data() << ' ' << block.size() << '\n';
  for (std::string command; std::getline(std::cin, command);) std::cout << obey(command, block) << '\n';
}
