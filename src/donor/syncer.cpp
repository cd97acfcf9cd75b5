#include "donor/syncer.h"

#include <algorithm>
#include <utility>

namespace farfence::donor {

using wire::PageItem;
using wire::Status;

namespace {

// Not counting those of a later rank. With fewer, all may wait for one busy source.
constexpr ptrdiff_t kMaxActive = 16;
// Beyond these a sync is not queued, or its outcome not kept. Either way the host's next asking starts it.
constexpr size_t kMaxJobs = 3072;  // For each rank, which may also use the room of later ones.
constexpr size_t kMaxOutcomes = 4096;
constexpr size_t kMaxLinks = 4096;
constexpr Duration kLongestRoundTrip = 2s;  // A later reply tells of a pause, not of the link.

uint64_t nanoseconds_of(Instant instant) { return Duration(instant.time_since_epoch()).count(); }

bool is_denial(Status status) { return status == Status::no_such_page || status == Status::no_such_copy; }

std::deque<uint16_t> offsets_in(const PageSet& pages) {
  std::deque<uint16_t> offsets;
  for (size_t offset = 0, left = pages.count(); left > 0; ++offset) {
    if (!pages[offset]) continue;
    offsets.push_back(offset);
    --left;
  }
  return offsets;
}

bool has_source(const wire::Sync& sync) {
  return std::ranges::any_of(sync.sources, [](const auto& source) { return source.copy != 0; });
}

}  // namespace

wire::PageBits bits_of(const PageSet& pages) {
  wire::PageBits bits{};
  for (const uint16_t offset : offsets_in(pages)) wire::set_bit(bits, offset);
  return bits;
}

PageSet pages_in(const wire::PageBits& bits) {
  PageSet pages;
  for (size_t offset = 0; offset < kExtentPages; ++offset) pages[offset] = wire::has_bit(bits, offset);
  return pages;
}

void Syncer::Outcome::send(const net::ReturnPath& path, Responder& responder) const {
  wire::Writer head;
  head.put(header);
  if (header.status == Status::ok) head.put(result);
  responder.reply(path, head.bytes(), {});
}

// The generation is read before the copy is looked at, so the result is at least as new as its stamp.
Syncer::Outcome Syncer::outcome_of(const CopyKey& key, uint64_t id, const wire::Sync& sync,
                                   const PageSet& denied) const {
  Outcome outcome = working(key.owner, id);
  const auto lacking = store_.lacking(key, sync.wanted, sync.depth);
  outcome.header.status = lacking ? Status::ok : Status::no_such_copy;
  if (!lacking) return outcome;
  outcome.result.lacking = bits_of(*lacking);
  outcome.result.conclusive = (*lacking & ~denied).none() ? 1 : 0;
  return outcome;
}

Syncer::Outcome Syncer::working(const CallerId& owner, uint64_t id) const {
  return {{.kind = wire::Kind::sync,
           .status = Status::working,
           .credit_kib_per_s = to_kib(inbound_.share(Flow::paging)),
           .id = id,
           .stamp = store_.generation(owner)}};
}

void Syncer::report_progress(const CallerId& owner, uint64_t id, const wire::Sync& sync,
                             const net::ReturnPath& path, Responder& responder) const {
  wire::Writer head;
  head.put(working(owner, id).header);
  const wire::SyncSource& source = sync.sources[0];
  if (const auto link = links_.find(source.address); link != links_.end() && link->second.crawls())
    head.put(wire::SyncProgress{.crawling_source = source.copy});
  responder.reply(path, head.bytes(), {});
}

bool Syncer::on_request(const net::Request& request, const wire::Header& header, const wire::Sync& sync,
                        Responder& responder) {
  const uint64_t id = header.id;
  const CopyKey key{request.caller, sync.copy};
  const std::lock_guard lock(mutex_);
  if (const auto job = jobs_.find(key); job != jobs_.end() && job->second->id == id &&
                                        job->second->incarnation == header.stamp &&
                                        job->second->sync.rank == sync.rank) {
    job->second->path = request.path;
    report_progress(key.owner, id, sync, request.path, responder);
    return false;
  }
  // An outcome from an earlier generation proves nothing to the host, so that sync is done again.
  if (const auto known = outcomes_.find(key); known != outcomes_.end() && known->second.header.id == id &&
                                              known->second.incarnation == header.stamp &&
                                              known->second.header.stamp == store_.generation(key.owner)) {
    known->second.send(request.path, responder);
    return false;
  }
  drop_job(key);
  report_progress(key.owner, id, sync, request.path, responder);
  return add_job({.key = key, .id = id, .incarnation = header.stamp, .path = request.path, .sync = sync});
}

bool Syncer::top_up(const CallerId& owner, const wire::Sync& sync) {
  const CopyKey key{owner, sync.copy};
  const std::lock_guard lock(mutex_);
  if (!jobs_.contains(key)) add_job({.key = key, .sync = sync});
  return !failed_top_ups_.contains(sync.sources[0].address);
}

bool Syncer::is_filling(const CopyKey& key) const {
  const std::lock_guard lock(mutex_);
  return jobs_.contains(key);
}

bool Syncer::add_job(Job job) {
  const auto rank = static_cast<size_t>(job.sync.rank);
  if (jobs_.size() >= kMaxJobs * (wire::kSyncRanks - rank)) return false;
  // Not make_shared: the queue's weak pointer would keep a dropped job's memory.
  const std::shared_ptr<Job> added(new Job(std::move(job)));
  jobs_[added->key] = added;
  unaudited_[rank].push_back(added);
  return true;
}

void Syncer::drop_job(const CopyKey& key) {
  const auto node = jobs_.extract(key);
  if (!node) return;
  std::erase(active_, node.mapped());
  node.mapped()->dropped = true;
}

void Syncer::finish(const Job& job, Outcome outcome, Responder& responder) {
  jobs_.erase(job.key);
  if (!job.path) {
    failed_top_ups_.erase(job.sync.sources[0].address);
    if (outcome.result.conclusive == 0) failed_top_ups_.insert(job.sync.sources[0].address);
    return;
  }
  outcome.incarnation = job.incarnation;
  outcome.result.sources_asked = job.sources_asked;
  outcome.send(*job.path, responder);
  if (outcomes_.insert_or_assign(job.key, outcome).second) outcome_order_.push_back(job.key);
  if (outcome_order_.size() > kMaxOutcomes) {
    outcomes_.erase(outcome_order_.front());
    outcome_order_.pop_front();
  }
}

size_t Syncer::pending() const {
  const std::lock_guard lock(mutex_);
  return jobs_.size();
}

Instant Syncer::tick(Instant now, Sender& sender, Responder& responder) {
  const bool more_audits = audit_next(responder);
  const std::lock_guard lock(mutex_);
  if (now >= first_deadline_) expire_pulls(now);
  advance_jobs(responder);
  Instant due = send_pulls(now, sender);
  if (!pulls_.empty()) due = std::min(due, first_deadline_);
  if (links_.size() > kMaxLinks && pulls_.empty()) links_.clear();
  return more_audits ? now : due;
}

// Finding what a copy lacks may take reading all of it. So it is done here and outside the lock, where no
// write waits behind it. Returns whether more are waiting.
bool Syncer::audit_next(Responder& responder) {
  const auto first_waiting = [&] {
    return std::ranges::find_if(unaudited_, [](const auto& queue) { return !queue.empty(); });
  };
  std::unique_lock lock(mutex_);
  auto* const queue = first_waiting();
  if (queue == unaudited_.end()) return false;
  const auto job = queue->front().lock();
  queue->pop_front();
  if (!job) return true;

  lock.unlock();
  const bool usable = (job->sync.needs_room == 0 || store_.make_writable(job->key)) &&
                      store_.forget_foreign_pages(job->key.owner, job->sync);
  // Conclusive here means that nothing is lacking, or that there is nobody to ask.
  Outcome audit =
      outcome_of(job->key, job->id, job->sync, has_source(job->sync) ? PageSet() : PageSet().set());
  if (!usable) audit.result = {.lacking = bits_of(PageSet().set())};
  lock.lock();
  if (job->dropped) return true;
  if (!usable || audit.header.status != Status::ok || audit.result.conclusive != 0) {
    finish(*job, audit, responder);
  } else {
    queued_[static_cast<size_t>(job->sync.rank)].push_back(job);
  }
  return first_waiting() != unaudited_.end();
}

void Syncer::expire_pulls(Instant now) {
  first_deadline_ = kNever;
  std::erase_if(pulls_, [&](const auto& entry) {
    const Pull& pull = entry.second;
    if (pull.deadline > now) {
      first_deadline_ = std::min(first_deadline_, pull.deadline);
      return false;
    }
    Job& job = *pull.job;
    --job.in_flight;
    links_[job.source.address].on_settled(0, now);
    links_[job.source.address].on_timeout(pull.offsets.size(), Instant(Duration(entry.first)));
    job.unasked.insert(job.unasked.end(), pull.offsets.begin(), pull.offsets.end());
    // Everyone who waits for a silent source moves on, not only the sync that held its window.
    if (links_[job.source.address].silent(now)) {
      for (const auto& other : active_) {
        if (other->source.address == job.source.address) other->unasked.clear();
      }
    }
    return true;
  });
}

// Reports the jobs that are over, and starts queued ones in their places.
void Syncer::advance_jobs(Responder& responder) {
  const auto finish_if_over = [&](const std::shared_ptr<Job>& job) {
    if (job->in_flight > 0 || !job->unasked.empty() || choose_source(*job)) return false;
    finish(*job, outcome_of(job->key, job->id, job->sync, job->denied_by_all), responder);
    return true;
  };
  std::erase_if(active_, finish_if_over);
  for (auto& queue : queued_) {
    for (; !queue.empty(); queue.pop_front()) {
      const auto job = queue.front().lock();
      if (!job || job->dropped) continue;
      const auto place = std::ranges::upper_bound(active_, job->sync.rank, {},
                                                  [](const auto& other) { return other->sync.rank; });
      if (place - active_.begin() >= kMaxActive) break;
      if (!finish_if_over(job)) active_.insert(place, job);
    }
  }
}

// False if nothing is lacking or no source is left.
bool Syncer::choose_source(Job& job) {
  if (job.source.copy != 0) job.denied_by_all &= std::exchange(job.denied, {});
  for (job.source = {}; job.source.copy == 0; job.source = job.sync.sources[job.sources_tried++]) {
    if (job.sources_tried == wire::kMaxSources) return false;
  }
  const PageSet lacking = store_.lacking(job.key, job.sync.wanted, job.sync.depth).value_or(PageSet());
  job.unasked = offsets_in(lacking);
  if (lacking.none()) job.denied_by_all.reset();  // The sources left were not asked.
  job.sources_asked += lacking.any() ? 1 : 0;
  if (lacking.any()) links_[job.source.address].on_pages_skipped(kExtentPages - lacking.count());
  return lacking.any();
}

Instant Syncer::send_pulls(Instant now, Sender& sender) {
  Instant due = kNever;
  for (const auto& job : active_) {
    while (!job->unasked.empty()) {
      const Instant ready = std::max(receive_pacer_.ready_at(), links_[job->source.address].ready_at());
      if (ready > now) {
        due = std::min(due, ready);
        break;
      }
      send_pull(job, now, sender);
    }
  }
  return due;
}

void Syncer::send_pull(const std::shared_ptr<Job>& job, Instant now, Sender& sender) {
  SyncSourceLink& link = links_[job->source.address];
  link.set_longest_pull(longest_pull(inbound_.link_rate()));
  const auto count = static_cast<uint16_t>(std::min(job->unasked.size(), link.pages_per_pull()));
  last_pull_id_ = std::max(last_pull_id_ + 1, nanoseconds_of(now));
  const Pull& pull = pulls_[last_pull_id_] = {
      job, {job->unasked.begin(), job->unasked.begin() + count}, now + link.timeout()};
  first_deadline_ = std::min(first_deadline_, pull.deadline);
  job->unasked.erase(job->unasked.begin(), job->unasked.begin() + count);
  ++job->in_flight;

  writer_.clear().put(wire::Header{.kind = wire::Kind::read, .count = count, .id = last_pull_id_});
  writer_.put(wire::Read{.owner = job->key.owner, .ticket = job->sync.ticket});
  for (const uint16_t offset : pull.offsets) {
    writer_.put(PageItem{.copy = job->source.copy, .version = job->sync.wanted[offset], .offset = offset});
  }
  sender.send(job->source.address, Traffic::bulk, writer_.bytes(), {});

  const size_t bytes = count * sizeof(wire::SealedPage);
  link.on_send(bytes, now);
  receive_pacer_.spend(bytes, inbound_.spend({}, Flow::repair, bytes, now), now);
}

void Syncer::on_reply(Address from, const wire::Header& header, wire::Reader rest, Instant now) {
  std::unique_lock lock(mutex_);
  const auto link = links_.find(from);
  if (link == links_.end() || header.id > last_pull_id_) return;
  const Duration round_trip(nanoseconds_of(now) - std::min(header.id, nanoseconds_of(now)));
  if (round_trip > kLongestRoundTrip) return;
  link->second.on_reply(round_trip, header.credit_kib_per_s * 1024.0);

  const auto found = pulls_.find(header.id);
  if (found == pulls_.end() || found->second.job->source.address != from) return;
  const Pull pull = std::move(pulls_.extract(found).mapped());
  link->second.on_settled(pull.offsets.size(), now);
  if (header.status == Status::ok && header.count == pull.offsets.size())
    take_pages(pull, header.stamp, rest, lock);
  --pull.job->in_flight;
}

// A page that is neither stored nor denied is not asked for again, and makes the sync inconclusive.
void Syncer::take_pages(const Pull& pull, uint64_t generation, wire::Reader rest,
                        std::unique_lock<std::mutex>& lock) {
  Job& job = *pull.job;
  const bool may_deny = generation == job.source.generation;
  const auto items = rest.take<PageItem>(pull.offsets.size());
  const auto pages = rest.take<wire::SealedPage>(std::ranges::count(items, Status::ok, &PageItem::status));
  std::vector<PageItem> writes;
  for (size_t i = 0; i < items.size(); ++i) {
    const uint16_t offset = pull.offsets[i];
    if (items[i].offset != offset || items[i].copy != job.source.copy) return;
    const bool foreign = items[i].status == Status::ok && job.sync.is_foreign(offset, items[i].version);
    if (may_deny && (foreign || is_denial(items[i].status))) job.denied.set(offset);
    if (items[i].status != Status::ok) continue;
    if (items[i].version < job.sync.wanted[offset]) return;
    // No store takes a page of version zero.
    writes.push_back({.copy = job.key.copy, .version = foreign ? 0 : items[i].version, .offset = offset});
  }
  if (job.dropped || writes.size() != pages.size()) return;
  if (job.path && !store_.joined(job.key.owner, job.incarnation)) return;
  lock.unlock();
  store_.write(job.key.owner, writes, pages);
  lock.lock();
  pages_pulled_ += std::ranges::count(writes, Status::ok, &PageItem::status);
  if (std::ranges::count(writes, Status::no_such_copy, &PageItem::status) > 0) job.unasked.clear();
}

}  // namespace farfence::donor
