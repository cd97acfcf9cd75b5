#include "client/os/libc_sites.h"

#include <Zydis/Zydis.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <vector>

#include "client/os/instructions.h"

namespace farfence::client {
namespace {

TEST(Instructions, AreThoseThatZydisFindsInAllOfLibc) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  const LoadedCode libc = LoadedCode::of_libc();
  size_t count = 0;
  for (const LoadedCode::Function& entry : libc.functions) {
    const Code function = libc.function_at(libc.origin + entry.start);
    ZydisDecodedInstruction expected;
    for (Code rest = function;
         ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, rest.data(), rest.size(), &expected));
         rest = rest.subspan(expected.length), ++count) {
      const Instruction found = decode(rest.data()).value_or(Instruction{});
      const bool jumps = expected.raw.imm[0].is_relative != 0;
      const bool uses_rip = (expected.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0 && !jumps;
      ASSERT_EQ(std::tuple(found.end - found.start, found.is_system_call(), found.rip_offset,
                           found.jump == Instruction::Jump::relative ? found.immediate : INT64_MAX),
                std::tuple(expected.length, expected.mnemonic == ZYDIS_MNEMONIC_SYSCALL,
                           uses_rip ? expected.raw.disp.offset : 0,
                           jumps ? expected.raw.imm[0].value.s : INT64_MAX))
          << ZydisMnemonicGetString(expected.mnemonic) << " at " << rest.data() - libc.code.data();
    }
  }
  EXPECT_GT(count, 100'000);
}

using Bytes = std::vector<uint8_t>;
const Bytes kSyscall{0x0f, 0x05};
const Bytes kWantedToEax{0xb8, SYS_madvise, 0, 0, 0};
const Bytes kOtherToEax{0xb8, SYS_getpid, 0, 0, 0};
const Bytes kWantedToR15{0x41, 0xbf, SYS_madvise, 0, 0, 0};
const Bytes kOtherToR15{0x41, 0xbf, SYS_getpid, 0, 0, 0};
const Bytes kR15ToEax{0x44, 0x89, 0xf8};
const Bytes kClearEdx{0x31, 0xd2};
const Bytes kCall{0xe8, 0, 1, 0, 0};

// The length of each site, or nothing if the function is refused.
std::optional<std::vector<size_t>> sites_in(std::initializer_list<Bytes> instructions) {
  const Bytes padding(64, 0x90);
  Bytes code = padding;
  for (const Bytes& instruction : instructions)
    code.insert(code.end(), instruction.begin(), instruction.end());
  code.insert(code.end(), padding.begin(), padding.end());
  Sites sites;
  if (!find_calls({.code = code, .origin = code.data()}, std::array{SYS_madvise}, sites)) return std::nullopt;
  std::vector<size_t> lengths;
  for (const Site& site : sites.all()) lengths.push_back(site.displaced.size());
  return lengths;
}

TEST(LibcSites, AreFoundHoweverTheNumberComes) {
  using Lengths = std::vector<size_t>;
  EXPECT_EQ(sites_in({kWantedToEax, kSyscall, kOtherToEax, kSyscall}), Lengths{5});
  EXPECT_EQ(sites_in({kWantedToEax, kClearEdx, kSyscall}), Lengths{7});
  EXPECT_EQ(sites_in({kWantedToEax, kClearEdx, kClearEdx, kClearEdx, kSyscall}), Lengths{6});
  EXPECT_EQ(sites_in({kWantedToR15, kCall, kClearEdx, kR15ToEax, kSyscall}), Lengths{5});
  EXPECT_EQ(sites_in({kWantedToEax, {0xeb, 5}, kOtherToEax, kWantedToR15, kSyscall}), Lengths{6});
  EXPECT_EQ(sites_in({kWantedToEax, kOtherToR15, kR15ToEax, kSyscall}), Lengths{});
  EXPECT_EQ(sites_in({kWantedToEax, {0xba, 0x0f, 0x05, 0, 0}}), Lengths{});
}

TEST(LibcSites, AreRefusedIfOneCannotBeDiverted) {
  EXPECT_FALSE(sites_in({kWantedToR15, kCall, kR15ToEax, kSyscall}));
  EXPECT_FALSE(sites_in({kWantedToEax, {0xeb, 5}, kOtherToEax, kSyscall}));
  EXPECT_FALSE(sites_in({{0xd5, 0}, kWantedToEax, kSyscall}));
}

}  // namespace
}  // namespace farfence::client
