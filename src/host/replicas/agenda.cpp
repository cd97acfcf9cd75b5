#include "host/replicas/agenda.h"

#include "base/first_touch.h"

namespace farfence::host {

Agenda::Agenda() = default;
Agenda::~Agenda() = default;

void Agenda::add_changed(Extent extent) {
  Notes& noted = notes(extent);
  touch_for_writing(noted);
  if (noted.waiters != 0) {
    changed_.push_front(extent);
  } else if (!noted.changed) {
    changed_.push_back(extent);
  }
  noted.changed = true;
}

std::optional<Extent> Agenda::take_changed() {
  while (!changed_.empty()) {
    const Extent extent = changed_.front();
    changed_.pop_front();
    if (std::exchange(notes(extent).changed, false)) return extent;
  }
  return std::nullopt;
}

void Agenda::ask_for_read_back(Extent extent, wire::CopyId id) { to_read_back_.emplace(extent, id); }

std::optional<CopyOfExtent> Agenda::take_read_back() {
  if (to_read_back_.empty()) return std::nullopt;
  return to_read_back_.extract(to_read_back_.begin()).value();
}

}  // namespace farfence::host
