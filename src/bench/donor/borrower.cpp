#include "bench/donor/borrower.h"

#include <map>

#include "bench/interrupt.h"
#include "bench/must.h"
#include "bench/workloads/workload.h"
#include "net/waiter.h"

namespace farfence::bench {
namespace {

using wire::Kind;
using wire::Status;
using Words = std::array<uint64_t, kPageBytes / sizeof(uint64_t)>;

constexpr size_t kWindow = 4;
constexpr Duration kRetry = 100ms;
constexpr Duration kQuickRetry = 5ms;
constexpr Duration kLongestSilence = 5min;
constexpr Duration kHeartbeatPeriod = 100ms;
constexpr Duration kDrain = 200ms;  // After so long a silence, no more answers are expected.
constexpr Duration kLostRead = 1s;
constexpr size_t kReadsRemembered = 1 << 17;
constexpr uint64_t kIncarnation = 1;
// The host's cache has taken the hottest pages out of a donor's traffic, but some extents are still far
// busier.
constexpr double kExtentExponent = 0.7;

constexpr wire::CopyId copy_of(Extent extent) { return extent + 1; }
constexpr wire::Version version_of(Page page) { return uint64_t{page} + 1; }

Words words_from(uint64_t first) {
  Words words;
  for (size_t i = 0; i < words.size(); ++i) words[i] = first + i;
  return words;
}

template <typename Item>
bool all_ok(std::span<const Item> items) {
  return !items.empty() &&
         std::ranges::all_of(items, [](const Item& item) { return item.status == Status::ok; });
}

}  // namespace

Reads& Reads::operator+=(const Reads& more) {
  times += more.times;
  lateness += more.lateness;
  heartbeats += more.heartbeats;
  in_time += more.in_time;
  lost += more.lost;
  return *this;
}

Borrower::Borrower(const Options& options)
    : options_(options),
      dice_(options.seed, options.index),
      popularity_(options.extents, kExtentExponent),
      caller_(must(
          net::Caller::create({options.cluster_key, random_value<Key>(), 0, net::make_link(options.link)}))),
      port_(must(caller_->open_port())) {}

void Borrower::join() {
  await_heartbeat();
  const auto ask = [&](uint64_t extent, uint64_t id) {
    begin(Kind::grant, 1, id)
        .put(wire::Grant{.ticket = wire::kTicketsOfProcess, .ceiling_millionths = wire::kFullCeiling})
        .put(wire::GrantItem{.copy = copy_of(extent), .tag = static_cast<Extent>(extent)});
    port_->send(options_.donor, Traffic::bulk, writer_.bytes(), {});
  };
  // A donor that is still taking its memory puts grants off.
  carry_out(options_.extents, kQuickRetry, ask, [](uint64_t, wire::Reader& reply) {
    const auto items = reply.take<wire::GrantItem>(1);
    if (!items.empty() && items[0].status == Status::no_room) give_up("the donor has no room");
    return all_ok(items);
  });
}

void Borrower::write_all() {
  std::vector<wire::SealedPage> sealed;
  const auto ask = [&](uint64_t number, uint64_t id) {
    const PageRange pages = batch(number);
    sealed.resize(pages.count);
    for (Page page = pages.first; page < pages.end(); ++page) {
      const Words words = words_from(first_word_of(page));
      sealer_.seal(page, version_of(page), std::as_bytes(std::span(words)).data(),
                   sealed[page - pages.first]);
    }
    begin(Kind::write, pages.count, id);
    put_items(pages);
    port_->send(options_.donor, Traffic::bulk, writer_.bytes(), std::as_bytes(std::span(sealed)));
  };
  carry_out(batches(), kRetry, ask, [&](uint64_t number, wire::Reader& reply) {
    if (!all_ok(reply.take<wire::PageItem>(batch(number).count))) give_up("the donor refused a write");
    return true;
  });
}

void Borrower::read_all() { read_batches(batches(), kNever); }

uint64_t Borrower::read_in_bulk(Instant end) { return read_batches(UINT64_MAX, end); }

uint64_t Borrower::read_batches(uint64_t count, Instant end) {
  uint64_t pages = 0;
  const auto ask = [&](uint64_t number, uint64_t id) { send_read(batch(number), Traffic::bulk, id); };
  const auto accept = [&](uint64_t number, wire::Reader& reply) {
    check_pages(batch(number), reply);
    pages += batch(number).count;
    return true;
  };
  carry_out(count, kRetry, ask, accept, end);
  return pages;
}

Reads Borrower::read_at(double rate, Instant end) {
  struct Asked {
    uint64_t id = UINT64_MAX;  // Zero is that of other phases' heartbeats.
    Instant at;
    Page page = 0;
  };
  std::vector<Asked> asked(kReadsRemembered);
  const auto remember = [&](Instant at, Page page) {
    asked[next_id_ % asked.size()] = {next_id_, at, page};
    return next_id_++;
  };
  Reads reads;
  Instant heard = end;
  Instant arrival = rate > 0 ? clock_now() + poisson_gap(dice_, rate) : kNever;
  for (Instant now = clock_now(); now < end || arrival < end || (reads.lost > 0 && now < heard + kDrain);
       now = clock_now()) {
    if (interrupted()) give_up("interrupted");
    if (now >= heartbeat_due_) send_heartbeat(remember(now, 0));
    if (arrival <= now && arrival < end) {
      const Page page = draw_page();
      send_read({page, 1}, Traffic::urgent, remember(arrival, page));
      reads.lateness.record(now - arrival);
      ++reads.lost;
      arrival += poisson_gap(dice_, rate);
    }
    while (const auto reply = port_->receive()) {
      wire::Reader reader(reply->message);
      const auto* header = reader.take<wire::Header>();
      if (header == nullptr || asked[header->id % asked.size()].id != header->id) continue;
      const Asked one = std::exchange(asked[header->id % asked.size()], {});
      if (header->kind == Kind::heartbeat) reads.heartbeats.record(clock_now() - one.at);
      if (header->kind != Kind::read) continue;
      check_pages({one.page, 1}, reader);
      const Instant opened = clock_now();
      heard = std::max(heard, opened);
      reads.times.record(opened - one.at);
      reads.in_time += opened <= end ? 1 : 0;
      --reads.lost;
    }
  }
  for (uint64_t i = 0; i < reads.lost; ++i) reads.times.record(kLostRead);
  return reads;
}

void Borrower::await_service() {
  await_heartbeat();
  const PageRange page{draw_page(), 1};
  const auto ask = [&](uint64_t /*number*/, uint64_t id) { send_read(page, Traffic::urgent, id); };
  carry_out(1, kQuickRetry, ask, [&](uint64_t, wire::Reader& reply) {
    check_pages(page, reply);
    return true;
  });
}

void Borrower::audit_all(wire::Depth depth) {
  const auto most = static_cast<Extent>(wire::copies_per_audit(depth));
  wire::AuditItem item;
  item.wanted.fill(UINT64_MAX);
  for (Extent first = 0; first < options_.extents; first += most) {
    const Extent count = std::min(most, options_.extents - first);
    const auto ask = [&](uint64_t /*number*/, uint64_t id) {
      begin(Kind::audit, count, id).put(wire::Audit{.last_version = UINT64_MAX, .depth = depth});
      for (item.copy = copy_of(first); item.copy < copy_of(first + count); ++item.copy) writer_.put(item);
      port_->send(options_.donor, Traffic::bulk, writer_.bytes(), {});
    };
    carry_out(1, kRetry, ask, [&](uint64_t, wire::Reader& reply) {
      uint64_t difference = 0;
      for (const wire::AuditResult& result : reply.take<wire::AuditResult>(count))
        difference += result.digest;
      for (Page page = first_page_of(first); page < first_page_of(first + count); ++page)
        difference -= wire::audit_term(page % kExtentPages, version_of(page));
      if (difference != 0) give_up("the donor LOST a page");
      return true;
    });
  }
}

void Borrower::await_heartbeat() {
  carry_out(
      1, kQuickRetry, [&](uint64_t /*number*/, uint64_t id) { send_heartbeat(id); },
      [](uint64_t, wire::Reader&) { return true; });
}

void Borrower::carry_out(uint64_t count, Duration retry_after, const Ask& ask, const Accept& accept,
                         Instant end) {
  const uint64_t first_id = next_id_;
  std::map<uint64_t, Instant> due;  // By id.
  for (Instant progress = clock_now();;) {
    const Instant now = clock_now();
    if (interrupted()) give_up("interrupted");
    if (now - progress > kLongestSilence) give_up("the donor does not answer");
    while (due.size() < kWindow && next_id_ - first_id < count && now < end) due[next_id_++] = now;
    if (due.empty()) return;
    if (now >= heartbeat_due_) send_heartbeat(0);
    for (auto& [id, time] : due) {
      if (time > now) continue;
      ask(id - first_id, id);
      time = now + retry_after;
    }
    const auto reply = port_->receive();
    if (!reply) {
      net::wait_readable({port_->fd()}, std::min(port_->next_due(), now + kQuickRetry));
      continue;
    }
    wire::Reader reader(reply->message);
    const auto* header = reader.take<wire::Header>();
    if (header == nullptr || header->status != Status::ok || !due.contains(header->id)) continue;
    if (!accept(header->id - first_id, reader)) continue;
    due.erase(header->id);
    progress = now;
  }
}

wire::Writer& Borrower::begin(Kind kind, size_t count, uint64_t id) {
  return writer_.clear().put(
      wire::Header{.kind = kind, .count = static_cast<uint16_t>(count), .id = id, .stamp = kIncarnation});
}

void Borrower::put_items(PageRange pages) {
  for (Page page = pages.first; page < pages.end(); ++page) {
    writer_.put(wire::PageItem{.copy = copy_of(extent_of(page)),
                               .version = version_of(page),
                               .offset = static_cast<uint16_t>(page % kExtentPages)});
  }
}

// It says that every extent is safe, so that the donor tries to rescue none.
void Borrower::send_heartbeat(uint64_t id) {
  begin(Kind::heartbeat, 0, id)
      .put(wire::Heartbeat{.name = Name::from(fmt::format("borrower{}", options_.index)),
                           .role = wire::Role::host,
                           .home = options_.index + 1,
                           .unsafe_extents = 0,
                           .extents = options_.extents});
  port_->send(options_.donor, Traffic::control, writer_.bytes(), {});
  heartbeat_due_ = clock_now() + kHeartbeatPeriod;
}

void Borrower::send_read(PageRange pages, Traffic traffic, uint64_t id) {
  begin(Kind::read, pages.count, id).put(wire::Read{});
  put_items(pages);
  port_->send(options_.donor, traffic, writer_.bytes(), {});
}

void Borrower::check_pages(PageRange pages, wire::Reader& reply) const {
  if (!all_ok(reply.take<wire::PageItem>(pages.count))) give_up("the donor LOST a page");
  const auto sealed = reply.take<wire::SealedPage>(pages.count);
  for (Page page = pages.first; page < pages.end(); ++page) {
    Words words;
    const bool right = !sealed.empty() &&
                       sealer_.open(page, version_of(page), sealed[page - pages.first],
                                    std::as_writable_bytes(std::span(words)).data()) &&
                       words == words_from(first_word_of(page));
    if (!right) give_up("the donor sent a WRONG PAGE");
  }
}

uint64_t Borrower::batches() const {
  return ((uint64_t{options_.extents} * kExtentPages) + wire::kMaxPagesPerMessage - 1) /
         wire::kMaxPagesPerMessage;
}

PageRange Borrower::batch(uint64_t number) const {
  const Page first = number % batches() * wire::kMaxPagesPerMessage;
  return {first, std::min<uint32_t>(wire::kMaxPagesPerMessage, first_page_of(options_.extents) - first)};
}

uint64_t Borrower::first_word_of(Page page) const { return stamp(options_.seed, page, options_.index); }

Page Borrower::draw_page() {
  return first_page_of(scatter(popularity_.draw(dice_), options_.extents)) + dice_.below(kExtentPages);
}

}  // namespace farfence::bench
