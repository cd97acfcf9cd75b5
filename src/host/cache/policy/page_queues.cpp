#include "host/cache/policy/page_queues.h"

#include "base/first_touch.h"

namespace farfence::host {

void PageQueues::move(Page page, Place place, uint8_t note) {
  Tag& moved = tag(page);
  const Place from = moved.place;
  moved.place = Place::away;
  if (is_queue(from)) --lines_[index(from)].size;
  if (from > Place::ghost) shed_stale_entries(from);  // Stale ghosts expire with their neighbours.
  if (is_queue(place)) {
    Line& line = lines_[index(place)];
    line.rest.push_back({page, ++moved.generation});
    ++line.size;
  }
  moved.place = place;
  moved.note = note;
}

void PageQueues::shuffle_newest(Place queue, Dice& dice) {
  Line& line = lines_[index(queue)];
  std::swap(line.at(line.length() - 1), line.at(dice.below(line.length())));
}

bool PageQueues::set_watched(Page page, bool watched) {
  touch_for_writing(tag(page));  // A page's admission begins here.
  const bool before = tag(page).watched;
  tag(page).watched = watched;
  return before;
}

Page PageQueues::oldest(Place queue) {
  for (Line& line = lines_[index(queue)];;) {
    std::deque<Entry>& entries = line.sifted.empty() ? line.rest : line.sifted;
    if (entries.size() > kLookAhead) anticipate(soon_oldest_ = entries[kLookAhead].page);
    if (is_current(entries.front(), queue)) return entries.front().page;
    entries.pop_front();
  }
}

Page PageQueues::newest(Place queue) {
  for (Line& line = lines_[index(queue)];;) {
    std::deque<Entry>& entries = line.rest.empty() ? line.sifted : line.rest;
    if (is_current(entries.back(), queue)) return entries.back().page;
    entries.pop_back();
  }
}

Page PageQueues::any(Place queue, Dice& dice) {
  for (Line& line = lines_[index(queue)];;) {
    const Entry entry = line.at(dice.below(line.length()));
    if (is_current(entry, queue)) return entry.page;
  }
}

bool PageQueues::is_current(Entry entry, Place queue) const {
  return tag(entry.page).place == queue && tag(entry.page).generation == entry.generation;
}

// Generations wrap, so one stale entry in sixteen may look current. A later pass gets it.
void PageQueues::shed_stale_entries(Place queue) {
  constexpr int kSiftedAtOnce = 16;
  auto& [sifted, rest, size] = lines_[index(queue)];
  if (sifted.empty() && rest.size() < 2 * size + 256) return;
  for (int step = 0; step < kSiftedAtOnce && !rest.empty(); ++step, rest.pop_front()) {
    if (rest.size() > kLookAhead) anticipate(rest[kLookAhead].page);
    if (is_current(rest.front(), queue)) sifted.push_back(rest.front());
  }
  if (rest.empty()) rest.swap(sifted);
}

}  // namespace farfence::host
