#include "sim/model/evictor.h"

#include "sim/model/program.h"
#include "sim/promises.h"

namespace farfence::sim {

using channel::Action;
using channel::Outcome;

Instant Evictor::step() {
  if (channel::RefusedWrite& write = process_.channel().refused_write; write.untold.exchange(false))
    process_.program->fail_writes(write.page);
  auto& orders = process_.channel().orders;
  std::vector<uint32_t> waiting;
  for (uint32_t index = 0; index < orders.size(); ++index) {
    if (orders[index].done != orders[index].issued) waiting.push_back(index);
  }
  if (waiting.empty()) return kNever;
  if (process_.stage.now() < process_.stopped_until) return process_.stopped_until;
  if (waiting.size() > 1) ++process_.stage.tally["orders overlap"];
  process_.channel().assistants = waiting.size() - 1;
  constexpr uint64_t kOrdersInSpell = 40;
  process_.channel().pause.wanted = orders[waiting.front()].issued / kOrdersInSpell % 3 == 2;
  const uint32_t index = waiting[process_.stage.dice.below(waiting.size())];
  return_wanted(index);
  advance(orders[index], progress_[index]);
  return process_.stage.now();
}

void Evictor::return_wanted(uint32_t order_index) {
  channel::Channel& channel = process_.channel();
  channel::Order& order = channel.orders[order_index];
  std::erase_if(process_.in_outbox, [&](const auto& entry) {
    const auto& [page, move] = entry;
    if (move.issued != order.issued || !channel.wanted.has(move.slot) ||
        process_.memory.install({page, 1}, channel.outbox[move.slot].data(), /*writable=*/true).pages == 0)
      return false;
    std::ranges::find(order.pages, move.slot, &channel::OrderedPage::slot)->outcome = Outcome::returned;
    channel.unprotected.set(page, true);
    channel.resident.set(page, true);
    process_.stage.note(process_.name, "a leaving page returns");
    return true;
  });
}

void Evictor::advance(channel::Order& order, Progress& progress) {
  while (progress.steps < std::min(order.step_count, channel::kOrderSteps)) {
    carry_out(order.steps[progress.steps++], order, progress);
    if (process_.stage.dice.chance(0.2)) return;
  }
  progress = {};
  order.done = order.issued.load();
  process_.bells.on_doorbell();
}

void Evictor::carry_out(const channel::Step& step, channel::Order& order, Progress& progress) {
  for (Page page = step.pages.first; page < std::min(step.pages.end(), kPages); ++page) {
    if (step.action == Action::discard) {
      process_.memory.unmap(page);
    } else if (progress.pages < channel::kOrderPages) {
      channel::OrderedPage& ordered = order.pages[progress.pages++];
      ordered.outcome = evict(page, step.action, order, ordered.slot % channel::kOutboxSlots);
    }
  }
}

Outcome Evictor::evict(Page page, Action action, const channel::Order& order, uint32_t slot) {
  const Frame frame = process_.memory[page];
  if (frame.pinned || (action == Action::move && frame.read_only)) {
    process_.stage.note(process_.name, "a page cannot leave");
    return Outcome::stayed;
  }
  process_.promises.before_eviction(process_, page, action);
  process_.memory.unmap(page);
  if (action == Action::move) {
    fill_page(process_.channel().outbox[slot].data(), frame.word);
    const size_t index = &order - process_.channel().orders.data();
    process_.in_outbox[page] = {slot, index, order.issued};
  }
  process_.promises.check_page(process_, page);
  return Outcome::gone;
}

}  // namespace farfence::sim
