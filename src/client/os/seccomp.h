// Builds seccomp filters without allocating, which libseccomp cannot.
#pragma once

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <cstddef>
#include <initializer_list>
#include <span>

#include "client/os/kernel.h"

namespace farfence::client {

// A condition on one 32-bit word of seccomp_data, or on two combined. The default always holds.
struct Test {
  uint32_t offset = 0;
  uint32_t mask = 0;
  uint16_t comparison = BPF_JEQ;
  uint32_t value = 0;
  bool outcome = true;
  uint32_t other_offset = 0;
  uint16_t combination = BPF_ADD;
};

constexpr uint32_t lower_half(int argument) { return offsetof(seccomp_data, args) + (8 * size_t(argument)); }
constexpr uint32_t upper_half(int argument) { return lower_half(argument) + 4; }

constexpr Test equals(uint32_t offset, uint32_t value, uint32_t mask = ~0U) {
  return {offset, mask, BPF_JEQ, value, true};
}
constexpr Test differs(uint32_t offset, uint32_t value, uint32_t mask = ~0U) {
  return {offset, mask, BPF_JEQ, value, false};
}
constexpr Test at_most(uint32_t offset, uint32_t value) { return {offset, ~0U, BPF_JGT, value, false}; }
constexpr Test at_least(uint32_t offset, uint32_t value) { return {offset, ~0U, BPF_JGE, value, true}; }
constexpr Test sum_at_least(uint32_t offset, uint32_t other_offset, uint32_t value) {
  return {offset, ~0U, BPF_JGE, value, true, other_offset, BPF_ADD};
}
constexpr Test are_unequal(uint32_t offset, uint32_t other_offset) {
  return {offset, ~0U, BPF_JEQ, 0, false, other_offset, BPF_XOR};
}
constexpr Test is_null(int argument) {
  return {lower_half(argument), ~0U, BPF_JEQ, 0, true, upper_half(argument), BPF_OR};
}
constexpr Test is_not_null(int argument) {
  Test test = is_null(argument);
  test.outcome = false;
  return test;
}

constexpr uint32_t failing_with(int error) { return SECCOMP_RET_ERRNO | error; }

constexpr bool raises_sigsys(uint32_t result) {
  const uint32_t action = result & SECCOMP_RET_ACTION_FULL;
  return action == SECCOMP_RET_KILL_PROCESS || action == SECCOMP_RET_KILL_THREAD ||
         action == SECCOMP_RET_TRAP;
}

// The first rule whose tests all hold decides a call.
class SeccompProgram {
 public:
  explicit SeccompProgram(uint32_t for_other_architectures) {
    check(differs(offsetof(seccomp_data, arch), AUDIT_ARCH_X86_64), 1);
    emit(BPF_STMT(BPF_RET | BPF_K, for_other_architectures));
  }

  void add(int number, uint32_t action, std::initializer_list<Test> tests) {
    check(equals(offsetof(seccomp_data, nr), number), length_of(tests) + 1);
    add_for_any_call(action, tests);
  }
  void add_for_any_call(uint32_t action, std::initializer_list<Test> tests) {
    size_t rest = length_of(tests) + 1;
    for (const Test& test : tests) check(test, rest -= length_of(test));
    emit(BPF_STMT(BPF_RET | BPF_K, action));
  }

  // Like `add`, if the word at `offset` is also one of a few values.
  void add_for_values(int number, uint32_t action, Test test, uint32_t offset,
                      std::span<const uint32_t> values) {
    const size_t rest = values.size() + 3;
    check(equals(offsetof(seccomp_data, nr), number), length_of(test) + rest);
    check(test, rest);
    skip_one_if_among(offset, values);
    emit(BPF_STMT(BPF_JMP | BPF_JA, 1));
    emit(BPF_STMT(BPF_RET | BPF_K, action));
  }

  // Later rules see only the calls that get past these.
  void allow_unless(Test test) {
    test.outcome = !test.outcome;
    check(test, 1);
    emit(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  }
  void allow_unless_among(uint32_t offset, std::span<const uint32_t> values) {
    skip_one_if_among(offset, values);
    emit(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  }

  // These two are for rules that go before another filter's.
  void leave_other_architectures_to_what_follows() {
    constexpr uint32_t kTheirVerdict = 2;
    code_[kTheirVerdict] = BPF_STMT(BPF_JMP | BPF_JA, size_ - kTheirVerdict - 1);
    emit(BPF_STMT(BPF_LD | BPF_IMM, 0));  // As a filter begins.
  }
  [[nodiscard]] std::span<const sock_filter> rules() const { return {code_.data(), size_}; }

  // Returns what seccomp does. Without CAP_SYS_ADMIN it must first set no_new_privs.
  long install(uint32_t otherwise, unsigned flags) {
    emit(BPF_STMT(BPF_RET | BPF_K, otherwise));
    const sock_fprog program{size_, code_.data()};
    const auto attempt = [&] {
      return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program);
    };
    if (const long result = attempt(); result != -EACCES) return result;
    sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return attempt();
  }

 private:
  static size_t length_of(const Test& test) {
    return test.mask == 0 ? 0 : (test.mask == ~0U ? 2 : 3) + (test.other_offset == 0 ? 0 : 3);
  }
  static size_t length_of(std::initializer_list<Test> tests) {
    size_t length = 0;
    for (const Test& test : tests) length += length_of(test);
    return length;
  }

  void check(const Test& test, size_t skipped_on_failure) {
    if (test.mask == 0) return;
    emit(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, test.offset));
    if (test.other_offset != 0) {
      emit(BPF_STMT(BPF_MISC | BPF_TAX, 0));
      emit(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, test.other_offset));
      emit(BPF_STMT(BPF_ALU | test.combination | BPF_X, 0));
    }
    if (test.mask != ~0U) emit(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, test.mask));
    sock_filter jump = BPF_JUMP(BPF_JMP | test.comparison | BPF_K, test.value, 0, 0);
    (test.outcome ? jump.jf : jump.jt) = skipped_on_failure;
    emit(jump);
  }
  void skip_one_if_among(uint32_t offset, std::span<const uint32_t> values) {
    emit(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset));
    auto rest = static_cast<uint8_t>(values.size());
    for (const uint32_t value : values) emit(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, rest--, 0));
  }
  void emit(sock_filter instruction) {
    if (size_ == code_.size()) __builtin_trap();
    code_[size_++] = instruction;
  }

  std::array<sock_filter, 768> code_{};
  uint16_t size_ = 0;
};

}  // namespace farfence::client
