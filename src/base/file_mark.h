#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>

namespace farfence {

// Tells an open file from others, even from a later one that gets its number. Zero if it cannot be examined.
inline uint64_t mark_of_file(int descriptor) {
  struct statx file{};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_BTIME, &file) != 0)
    return 0;
  uint64_t mark = file.stx_ino;
  for (const uint32_t part : {file.stx_dev_major, file.stx_dev_minor,
                              static_cast<uint32_t>(file.stx_btime.tv_sec), file.stx_btime.tv_nsec})
    mark = (mark * 0x9e3779b97f4a7c15) + part;
  return mark | uint64_t{1} << 63;
}

}  // namespace farfence
