#include "donor/donor.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include "donor/joining.h"
#include "net/address.h"
#include "wire/short_pages.h"

namespace farfence::donor {

using wire::Kind;
using wire::PageItem;
using wire::SealedPage;
using wire::Status;

namespace {

// One copy is scrubbed each time: about 0.2% of a core, and a day and a half for 2 TiB.
constexpr Duration kUpkeepInterval = 250ms;

constexpr double kUsableOfPath = 0.9;

using PageItems = absl::InlinedVector<PageItem, wire::kMaxPagesPerMessage>;

template <typename Items>
size_t count_with(const Items& items, Status status) {
  return std::ranges::count_if(items, [&](const auto& item) { return item.status == status; });
}

}  // namespace

// One request being taken apart, and its reply.
class Donor::Exchange {
 public:
  const net::Request& request;
  const wire::Header& header;
  wire::Reader rest;
  Traffic traffic;
  Instant now;
  Responder& responder;
  uint64_t generation;
  double credit;
  bool wants_tick = false;
  const wire::Pace* pace = nullptr;  // Of a stream that goes on after this reply.

  // The `count` parts that the header announces. Nothing if they are not there, or are too many.
  template <wire::Part T>
  std::optional<std::span<const T>> take_counted(size_t limit) {
    const auto parts = rest.take<T>(header.count);
    if (header.count > limit || parts.size() != header.count) return std::nullopt;
    return parts;
  }

  // The caller's, given where it says that it listens. That may be on all its interfaces.
  [[nodiscard]] Address address_of(Address listens_at) const {
    if (listens_at.ip.is_any()) listens_at.ip = request.path.to.ip;
    return listens_at;
  }

  [[nodiscard]] bool at_end() const { return rest.rest().empty(); }

  // The reply's head is good until this thread begins another.
  [[nodiscard]] wire::Writer& begin_reply(size_t count, Status status = Status::ok) const {
    thread_local wire::Writer head;
    return head.clear().put(
        wire::Header{.kind = header.kind,
                     .status = status,
                     .count = static_cast<uint16_t>(count),
                     .credit_kib_per_s = to_kib(std::min(credit, kUsableOfPath * request.path_rate)),
                     .id = header.id,
                     .stamp = generation});
  }

  Status send(const wire::Writer& head) const {
    responder.reply(request.path, head.bytes(), {});
    return Status::ok;
  }
};

Donor::Donor(DonorConfig config, Store& store)
    : config_(std::move(config)),
      store_(store),
      inbound_(static_cast<double>(config_.link_bits_per_second) / 8),
      outbound_(static_cast<double>(config_.link_bits_per_second) / 8),
      directory_(config_.address, config_.seeds, *config_.members),
      syncer_(store, inbound_) {
  for (const OwnerSummary& owner : store_.owners()) sightings_.note_owner(owner.id, {});
}

bool Donor::handle(const net::Request& request, Traffic traffic, Instant now, Responder& responder) {
  wire::Reader reader(request.message);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr) {
    ++malformed_requests_;
    return false;
  }
  const double credit = (header->kind == Kind::read ? outbound_ : inbound_).share(Flow::paging);
  Exchange exchange{request, *header, reader, traffic, now, responder, store_.generation(request.caller),
                    credit};
  const Status status = serve(exchange);
  if (status == Status::malformed || status == Status::unknown_kind) ++malformed_requests_;
  if (status != Status::ok) exchange.send(exchange.begin_reply(0, status));
  return exchange.wants_tick;
}

void Donor::put_off(const net::Request& write, Instant now, Responder& responder) const {
  wire::Reader reader(write.message);
  const wire::Header& header = *reader.take<wire::Header>();
  Exchange exchange{write,
                    header,
                    reader,
                    Traffic::bulk,
                    now,
                    responder,
                    store_.generation(write.caller),
                    inbound_.share(Flow::paging)};
  const auto asked = exchange.take_counted<PageItem>(wire::kMaxPagesPerMessage);
  if (!asked) return;
  PageItems items(asked->begin(), asked->end());
  for (PageItem& item : items) item.status = Status::working;
  exchange.send(exchange.begin_reply(items.size()).put_all<PageItem>(items));
}

