#include "host/paging/fetching/read_back.h"

#include <algorithm>
#include <ranges>

#include "host/fleet/donor_watch.h"

namespace farfence::host {
namespace {

constexpr size_t kJobsAtOnce = 8;
constexpr unsigned kFailuresOfForgery = 3;  // Fewer may be the network's doing.
constexpr unsigned kRoundsOfMending = 3;
constexpr unsigned kSendingsToSource = 5;  // Then the next is tried.
constexpr Duration kRoundOfPatrol = 36h;   // As long as the scrub of a donor of 2 TiB.
constexpr Duration kRest = 200ms;
constexpr Duration kAfterMend = 2ms;  // The read might overtake the write.

// Null unless the donor sent that page.
const OpenedReply::Item* item_for(const OpenedReply& reply, Page page) {
  const auto* item = std::ranges::find(reply.items, page, &wire::PageItem::tag);
  return item != reply.items.end() && item->status == wire::Status::ok ? item : nullptr;
}

}  // namespace

Instant ReadBack::step(Lane& lane, Instant now) {
  ExtentMap& map = context_.map;
  Instant next = patrol(now);
  start_jobs(now);
  for (auto at = jobs_.begin(); at != jobs_.end();) {
    const Extent extent = at->first.first;
    Job& job = at->second;
    const bool reachable = map.find(extent, job.copy.id) != nullptr && map.view()[job.copy.donor].up();
    if (!reachable || (now >= job.due && !choose_batch(extent, job))) {
      if (reachable) end_pass(extent, job, now);
      if (!reachable || !job.unmended) inquest_.close(extent);
      at = jobs_.erase(at);
      next = now;
      continue;
    }
    if (now >= job.due && context_.link.has_come(turn_, rank_of(false, false), now)) {
      if (!job.mends.empty()) {
        write_mends(extent, job, lane, now);
        return now;  // The lane has room for one message's pages.
      }
      ask(extent, job, lane, now);
    }
    next = std::min(next, std::max(job.due, turn_.earliest()));
    ++at;
  }
  if (map.has_changed()) return now;  // For Repair, which has had its turn.
  return rests_.empty() ? next : std::min(next, rests_.front().first);
}

Instant ReadBack::patrol(Instant now) {
  ExtentMap& map = context_.map;
  const auto& extents = map.open_extents();
  if (extents.empty()) return kNever;
  const Duration gap = kRoundOfPatrol / std::ssize(extents);
  PartitionRecord& record = context_.replicas.record;
  if (record.patrolled_at.load() == Instant()) record.patrolled_at = now;
  if (const Instant due = record.patrolled_at.load() + gap; now < due) return due;
  record.patrolled_at = now;
  const auto next = extents.lower_bound(record.next_to_patrol);
  const Extent extent = next != extents.end() ? *next : *extents.begin();
  record.next_to_patrol = extent + 1;
  for (const Copy& copy : map.copies(extent)) {
    if (!map.written(extent) || !copy.complete || !map.view()[copy.donor()].up()) continue;
    map.note_unread(extent, copy.id());
    map.agenda().ask_for_read_back(extent, copy.id());
  }
  return now + gap;
}

void ReadBack::start_jobs(Instant now) {
  ExtentMap& map = context_.map;
  for (; !rests_.empty() && rests_.front().first <= now; rests_.pop_front()) {
    const CopyOfExtent rested = rests_.front().second;
    resting_.erase(rested);
    if (map.find(rested.first, rested.second) == nullptr) inquest_.close(rested.first);
    map.note_change(rested.first);  // Repair asks again, if it still has to.
  }
  while (jobs_.size() < kJobsAtOnce) {
    const auto wanted = map.agenda().take_read_back();
    if (!wanted) break;
    const Copy* copy = map.find(wanted->first, wanted->second);
    if (copy != nullptr && !resting_.contains(*wanted)) jobs_.try_emplace(*wanted, Job{.copy = copy->ref});
  }
}

bool ReadBack::choose_batch(Extent extent, Job& job) {
  ExtentMap& map = context_.map;
  ExtentVersions versions;
  context_.table.relied_on(extent, versions);
  std::erase_if(job.batch, [&](const Wanted& page) { return versions[page.offset] != page.version; });
  if (!job.batch.empty()) return true;

  const bool suspected = map.find(extent, job.copy.id)->forgery != Forgery::none;
  if (suspected && !job.suspected) job.next_offset = 0;
  job = {.copy = job.copy, .next_offset = job.next_offset, .suspected = suspected, .unmended = job.unmended};
  const PageSet unread = map.unread(extent, job.copy.id);
  PageSet unwanted;
  for (; job.next_offset < kExtentPages && job.batch.size() < wire::kMaxPagesPerMessage; ++job.next_offset) {
    if (!unread[job.next_offset]) continue;
    unwanted[job.next_offset] = versions[job.next_offset] == 0;
    if (versions[job.next_offset] != 0) job.batch.push_back({job.next_offset, versions[job.next_offset]});
  }
  map.note_read(extent, job.copy.id, unwanted);
  return !job.batch.empty();
}

void ReadBack::end_pass(Extent extent, const Job& job, Instant now) {
  ExtentMap& map = context_.map;
  map.judge_forgery(extent, job.copy.id, job.unmended);
  if (map.unread(extent, job.copy.id).none()) return;
  resting_.emplace(extent, wire::CopyId{job.copy.id});
  rests_.emplace_back(now + kRest, CopyOfExtent(extent, wire::CopyId{job.copy.id}));
}

void ReadBack::ask(Extent extent, Job& job, Lane& lane, Instant now) {
  if (!job.sources.empty() && job.unanswered.count >= kSendingsToSource) {
    job.sources.pop_back();
    job.unanswered = {};
  }
  const CopyRef from = job.asked();
  const DonorIndex donor = from.donor;
  if (job.unanswered.count != 0) context_.fleet.note_overdue(donor);
  const size_t most = job.unanswered.next_pages(context_.link.pages_per_message(Direction::in, now));
  if (most < job.batch.size()) {
    job.next_offset = std::min(job.next_offset, job.batch[most].offset);
    job.batch.resize(most);
  }
  if (job.unanswered.count == 0) job.request = ++last_request_;
  job.unanswered.add(now);
  job.due = now + abandon_read_ahead_after(context_.fleet.round_trip(donor));

  const Address address = context_.map.view()[donor].address;
  if (address == Address{}) return;
  const wire::Header header{.kind = wire::Kind::read,
                            .count = static_cast<uint16_t>(job.batch.size()),
                            .id = kOwnFlag | uint64_t{job.request} << 16 | donor};
  wire::Read read{.checked = 1};
  if (job.question) {  // As a donor would pull them.
    read.owner = context_.fleet.id();
    read.ticket = wire::ticket_of(context_.map.first_ticket(), extent);
  }
  wire::Writer& writer = lane.outgoing.add(address, Traffic::bulk, header).put(read);
  for (const auto& [offset, version] : job.batch) {
    writer.put(wire::PageItem{
        .copy = from.id, .version = version, .tag = first_page_of(extent) + offset, .offset = offset});
  }
  context_.link.book(turn_, {Direction::in, rank_of(false, false), job.batch.size(), {&donor, 1}}, now);
}

// Its answer is ignored: the pages are read again.
void ReadBack::write_mends(Extent extent, Job& job, Lane& lane, Instant now) {
  const std::vector<Mend> mends = std::exchange(job.mends, {});
  const DonorIndex donor = job.copy.donor;
  lane.sealed.resize(wire::kMaxPagesPerMessage);
  const auto sealed = std::span(lane.sealed).first(mends.size());
  const wire::Header header{
      .kind = wire::Kind::write, .count = static_cast<uint16_t>(mends.size()), .id = donor};
  wire::Writer& writer =
      lane.outgoing.add(context_.map.view()[donor].address, Traffic::bulk, header, std::as_bytes(sealed));
  for (size_t index = 0; index < mends.size(); ++index) {
    const Mend& mend = mends[index];
    // The very page that opened under this version, so the nonce seals nothing new.
    context_.sealer.seal(first_page_of(extent) + mend.offset, mend.version, mend.plain.data(), sealed[index]);
    writer.put(wire::PageItem{
        .copy = job.copy.id, .version = mend.version, .tag = UINT32_MAX, .offset = mend.offset});
  }
  context_.link.book(turn_, {Direction::out, rank_of(false, false), mends.size(), {&donor, 1}}, now);
  job.due = now + kAfterMend;
}

void ReadBack::on_reply(const Lane& lane, Instant now) {
  if (!context_.hear(lane.header, Direction::in)) return;
  const auto found = std::ranges::find_if(jobs_, [&](const auto& entry) {
    return entry.second.unanswered.count != 0 &&
           entry.second.asked().donor == static_cast<DonorIndex>(lane.header.id) &&
           entry.second.request == static_cast<uint16_t>(lane.header.id >> 16);
  });
  if (found == jobs_.end()) return;
  const Extent extent = found->first.first;
  Job& job = found->second;
  if (context_.map.find(extent, job.copy.id) == nullptr || lane.header.status != wire::Status::ok ||
      !context_.map.donors().is_current(job.asked().donor, lane.header)) {
    return;
  }
  job.unanswered = {};
  job.due = now;
  if (job.sources.empty()) return take_own_pages(extent, job, lane.read);
  take_sources_pages(extent, job, lane.read);
}

void ReadBack::take_own_pages(Extent extent, Job& job, const OpenedReply& reply) {
  ExtentVersions versions;
  context_.table.relied_on(extent, versions);
  PageSet opened;
  bool lacking = false;
  bool checksum_fits = false;
  std::erase_if(job.batch, [&](const Wanted& page) {
    if (versions[page.offset] != page.version) return true;
    const OpenedReply::Item* item = item_for(reply, first_page_of(extent) + page.offset);
    if (item == nullptr) return lacking = true;
    opened[page.offset] = item->genuine && item->version == page.version;
    checksum_fits |= item->checksum_fits;
    return opened.test(page.offset);
  });
  context_.map.note_read(extent, job.copy.id, opened);
  if (lacking && context_.map.find(extent, job.copy.id)->complete)
    context_.map.set_complete(extent, job.copy.id, false);
  if (job.batch.empty() || ++job.failures < kFailuresOfForgery) return;
  if (checksum_fits) context_.fleet.watch.note_forgery(job.copy.donor);  // The network cannot have done that.
  context_.map.suspect_forgery(extent, job.copy.id);
  if (job.question) return give_up_batch(extent, job, *job.question);
  seek_sources(extent, job);
}

void ReadBack::seek_sources(Extent extent, Job& job) {
  const ExtentMap& map = context_.map;
  Copies others = map.read_order(extent);
  std::ranges::copy(map.spares(extent), std::back_inserter(others));
  for (const Copy& other : others | std::views::reverse) {
    if (other.ref != job.copy && map.view()[other.donor()].up()) job.sources.push_back(other.ref);
  }
  if (++job.rounds < kRoundsOfMending) return;
  job.question = inquest_.question_for(extent, *map.find(extent, job.copy.id), 0);
  job.question->sources.clear();
}

void ReadBack::give_up_batch(Extent extent, Job& job, const Inquest::Question& question) {
  std::erase_if(job.batch, [&](const Wanted& page) { return job.opened_elsewhere.test(page.offset); });
  ExtentVersions forged{};
  for (const Wanted& page : job.batch) forged[page.offset] = page.version;
  inquest_.note_denial(extent, question, forged);
  if (inquest_.proves_loss(extent, job.copy.id)) {
    for (const Wanted& page : job.batch) pages_.lose(first_page_of(extent) + page.offset, page.version);
  }
  job.batch.clear();
  job.unmended = true;
}

void ReadBack::take_sources_pages(Extent extent, Job& job, const OpenedReply& reply) {
  const bool answers_all = std::ranges::all_of(job.batch, [&](const Wanted& page) {
    return std::ranges::count(reply.items, first_page_of(extent) + page.offset, &wire::PageItem::tag) != 0;
  });
  if (job.question && answers_all) job.question->sources.push_back({.ref = job.sources.back()});
  for (const Wanted& page : job.batch) {
    const OpenedReply::Item* item = item_for(reply, first_page_of(extent) + page.offset);
    if (item == nullptr || !item->genuine || item->version != page.version) continue;
    job.opened_elsewhere.set(page.offset);
    Mend& mend = job.mends.emplace_back(Mend{page});
    std::copy_n(&reply.plain[(item - reply.items.data()) * kPageBytes], kPageBytes, mend.plain.begin());
  }
  job.sources.pop_back();
  if (job.mends.size() == job.batch.size()) job.sources.clear();
}

}  // namespace farfence::host
