// Taking the answers to reads: open outside the lock, claim under it, map outside it, finish under it again.
#include <spdlog/spdlog.h>

#include "host/paging/fetching/loader.h"

namespace farfence::host {
namespace {

using Fate = Delivery::Item::Fate;

constexpr size_t kFreshPagesAtOnce = 64;

const std::byte* zeros() {
  static const Mapping kZeros = Mapping::zeroed(kFreshPagesAtOnce * kPageBytes);
  return kZeros.as<std::byte>();
}

bool continues(const Delivery::Item& last, const Delivery::Item& next) {
  return next.page == last.page + 1 && next.contents == last.contents + kPageBytes &&
         next.writable == last.writable;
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

void Loader::open(wire::Reader reader, Lane& lane) const {
  OpenedReply& reply = lane.read;
  reply.items.clear();
  const size_t count = std::min<size_t>(lane.header.count, wire::kMaxPagesPerMessage);
  for (const wire::PageItem& item : reader.take<wire::PageItem>(count)) {
    const auto* sealed = item.status == wire::Status::ok ? reader.take<wire::SealedPage>() : nullptr;
    std::byte* const plain = &reply.plain[reply.items.size() * kPageBytes];
    reply.items.push_back(
        {item, sealed != nullptr && context_.sealer.open(item.tag, item.version, *sealed, plain)});
  }
}

void Loader::claim(Lane& lane, Delivery& delivery, Instant now) {
  if (!context_.hear(lane.header, Direction::in)) return;
  const std::optional<Flights::Number> number = Flights::number_in(lane.header.id);
  const std::optional<Flight> flight = number ? flights_.remove(*number) : std::nullopt;
  if (number && context_.frozen()) return;
  for (size_t index = 0; index < lane.read.items.size(); ++index) {
    const OpenedReply::Item& item = lane.read.items[index];
    if (!is_loading(item.tag)) continue;
    if (item.status != wire::Status::ok) {
      on_refusal(lane.header, item, now);
    } else if (item.version != context_.table.version(item.tag)) {
      continue;
    } else if (!item.genuine) {
      on_forgery(item.tag);
    } else {
      claim_page(item.tag, &lane.read.plain[index * kPageBytes], delivery);
    }
  }
  if (!flight) return;
  for (const Page page : flight->pages) abandon(page);  // The donor did not supply these.
}

// A refusal only sets repair going. Whether the page is lost is for repair to say.
void Loader::on_refusal(const wire::Header& header, const wire::PageItem& item, Instant now) {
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
  Load* const load = load_of(item.tag);
  if (load == nullptr) return;
  if (load->attempts < context_.map.copies(extent).size()) {
    load->due = {};
    retry_ = true;
  } else if (now > load->wanted_at) {
    context_.map.note_waiter(extent, ExtentMap::Waiter::read);
  }
}

void Loader::on_forgery(Page page) {
  Load* const load = load_of(page);
  if (load == nullptr || !std::exchange(load->mend, true))
    spdlog::warn("a page was damaged at its donor or on the way; trying the other copy");
}

// Runs take turns. So no thread waits behind another's whole window, and workers that work side by side are
// seldom in the same page table, whose lock they would fight over for every page.
void Loader::claim_fresh(Delivery& delivery) {
  for (size_t claimed = 0; !fresh_.empty() && claimed < kFreshPagesAtOnce; fresh_.pop_front()) {
    PageRange pages = fresh_.front();
    for (; pages.count != 0 && claimed < kFreshPagesAtOnce; ++pages.first, --pages.count) {
      if (is_fresh(pages.first)) claim_page(pages.first, zeros() + claimed++ * kPageBytes, delivery);
    }
    if (pages.count != 0) fresh_.push_back(pages);
  }
}

void Loader::claim_overtaken(Page first, Delivery& delivery) {
  constexpr Page kMostPages = 16;  // Other faults wait meanwhile.
  for (Page page = first; page < first + kMostPages && is_fresh(page); ++page) {
    expect_write(page);
    claim_page(page, zeros() + (page - first) * kPageBytes, delivery);
  }
}

void Loader::claim_page(Page page, const std::byte* contents, Delivery& delivery) {
  const Load* const load = load_of(page);
  const bool certain = load != nullptr && load->write && !load->speculative;
  const bool likely = writes_expected().test(page) || (load != nullptr && (load->write || load->mend));
  context_.table.set_state(page, PageState::installing);
  // A dirty page cannot leave a mapping that is not writable, so none is made dirty there on a guess.
  delivery.items.push_back({.page = page,
                            .version = context_.table.version(page),
                            .contents = contents,
                            .writable = certain || (likely && context_.channel.writable.test(page))});
}

void Loader::deliver(Delivery& delivery) const {
  const std::span items(delivery.items);
  for (size_t first = 0, end = 1; first < items.size(); first = end++) {
    while (end < items.size() && continues(items[end - 1], items[end])) ++end;
    install_run(context_.space, items.subspan(first, end - first));
  }
}

void Loader::finish(const Delivery& delivery, Instant now) {
  for (const Delivery::Item& item : delivery.items) {
    if (item.fate == Fate::refused) {
      cancel(item.page);
      context_.space.wake({item.page, 1});  // Zeros are waited for without a Load.
      continue;
    }
    const auto load = loads_.extract(item.page);
    if (load) context_.count_wait(now - load.mapped().wanted_at);
    if (item.version != 0) ++context_.pages_read;
    // Repair may have given the page up while it was on its way.
    const bool only_copy = context_.table.version(item.page) == kLostVersion;
    if (only_copy) context_.table.set_version(item.page, item.version);
    const Arrival unasked = item.version != 0 ? Arrival::ahead : Arrival::fresh;
    context_.admit(item.page, item.writable || only_copy || item.fate == Fate::was_present,
                   load && !load.mapped().speculative ? Arrival::demanded : unasked);
    if (item.fate == Fate::was_present) context_.space.wake({item.page, 1});
  }
}

}  // namespace farfence::host
