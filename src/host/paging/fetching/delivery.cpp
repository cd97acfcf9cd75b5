#include "host/paging/fetching/delivery.h"

namespace farfence::host {
namespace {

using Fate = Delivery::Item::Fate;

bool continues(const Delivery::Item& last, const Delivery::Item& next) {
  return next.page == last.page + 1 && next.contents == last.contents + kPageBytes &&
         next.writable == last.writable && next.fate == last.fate;
}

// Maps neighbouring pages with one call.
void install_run(AddressSpace& space, std::span<Delivery::Item> run) {
  while (!run.empty()) {
    const auto [mapped, stop] = space.install({run.front().page, static_cast<uint32_t>(run.size())},
                                              run.front().contents, run.front().writable);
    for (Delivery::Item& item : run.first(mapped)) item.fate = Fate::mapped;
    if (mapped == run.size()) return;
    run[mapped].fate = stop == AddressSpace::Stop::present ? Fate::was_present : Fate::refused;
    run = run.subspan(mapped + 1);
  }
}

}  // namespace

void Delivery::map_into(AddressSpace& space) {
  for (size_t first = 0, end = 1; first < items.size(); first = end++) {
    while (end < items.size() && continues(items[end - 1], items[end])) ++end;
    if (items[first].fate != Fate::outdated) install_run(space, std::span(items).subspan(first, end - first));
  }
}

void Delivery::wake_the_rest(AddressSpace& space) const {
  for (const Item& item : items) {
    if (item.fate != Fate::mapped) space.wake({item.page, 1});
  }
}

}  // namespace farfence::host
