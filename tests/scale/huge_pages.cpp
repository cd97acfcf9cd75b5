// Times two ways of streaming pages through a userfaultfd region, with no network and no sealing.
//   small: lanes map 60 pages with each UFFDIO_COPY, write-protected. This is what the daemon does.
//   huge:  lanes fill a huge page in the process, which is moved into place and then protected.
//   safe:  the same, and then compared with its source, since it was writable for a moment.
// One evictor drops what is 16 MiB old. Usage: huge_pages small|huge|safe LANES
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

#include "base/linux.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kHuge = 2 << 20;
constexpr size_t kChunks = 8192;
constexpr size_t kResident = 8;
constexpr size_t kInFlight = 16;

void check(bool ok, const char* what) {
  if (ok) return;
  perror(what);
  _exit(1);
}

char* region(int uffd, size_t bytes, int advice, uint64_t mode) {
  void* raw = mmap(nullptr, bytes + kHuge, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const uintptr_t address = (reinterpret_cast<uintptr_t>(raw) + kHuge - 1) / kHuge * kHuge;
  check(madvise(reinterpret_cast<void*>(address), bytes, advice) == 0, "madvise");
  uffdio_register registration{.range = {address, bytes}, .mode = mode};
  check(mode == 0 || ioctl(uffd, UFFDIO_REGISTER, &registration) == 0, "register");
  return reinterpret_cast<char*>(address);
}

void wait_until(const auto& condition) {
  while (!condition()) usleep(20);
}

double cpu_seconds(int who) {
  rusage usage{};
  getrusage(who, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

}  // namespace

int main(int argc, char** argv) {
  check(argc == 3, "usage");
  const std::string way = argv[1];
  const bool huge = way != "small";
  const int uffd = static_cast<int>(syscall(SYS_userfaultfd, 0));
  uffdio_api api{.api = UFFD_API, .features = farfence::kernel::kUffdFeatureMove};
  check(ioctl(uffd, UFFDIO_API, &api) == 0, "userfaultfd");
  char* const arena = region(uffd, kChunks * kHuge, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE,
                             UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP);
  char* const staging = region(uffd, kChunks * kHuge, MADV_HUGEPAGE, 0);
  const std::vector<char> source(kHuge, 'x');
  std::vector<std::atomic<bool>> filled(kChunks);
  std::atomic<size_t> next = 0;
  std::atomic<size_t> placed = 0;

  const auto began = std::chrono::steady_clock::now();
  std::vector<std::jthread> lanes;
  for (int lane = 0; lane < std::stoi(argv[2]); ++lane) {
    lanes.emplace_back([&] {
      for (size_t chunk = 0; (chunk = next++) < kChunks; filled[chunk] = true) {
        wait_until([&] { return chunk < placed + kInFlight; });
        for (size_t offset = 0; offset < kHuge; offset += 60 * kPage) {
          const size_t bytes = std::min(60 * kPage, kHuge - offset);
          const iovec from{const_cast<char*>(source.data()), bytes};
          const iovec to{(huge ? staging : arena) + chunk * kHuge + offset, bytes};
          uffdio_copy copy{.dst = reinterpret_cast<uintptr_t>(to.iov_base),
                           .src = reinterpret_cast<uintptr_t>(from.iov_base),
                           .len = bytes,
                           .mode = UFFDIO_COPY_MODE_WP};
          check(huge ? process_vm_writev(getpid(), &from, 1, &to, 1, 0) > 0
                     : ioctl(uffd, UFFDIO_COPY, &copy) == 0,
                "fill");
        }
      }
    });
  }
  for (size_t chunk = 0; chunk < kChunks; placed = ++chunk) {
    wait_until([&] { return filled[chunk].load(); });
    char* const place = arena + chunk * kHuge;
    if (huge) {
      farfence::kernel::UffdioMove move{.dst = reinterpret_cast<uintptr_t>(place),
                                        .src = reinterpret_cast<uintptr_t>(staging + chunk * kHuge),
                                        .len = kHuge};
      uffdio_writeprotect protect{.range = {move.dst, kHuge}, .mode = UFFDIO_WRITEPROTECT_MODE_WP};
      check(ioctl(uffd, farfence::kernel::kUffdioMove, &move) == 0, "move");
      check(ioctl(uffd, UFFDIO_WRITEPROTECT, &protect) == 0, "protect");
      check(way != "safe" || std::memcmp(place, source.data(), kHuge) == 0, "compare");
    }
    if (chunk >= kResident) check(madvise(place - kResident * kHuge, kHuge, MADV_DONTNEED) == 0, "drop");
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  const double pages = kChunks * kHuge / kPage;
  std::printf("%s, %s lanes: %.1f GiB/s; a page takes %.2f us in all, %.2f of them the evictor's\n", argv[1],
              argv[2], kChunks * kHuge / took.count() / (1 << 30), cpu_seconds(RUSAGE_SELF) * 1e6 / pages,
              cpu_seconds(RUSAGE_THREAD) * 1e6 / pages);
}
