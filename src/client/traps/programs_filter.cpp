#include "client/traps/programs_filter.h"

#include <linux/audit.h>
#include <linux/seccomp.h>

#include <optional>

#include "client/os/fatal_calls.h"
#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

// It follows the filter for as long as that looks only at the call's number and architecture.
std::optional<uint32_t> action_for(const sock_fprog* filter, int number) {
  if (!is_readable_whole(filter)) return std::nullopt;
  uint32_t word = 0;
  for (size_t next = 0; next < filter->len && is_readable(&filter->filter[next]);) {
    const auto [code, if_true, if_false, value] = filter->filter[next++];
    switch (code) {
      case BPF_LD | BPF_W | BPF_ABS:
        if (value != offsetof(seccomp_data, nr) && value != offsetof(seccomp_data, arch)) return std::nullopt;
        word = value == offsetof(seccomp_data, nr) ? static_cast<uint32_t>(number) : AUDIT_ARCH_X86_64;
        break;
      case BPF_ALU | BPF_AND | BPF_K:
        word &= value;
        break;
      case BPF_JMP | BPF_JA:
        next += value;
        break;
      case BPF_JMP | BPF_JEQ | BPF_K:
        next += word == value ? if_true : if_false;
        break;
      case BPF_JMP | BPF_JGE | BPF_K:
        next += word >= value ? if_true : if_false;
        break;
      case BPF_JMP | BPF_JGT | BPF_K:
        next += word > value ? if_true : if_false;
        break;
      case BPF_JMP | BPF_JSET | BPF_K:
        next += (word & value) != 0 ? if_true : if_false;
        break;
      default:
        return code == (BPF_RET | BPF_K) ? std::optional(value & SECCOMP_RET_ACTION_FULL) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

bool always_allows(const sock_fprog* filter, int number) {
  return action_for(filter, number) == SECCOMP_RET_ALLOW;
}

bool always_forbids(const sock_fprog* filter, int number) {
  const uint32_t action = action_for(filter, number).value_or(SECCOMP_RET_ALLOW);
  return action == SECCOMP_RET_ERRNO || raises_sigsys(action);
}

void note_fatal_calls(const sock_fprog* filter) {
  if (!always_allows(filter, SYS_mmap)) may_map_code = false;
  for (const int number : kDispensableCalls) {
    if (raises_sigsys(action_for(filter, number).value_or(SECCOMP_RET_ALLOW))) fatal_calls[number] = true;
  }
}

}  // namespace farfence::client
