// A mapping in which an actor uses every so many pages. A page that has been written holds its number, and
// every read checks that.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

namespace actor {

constexpr long kPageBytes = 4096;
constexpr long kMiB = 1 << 20;

// A call's result, or its error negated.
inline long outcome(long result) { return result < 0 ? -errno : result; }

class Area {
 public:
  long map(long mib, long stride = 1) {
    void* const place = mmap(nullptr, mib * kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (place == MAP_FAILED) return -errno;
    base_ = static_cast<char*>(place);
    bytes_ = mib * kMiB;
    step_ = std::max(stride, 1L) * kPageBytes;
    written_ = 0;
    return 0;
  }
  long unmap() { return outcome(munmap(base_, bytes_)); }
  // Over another mapping.
  long move() {
    Area other;
    if (const long failure = other.map(bytes_ / kMiB)) return failure;
    if (mremap(base_, bytes_, bytes_, MREMAP_MAYMOVE | MREMAP_FIXED, other.base_) == MAP_FAILED)
      return -errno;
    base_ = other.base_;
    return 0;
  }
  // Discards the first `length` bytes of every `period`.
  long discard(long length, long period) {
    written_ = 0;
    for (long at = 0; at < bytes_; at += period) {
      if (madvise(base_ + at, length, MADV_DONTNEED) != 0) return -errno;
    }
    return 0;
  }

  // It changes the page each time. One that is unchanged is not written back.
  void write(long page) {
    word(page) = page + 1;
    (&word(page))[1] = (&word(page))[1] + 1;
  }
  // Makes the page dirty, and leaves it as it was.
  void restate(long page) { __atomic_fetch_or(&word(page), 0, __ATOMIC_RELAXED); }
  void read(long page) {
    const long seen = word(page);
    if (seen != page + 1 && (seen != 0 || page < written_)) std::abort();
  }
  void write_range(long first, long end) {
    for (long page = first; page < end; ++page) {
      write(page);
      if (page == written_) written_ = page + 1;
    }
  }

  [[nodiscard]] char* base() const { return base_; }
  [[nodiscard]] long bytes() const { return bytes_; }
  // The pages in use within the first so many MiB, or with 0 in all.
  [[nodiscard]] long pages(long mib = 0) const { return (mib != 0 ? mib * kMiB : bytes_) / step_; }
  [[nodiscard]] long written() const { return written_; }
  [[nodiscard]] long written_mib() const { return written_ * step_ / kMiB; }

 private:
  volatile long& word(long page) { return *reinterpret_cast<volatile long*>(base_ + page * step_); }

  char* base_ = nullptr;
  long bytes_ = 0;
  long step_ = kPageBytes;
  volatile long written_ = 0;  // All pages before this one. It must be right after a jump from SIGBUS.
};

}  // namespace actor
