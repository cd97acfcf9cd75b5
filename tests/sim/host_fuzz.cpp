// Gives the host logic rubbish in a small simulated fleet: either in donors' replies, or in one process's
// channel. It must not crash or spin. In the second case it must also keep its promises to the other
// processes.

#include "base/fuzz_input.h"
#include "sim/model/program.h"
#include "sim/world.h"

namespace farfence::sim {
namespace {

constexpr int kMostRounds = 12;

// Rubbish that is near the truth gets further than random words do.
uint32_t draw_word(FuzzInput& input, uint32_t was) {
  switch (input.up_to(4)) {
    case 0:
      return was + input.up_to(4) - 2;
    case 1:
      return input.up_to(8);
    case 2:
      return input.take<uint16_t>() % kPages;
    case 3:
      return kArenaPages - input.up_to(2);
    default:
      return input.take<uint32_t>();
  }
}

void scribble(FuzzInput& input, void* start, size_t bytes) {
  const size_t words = bytes / sizeof(uint32_t);
  if (words == 0) return;
  std::byte* place = static_cast<std::byte*>(start) + input.take<uint16_t>() % words * sizeof(uint32_t);
  uint32_t word = 0;
  std::memcpy(&word, place, sizeof(word));
  word = draw_word(input, word);
  std::memcpy(place, &word, sizeof(word));
}

void scribble_on_channel(FuzzInput& input, Process& process) {
  channel::Channel& channel = process.channel();
  channel::Order& order = channel.orders.at(input.up_to(2));
  const std::array<std::pair<void*, size_t>, 13> parts{{{&order.issued, 4},
                                                        {&order.done, 4},
                                                        {&order.settled, 4},
                                                        {&order.step_count, 64},
                                                        {&order.pages, 128},
                                                        {&channel.assistants, 4},
                                                        {&channel.mailbox.asked, 16},
                                                        {&channel.mailbox.answered, 4},
                                                        {&channel.hints.claimed, 4},
                                                        {&channel.hints.slots, 256},
                                                        {&channel.outbox_pages, 128},
                                                        {&channel.writable, kPages / 8},
                                                        {&channel.outbox, kPageBytes}}};
  for (int left = input.up_to(7); left >= 0; --left) {
    const auto [start, bytes] = parts.at(input.up_to(parts.size() - 1));
    scribble(input, start, bytes);
  }
  process.bells.on_doorbell();
  process.bells.on_fault();
}

void spoil_reply(FuzzInput& input, Message& message) {
  if (input.empty() || input.up_to(3) != 0) return;
  if (input.up_to(7) == 0) return message.resize(input.take<uint16_t>() % (message.size() + 64));
  scribble(input, message.data(),
           input.up_to(7) == 0 ? message.size() : std::min<size_t>(message.size(), 256));
}

void run(FuzzInput input) {
  Tally tally;
  World world(input.take<uint8_t>(), tally);
  HostNode& host = world.hosts.front();
  const bool donors_lie = input.up_to(1) == 0;
  const auto rogue_run = host.state().processes.front()->run;
  world.promises.is_promised = [&](const Process& process) {
    return !donors_lie && process.run != rogue_run;
  };
  if (donors_lie) {
    world.stage.network.tap = [&](Address /*from*/, Address to, bool is_reply, Message& message) {
      if (is_reply && to == address_of(host.state().id)) spoil_reply(input, message);
    };
  }
  for (int round = 0; round < kMostRounds && !input.empty(); ++round) {
    world.stir(30);
    world.stage.schedule.run_for(input.up_to(255) * 2us);
    world.for_each_process([&](Process& process) {
      if (!donors_lie && process.run == rogue_run) scribble_on_channel(input, process);
    });
    if (input.up_to(5) == 0) {
      host.kill_daemon();
      host.start_daemon();
    }
    world.stage.schedule.run_for(input.up_to(30) * 1ms);
  }
  world.promises.check_everything();
}

}  // namespace
}  // namespace farfence::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  farfence::sim::run({data, size});
  return 0;
}