Status Donor::serve(Exchange& exchange) {
  const auto if_joined = [&](Status (Donor::*serve_kind)(Exchange&)) {
    const bool joined = store_.joined(exchange.request.caller, exchange.header.stamp);
    return joined ? (this->*serve_kind)(exchange) : Status::not_joined;
  };
  const auto if_admitted = [&](Status (Donor::*serve_kind)(Exchange&)) {
    return exchange.request.lacks_admission ? Status::not_admitted : (this->*serve_kind)(exchange);
  };
  switch (exchange.header.kind) {
    case Kind::heartbeat:
      return serve_heartbeat(exchange);
    case Kind::read:
      return serve_read(exchange);
    case Kind::survey:
      return if_admitted(&Donor::serve_survey);
    case Kind::offer:
      return if_admitted(&Donor::serve_offer);
    case Kind::trial:
      return serve_trial(exchange);
    case Kind::grant:
      return if_joined(&Donor::serve_grant);
    case Kind::free:
      return if_joined(&Donor::serve_free);
    case Kind::list:
      return if_joined(&Donor::serve_list);
    case Kind::write:
      return if_joined(&Donor::serve_write);
    case Kind::audit:
      return if_joined(&Donor::serve_audit);
    case Kind::sync:
      return if_joined(&Donor::serve_sync);
    default:
      return Status::unknown_kind;
  }
}

Status Donor::serve_heartbeat(Exchange& exchange) {
  const auto* beat = exchange.rest.take<wire::Heartbeat>();
  if (beat == nullptr || !exchange.at_end()) return Status::malformed;
  const CallerId& caller = exchange.request.caller;
  const Address address = exchange.address_of(beat->listens_at);

  Demand::Extents others;
  wire::PartnerTags closest_partners{};
  if (beat->role == wire::Role::host) {
    ++host_heartbeats_;
    const auto last = sightings_.find(caller);
    const bool may_run = !(last && last->leaving) && !is_silent(caller, exchange.now);
    const Status status = join_host(store_, caller, *beat, exchange.header.stamp, may_run);
    if (status != Status::ok) {
      refused_hosts_.note(caller, {beat->name, address, status}, exchange.now);
      return status;
    }
    sightings_.note(caller, {address, exchange.now, exchange.request.path, beat->leaving != 0});
    config_.members->note_heard(wire::Role::host, address, beat->name.view(), net::identity_of(caller));
    progress_.note(caller, beat->unsafe_extents, beat->copies_repaired, exchange.now, beat->missing_thirds);
    if (beat->awaits_donor != 0) progress_.note_waiting(caller, exchange.now);
    others = demand_.note(caller, *beat, store_.count_copies(caller), exchange.now);
    closest_partners = partners_.note(caller, beat->partners);
    taker_.hosts_wants.note(caller, beat->wanted, exchange.now);
    if (beat->extents != wire::kNotCounted) reservations_.note(caller, exchange.header.id, beat->reserved);
    directory_.on_introduction(beat->other_donor);
  } else if (beat->role == wire::Role::donor) {
    if (exchange.request.lacks_admission) {
      refused_donors_.note(caller, {beat->name, address, Status::not_admitted}, exchange.now);
      return Status::not_admitted;
    }
    if (directory_.had_another_store(address, beat->identity)) demand_.note_loss_of_store(exchange.now);
    directory_.on_heartbeat({address, beat->name}, beat->row_version, exchange.now);
  } else {
    return Status::malformed;
  }

  in_touch_.note(exchange.now);
  wire::DonorInfo info = describe_self(exchange.now);
  info.drains = directory_.drains();  // Before the listing, which then shows them all.
  const Directory::Listing listing =
      beat->wants_no_list != 0 ? Directory::Listing() : directory_.listing(beat->directory_digest);
  if (listing.more) info.drains = 0;
  info.directory_digest = listing.digest;
  info.lists_more = listing.more ? 1U : 0U;
  info.callers_copies = store_.count_copies(caller);
  info.callers_rescues = store_.rescues_entered(caller);
  info.losses = store_.losses(caller);
  info.others_extents = others.committed;
  const Reservations::Shares reserved = reservations_.of(caller);
  info.callers_reserved = reserved.own;
  info.others_reserved = reserved.others;
  info.others_largest = demand_.largest_beside(caller);
  info.others_unsafe_extents = others.unsafe;
  info.others_thirds = others.thirds;
  info.others_wanted = taker_.wanted(exchange.now, caller);
  info.repairs_due = others.hosts_to_repair;
  info.closest_partners = closest_partners;
  info.read_load = read_load_.for_hosts();
  exchange.wants_tick = directory_.next_due() <= exchange.now;
  return exchange.send(exchange.begin_reply(listing.addresses.size())
                           .put(info)
                           .put_all<Address>(listing.addresses)
                           .put_all<wire::DonorRow>(listing.rows));
}

