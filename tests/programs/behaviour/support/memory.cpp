#include "support/memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cinttypes>
#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <system_error>
#include <vector>

#include "base/linux.h"

namespace behaviour {
namespace {

thread_local sigjmp_buf* probe_exit = nullptr;

void leave_probe(int number) {
  if (probe_exit != nullptr) siglongjmp(*probe_exit, 1);
  signal(number, SIG_DFL);
}

bool faults(Bytes bytes, bool write) {
  signal(SIGSEGV, leave_probe);
  sigjmp_buf exit;
  if (sigsetjmp(exit, 1) != 0) {
    probe_exit = nullptr;
    return true;
  }
  probe_exit = &exit;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  auto* byte = reinterpret_cast<volatile char*>(bytes.data());
  const char value = *byte;
  if (write) *byte = value;
  probe_exit = nullptr;
  return false;
}

Bytes map_at(void* address, size_t size, int protection, int flags) {
  void* start = mmap(address, size, protection, kAnonymous | flags, -1, 0);
  must(reinterpret_cast<long>(start));
  return bytes_at(start, size);
}

}  // namespace

size_t quota_bytes() {
  const char* text = getenv("QUOTA_BYTES");
  return text == nullptr ? 0 : std::stoul(text);
}

long must(long result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

Bytes map(size_t size, int protection, int flags) { return map_at(nullptr, size, protection, flags); }

Bytes map_filled(size_t size, Version version) {
  const Bytes bytes = map(size);
  fill(bytes, version);
  return bytes;
}

Bytes map_apart(size_t size) {
  constexpr size_t kMargin = 256 * kMiB;
  const Bytes bytes = map(kMargin + size + kMargin, PROT_NONE).subspan(kMargin, size);
  protect(bytes, kReadWrite);
  return bytes;
}

void map_over(Bytes bytes, int protection) { map_at(bytes.data(), bytes.size(), protection, MAP_FIXED); }
void unmap(Bytes bytes) { must(munmap(bytes.data(), bytes.size())); }
void protect(Bytes bytes, int protection) { must(mprotect(bytes.data(), bytes.size(), protection)); }
void advise(Bytes bytes, int advice) { must(madvise(bytes.data(), bytes.size(), advice)); }

int file_holding(Bytes contents, int flags) {
  const int file = static_cast<int>(must(open(".", O_TMPFILE | O_RDWR | flags, 0600)));
  must(pwrite(file, contents.data(), contents.size(), 0));
  return file;
}

size_t resident_pages(Bytes bytes) {
  const size_t lead = reinterpret_cast<uintptr_t>(bytes.data()) % kPage;
  std::vector<unsigned char> flags((lead + bytes.size() + kPage - 1) / kPage);
  must(mincore(bytes.data() - lead, lead + bytes.size(), flags.data()));
  return std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
}

size_t zero_pages(Bytes bytes) {
  namespace kernel = farfence::kernel;
  const auto start = reinterpret_cast<uintptr_t>(bytes.data());
  std::array<kernel::PageRegion, 256> found{};
  kernel::PagemapScan scan{.start = start - (start % kPage),
                           .end = start + bytes.size(),
                           .regions = found.data(),
                           .region_count = found.size(),
                           .all_of = kernel::kPageIsZeros};
  const int pagemap = open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC);
  const int count = std::max(ioctl(pagemap, kernel::kPagemapScan, &scan), 0);
  close(pagemap);
  size_t zeros = 0;
  for (const kernel::PageRegion& region : std::span(found).first(count))
    zeros += (region.end - region.start) / kPage;
  return zeros;
}

size_t mapping_count() {
  std::ifstream maps("/proc/self/maps");
  return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

bool is_far(const void* address) {
  const auto wanted = reinterpret_cast<uintptr_t>(address);
  std::ifstream smaps("/proc/thread-self/smaps");
  bool inside = false;
  for (std::string line; std::getline(smaps, line);) {
    uintptr_t start = 0;
    uintptr_t end = 0;
    if (sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR, &start, &end) == 2) {
      inside = start <= wanted && wanted < end;
    } else if (inside && line.starts_with("VmFlags:")) {
      return line.find(" um") != std::string::npos;
    }
  }
  return false;
}

bool read_faults(Bytes bytes) { return faults(bytes, false); }
bool write_faults(Bytes bytes) { return faults(bytes, true); }

}  // namespace behaviour
