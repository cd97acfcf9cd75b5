#include "host/cache/policy/replacement.h"

namespace farfence::host {

void Replacement::admit(Page page) {
  queues_.move(page, queues_.queue_of(page) == Queue::ghost ? Queue::main : Queue::probation);
}

void Replacement::admit_unread(Page page, uint64_t most_unread) {
  queues_.move(page, selective_ ? Queue::unread : Queue::probation);
  if (queues_.size(Queue::unread) > most_unread)
    queues_.move(queues_.oldest(Queue::unread), Queue::probation);
}

void Replacement::mark_read(Page page, bool by_scan) {
  if (queues_.queue_of(page) == Queue::unread) queues_.move(page, by_scan ? Queue::spent : Queue::probation);
}

std::optional<Page> Replacement::choose_victim() {
  if (resident() == 0) return std::nullopt;
  const Queue queue = queue_to_shorten();
  const Page victim = queues_.oldest(queue);
  queues_.move(victim, selective_ && queue != Queue::spent ? Queue::ghost : Queue::none);
  for (int i = 0; i < 2 && queues_.size(Queue::ghost) > resident(); ++i) {
    queues_.move(queues_.oldest(Queue::ghost), Queue::none);
  }
  return victim;
}

void Replacement::keep(Page page) { queues_.move(page, selective_ ? Queue::main : Queue::probation); }

bool Replacement::holds(Page page) const {
  const Queue queue = queues_.queue_of(page);
  return queue != Queue::none && queue != Queue::ghost;
}

uint64_t Replacement::resident() const {
  return queues_.size(Queue::unread) + queues_.size(Queue::spent) + queues_.size(Queue::probation) +
         queues_.size(Queue::main);
}

Queue Replacement::queue_to_shorten() const {
  if (queues_.size(Queue::spent) > 0) return Queue::spent;
  const uint64_t on_probation = queues_.size(Queue::probation);
  if (on_probation > queues_.size(Queue::main) / 8) return Queue::probation;
  return queues_.size(Queue::main) > 0 ? Queue::main : Queue::unread;
}

}  // namespace farfence::host