// What it tells every caller alike. This also keeps its row in the table up to date.
wire::DonorInfo Donor::describe_self(Instant now) {
  wire::DonorInfo info{.name = config_.name,
                       .failure_domain = config_.failure_domain,
                       .listens_at = config_.address,
                       .identity = store_.identity(),
                       .capacity_extents = store_.capacity_extents(),
                       .configured_extents = store_.size_extents(),
                       .coming_extents = store_.coming_extents(),
                       .committed_extents = store_.committed_extents(),
                       .draining = store_.draining() ? 1U : 0U,
                       .busy = busy_ ? 1U : 0U,
                       .clock = now,
                       .uptime = now - in_touch_.since(),
                       .date = config_.date(),
                       .ended_extents = ended_extents_,
                       .keeps_room_for_domain = config_.keeps_room_for_domain ? 1U : 0U};
  info.row_version = directory_.describe_self(wire::row_of(info), now);
  return info;
}

Status Donor::serve_grant(Exchange& exchange) {
  const auto* grant = exchange.rest.take<wire::Grant>();
  const auto asked = exchange.take_counted<wire::GrantItem>(wire::kMaxCopiesPerMessage);
  if (grant == nullptr || grant->ticket == 0 || !asked || !exchange.at_end()) return Status::malformed;
  std::vector<wire::GrantItem> items(asked->begin(), asked->end());
  if (const uint64_t drains = directory_.drains();
      drains != 0 && drains != grant->drains_heard && grant->ceiling_millionths < wire::kFullCeiling) {
    for (wire::GrantItem& item : items) item.status = Status::drain_unheard;
  } else {
    const CallerId& caller = exchange.request.caller;
    reservations_.grant(caller, *grant, [&](const wire::Grant& terms) {
      frees_.grant(caller, exchange.header, terms, items);
    });
  }
  grants_refused_ += count_with(items, Status::no_room);
  return exchange.send(exchange.begin_reply(items.size()).put_all<wire::GrantItem>(items));
}

Status Donor::serve_free(Exchange& exchange) {
  const auto copies = exchange.take_counted<wire::FreeItem>(wire::kMaxCopiesPerMessage);
  if (!copies || !exchange.at_end()) return Status::malformed;
  frees_.free(exchange.request.caller, exchange.header, *copies, exchange.now);
  demand_.note_copies(exchange.request.caller, store_.count_copies(exchange.request.caller));
  return exchange.send(exchange.begin_reply(0));
}

Status Donor::serve_list(Exchange& exchange) {
  const auto* list = exchange.rest.take<wire::List>();
  if (list == nullptr || !exchange.at_end()) return Status::malformed;
  frees_.note_list(exchange.request.caller, exchange.header);
  const auto copies = store_.holdings_after({exchange.request.caller, list->after});
  store_.note_rescues_listed(exchange.request.caller);
  return exchange.send(exchange.begin_reply(copies.size()).put_all<wire::Holding>(copies));
}

