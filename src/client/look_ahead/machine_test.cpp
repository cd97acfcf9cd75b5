// The interpreter on compiled code.
#include <gtest/gtest.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "client/look_ahead/test_machine.h"

namespace farfence::client::look {
namespace {

struct alignas(kPageBytes) Node {
  Node* next;
  int count;
  std::array<Node*, 4> neighbours;
};

class CompiledCode : public testing::Test {
 protected:
  CompiledCode() {
    const auto add_object = [](dl_phdr_info* object, size_t /*bytes*/, void* subject) {
      for (const auto& part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
        if (part.p_type != PT_LOAD) continue;
        static_cast<TestMachine*>(subject)->readable.emplace_back(
            reinterpret_cast<const std::byte*>(object->dlpi_addr + part.p_vaddr), part.p_memsz);
      }
      return 0;
    };
    dl_iterate_phdr(add_object, subject_.get());
    subject_->readable.push_back(std::as_bytes(std::span(nodes_)));
  }

  // It returns to address zero, which ends the run.
  Value call(auto* function, const void* first, const void* second = nullptr) {
    _libc_fpstate vectors{};
    ucontext_t context{.uc_mcontext = {.fpregs = &vectors}};
    greg_t* const registers = context.uc_mcontext.gregs;
    registers[REG_RIP] = reinterpret_cast<greg_t>(function);
    registers[REG_RDI] = reinterpret_cast<greg_t>(first);
    registers[REG_RSI] = reinterpret_cast<greg_t>(second);
    registers[REG_RSP] = reinterpret_cast<greg_t>(&nodes_.back() + 1) - 8;
    Machine& machine = subject_->machine;
    machine.memory.forget_pages();
    machine.start_at(context, 0);
    slices_ = 0;
    while (subject_->code->run(machine, 10) && ++slices_ < kMostSlices) continue;
    return machine.slots[kRax];
  }

  void make_absent(size_t node) { subject_->absent.insert(reinterpret_cast<uintptr_t>(&nodes_[node])); }
  bool was_asked_for(size_t node) {
    return subject_->asked.contains(reinterpret_cast<uintptr_t>(&nodes_[node]));
  }

  static constexpr int kMostSlices = 10'000;
  std::vector<Node> nodes_ = std::vector<Node>(16);
  std::unique_ptr<TestMachine> subject_ = std::make_unique<TestMachine>();
  int slices_ = 0;
};

[[gnu::noinline]] long count_and_clear_neighbours(Node* node) {
  long sum = 0;
  for (int i = 0; i < node->count; ++i) sum += std::exchange(node->neighbours[i]->count, 0);
  return sum;
}

[[gnu::noinline]] long count_two_hops(Node* node) {
  long sum = 0;
  for (int i = 0; i < node->count; ++i) sum += count_and_clear_neighbours(node->neighbours[i]);
  return sum;
}

TEST_F(CompiledCode, SeesItsOwnStoresAndMakesNone) {
  nodes_[0] = {.count = 3, .neighbours = {&nodes_[1], &nodes_[2], &nodes_[1]}};
  nodes_[1].count = 5;
  nodes_[2].count = 7;
  const Value sum = call(count_and_clear_neighbours, nodes_.data());
  EXPECT_EQ(sum.bits, 12U);
  EXPECT_EQ(sum.unknown, 0U);
  EXPECT_EQ(nodes_[1].count, 5);
}

TEST_F(CompiledCode, FindsPagesBeyondALoopOfUnknownLength) {
  nodes_[0] = {.count = 3, .neighbours = {&nodes_[1], &nodes_[2], &nodes_[3]}};
  nodes_[1] = {.count = 2, .neighbours = {&nodes_[4], &nodes_[5]}};
  nodes_[3] = {.count = 2, .neighbours = {&nodes_[6], &nodes_[7]}};
  for (const size_t node : {2, 5, 7, 8}) make_absent(node);
  EXPECT_NE(call(count_two_hops, nodes_.data()).unknown, 0U);
  EXPECT_TRUE(was_asked_for(2) && was_asked_for(5) && was_asked_for(7) && !was_asked_for(8));
  EXPECT_TRUE(subject_->machine.has_guessed);
}

[[gnu::noinline]] long walk(const volatile Node* node) {
  long steps = 0;
  for (; node != nullptr; node = node->next) ++steps;
  return steps;
}

TEST_F(CompiledCode, AnEndlessLoopKeepsToItsBudget) {
  nodes_[0].next = nodes_.data();
  const Value steps = call(walk, nodes_.data());
  EXPECT_EQ(slices_, kMostSlices);
  EXPECT_LE(steps.bits, 10U * kMostSlices);
}

[[gnu::noipa]] long measure_copy(char* to, const char* from) {
  const size_t length = std::strlen(from);
  std::memcpy(to, from, length + 1);
  std::memset(to + 3, 'x', length - 6);
  return (std::strchr(to, 'y') - to) + (std::memcmp(to, from, length) < 0 ? 100 : 0) +
         (std::strcmp(to, from) > 0 ? 1000 : 0);
}

TEST_F(CompiledCode, DoesLibcsStringFunctionsWhole) {
  const char* const text = "a longer text than any vector is, by far: yes";
  std::array<char, 64> real{};
  const long expected = measure_copy(real.data(), text);
  const Value result = call(measure_copy, nodes_.data(), text);
  EXPECT_EQ(result.unknown, 0U);
  EXPECT_EQ(result.bits, static_cast<uint64_t>(expected));
}

// Its sums need the flags of one instruction in another.
[[gnu::noipa]] uint64_t sort_and_sum(const Node* seed) {
  auto* const numbers = static_cast<uint32_t*>(calloc(50, sizeof(uint32_t)));
  auto* const more = static_cast<uint32_t*>(realloc(numbers, 100 * sizeof(uint32_t)));
  uint64_t dice = seed->count;
  for (uint32_t& number : std::span(more, 100).subspan(20))
    number = (dice = (dice * 6364136223846793005) + 1) >> 33;
  std::sort(more, more + 100);
  unsigned __int128 sum = 0;
  for (const uint32_t number : std::span(more, 100))
    sum = (sum * 31) + std::rotl(dice ^ number, 7) + (number % 10 < 3);
  free(more);
  return static_cast<uint64_t>(sum >> 64) ^ static_cast<uint64_t>(sum);
}

TEST_F(CompiledCode, ImaginesWhatItAllocates) {
  for (nodes_[0].count = 1; nodes_[0].count < 5; ++nodes_[0].count) {
    const uint64_t expected = sort_and_sum(nodes_.data());
    const Value result = call(sort_and_sum, nodes_.data());
    EXPECT_EQ(result.unknown, 0U);
    EXPECT_EQ(result.bits, expected);
    EXPECT_FALSE(subject_->machine.has_guessed);
  }
}

}  // namespace
}  // namespace farfence::client::look
