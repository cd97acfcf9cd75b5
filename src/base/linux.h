// Kernel interfaces newer than Debian 12's headers (Linux 6.1). Free of dependencies, like geometry.h.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include <cstdint>

namespace farfence::kernel {

inline constexpr uint64_t kUffdFeaturePoison = 1 << 14;  // 6.6
inline constexpr uint64_t kUffdFeatureMove = 1 << 16;    // 6.8
inline constexpr unsigned kPidfdThread = O_EXCL;         // 6.9
inline constexpr int kMadvGuardInstall = 102;            // 6.13
inline constexpr int kMadvGuardRemove = 103;
inline constexpr int kPrSetMemoryMerge = 67;                   // 6.4
inline constexpr int kSysMseal = 462;                          // 6.10
inline constexpr uint32_t kVhostScsiSetEndpoint = 0x40e8af40;  // Its header is not valid C++.
inline constexpr uint32_t kRingRegisteredFdOnly = 1U << 15;    // 6.5
inline constexpr uint32_t kRingUseRegisteredRing = 1U << 31;

inline constexpr uint64_t kPageIsPresent = 1 << 3;  // 6.7
inline constexpr uint64_t kPageIsSwapped = 1 << 4;
inline constexpr uint64_t kPageIsZeros = 1 << 5;

struct PageRegion {
  uint64_t start;
  uint64_t end;
  uint64_t categories;
};

struct PagemapScan {
  uint64_t size = sizeof(PagemapScan);
  uint64_t flags = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t walk_end = 0;
  PageRegion* regions = nullptr;
  uint64_t region_count = 0;
  uint64_t max_pages = 0;
  uint64_t inverted = 0;
  uint64_t all_of = 0;
  uint64_t any_of = 0;
  uint64_t reported = 0;
};

struct UffdioMove {
  uint64_t dst;
  uint64_t src;
  uint64_t len;
  uint64_t mode;
  int64_t moved;
};

struct UffdioPoison {
  uffdio_range range;
  uint64_t mode;
  int64_t updated;
};

inline constexpr unsigned long kPagemapScan = _IOWR('f', 16, PagemapScan);
inline constexpr unsigned long kPidFromNamespace = _IOR(0xb7, 6, int);  // 6.11
inline constexpr unsigned long kUffdioMove = _IOWR(UFFDIO, 0x05, UffdioMove);
inline constexpr unsigned long kUffdioPoison = _IOWR(UFFDIO, 0x08, UffdioPoison);

}  // namespace farfence::kernel
