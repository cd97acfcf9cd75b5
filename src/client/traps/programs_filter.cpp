#include "client/traps/programs_filter.h"

#include <linux/audit.h>
#include <linux/seccomp.h>

#include "client/os/kernel.h"

namespace farfence::client {

// It follows the filter for as long as that looks only at the call's number and architecture.
bool always_allows(const sock_fprog* filter, int number) {
  if (!is_readable_whole(filter)) return false;
  uint32_t word = 0;
  for (size_t next = 0; next < filter->len && is_readable(&filter->filter[next]);) {
    const auto [code, if_true, if_false, value] = filter->filter[next++];
    switch (code) {
      case BPF_LD | BPF_W | BPF_ABS:
        if (value != offsetof(seccomp_data, nr) && value != offsetof(seccomp_data, arch)) return false;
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
        return code == (BPF_RET | BPF_K) && value == SECCOMP_RET_ALLOW;
    }
  }
  return false;
}

}  // namespace farfence::client
