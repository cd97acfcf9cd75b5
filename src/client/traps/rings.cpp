#include "client/traps/rings.h"

#include <linux/io_uring.h>

#include "base/linux.h"
#include "client/os/kernel_files.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

constexpr uint8_t kMostRegisterOperations = 64;

using Restrictions = std::array<io_uring_restriction, 256 + kMostRegisterOperations>;

long forbid_madvise(long ring, uint32_t how, Restrictions& allowed) {
  io_uring_probe probe{};
  if (const long result = sys(SYS_io_uring_register, ring, how | IORING_REGISTER_PROBE, &probe, 0);
      result < 0)
    return result;

  size_t count = 0;
  allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED, .sqe_flags = UINT8_MAX};
  for (int operation = 0; operation <= probe.last_op; ++operation) {
    if (operation == IORING_OP_MADVISE) continue;
    allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_OP, .sqe_op = static_cast<uint8_t>(operation)};
  }
  const size_t without_registering = count;
  for (uint8_t operation = 0; operation < kMostRegisterOperations; ++operation) {
    if (operation == IORING_REGISTER_ENABLE_RINGS) continue;  // See check_restricted.
    allowed[count++] = {.opcode = IORING_RESTRICTION_REGISTER_OP, .register_op = operation};
  }

  // The kernel does not say how many of the last kind it has, and refuses a list with more.
  long result = -EINVAL;
  for (; result == -EINVAL && count > without_registering; --count)
    result = sys(SYS_io_uring_register, ring, how | IORING_REGISTER_RESTRICTIONS, allowed.data(), count);
  return result;
}

// `how` says whether `ring` is a descriptor or an index. The list is too large for a small signal stack.
long forbid_madvise(long ring, uint32_t how) {
  const long room = map_local(sizeof(Restrictions));
  if (room < 0) return room;
  const long result = forbid_madvise(ring, how, *reinterpret_cast<Restrictions*>(room));
  sys(SYS_munmap, room, sizeof(Restrictions));
  return result;
}

// Of two operations that an enabled ring has no use for, ours forbid one and allow the other, as nobody else
// has reason to. Returns zero, EACCES for another ring, or the kernel's error for what is not a usable ring.
long check_restricted(long ring) {
  const auto attempt = [&](uint32_t operation) {
    return sys(SYS_io_uring_register, ring, operation, nullptr, 1);
  };
  const long enabling = attempt(IORING_REGISTER_ENABLE_RINGS);
  if (enabling != -EACCES) return enabling == -EINVAL ? -EACCES : enabling;
  return attempt(IORING_REGISTER_RESTRICTIONS) == -EBADFD ? 0 : -EACCES;
}

// It errs towards yes.
bool is_ring(long descriptors, const char* name) {
  std::array<char, 32> target{};
  const long length = sys(SYS_readlinkat, descriptors, name, target.data(), target.size() - 1);
  if (length < 0) return length != -ENOENT;
  return std::string_view(target.data()) == "anon_inode:[io_uring]";
}

}  // namespace

long set_up_ring(uint32_t entries, io_uring_params* parameters) {
  if (!is_readable(parameters)) return -EFAULT;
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

long take_descriptor(const Arguments& arguments) {
  const long descriptor = own_system_call(SYS_pidfd_getfd, arguments);
  if (descriptor < 0) return descriptor;
  const long result = check_restricted(descriptor);
  if (result == 0 || result == -EOPNOTSUPP) return descriptor;
  // After any other error, as from a filter, it is harmless only if nothing can be submitted to it. EEXIST is
  // for another thread's ring.
  if (result != -EACCES && result != -EEXIST && sys(SYS_io_uring_enter, descriptor, 0, 0, 0, nullptr) < 0)
    return descriptor;
  sys(SYS_close, descriptor);
  return -EACCES;
}

MaybeFailure check_no_ring_is_open() {
  const long descriptors = open_in(AT_FDCWD, "/proc/thread-self/fd");
  if (descriptors < 0) return kernel_failure("look for io_uring rings in /proc", descriptors);
  const bool found = any_entry(descriptors, [&](const char* name) { return is_ring(descriptors, name); });
  sys(SYS_close, descriptors);
  if (!found) return std::nullopt;
  return Failure{FARFENCE_ERROR_INVALID,
                 Message({"an io_uring ring is open, and could discard far pages unseen: open it later"})};
}

}  // namespace farfence::client