Status Donor::serve_survey(Exchange& exchange) {
  const auto* host = exchange.rest.take<wire::Absentee>();
  const auto tickets = exchange.take_counted<uint64_t>(wire::kMaxTicketsPerMessage);
  if (host == nullptr || !tickets || !exchange.at_end()) return Status::malformed;
  if (const auto* wanted = exchange.rest.take<wire::Wanted>())
    taker_.rescuers_wants.note(exchange.request.caller, *wanted, exchange.now);
  const wire::Surveyed surveyed = taker_.describe(*host, exchange.now);
  std::vector<wire::Holding> holdings;
  if (surveyed.host != wire::HostState::coping) holdings = store_.holdings_with(host->id, *tickets);
  return exchange.send(exchange.begin_reply(holdings.size()).put(surveyed).put_all<wire::Holding>(holdings));
}

Status Donor::serve_offer(Exchange& exchange) {
  const auto* host = exchange.rest.take<wire::Absentee>();
  const auto* offer = exchange.rest.take<wire::Offer>();
  if (host == nullptr || offer == nullptr || !exchange.at_end()) return Status::malformed;
  const wire::OfferAnswer answer =
      taker_.take(*host, *offer, exchange.address_of(offer->listens_at), exchange.now);
  exchange.wants_tick = true;
  return exchange.send(exchange.begin_reply(0).put(answer));
}

Status Donor::serve_read(Exchange& exchange) {
  const auto* read = exchange.rest.take<wire::Read>();
  const auto asked = exchange.take_counted<PageItem>(wire::kMaxPagesPerMessage);
  if (read == nullptr || !asked || !exchange.at_end()) return Status::malformed;
  const CallerId& caller = exchange.request.caller;
  exchange.pace = exchange.rest.take<wire::Pace>();
  const bool is_pull = read->ticket != 0;
  // A host pulls its own pages when it needs a reply that is authenticated in full.
  if (is_pull && exchange.request.lacks_admission && read->owner != caller) return Status::not_admitted;
  if (is_pull) exchange.generation = store_.generation(read->owner);
  if (!is_pull && !store_.joined(caller, exchange.header.stamp)) return Status::not_joined;

  PageItems items(asked->begin(), asked->end());
  if (PagesInPlace pages; !is_pull && read->checked == 0 && store_.read_in_place(caller, items, pages)) {
    if (read->may_shorten != 0) pages.shorten(items);
    send_pages(exchange, Flow::paging, items, pages.parts());
    if (!pages.changed()) return Status::ok;  // Otherwise one may have been torn, so all are sent again.
  }
  std::array<SealedPage, wire::kMaxPagesPerMessage> pages;
  absl::InlinedVector<Bytes, wire::kMaxPagesPerMessage> parts;
  size_t found = 0;
  for (PageItem& item : items) {
    store_.read(is_pull ? read->owner : caller, read->ticket, item, pages[found]);
    if (item.status != Status::ok) continue;
    if (read->may_shorten != 0) parts.push_back(wire::shorten(pages[found], item));
    ++found;
  }
  if (parts.empty()) parts.push_back(std::as_bytes(std::span(pages).first(found)));
  send_pages(exchange, is_pull ? Flow::repair : Flow::paging, items, parts);
  return Status::ok;
}

void Donor::send_pages(Exchange& exchange, Flow flow, std::span<const PageItem> items,
                       std::span<const Bytes> parts) {
  const size_t pages = count_with(items, Status::ok);
  size_t bytes = 0;
  for (const Bytes part : parts) bytes += part.size();
  if (exchange.traffic == Traffic::bulk)
    exchange.credit = outbound_.spend(exchange.request.caller, flow, bytes, exchange.now);
  wire::Writer& reply = exchange.begin_reply(items.size()).put_all(items);
  if (exchange.pace != nullptr) reply.put(*exchange.pace);
  const Bytes head = reply.bytes();
  net::ReturnPath path = exchange.request.path;
  path.sealed_payload = flow == Flow::paging;  // A donor has no key to open them with.
  if (parts.size() == 1) {
    exchange.responder.reply(path, head, parts[0]);
  } else {
    exchange.responder.reply_in_parts(path, head, parts);
  }
  if (path.rehearsal) return;
  if (goes_first(exchange.traffic)) outbound_.spend_urgent(bytes);
  if (exchange.traffic == Traffic::batch)
    outbound_.spend_on_batch_miss(exchange.request.caller, bytes, exchange.now);
  pages_read_ += pages;
}

