// Taking the answers to reads: claim under the lock, open and map outside it, finish under it again.
#include <spdlog/spdlog.h>

#include "host/paging/loader.h"

namespace farfence::host {
namespace {

using Fate = Delivery::Item::Fate;

constexpr size_t kFreshPagesAtOnce = 64;

// Maps neighbouring pages with one call.
void install_run(AddressSpace& space, std::span<Delivery::Item> run, const std::byte* contents) {
  while (!run.empty()) {
    const auto [mapped, stop] =
        space.install({run.front().page, static_cast<uint32_t>(run.size())}, contents, run.front().writable);
    for (Delivery::Item& item : run.first(mapped)) item.fate = Fate::mapped;
    if (mapped == run.size()) return;
    run[mapped].fate = stop == AddressSpace::Stop::present ? Fate::was_present : Fate::refused;
    run = run.subspan(mapped + 1);
    contents += (mapped + 1) * kPageBytes;
  }
}

}  // namespace

Delivery Loader::claim(const wire::Header& header, wire::Reader reader, const Lane& lane, Instant now) {
  Delivery delivery{.donor = static_cast<DonorIndex>(header.id)};
  if (context_.frozen && lane.traffic == Traffic::bulk) return delivery;
  const auto items = reader.take<wire::PageItem>(header.count);
  for (const wire::PageItem& item : items) loads_.prefetch(item.tag);
  for (const wire::PageItem& item : items) {
    const auto* sealed = item.status == wire::Status::ok ? reader.take<wire::SealedPage>() : nullptr;
    Load* load = loading(item.tag);
    if (load == nullptr || load->attempts == 0) continue;
    if (sealed == nullptr) {
      on_refusal(header, item, *load, now);
    } else if (item.version == context_.table.version(item.tag)) {
      claim_page(item.tag, sealed, delivery);
    }
  }
  return delivery;
}

// A refusal only sets repair going. Whether the page is lost is for repair to say.
void Loader::on_refusal(const wire::Header& header, const wire::PageItem& item, Load& load, Instant now) {
  const Extent extent = extent_of(item.tag);
  const Copy* copy = context_.map.find(extent, item.copy);
  if (copy == nullptr || !copy->granted) return;
  if (context_.map.is_current(copy->donor(), header)) {
    if (item.status == wire::Status::no_such_copy) {
      context_.map.remove(extent, item.copy);
    } else if (copy->complete) {
      context_.map.set_complete(extent, item.copy, false);
    }
  }
  if (!load.wanted()) return cancel(item.tag);
  if (load.attempts < context_.map.copies(extent).size()) {
    load.due = {};
    retry_ = true;
  } else if (now > load.wanted_at) {
    context_.map.note_waiter(extent, ExtentMap::Waiter::read);
  }
}

Delivery Loader::claim_fresh() {
  Delivery delivery;
  for (; !fresh_.empty() && delivery.items.size() < kFreshPagesAtOnce; fresh_.pop_front()) {
    const Page page = fresh_.front();
    if (loading(page) != nullptr && context_.table.version(page) == 0) claim_page(page, nullptr, delivery);
  }
  return delivery;
}

void Loader::claim_page(Page page, const wire::SealedPage* sealed, Delivery& delivery) {
  const Load& load = loads_.at(page);
  // A dirty page cannot leave a mapping that is not writable, so none is made dirty there on a guess.
  const bool writable = (load.write && !load.speculative) ||
                        ((load.write || load.mend) && context_.channel.writable.test(page));
  context_.table.set_state(page, PageState::installing);
  delivery.items.push_back(
      {.page = page, .version = context_.table.version(page), .sealed = sealed, .writable = writable});
}

void Loader::deliver(Delivery& delivery, Lane& lane) const {
  const std::span items(delivery.items);
  if (lane.plain.size() < items.size() * kPageBytes) lane.plain.resize(items.size() * kPageBytes);
  const auto contents = [&](size_t index) { return &lane.plain[index * kPageBytes]; };
  for (size_t index = 0; index < items.size(); ++index) {
    Delivery::Item& item = items[index];
    if (item.sealed == nullptr) {
      std::fill_n(contents(index), kPageBytes, std::byte{});
    } else if (!context_.sealer.open(item.page, item.version, *item.sealed, contents(index))) {
      item.fate = Fate::forged;
    }
  }
  for (size_t first = 0, end = 1; first < items.size(); first = end++) {
    if (items[first].fate == Fate::forged) continue;
    while (end < items.size() && items[end].fate != Fate::forged &&
           items[end].page == items[end - 1].page + 1 && items[end].writable == items[first].writable) {
      ++end;
    }
    install_run(context_.space, items.subspan(first, end - first), contents(first));
  }
}

void Loader::finish(const Delivery& delivery, Instant now) {
  for (const Delivery::Item& item : delivery.items) {
    Load& load = loads_.at(item.page);
    if (item.fate == Fate::forged) {
      if (!load.mend) spdlog::warn("a donor sent a page that does not open; trying the other copy");
      context_.table.set_state(item.page, PageState::loading);
      load.mend = true;
      if (!load.wanted()) cancel(item.page);
      continue;
    }
    if (item.fate == Fate::refused) {
      cancel(item.page);
      continue;
    }
    if (load.wanted()) context_.usage.total_stall += now - load.wanted_at;
    if (item.sealed != nullptr) ++context_.pages_read;
    // Repair may have given the page up while it was on its way.
    const bool only_copy = context_.table.version(item.page) == kLostVersion;
    if (only_copy) context_.table.set_version(item.page, item.version);
    context_.admit(item.page, item.writable || only_copy || item.fate == Fate::was_present,
                   load.speculative ? Arrival::ahead : Arrival::demanded);
    if (item.fate == Fate::was_present) context_.space.wake({item.page, 1});
    erase(item.page);
  }
}

}  // namespace farfence::host
