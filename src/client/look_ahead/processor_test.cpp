// Runs random instructions on the processor, one step each, and in the interpreter, with random parts of the
// state hidden from that. Whatever the interpreter then calls known must be what the processor has.
#include <Zydis/Zydis.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cfenv>
#include <csignal>
#include <map>
#include <random>

#include "client/look_ahead/test_machine.h"
#include "client/look_ahead/translation.h"

namespace farfence::client::look {
namespace {

constexpr std::array<int, kGeneralRegisters> kSavedAs{REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                                      REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                                      REG_R12, REG_R13, REG_R14, REG_R15};
constexpr greg_t kArithmeticFlags = 0x8d5, kTrapFlag = 0x100;
constexpr size_t kDataBytes = 512;  // Across the boundary of two pages.

struct State {
  uint64_t& general(size_t slot) { return reinterpret_cast<uint64_t&>(registers[kSavedAs[slot]]); }
  uint64_t& half(size_t index) { return vectors[index]; }

  std::array<greg_t, NGREG> registers{};
  std::array<uint64_t, 32> vectors{};
};

// SIGUSR1 puts the state in place with the trap flag set, and the next signal swaps it out again.
class Processor {
 public:
  Processor() {
    const stack_t stack{.ss_sp = stack_.data(), .ss_size = stack_.size()};
    sigaltstack(&stack, nullptr);
    struct sigaction action{};
    action.sa_sigaction = swap;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    for (const int signal : kSignals) sigaction(signal, &action, nullptr);
  }
  ~Processor() {
    for (const int each : kSignals) signal(each, SIG_DFL);
    const stack_t none{.ss_flags = SS_DISABLE};
    sigaltstack(&none, nullptr);
  }

  // False if the instruction faults. A repeated one takes several steps.
  static bool step(State& state) {
    state_ = &state;
    start_ = state.registers[REG_RIP];
    steps_ = 0;
    fenv_t rounding_and_traps;
    fegetenv(&rounding_and_traps);
    raise(SIGUSR1);
    fesetenv(&rounding_and_traps);
    return last_signal_ == SIGTRAP && steps_ < kMostSteps;
  }

 private:
  static constexpr std::array kSignals{SIGUSR1, SIGTRAP, SIGSEGV, SIGBUS, SIGILL, SIGFPE};
  static constexpr int kMostSteps = 20;

  static void swap(int signal, siginfo_t* /*info*/, void* saved) {
    mcontext_t& context = static_cast<ucontext_t*>(saved)->uc_mcontext;
    last_signal_ = signal;
    if (signal == SIGTRAP && context.gregs[REG_RIP] == start_ && ++steps_ < kMostSteps) return;
    if (signal == SIGUSR1) state_->registers[REG_EFL] |= kTrapFlag;
    std::swap_ranges(context.gregs, context.gregs + REG_EFL + 1, state_->registers.begin());
    std::swap_ranges(state_->vectors.begin(), state_->vectors.end(),
                     reinterpret_cast<uint64_t*>(context.fpregs->_xmm));
    constexpr size_t kPartsInUse = 512, kVectorsBit = 2;  // Otherwise the kernel would restore zeros.
    reinterpret_cast<uint8_t*>(context.fpregs)[kPartsInUse] |= kVectorsBit;
  }

  static inline State* state_;
  static inline greg_t start_;
  static inline volatile int last_signal_;
  static inline int steps_;
  std::vector<char> stack_ = std::vector<char>(1 << 18);
};

class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed) {
    ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    subject_.readable = {{pages_, bytes_of(3)}};
  }
  ~Trial() { munmap(pages_, bytes_of(3)); }

  void run_one() {
    if (!choose_instruction() || !choose_state()) return;
    State after = before_;
    std::ranges::copy(data_before_, data_);
    if (!interpret()) return;
    ASSERT_TRUE(std::ranges::equal(data_before_, std::span(data_, kDataBytes))) << describe();
    if (Processor::step(after)) compare(after);
  }

  // For each mnemonic: how often it was compared with nothing hidden, and how often all results were known.
  std::map<ZydisMnemonic, std::pair<int, int>> counts;

 private:
  bool one_in(int count) { return random_() % count == 0; }