Status Donor::serve_write(Exchange& exchange) {
  const auto asked = exchange.take_counted<PageItem>(wire::kMaxPagesPerMessage);
  const Bytes payload = exchange.rest.rest();
  std::array<SealedPage, wire::kMaxPagesPerMessage> room;
  const auto pages = asked ? wire::whole_pages(payload, *asked, room) : std::nullopt;
  if (!asked || !pages) return Status::malformed;
  PageItems items(asked->begin(), asked->end());
  store_.write(exchange.request.caller, items, *pages);
  pages_written_ += count_with(items, Status::ok);
  exchange.credit = inbound_.spend(exchange.request.caller, Flow::paging, payload.size(), exchange.now);
  return exchange.send(exchange.begin_reply(items.size()).put_all<PageItem>(items));
}

Status Donor::serve_audit(Exchange& exchange) {
  const auto* audit = exchange.rest.take<wire::Audit>();
  const auto items = exchange.take_counted<wire::AuditItem>(wire::kMaxAuditsPerMessage);
  if (audit == nullptr || !items || !exchange.at_end()) return Status::malformed;
  const net::Request& request = exchange.request;
  exchange.wants_tick = audit->depth != wire::Depth::labels;
  return auditor_.on_request(
      {request.caller, exchange.header.id, request.path, *audit, {items->begin(), items->end()}},
      exchange.responder);
}

Status Donor::serve_sync(Exchange& exchange) {
  const auto* sync = exchange.rest.take<wire::Sync>();
  if (sync == nullptr || sync->rank > wire::SyncRank::move || !exchange.at_end()) return Status::malformed;
  exchange.wants_tick = syncer_.on_request(exchange.request, exchange.header, *sync, exchange.responder);
  return Status::ok;
}

Status Donor::serve_trial(Exchange& exchange) {
  exchange.responder.reply(exchange.request.path, exchange.begin_reply(0).bytes(), exchange.rest.rest());
  return Status::ok;
}

void Donor::say_farewell(Responder& responder) const {
  const wire::Farewell words{.back_within = store_.draining() ? Duration() : wire::kLongestRestart};
  for (const auto& [host, sighting] : sightings_.all()) {
    const wire::Header farewell{.kind = Kind::farewell, .stamp = store_.generation(host)};
    responder.reply(sighting.path, wire::Writer().put(farewell).put(words).bytes(), {});
  }
}

void Donor::on_reply(Address from, Bytes message, Instant now) {
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr) return;
  if (header->kind == Kind::read) syncer_.on_reply(from, *header, reader, now);
  if (header->kind == Kind::survey) rescuer_.on_surveyed(from, *header, reader, now);
  if (header->kind == Kind::offer) rescuer_.on_offer_answered(from, reader, now);
  if (header->kind == Kind::heartbeat && header->status == Status::ok) {
    if (const auto* info = reader.take<wire::DonorInfo>()) {
      in_touch_.note(now);
      const auto addresses = reader.take<Address>(header->count);
      if (directory_.had_another_store(from, info->identity)) demand_.note_loss_of_store(now);
      directory_.on_reply(from, *info, addresses, reader.take<wire::DonorRow>(addresses.size()), now);
    }
  }
}

Instant Donor::tick(Instant now, Sender& sender, Responder& responder) {
  if (now >= upkeep_due_) describe_self(now);
  send_heartbeats(now, sender);
  progress_.listen_from(now);
  const Instant rescue_due = rescuer_.tick(now, sender);
  const Instant sync_due = pull(now, sender, responder);
  if (now >= upkeep_due_) keep_up(now);
  return std::min({sync_due, rescue_due, directory_.next_due(), upkeep_due_});
}

void Donor::send_heartbeats(Instant now, Sender& sender) {
  for (const Directory::Call& call : directory_.take_due(now)) {
    wire::Writer writer;
    writer.put(wire::Header{.kind = Kind::heartbeat});
    writer.put(wire::Heartbeat{.name = config_.name,
                               .listens_at = config_.address,
                               .role = wire::Role::donor,
                               .directory_digest = call.their_digest,
                               .row_version = call.own_version,
                               .wants_no_list = call.wants_list ? 0U : 1U,
                               .identity = store_.identity()});
    sender.send(call.to, Traffic::control, writer.bytes(), {});
  }
}

