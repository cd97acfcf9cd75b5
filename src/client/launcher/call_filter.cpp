#include "client/launcher/call_filter.h"

#include <seccomp.h>
#include <sys/shm.h>

#include <memory>
#include <vector>

#include "client/fork.h"
#include "client/memory/window.h"
#include "client/os/kernel.h"

namespace farfence::client {
namespace {

struct Rule {
  uint32_t action;
  int number;
  std::vector<scmp_arg_cmp> conditions;
};

scmp_arg_cmp in_window(unsigned argument) {
  return {argument, SCMP_CMP_MASKED_EQ, ~(kWindowBytes - 1), kWindowAddress};
}
scmp_arg_cmp has_flag(unsigned argument, uint64_t flag) { return {argument, SCMP_CMP_MASKED_EQ, flag, flag}; }

std::vector<Rule> rules() {
  constexpr uint32_t kTrap = SCMP_ACT_TRAP;
  constexpr scmp_arg_cmp kUnmarked{5, SCMP_CMP_NE, kOwnCallMark};
  return {
      {kTrap, SYS_mmap, {in_window(0), has_flag(3, MAP_FIXED), {4, SCMP_CMP_LT, kOwnCallMark}}},
      {kTrap, SYS_mmap, {in_window(0), has_flag(3, MAP_FIXED), {4, SCMP_CMP_GT, kOwnCallMark | UINT32_MAX}}},
      {kTrap, SYS_munmap, {in_window(0), kUnmarked}},
      {kTrap, SYS_mprotect, {in_window(0), kUnmarked}},
      {kTrap, SYS_pkey_mprotect, {in_window(0), kUnmarked}},
      {kTrap, SYS_madvise, {in_window(0), kUnmarked}},
      {kTrap, SYS_mremap, {in_window(0), kUnmarked}},
      {kTrap, SYS_mremap, {in_window(4), has_flag(3, MREMAP_FIXED), kUnmarked}},
      {kTrap, SYS_fork, {}},
      {kTrap, SYS_clone, {{0, SCMP_CMP_MASKED_EQ, kDeclinedCloneFlags, 0}, kUnmarked}},
      // These have no far form, and programs expect that they may fail.
      {SCMP_ACT_ERRNO(EINVAL), SYS_shmat, {in_window(1), has_flag(2, SHM_REMAP)}},
      {SCMP_ACT_ERRNO(EINVAL), SYS_process_madvise, {kUnmarked}},
      {SCMP_ACT_ERRNO(ENOMEM), SYS_mlockall, {}},
  };
}

}  // namespace

Result<> install_call_filter() {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                                 seccomp_release);
  int result = filter ? 0 : -ENOMEM;
  for (const Rule& rule : rules()) {
    if (result < 0) break;
    result = seccomp_rule_add_array(filter.get(), rule.action, rule.number, rule.conditions.size(),
                                    rule.conditions.data());
  }
  if (result == 0) {
    seccomp_attr_set(filter.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ALLOW);
    seccomp_attr_set(filter.get(), SCMP_FLTATR_API_SYSRAWRC, 1);
    result = seccomp_load(filter.get());  // Sets no_new_privs; set-uid programs are refused anyway.
  }
  if (result < 0)
    return fail("cannot install a seccomp filter: {}", std::generic_category().message(-result));
  return {};
}

}  // namespace farfence::client
