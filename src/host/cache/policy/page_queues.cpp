#include "host/cache/policy/page_queues.h"

namespace farfence::host {

void PageQueues::move(Page page, Place place, uint8_t note) {
  Tag& moved = tag(page);
  if (is_queue(moved.place)) --lines_[index(moved.place)].size;
  moved.place = Place::away;
  if (is_queue(place)) {
    if (place != Place::ghost) shed_stale_entries(place);  // Stale ghosts expire with their neighbours.
    Line& line = lines_[index(place)];
    line.entries.push_back({page, ++moved.generation});
    ++line.size;
  }
  moved.place = place;
  moved.note = note;
}

void PageQueues::shuffle_newest(Place queue, Dice& dice) {
  std::deque<Entry>& entries = lines_[index(queue)].entries;
  std::swap(entries.back(), entries[dice.below(entries.size())]);
}

bool PageQueues::set_watched(Page page, bool watched) {
  const bool before = tag(page).watched;
  tag(page).watched = watched;
  return before;
}

Page PageQueues::oldest(Place queue) {
  std::deque<Entry>& entries = lines_[index(queue)].entries;
  while (!is_current(entries.front(), queue)) entries.pop_front();
  constexpr size_t kLookAhead = 8;
  if (entries.size() > kLookAhead) anticipate(entries[kLookAhead].page);
  return entries.front().page;
}

Page PageQueues::newest(Place queue) {
  std::deque<Entry>& entries = lines_[index(queue)].entries;
  while (!is_current(entries.back(), queue)) entries.pop_back();
  return entries.back().page;
}

Page PageQueues::any(Place queue, Dice& dice) {
  shed_stale_entries(queue);
  const std::deque<Entry>& entries = lines_[index(queue)].entries;
  while (true) {
    const Entry entry = entries[dice.below(entries.size())];
    if (is_current(entry, queue)) return entry.page;
  }
}

bool PageQueues::is_current(Entry entry, Place queue) const {
  return tag(entry.page).place == queue && tag(entry.page).generation == entry.generation;
}

void PageQueues::shed_stale_entries(Place queue) {
  auto& [entries, size] = lines_[index(queue)];
  if (entries.size() < 2 * size + 256) return;
  // Generations wrap, so a page can have several entries that look current. Hiding it keeps just the first.
  std::erase_if(entries, [&](Entry entry) {
    if (!is_current(entry, queue)) return true;
    tag(entry.page).place = Place::away;
    return false;
  });
  for (const Entry entry : entries) tag(entry.page).place = queue;
}

}  // namespace farfence::host