void Donor::keep_up(Instant now) {
  upkeep_due_ = now + kUpkeepInterval;
  listening_.note(now);
  inbound_.tick(now);
  outbound_.tick(now);
  read_load_.note(services_readers.seconds(), outbound_.seconds_before_paging(), now);
  review_ended_boots(now);
  make_room_for_owners(now);
  demand_.tick(now);
  store_.scrub_next();
}

void Donor::review_ended_boots(Instant now) {
  const std::vector<OwnerSummary> owners = store_.owners();
  for (const OwnerSummary& owner : owners) sightings_.note_owner(owner.id, now);
  const std::set<CallerId> ended = ended_boots_among(owners, sightings_);
  uint32_t kept = 0;
  for (const OwnerSummary& owner : owners) {
    if (!ended.contains(owner.id)) continue;
    if (is_silent(owner.id, now)) reservations_.forget(owner.id);
    const bool goes = (owner.copies == 0 || config_.frees_ended_boots) && is_silent(owner.id, now);
    if (!goes || !forget_host(owner.id, now)) {
      kept += owner.copies;
    } else if (owner.copies != 0) {
      spdlog::info("freed {} copies of an ended boot of {}", owner.copies, owner.name.view());
    }
  }
  ended_extents_ = kept;
}

// Hosts that are replaced would fill the table. One that returns only has to join again. It stays a member,
// since it may have pages on other donors.
void Donor::make_room_for_owners(Instant now) {
  constexpr size_t kManyOwners = layout::kMaxOwners / 2;
  const std::vector<OwnerSummary> owners = store_.owners();
  size_t left = owners.size();
  for (const OwnerSummary& owner : owners) {
    if (left <= kManyOwners) return;
    if (owner.copies != 0 || owner.reserved.copies() != 0 || !is_silent(owner.id, now)) continue;
    drop_owner(owner.id, now);
    --left;
  }
}

DonorReport Donor::report() const {
  DonorReport report{.donors = directory_.entries(),
                     .uptime = progress_.listened_for(clock_now()),
                     .listened = listening_.length(clock_now()),
                     .syncs_pending = syncer_.pending(),
                     .pages_read = pages_read_,
                     .pages_written = pages_written_,
                     .pages_pulled = syncer_.pages_pulled(),
                     .host_heartbeats = host_heartbeats_,
                     .grants_refused = grants_refused_,
                     .malformed_requests = malformed_requests_};
  const std::vector<OwnerSummary> owners = store_.owners();
  const std::set<CallerId> ended = ended_boots_among(owners, sightings_);
  for (const OwnerSummary& owner : owners) {
    HostReport& host = report.hosts.emplace_back(HostReport{
        .id = owner.id, .name = owner.name, .copies = owner.copies, .ended = ended.contains(owner.id)});
    host.reserved = owner.reserved;
    if (const auto seen = sightings_.find(owner.id)) {
      host.address = seen->address;
      host.heard = seen->at;
    }
  }
  return report;
}

bool Donor::is_silent(const CallerId& host, Instant now) const {
  const auto last = sightings_.find(host);
  return listening_.length(now) >= wire::kHostAwayAfter && (!last || now - last->at >= wire::kHostAwayAfter);
}

bool Donor::forget_host(const CallerId& id, Instant now) {
  const bool may_run = !is_silent(id, now) || refused_hosts_.waits(id, now);
  if (may_run && store_.count_copies(id) != 0) return false;
  drop_owner(id, now);
  config_.members->forget(wire::Role::host, net::identity_of(id));
  return true;
}

void Donor::drop_owner(const CallerId& id, Instant now) {
  store_.forget(id);
  sightings_.forget(id);
  progress_.forget(id, now);
  demand_.forget(id);
  partners_.forget(id);
  reservations_.forget(id);
  frees_.forget(id);
}

}  // namespace farfence::donor