  uint64_t number() {
    const uint64_t edge = (uint64_t{1} << ((8 << (random_() % 4)) - 1)) + (random_() % 3) - 1;
    const double real = static_cast<double>(random_() % 4000) / 4;
    const std::array choices{
        random_(),        random_(), random_() >> (random_() % 64), random_() % 3, random_() % 70,
        -(random_() % 3), edge,      std::bit_cast<uint64_t>(real)};
    return choices[random_() % choices.size()];
  }

  bool choose_instruction() {
    std::vector<uint8_t> bytes;
    const auto pick = [&](std::initializer_list<uint8_t> all) {
      bytes.push_back(all.begin()[random_() % all.size()]);
    };
    if (one_in(5)) {
      bytes = {0xc4, static_cast<uint8_t>((random_() & 0xe0) | (1 + (random_() % 3)))};
      bytes.push_back(random_() | (one_in(2) ? 0x78 : 0));
    } else if (one_in(40)) {
      bytes = {0x62};
    } else {
      while (one_in(2)) pick({0x66, 0x66, 0x66, 0xf2, 0xf2, 0xf3, 0xf3, 0xf0, 0x67, 0x3e, 0x64});
      if (one_in(2)) bytes.push_back(0x40 + (random_() % 16));
      if (one_in(2)) bytes.push_back(0x0f);
      if (!bytes.empty() && bytes.back() == 0x0f && one_in(8)) pick({0x38, 0x3a});
    }
    while (bytes.size() < ZYDIS_MAX_INSTRUCTION_LENGTH) bytes.push_back(random_());
    if (!ZYAN_SUCCESS(
            ZydisDecoderDecodeFull(&decoder_, bytes.data(), bytes.size(), &decoded_, operands_.data())))
      return false;
    // Native code differs where nothing reads the flags.
    constexpr std::array<uint8_t, 2> kTest{0x85, 0xc0};
    bytes.resize(decoded_.length);
    if (decoded_.meta.branch_type == ZYDIS_BRANCH_TYPE_NONE && one_in(2))
      bytes.insert(bytes.end(), kTest.begin(), kTest.end());
    bytes_after_ = bytes.size() - decoded_.length;
    // It ends the page of code, so the machine sees no other.
    code_ = pages_ + bytes_of(3) - bytes.size();
    std::memcpy(code_, bytes.data(), bytes.size());
    // None may wait, or call on the kernel or a hypervisor. Processors disagree about a pause with REX.B.
    constexpr std::array kLeftOut{ZYDIS_CATEGORY_SYSTEM, ZYDIS_CATEGORY_SYSCALL,   ZYDIS_CATEGORY_INTERRUPT,
                                  ZYDIS_CATEGORY_VTX,    ZYDIS_CATEGORY_PKU,       ZYDIS_CATEGORY_WAITPKG,
                                  ZYDIS_CATEGORY_IO,     ZYDIS_CATEGORY_IOSTRINGOP};
    return std::ranges::count(kLeftOut, decoded_.meta.category) == 0 &&
           decoded_.meta.isa_ext != ZYDIS_ISA_EXT_SVM && decoded_.meta.isa_ext != ZYDIS_ISA_EXT_MONITORX &&
           decoded_.mnemonic != ZYDIS_MNEMONIC_PAUSE;
  }

