#include "model/paging.h"

#include <numeric>
#include <random>

#include "host/paging/fetching/copy_choice.h"

namespace farfence::scale {
namespace {

using host::Copy;
using host::Direction;

constexpr int kDonorBits = 16;  // Of a request's id.
constexpr Duration kBlockedPoll = 1ms;
constexpr size_t kUnpacedReadAhead = 120;  // In pages. A real scan has its batch as a bound.
constexpr size_t kQueuedPages = 512;       // What a scan has yet to ask for.
constexpr uint64_t kOutboxPages = 2048;

const std::array<wire::SealedPage, wire::kMaxPagesPerMessage> kPages{};

bool contains(const host::Copies& copies, const Copy& copy) {
  return std::ranges::count(copies, copy.id(), &Copy::id) != 0;
}

// What a miss takes on its host besides a worker's time: sockets, waking its thread, and waiting for a core.
// It is fitted to real services with no neighbours.
Duration rest_of_a_miss(Dice& dice) {
  static const auto kSamples = [] {
    std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same in every run.
    std::array<Duration, 4096> samples;
    for (Duration& sample : samples)
      sample = Duration(std::llround(std::lognormal_distribution(std::log(9500.0), 1.12)(random)));
    return samples;
  }();
  return kSamples[dice.below(kSamples.size())];
}

}  // namespace

Flow::Flow(HostNode& host, Paging& paging, Dice dice)
    : Task(host.network.timeline),
      Socket(host.network, host.node),
      host_(host),
      paging_(paging),
      dice_(dice) {}

Flow::Request& Flow::begin(Process& process, PageRange pages, Instant now) {
  return requests_.emplace_back(process, pages, now);
}

void Flow::ask(Request& request, const Copy& copy, wire::Kind kind, Traffic traffic,
               std::optional<wire::Pace> pace) {
  // Nearly always the newest.
  const auto place =
      std::find_if(requests_.rbegin(), requests_.rend(), [&](auto& one) { return &one == &request; });
  const auto count = static_cast<uint16_t>(request.pages.count);
  const uint64_t number = first_id_ + (requests_.rend() - place - 1);
  writer_.clear().put(wire::Header{
      .kind = kind, .count = count, .id = number << kDonorBits | copy.donor(), .stamp = kIncarnation});
  if (kind == wire::Kind::read) writer_.put(wire::Read{});
  absl::InlinedVector<wire::PageItem, wire::kMaxPagesPerStream> items;
  for (uint16_t index = 0; index < count; ++index) {
    const auto offset = static_cast<uint16_t>((request.pages.first + index) % kExtentPages);
    items.push_back({.copy = copy.id(), .version = kVersion, .offset = offset});
  }
  writer_.put_all<wire::PageItem>(items);
  if (pace) writer_.put(*pace);
  Socket::send(request.process->map().view()[copy.donor()].address, traffic, writer_.bytes(),
               std::as_bytes(std::span(kPages).first(kind == wire::Kind::write ? count : 0)));
  request.asked.push_back(copy);
}

void Flow::suspect_silent(const Request& request, void (host::Fleet::*report)(host::DonorIndex)) {
  for (const Copy& copy : request.asked) {
    if (!contains(request.answered, copy)) (host_.fleet.*report)(copy.donor());
  }
}

void Flow::forget_done() {
  for (; !requests_.empty() && requests_.front().due == kNever; ++first_id_) requests_.pop_front();
}

void Flow::receive(const Arrival& arrival, Instant now) {
  wire::Reader reader(arrival.message);
  const wire::Header& header = *reader.take<wire::Header>();
  if (header.status != wire::Status::ok) return;
  const auto donor = static_cast<host::DonorIndex>(header.id);
  const uint64_t number = header.id >> kDonorBits;
  if (arrival.traffic == Traffic::bulk) {
    host_.fleet.note_work(donor);
  } else {
    host_.fleet.note_page(donor, number >= first_id_ && requests_[number - first_id_].due != kNever);
  }
  if (arrival.traffic == Traffic::bulk) {
    const Request* asked = number < first_id_ ? nullptr : &requests_[number - first_id_];
    const Duration took = std::max(asked != nullptr ? now - asked->asked_at : Duration{}, arrival.on_the_way);
    const bool is_exact = asked != nullptr && asked->asked_at == asked->began;
    on_reply(donor, {header.count, took, arrival.queued, is_exact, arrival.on_the_way + (now - arrival.at)},
             now);
  }
  if (number < first_id_) return;
  Request& request = requests_[number - first_id_];
  const wire::PageItem& item = *reader.take<wire::PageItem>();
  const Copy* copy = std::ranges::find(request.asked, item.copy, &Copy::id);
  if (copy == request.asked.end())
    copy = request.process->map().find(extent_of(request.pages.first), item.copy);
  if (copy == nullptr) return;
  const Direction direction = header.kind == wire::Kind::read ? Direction::in : Direction::out;
  host_.link.set_credit(direction, copy->donor(), header.credit_kib_per_s);
  if (request.due == kNever || item.status != wire::Status::ok) return;
  if (direction == Direction::in && (request.pages_streamed += header.count) < request.pages.count) return;
  request.answered.push_back(*copy);
  on_answer(request, now);
  forget_done();
}

Scan::Scan(HostNode& host, Process& process, Direction direction, Paging& paging, Dice dice)
    : Flow(host, paging, dice),
      process_(process),
      direction_(direction),
      next_page_(dice_.below(process.extents() * kExtentPages)) {
  share_.set_busy(true);
}

size_t Scan::pages_per_message(Instant now) const {
  if (scattered_rate_ != 0) return 1;
  return paging_.haste.joins_messages(now) ? wire::kMaxPagesPerMessage
                                           : host_.link.pages_per_message(direction_, now);
}

bool Scan::has_room() const {
  const uint64_t lead = direction_ == Direction::in ? kOutboxPages : 0;
  if (partner_ != nullptr && pages_done_ + in_flight_ >= partner_->pages_done_ + lead) return false;
  return share_.has_room();
}

Duration Scan::delay_of(host::DonorIndex donor, Instant now) const {
  return std::max(host_.fleet.round_trip(donor), share_.delay(donor, now));
}

// By the narrowest window among its donors.
size_t Scan::share_at(Page page, Instant now) {
  size_t share = SIZE_MAX;
  for (const Copy& copy : process_.map().read_order(extent_of(page))) {
    if (!process_.map().view()[copy.donor()].up()) continue;
    const size_t most = host_.link.most_in_flight(host_.fleet.least_round_trip(copy.donor()));
    share_.set_most(direction_ == Direction::out ? most / 2 : most == SIZE_MAX ? kUnpacedReadAhead : most);
    share = std::min(share, share_.pages(copy.donor(), now));
  }
  return std::min(share, kOutboxPages);
}

bool Scan::has_turn(Instant now) {
  return now >= next_turn() && host_.link.has_come(turn_, host::Rank::batch, now);
}

Instant Scan::step(Instant now) {
  if (now >= first_due_) first_due_ = repeat_overdue(now);
  while (has_room() && now >= next_write_ && has_turn(now)) {
    const size_t turn = direction_ == Direction::in
                            ? host_.link.plan_turn(turn_, kQueuedPages, host::Rank::batch, now)
                            : pages_per_message(now);
    const size_t share = share_at(next_page_, now);
    const auto count = std::min<uint32_t>(std::min(turn, share), kExtentPages - next_page_ % kExtentPages);
    host_.bulk_workers.run(kHostScan.of(count), now);
    in_flight_ += count;
    Request& request = begin(process_, {next_page_, count}, now);
    share_.use(request.parts = uint64_t{count} * host::FlowShare::part_of_one_in(share));
    send_request(request, now);
    next_page_ = (next_page_ + count) % (process_.extents() * kExtentPages);
    if (scattered_rate_ == 0) continue;
    next_page_ = dice_.below(process_.extents() * kExtentPages);
    next_write_ = now + Duration(std::llround(-1e9 * std::log1p(-dice_.fraction()) / scattered_rate_));
  }
  return has_room() ? std::min(std::max(next_turn(), next_write_), first_due_) : first_due_;
}

Instant Scan::repeat_overdue(Instant now) {
  Instant first = kNever;
  for (Request& request : requests_) {
    if (now >= request.due && has_turn(now)) {
      for (const Copy& copy : request.asked) {
        if (direction_ == Direction::out && !contains(request.answered, copy))
          share_.on_timeout(copy.donor(), request.asked_at, now);
      }
      suspect_silent(request, &host::Fleet::note_overdue);
      send_request(request, now);
    }
    first = std::min(first, request.due);
  }
  return first > now ? first : next_turn();
}

void Scan::send_request(Request& request, Instant now) {
  request.asked.clear();
  request.asked_at = now;
  direction_ == Direction::in ? send_read(request, now) : send_write(request, now);
  first_due_ = std::min(first_due_, request.due);
}

void Scan::send_read(Request& request, Instant now) {
  const host::Copies order = process_.map().read_order(extent_of(request.pages.first));
  const auto [copy, other] =
      host::copies_for_turn(order, turns_++, process_.map().view(), host_.fleet, host_.link, now);
  const host::DonorIndex donor = copy.donor();
  const auto per_reply = std::min<uint32_t>(pages_per_message(now), request.pages.count);
  const wire::Pace pace{.pages_per_reply = per_reply,
                        .gap_ns = static_cast<uint32_t>(host_.link.time_to_stream(per_reply, now).count())};
  request.pages_streamed = 0;
  ask(request, copy, wire::Kind::read, Traffic::bulk,
      per_reply < request.pages.count ? std::optional(pace) : std::nullopt);
  request.due = now + host_.link.time_to_stream(request.pages.count - per_reply, now) +
                host::abandon_read_ahead_after(delay_of(donor, now));
  host_.link.book(turn_, {direction_, host::Rank::batch, request.pages.count, {&donor, 1}, other.donor()},
                  now);
}

void Scan::send_write(Request& request, Instant now) {
  const Extent extent = extent_of(request.pages.first);
  absl::InlinedVector<host::DonorIndex, host::kMaxCopies> donors;
  for (const Copy& copy : process_.map().write_targets(extent)) {
    if (contains(request.answered, copy)) continue;
    ask(request, copy, wire::Kind::write, Traffic::bulk);
    donors.push_back(copy.donor());
    request.due = std::max(
        request.due, now + host::resend_write_again_after(now - request.began, delay_of(copy.donor(), now)));
  }
  if (process_.map().donors().any_avoided(process_.map().write_targets(extent))) await_other_donors(extent);
  if (!donors.empty())
    return host_.link.book(turn_, {direction_, host::Rank::batch, request.pages.count, donors}, now);
  request.due = now + kBlockedPoll;
  on_answer(request, now);  // Those that have not answered may be targets no more.
  if (request.due != kNever) await_other_donors(extent);
}

void Scan::await_other_donors(Extent extent) {
  process_.map().note_waiter(extent, host::Waiter::write);
  if (process_.map().has_changed()) process_.wake();
}

void Scan::on_answer(Request& request, Instant now) {
  if (direction_ == Direction::in) {
    paging_.pages_read += request.pages.count;
    host_.pages_scanned += request.pages.count;
  } else {
    const Extent extent = extent_of(request.pages.first);
    const host::Copies targets = process_.map().write_targets(extent);
    const auto answered = [&](const Copy& copy) { return contains(request.answered, copy); };
    if (targets.empty() || !std::ranges::all_of(targets, answered)) return;
    process_.map().note_write(first_page_of(extent), targets);
    if (process_.map().has_changed()) process_.wake();
    paging_.pages_written += request.pages.count;
    paging_.writes.record(now - request.began);
  }
  request.due = kNever;
  in_flight_ -= request.pages.count;
  share_.release(request.parts);
  pages_done_ += request.pages.count;
  wake(next_turn());
  if (partner_ != nullptr) partner_->wake(partner_->next_turn());
}

Faults::Faults(HostNode& host, const std::vector<double>& per_second, Paging& paging, Dice dice)
    : Flow(host, paging, dice), next_arrival_(host.network.timeline.now()) {
  std::partial_sum(per_second.begin(), per_second.end(), std::back_inserter(rates_so_far_));
}

Instant Faults::step(Instant now) {
  if (now >= next_arrival_) {
    const auto lot = std::ranges::lower_bound(rates_so_far_, dice_.fraction() * rates_so_far_.back());
    Process& process = host_.processes[lot - rates_so_far_.begin()];
    const uint32_t pages = paging_.haste.joins_messages(now) ? wire::kMaxPagesPerMessage : 1;
    begin(process, {static_cast<Page>(dice_.below(process.extents() * kExtentPages)), pages}, now);
    host_.link.note_urgent_read(now);
    next_arrival_ +=
        Duration(std::llround(-1e9 * pages * std::log1p(-dice_.fraction()) / rates_so_far_.back()));
  }
  Instant due = next_arrival_;
  for (Request& request : requests_) {
    if (now >= request.due) hedge(request, now);
    if (now >= request.early_at) ask_early(request, now);
    due = std::min({due, request.due, request.early_at});
  }
  return due;
}

void Faults::hedge(Request& request, Instant now) {
  const host::ExtentMap& map = request.process->map();
  const Extent extent = extent_of(request.pages.first);
  Copy copy{.ref = map.routes().first_to_read(extent)};
  if (request.asked.empty()) {
    request.first_donor = copy.donor();
    request.early_at = now + host_.fleet.second_read_after(copy.donor());
  } else {
    request.early_at = kNever;
    host_.fleet.note_late(request.asked[0].donor());
    const host::Copies order = map.read_order(extent);
    const Copy* next = host::copy_to_ask_again(order, request.asked[0].donor(), request.began,
                                               request.asked_at, host_.fleet, now);
    request.due = now + host::hedge_after(now - request.began, {});
    if (next == nullptr) return;
    copy = *next;
  }
  request.asked_at = now;
  request.asked.clear();
  ask(request, copy, wire::Kind::read, Traffic::urgent);
  request.due = now + host::hedge_after(now - request.began, host_.fleet.round_trip(copy.donor()));
}

void Faults::ask_early(Request& request, Instant now) {
  request.early_at = kNever;
  const auto copy = host::copy_to_ask_early(request.process->map().routes(), extent_of(request.pages.first),
                                            request.first_donor, host_.fleet, now);
  if (copy) ask(request, {.ref = *copy}, wire::Kind::read, Traffic::urgent);
}

void Faults::on_answer(Request& request, Instant now) {
  request.due = request.early_at = kNever;
  host_.fleet.time_read(request.first_donor, request.began, now, request.asked_at == request.began);
  if (!paging_.haste.times_misses(request.began)) return;
  paging_.faults.record(now - request.began);
  paging_.misses.record(host_.urgent_workers.run(kHostMiss.of(1), now) - request.began +
                        rest_of_a_miss(dice_));
}

}  // namespace farfence::scale
