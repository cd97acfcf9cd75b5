#include "host/paging/fetching/plain_loader.h"

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"
#include "host/paging/fetching/flights.h"
#include "host/paging/fetching/guard_dirty.h"
#include "host/paging/fetching/may_load.h"
#include "wire/short_pages.h"

namespace farfence::host {
namespace {

using Fate = Delivery::Item::Fate;

}  // namespace

const std::byte* PlainLoader::zeros() {
  static const Mapping kZeros = Mapping::zeroed(kFreshPagesAtOnce * kPageBytes);
  return kZeros.as<std::byte>();
}

bool PlainLoader::demand(const Fault& fault, const Terms& terms, Errands& errands, Instant now) {
  const Page page = fault.page;
  const PageWord word{.awaited = true, .write = fault.write};
  if (!begin_load(context_, page, word, terms.most_held)) return false;
  PageEvent event{.time = now,
                  .unread = fault.nudged ? fault.unread : Duration{},
                  .earlier = fault.unread + fault.kept_until(now),
                  .page = page,
                  .write = fault.write,
                  .studied = terms.studied};
  // Not sooner: until now the page could have come, been written and left again.
  if (context_.table.version(page) == 0) {
    event.kind = PageEvent::Kind::touched;
    if (!terms.clean_zeros) expect_write(page);
    claim_page(page, 0, zeros(), errands.zeros);
  } else if (const CopyRef copy = choose_copy(fault, errands.reads);
             copy.id != 0 && context_.address_of(copy.donor) != Address{}) {
    const bool service = context_.run.latency_class;
    // A service need not declare itself. But a scan's own few misses must not slow the link for it.
    if (service || (!context_.scanning && !context_.giving_way())) context_.link.note_urgent_read(now);
    event.donor = copy.donor;
    event.due = service ? now : context_.link.book_batch_miss(copy.donor, now);
    if (event.due <= now && context_.run.fetch_cap.try_book(now)) {
      const Instant its_turn = now + errands.reads.time_to_map();
      errands.reads.add(copy, page);
      event.asked = true;
      event.due = now + hedge_after({}, context_.fleet.round_trip(copy.donor));
      const Instant early = service ? its_turn + context_.fleet.second_read_after(copy.donor) : kNever;
      if (early < event.due) errands.early.push_back({{page, event.donor}, early});
    }
  }
  if (event.kind == PageEvent::Kind::missed) guess_at_write(fault);
  if (event.kind == PageEvent::Kind::missed) errands.missed.push_back(page);
  if (event.asked) errands.hedge_due = std::min(errands.hedge_due, event.due);
  errands.all_asked &= event.asked;
  context_.log.add(event);
  return true;
}

void PlainLoader::ask_early(EarlyReads::Read read, Errands& errands, Instant now) {
  const PageWord word = context_.table.word(read.page);
  if (word.state != PageState::loading || !word.awaited || context_.table.version(read.page) == 0) return;
  const auto donor = static_cast<DonorIndex>(read.donor);
  if (const auto copy = copy_to_ask_early(context_.routes, extent_of(read.page), donor, context_.fleet, now))
    errands.reads.add(*copy, read.page);
}

CopyRef PlainLoader::choose_copy(const Fault& miss, const Reads& reads) const {
  const Extent extent = extent_of(miss.page);
  return miss.hinted ? reads.spread_over(context_.routes.best_to_read(extent))
                     : context_.routes.first_to_read(extent);
}

// While dirty pages cannot leave, none is made dirty on a guess.
void PlainLoader::guess_at_write(const Fault& miss) {
  const uint64_t site = miss.instruction != 0 ? miss.instruction : miss.thread;
  if (!miss.write && !context_.short_of_replicas && context_.habits.expects_write(miss.page, site))
    expect_write(miss.page);
}

bool PlainLoader::join(const Fault& fault, Instant now) {
  if (!context_.table.flag_loading(fault.page, {.write = fault.write}).value_or(PageWord{}).awaited)
    return false;
  if (fault.guessed) return true;
  context_.log.add(
      {.time = now, .page = fault.page, .kind = PageEvent::Kind::missed_again, .write = fault.write});
  return true;
}

void PlainLoader::open(wire::Reader reader, Lane& lane) const {
  OpenedReply& reply = lane.read;
  reply.items.clear();
  const size_t count = std::min<size_t>(lane.header.count, wire::kMaxPagesPerMessage);
  Bytes payload = reader.rest();
  wire::SealedPage room;
  for (const wire::PageItem& item : reader.take<wire::PageItem>(count)) {
    const auto* sealed = item.status == wire::Status::ok ? wire::take_page(payload, item, room) : nullptr;
    std::byte* const plain = &reply.plain[reply.items.size() * kPageBytes];
    const bool genuine = sealed != nullptr && context_.sealer.open(item.tag, item.version, *sealed, plain);
    reply.items.push_back(
        {item, genuine,
         sealed != nullptr && !genuine && page_checksum(*sealed, item.version) == sealed->checksum,
         genuine ? sealed->seal : Seal{}});
  }
}

bool PlainLoader::claim(const Lane& lane, Delivery& delivery) {
  if (!context_.hear(lane.header, Direction::in)) return true;
  delivery.reply_times = lane.reply_times;
  const size_t claimed_before = delivery.items.size();
  for (size_t index = 0; index < lane.read.items.size(); ++index) {
    const OpenedReply::Item& item = lane.read.items[index];
    if (item.genuine && is_loading(item.tag) && item.version == context_.table.version(item.tag))
      claim_page(item.tag, item.version, &lane.read.plain[index * kPageBytes], delivery, item.seal);
  }
  const bool all_genuine = std::ranges::all_of(lane.read.items, &OpenedReply::Item::genuine);
  if (all_genuine && !Flights::number_in(lane.header.id))
    context_.fleet.note_page(static_cast<DonorIndex>(lane.header.id),
                             delivery.items.size() != claimed_before);
  return all_genuine;
}

void PlainLoader::claim_page(Page page, wire::Version version, const std::byte* contents, Delivery& delivery,
                             const Seal& seal) {
  const auto before = context_.table.change(page, PageState::loading, PageState::installing);
  if (!before) return;
  // Only now is the version fixed. This may be a later load than the caller saw.
  const bool current = context_.table.version(page) == version;
  delivery.items.push_back({.page = page,
                            .version = version,
                            .contents = contents,
                            .seal = seal,
                            .writable = before->write && context_.may_dirty(page),
                            .awaited = before->awaited,
                            .fate = current ? Fate::refused : Fate::outdated});
}

void PlainLoader::finish(const Delivery& delivery, Instant now) {
  PageTable& table = context_.table;
  const uint64_t quota = context_.frames.target();
  const auto need_of = [&](Page page) {
    using Need = Originals::Need;
    const PageState state = table.state(page);
    return is_newer_here(state) ? Need::dirty : is_mapped(state) ? Need::if_written : Need::none;
  };
  for (const Delivery::Item& item : delivery.items) {
    if (item.fate == Fate::refused || item.fate == Fate::outdated) {
      table.set_state(item.page, PageState::absent);
      continue;
    }
    // Repair may have given the page up while it was on its way. The gate is then closed.
    const bool only_copy = table.lost() != 0 && table.version(item.page) == kLostVersion;
    if (only_copy) {
      if (!item.writable) guard_dirty(context_, item.page);
      table.set_version(item.page, item.version);
      if (context_.channel.holds.forking) context_.sole_copy_under_fork = true;
    }
    if (context_.run.skips_unchanged && item.version != 0 && !only_copy)
      table.originals.note(item.page, item.seal, quota, need_of);
    const bool dirty = item.writable || only_copy || item.fate == Fate::was_present;
    table.set_state(item.page, dirty ? PageState::dirty : PageState::clean, /*unlisted=*/true);
    context_.log.add({.time = now,
                      .unread = delivery.reply_times.unread,
                      .earlier = delivery.reply_times.on_link,
                      .page = item.page,
                      .kind = PageEvent::Kind::mapped,
                      .stored = item.version != 0,
                      .awaited = item.awaited});
  }
}

}  // namespace farfence::host
