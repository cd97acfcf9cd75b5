#include "client/traps/rings.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/io_uring.h>

#include "base/linux.h"

namespace farfence::client {
namespace {

constexpr uint8_t kMostRegisterOperations = 64;

// `how` says whether `ring` is a descriptor or an index.
long forbid_madvise(long ring, uint32_t how) {
  io_uring_probe probe{};
  if (const long result = sys(SYS_io_uring_register, ring, how | IORING_REGISTER_PROBE, &probe, 0);
      result < 0)
    return result;

  std::array<io_uring_restriction, 256 + kMostRegisterOperations> allowed{};
  size_t count = 0;
  allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED, .sqe_flags = UINT8_MAX};
  for (int operation = 0; operation <= probe.last_op; ++operation) {
    if (operation == IORING_OP_MADVISE) continue;
    allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_OP, .sqe_op = static_cast<uint8_t>(operation)};
  }
  const size_t without_registering = count;
  for (uint8_t operation = 0; operation < kMostRegisterOperations; ++operation)
    allowed[count++] = {.opcode = IORING_RESTRICTION_REGISTER_OP, .register_op = operation};

  // The kernel does not say how many of the last kind it has, and refuses a list with more.
  long result = -EINVAL;
  for (; result == -EINVAL && count > without_registering; --count)
    result = sys(SYS_io_uring_register, ring, how | IORING_REGISTER_RESTRICTIONS, allowed.data(), count);
  return result;
}

}  // namespace

long set_up_ring(uint32_t entries, io_uring_params* parameters) {
  if (parameters == nullptr) return -EFAULT;
  const uint32_t added = ~parameters->flags & IORING_SETUP_R_DISABLED;
  parameters->flags |= added;
  const long ring = sys(SYS_io_uring_setup, entries, parameters);
  parameters->flags &= ~added;
  if (ring < 0) return ring;

  const bool indexed = (parameters->flags & kernel::kRingRegisteredFdOnly) != 0;
  const uint32_t how = indexed ? kernel::kRingUseRegisteredRing : 0;
  long result = forbid_madvise(ring, how);
  if (result == 0 && added != 0)
    result = sys(SYS_io_uring_register, ring, how | IORING_REGISTER_ENABLE_RINGS, nullptr, 0);
  if (result < 0 && !indexed) sys(SYS_close, ring);
  return result < 0 ? result : ring;
}

MaybeFailure check_no_ring_is_open() {
  DIR* descriptors = opendir("/proc/thread-self/fd");
  if (descriptors == nullptr) return kernel_failure("look for io_uring rings in /proc", -errno);
  bool found = false;
  while (const dirent* entry = readdir(descriptors)) {
    std::array<char, 32> target{};
    sys(SYS_readlinkat, dirfd(descriptors), entry->d_name, target.data(), target.size() - 1);
    found |= std::string_view(target.data()) == "anon_inode:[io_uring]";
  }
  closedir(descriptors);
  if (!found) return std::nullopt;
  return Failure{FARFENCE_ERROR_INVALID,
                 Message({"an io_uring ring is open, and could discard far pages unseen: open it later"})};
}

}  // namespace farfence::client