  uint64_t& register_of(ZydisRegister name) {
    return before_.general(ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name) -
                           ZYDIS_REGISTER_RAX);
  }

  uint64_t address_of(const ZydisDecodedOperandMem& memory) {
    const uint64_t index = memory.index != ZYDIS_REGISTER_NONE ? register_of(memory.index) * memory.scale : 0;
    return register_of(memory.base) + index + memory.disp.value +
           (memory.segment == ZYDIS_REGISTER_FS ? thread_base_ : 0);
  }

  // Points every operand in memory at the data, and returns false if that cannot be done.
  bool choose_state() {
    for (Slot slot = 0; slot < kGeneralRegisters; ++slot) before_.general(slot) = number();
    for (uint64_t& half : before_.vectors) half = number();
    if (one_in(2)) before_.general(kRdx) = 0;
    if (decoded_.meta.category == ZYDIS_CATEGORY_STRINGOP) before_.general(kRcx) = random_() % 9;
    for (size_t at = 0; at < kDataBytes; at += 8) {
      const uint64_t word = one_in(8) ? before_.general(kRax) : number();
      std::memcpy(&data_before_[at], &word, sizeof word);
    }
    before_.registers[REG_RIP] = reinterpret_cast<greg_t>(code_);
    before_.registers[REG_EFL] = static_cast<greg_t>(random_()) & kArithmeticFlags;

    const auto middle = reinterpret_cast<uintptr_t>(data_) + (kDataBytes / 2);
    std::vector<ZydisDecodedOperandMem> accessed;
    for (const ZydisDecodedOperand& operand : std::span(operands_).first(decoded_.operand_count)) {
      if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN) continue;
      if (operand.mem.type != ZYDIS_MEMOP_TYPE_MEM || operand.mem.segment == ZYDIS_REGISTER_GS ||
          ZydisRegisterGetClass(operand.mem.base) != ZYDIS_REGCLASS_GPR64)
        return false;
      const uint64_t wanted = (middle - 64 + (random_() % 128)) & (one_in(2) ? ~15ULL : ~0ULL);
      register_of(operand.mem.base) += wanted - address_of(operand.mem);
      accessed.push_back(operand.mem);
    }
    has_memory_operand_ = !accessed.empty();
    return std::ranges::all_of(accessed,
                               [&](const auto& memory) { return address_of(memory) - middle + 64 < 128; });
  }

  // False if it would end a look.
  bool interpret() {
    Machine& machine = subject_.machine;
    _libc_fpstate vectors{};
    std::memcpy(vectors._xmm, before_.vectors.data(), sizeof vectors._xmm);
    ucontext_t context{.uc_mcontext = {.fpregs = &vectors}};
    std::ranges::copy(before_.registers, context.uc_mcontext.gregs);
    machine.memory.forget_pages();
    machine.start_at(context, thread_base_);
    is_hiding_ = one_in(2);
    if (is_hiding_) hide_some();

    const size_t count = translate(reinterpret_cast<uintptr_t>(code_), machine.memory, ops_);
    if (count == 0 || ops_[count - 1].kind == Op::Kind::stop) return false;
    subject_.code->clear();
    const uint64_t pieces = subject_.code->pieces_made();
    subject_.code->run(machine, 1);
    EXPECT_TRUE(subject_.code->pieces_made() > pieces && !subject_.code->is_full()) << describe();
    next_address_ = machine.has_guessed ? Value::none() : Value{machine.next - bytes_after_};
    return true;
  }

  // What is hidden is also falsified. A store to an unknown address is lost by design.
  void hide_some() {
    Machine& machine = subject_.machine;
    const auto hidden = [&](Value value) {
      const uint64_t unknown = one_in(2) ? 0 : number();
      return Value{value.bits ^ (unknown & random_()), unknown};
    };
    for (Slot slot = 0; slot < kGeneralRegisters; ++slot) {
      if (!is_in_address(slot)) machine.slots.set(slot, hidden(machine.slots[slot]));
    }
    for (Slot slot = kFirstVector; slot < kFirstVector + 32; ++slot)
      machine.slots.set(slot, hidden(machine.slots[slot]));
    machine.slots.flags.unknown = one_in(2) ? 0 : random_();
    machine.slots.flags.bits ^= machine.slots.flags.unknown & random_();
    for (size_t at = 0; at < kDataBytes && has_memory_operand_; at += 8) {
      const auto address = reinterpret_cast<uintptr_t>(data_ + at);
      machine.memory.store(address, hidden(machine.memory.load<uint64_t>(address)));
    }
  }

  bool is_in_address(Slot slot) {
    const auto is_it = [&](ZydisRegister name) {
      return ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name) == ZYDIS_REGISTER_RAX + slot;
    };
    return (slot == kRcx && decoded_.meta.category == ZYDIS_CATEGORY_STRINGOP) ||
           std::ranges::any_of(std::span(operands_).first(decoded_.operand_count), [&](const auto& operand) {
             return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type == ZYDIS_MEMOP_TYPE_MEM &&
                    (is_it(operand.mem.base) || is_it(operand.mem.index));
           });
  }

  void compare(State& after) {
    Machine& machine = subject_.machine;
    uint64_t any_unknown = 0;
    const auto expect = [&](Value value, uint64_t real, const char* what, size_t index = 0) {
      any_unknown |= value.unknown;
      EXPECT_EQ(value.bits & ~value.unknown, real & ~value.unknown)
          << what << ' ' << index << " of" << describe();
    };
    for (Slot slot = 0; slot < kGeneralRegisters; ++slot)
      expect(machine.slots[slot], after.general(slot), "register", slot);
    for (size_t half = 0; half < after.vectors.size(); ++half)
      expect(machine.slots[kFirstVector + half], after.half(half), "half of a vector", half);
    for (size_t at = 0; at < kDataBytes; at += 8) {
      uint64_t real = 0;
      std::memcpy(&real, data_ + at, sizeof real);
      expect(load_as_before(at), real, "data at", at);
    }
    expect(next_address_, after.registers[REG_RIP], "next address");
    if (!is_hiding_) ++counts[decoded_.mnemonic].first, counts[decoded_.mnemonic].second += any_unknown == 0;

    if (bytes_after_ != 0) return;
    const auto real = static_cast<uint64_t>(after.registers[REG_EFL]);
    constexpr uint16_t kModelled = kOverflow | kCarry | kParity | kZero | kSign;
    expect({machine.slots.flags.bits, machine.slots.flags.unknown | ~uint64_t{kModelled}},
           (real << 8) | ((real >> 11) & 1), "flags");
  }

  // The processor has changed the data, which would hide a store that the interpreter lacks.
  Value load_as_before(size_t at) {
    const std::span word(data_ + at, 8);
    std::ranges::swap_ranges(word, std::span(data_before_).subspan(at));
    const Value value = subject_.machine.memory.load<uint64_t>(reinterpret_cast<uintptr_t>(word.data()));
    std::ranges::swap_ranges(word, std::span(data_before_).subspan(at));
    return value;
  }

  std::string describe() {
    std::ostringstream text;
    text << ' ' << ZydisMnemonicGetString(decoded_.mnemonic) << (is_hiding_ ? ", hiding:" : ":") << std::hex;
    for (const std::byte byte : std::span(code_, decoded_.length)) text << ' ' << static_cast<int>(byte);
    return text.str();
  }

  std::mt19937_64 random_;
  std::byte* pages_ =
      static_cast<std::byte*>(mmap(nullptr, bytes_of(3), kReadWrite | PROT_EXEC, kAnonymous, -1, 0));
  std::byte* data_ = pages_ + kPageBytes - (kDataBytes / 2);
  std::byte* code_ = nullptr;
  uintptr_t thread_base_ = reinterpret_cast<uintptr_t>(__builtin_thread_pointer());
  std::array<std::byte, kDataBytes> data_before_{};
  ZydisDecoder decoder_{};
  ZydisDecodedInstruction decoded_{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands_{};
  State before_;
  bool has_memory_operand_ = false;
  size_t bytes_after_ = 0;  // Of an instruction that only replaces the flags.
  bool is_hiding_ = false;
  Value next_address_;
  std::array<Op, kPieceOps> ops_{};
  TestMachine subject_;
};

