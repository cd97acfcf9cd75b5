#include "sim/model/evictor.h"

#include "sim/promises.h"

namespace farfence::sim {

using channel::Action;
using channel::Outcome;

Instant Evictor::step() {
  channel::Order& order = process_.channel().order;
  if (order.done == order.issued) return kNever;
  if (process_.stage.now() < process_.stopped_until) return process_.stopped_until;
  while (next_step_ < std::min(order.step_count, channel::kOrderSteps)) {
    carry_out(order.steps[next_step_++]);
    if (process_.stage.dice.chance(0.2)) return process_.stage.now();
  }
  next_step_ = next_page_ = 0;
  order.done = order.issued.load();
  process_.bells.on_doorbell();
  return kNever;
}

void Evictor::carry_out(const channel::Step& step) {
  for (Page page = step.pages.first; page < std::min(step.pages.end(), kPages); ++page) {
    if (step.action == Action::discard) {
      process_.memory.unmap(page);
    } else if (next_page_ < channel::kOrderPages) {
      channel::OrderedPage& ordered = process_.channel().order.pages[next_page_++];
      ordered.outcome = evict(page, step.action, ordered.slot % channel::kOutboxSlots);
    }
  }
}

Outcome Evictor::evict(Page page, Action action, uint32_t slot) {
  const Frame frame = process_.memory[page];
  if (frame.pinned || (action == Action::move && frame.read_only)) {
    process_.stage.note(process_.name, "a page cannot leave");
    return Outcome::stayed;
  }
  process_.promises.before_eviction(process_, page, action);
  process_.memory.unmap(page);
  if (action == Action::move) {
    fill_page(process_.channel().outbox[slot].data(), frame.word);
    process_.in_outbox[page] = {slot, process_.channel().order.issued};
  }
  process_.promises.check_page(process_, page);
  return Outcome::gone;
}

}  // namespace farfence::sim
