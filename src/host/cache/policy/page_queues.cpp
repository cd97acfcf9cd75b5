#include "host/cache/policy/page_queues.h"

namespace farfence::host {

void PageQueues::move(Page page, Queue queue) {
  Tag& moved = tag(page);
  if (moved.queue != Queue::none) --line(moved.queue).size;
  moved.queue = Queue::none;
  if (queue == Queue::none) return;
  shed_stale_entries(queue);
  moved.queue = queue;
  ++moved.generation;
  line(queue).entries.push_back({page, moved.generation});
  ++line(queue).size;
}

Page PageQueues::oldest(Queue queue) {
  std::deque<Entry>& entries = line(queue).entries;
  while (!is_current(entries.front(), queue)) entries.pop_front();
  return entries.front().page;
}

Page PageQueues::newest(Queue queue) {
  std::deque<Entry>& entries = line(queue).entries;
  while (!is_current(entries.back(), queue)) entries.pop_back();
  return entries.back().page;
}

bool PageQueues::is_current(Entry entry, Queue queue) const {
  return tag(entry.page).queue == queue && tag(entry.page).generation == entry.generation;
}

void PageQueues::shed_stale_entries(Queue queue) {
  auto& [entries, size] = line(queue);
  if (entries.size() < 2 * size + 1024) return;
  // Generations wrap, so a page can have several entries that look current. Hiding it keeps just the first.
  std::erase_if(entries, [&](Entry entry) {
    if (!is_current(entry, queue)) return true;
    tag(entry.page).queue = Queue::none;
    return false;
  });
  for (const Entry entry : entries) tag(entry.page).queue = queue;
}

}  // namespace farfence::host