// With --gtest_shuffle and --gtest_repeat it tries other seeds.
TEST(Interpreter, KnowsOnlyWhatTheProcessorComputes) {
  const Processor processor;
  const auto trial =
      std::make_unique<Trial>(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
  for (int round = 0; round < 200'000 && !HasFailure(); ++round) trial->run_one();

  // Calling everything unknown would pass too.
  for (const ZydisMnemonic common :
       {ZYDIS_MNEMONIC_MOV,   ZYDIS_MNEMONIC_MOVZX,     ZYDIS_MNEMONIC_MOVSX,  ZYDIS_MNEMONIC_LEA,
        ZYDIS_MNEMONIC_ADD,   ZYDIS_MNEMONIC_SBB,       ZYDIS_MNEMONIC_XOR,    ZYDIS_MNEMONIC_SHL,
        ZYDIS_MNEMONIC_SAR,   ZYDIS_MNEMONIC_IMUL,      ZYDIS_MNEMONIC_PUSH,   ZYDIS_MNEMONIC_POP,
        ZYDIS_MNEMONIC_CALL,  ZYDIS_MNEMONIC_JNLE,      ZYDIS_MNEMONIC_CMOVB,  ZYDIS_MNEMONIC_SETZ,
        ZYDIS_MNEMONIC_XCHG,  ZYDIS_MNEMONIC_STOSB,     ZYDIS_MNEMONIC_MOVUPS, ZYDIS_MNEMONIC_PSHUFD,
        ZYDIS_MNEMONIC_ADDSD, ZYDIS_MNEMONIC_PUNPCKLQDQ}) {
    const auto [compared, known] = trial->counts[common];
    EXPECT_GT(known, compared / 2) << ZydisMnemonicGetString(common);
  }
}

}  // namespace
}  // namespace farfence::client::look
