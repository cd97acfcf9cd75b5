// neighbour HABIT BYTES SEED
//
// A program that is as hard to live beside as it can be. It says "ok" as it takes up its habit, and keeps it
// until it is killed. It is meant for `farfence run`.
#include <liburing.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>
#include <map>
#include <span>
#include <thread>

#include "base/dice.h"
#include "base/result.h"
#include "base/time.h"
#include "channel/channel.h"

namespace farfence::faults {
namespace {

using Memory = std::span<char>;
constexpr size_t kMiB = 1 << 20;

void dirty_all(Memory memory) {
  for (size_t at = 0; at < memory.size(); at += kPageBytes) static_cast<volatile char&>(memory[at]) = 1;
}

void touch_some(Memory memory, Dice& dice) {
  for (int touches = 0; touches < 64; ++touches) {
    volatile char& byte = memory[dice.below(memory.size())];
    if (byte == 0 || dice.chance(0.25)) byte = 1;
  }
}

void storm(Memory memory, Dice& dice) {
  std::array<std::jthread, 16> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([memory, own = Dice(dice.next())]() mutable {
      for (;;) touch_some(memory, own);
    });
  }
}

void lock_all(Memory memory, Dice& /*dice*/) {
  for (size_t at = 0; at < memory.size(); at += kMiB) mlock(&memory[at], kMiB);
  dirty_all(memory);
}

// Buffers that are registered with io_uring stay pinned for as long as their ring lives.
void pin_all(Memory memory, Dice& dice) {
  for (size_t at = 0; at < memory.size(); at += kMiB) {
    io_uring ring{};
    FARFENCE_CHECK(io_uring_queue_init(1, &ring, 0) == 0);
    const iovec buffer{&memory[at], kMiB};
    io_uring_register_buffers(&ring, &buffer, 1);
  }
  for (;;) touch_some(memory, dice);
}

void fork_once(Memory memory, Dice& dice) {
  const pid_t child = fork();
  touch_some(memory, dice);
  if (child == 0) _exit(0);
  waitpid(child, nullptr, 0);
}

// The kernel stores the child's id before the child runs, so it faults at once, as it may on a far stack.
void fork_into_fault(Memory memory, Dice& dice) {
  madvise(memory.data(), kPageBytes, MADV_DONTNEED);
  const long child = syscall(SYS_clone, SIGCHLD | CLONE_CHILD_SETTID, nullptr, nullptr, memory.data(), 0);
  if (child == 0) _exit(0);
  FARFENCE_CHECK(child > 0);
  waitpid(static_cast<pid_t>(child), nullptr, 0);
  static_cast<volatile char&>(memory[0]) = static_cast<char>(dice.next());
}

void protect_once(Memory memory, Dice& dice) {
  touch_some(memory, dice);
  mprotect(memory.data(), memory.size(), dice.chance(0.5) ? PROT_READ : PROT_NONE);
  mprotect(memory.data(), memory.size(), PROT_READ | PROT_WRITE);
}

channel::Channel& find_channel() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    auto* start = reinterpret_cast<channel::Channel*>(std::stoull(line, nullptr, 16));
    if (line.find("memfd:farfence") != std::string::npos) return *start;
  }
  abort_on_bug("a channel among the mappings", __FILE__, __LINE__);
}

// Small numbers are mostly valid pages, slots and calls, so they get further than random ones.
void scribble(Memory memory, Dice& dice) {
  channel::Channel& channel = find_channel();
  const std::array<std::span<std::byte>, 4> parts{std::as_writable_bytes(std::span(channel.orders)),
                                                  std::as_writable_bytes(std::span(&channel.mailbox, 1)),
                                                  std::as_writable_bytes(std::span(&channel.hints, 1)),
                                                  std::as_writable_bytes(std::span(channel.outbox_pages))};
  const std::jthread faulting([memory, own = Dice(dice.next())]() mutable {
    for (;;) touch_some(memory, own);
  });
  for (;; std::this_thread::sleep_for(20us)) {
    const std::span<std::byte> part = parts.at(dice.below(parts.size()));
    const size_t words = std::min<size_t>(part.size() / 4, dice.chance(0.5) ? 64 : UINT32_MAX);
    const auto value = static_cast<uint32_t>(dice.next()) >> dice.below(32);
    std::memcpy(&part[dice.below(words) * 4], &value, sizeof value);
  }
}

// Well-formed calls that make no sense, which the library would never make.
void make_calls(Memory memory, Dice& dice) {
  channel::Mailbox& mailbox = find_channel().mailbox;
  const auto some = [&] { return static_cast<uint32_t>(dice.below(2U << dice.below(16))); };
  signal(SIGBUS, [](int) { pause(); });
  const std::jthread faulting([memory, own = Dice(dice.next())]() mutable {
    for (;;) touch_some(memory, own);
  });
  for (;; std::this_thread::sleep_for(200us)) {
    mailbox.call = static_cast<channel::Call>(dice.below(8));
    mailbox.pages = {some(), some()};
    ++mailbox.asked;
  }
}

// Asks for previews that make no sense.
void meddle(Memory memory, Dice& dice) {
  channel::Channel& channel = find_channel();
  const std::jthread faulting([memory, own = Dice(dice.next())]() mutable {
    for (;;) touch_some(memory, own);
  });
  for (;;) {
    channel.previews.slots.at(dice.below(channel::kPreviewSlots)) =
        std::bit_cast<channel::Previews::Slot>(dice.next() << 32 | dice.below(memory.size() / kPageBytes));
  }
}

[[noreturn]] void misbehave(const std::string& name, size_t bytes, Dice dice) {
  const std::map<std::string, void (*)(Memory, Dice&)> habits{
      {"storm", storm},      {"dirty", [](Memory memory, Dice&) { dirty_all(memory); }},
      {"lock", lock_all},    {"pin", pin_all},
      {"fork", fork_once},   {"mprotect", protect_once},
      {"garbage", scribble}, {"calls", make_calls},
      {"meddle", meddle},    {"early", fork_into_fault}};
  const auto habit = habits.at(name);
  void* address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FARFENCE_CHECK(address != MAP_FAILED);
  const Memory memory(static_cast<char*>(address), bytes);
  dirty_all(memory);
  std::cout << "ok\n" << std::flush;
  for (;;) habit(memory, dice);
}

}  // namespace
}  // namespace farfence::faults

int main(int count, char** words) {
  FARFENCE_CHECK(count == 4);
  farfence::faults::misbehave(words[1], std::stoull(words[2]), farfence::Dice(std::stoull(words[3])));
}
