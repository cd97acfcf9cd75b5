#include "model/paging.h"

#include "host/paging/fetching/copy_choice.h"

namespace farfence::scale {
namespace {

using host::Copy;
using host::Direction;

constexpr Duration kBlockedPoll = 1ms;
constexpr size_t kUnpacedReadAhead = 120;  // In pages. A real scan has its batch as a bound.

const std::array<wire::SealedPage, wire::kMaxPagesPerMessage> kPages{};

bool contains(const host::Copies& copies, const Copy& copy) {
  return std::ranges::count(copies, copy.id(), &Copy::id) != 0;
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

void Flow::ask(Request& request, const Copy& copy, wire::Kind kind, Traffic traffic) {
  // Nearly always the newest.
  const auto place =
      std::find_if(requests_.rbegin(), requests_.rend(), [&](auto& one) { return &one == &request; });
  const auto count = static_cast<uint16_t>(request.pages.count);
  writer_.clear().put(wire::Header{
      .kind = kind, .count = count, .id = first_id_ + (requests_.rend() - place - 1), .stamp = kIncarnation});
  if (kind == wire::Kind::read) writer_.put(wire::Read{});
  std::array<wire::PageItem, wire::kMaxPagesPerMessage> items;
  for (uint16_t index = 0; index < count; ++index) {
    const auto offset = static_cast<uint16_t>((request.pages.first + index) % kExtentPages);
    items[index] = {.copy = copy.id(), .version = kVersion, .offset = offset};
  }
  writer_.put_all<wire::PageItem>(std::span(items).first(count));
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
  if (header.id < first_id_ || header.status != wire::Status::ok) return;
  Request& request = requests_[header.id - first_id_];
  const wire::PageItem& item = *reader.take<wire::PageItem>();
  const Copy* copy = request.process->map().find(extent_of(request.pages.first), item.copy);
  if (copy == nullptr) return;
  const Direction direction = header.kind == wire::Kind::read ? Direction::in : Direction::out;
  host_.link.set_credit(direction, copy->donor(), header.credit_kib_per_s);
  if (request.due == kNever || item.status != wire::Status::ok) return;
  request.answered.push_back(*copy);
  on_answer(request, now);
  forget_done();
}

Scan::Scan(HostNode& host, Process& process, Direction direction, Paging& paging, Dice dice)
    : Flow(host, paging, dice),
      process_(process),
      direction_(direction),
      next_page_(dice_.below(process.extents() * kExtentPages)) {}

bool Scan::has_room() const {
  if (direction_ == Direction::out) return in_flight_ < write_window_.pages();
  const size_t most = host_.link.most_in_flight(least_round_trip_);
  return in_flight_ < (most == SIZE_MAX ? kUnpacedReadAhead : most);
}

bool Scan::has_turn(Instant now) {
  return now >= turn_.earliest() && host_.link.has_come(turn_, host::Rank::batch, now);
}

Instant Scan::step(Instant now) {
  if (now >= first_due_) first_due_ = repeat_overdue(now);
  while (has_room() && has_turn(now)) {
    const auto count = std::min<uint32_t>(host_.link.pages_per_message(direction_, now),
                                          kExtentPages - next_page_ % kExtentPages);
    in_flight_ += count;
    send_request(begin(process_, {next_page_, count}, now), now);
    next_page_ = (next_page_ + count) % (process_.extents() * kExtentPages);
  }
  return has_room() ? std::min(turn_.earliest(), first_due_) : first_due_;
}

Instant Scan::repeat_overdue(Instant now) {
  Instant first = kNever;
  bool timed_out = false;
  for (Request& request : requests_) {
    if (now >= request.due && has_turn(now)) {
      timed_out |= !request.asked.empty();
      suspect_silent(request, &host::Fleet::note_overdue);
      send_request(request, now);
    }
    first = std::min(first, request.due);
  }
  if (timed_out) write_window_.on_timeout();
  return first > now ? first : turn_.earliest();
}

void Scan::send_request(Request& request, Instant now) {
  request.asked.clear();
  direction_ == Direction::in ? send_read(request, now) : send_write(request, now);
  first_due_ = std::min(first_due_, request.due);
}

void Scan::send_read(Request& request, Instant now) {
  const host::Copies order = process_.map().read_order(extent_of(request.pages.first));
  const auto [copy, other] =
      host::copies_for_turn(order, turns_++, process_.map().view(), host_.fleet, host_.link, now);
  const host::DonorIndex donor = copy.donor();
  ask(request, copy, wire::Kind::read, Traffic::bulk);
  request.due = now + host::abandon_read_ahead_after(host_.fleet.round_trip(donor));
  least_round_trip_ = host_.fleet.least_round_trip(donor);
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
    request.due = now + host::resend_write_after(host_.fleet.round_trip(copy.donor()));
    write_window_.on_sent(host_.link, host_.fleet.least_round_trip(copy.donor()));
  }
  if (!donors.empty())
    return host_.link.book(turn_, {direction_, host::Rank::batch, request.pages.count, donors}, now);
  request.due = now + kBlockedPoll;
  on_answer(request, now);  // Those that have not answered may be targets no more.
  if (request.due == kNever) return;
  process_.map().note_waiter(extent, host::ExtentMap::Waiter::write);
  if (process_.map().has_changed()) process_.wake();
}

void Scan::on_answer(Request& request, Instant now) {
  if (direction_ == Direction::in) {
    paging_.pages_read += request.pages.count;
  } else {
    const Extent extent = extent_of(request.pages.first);
    const host::Copies targets = process_.map().write_targets(extent);
    const auto answered = [&](const Copy& copy) { return contains(request.answered, copy); };
    if (targets.empty() || !std::ranges::all_of(targets, answered)) return;
    process_.map().note_write(first_page_of(extent), targets);
    if (process_.map().has_changed()) process_.wake();
    paging_.pages_written += request.pages.count;
    paging_.longest_write = std::max(paging_.longest_write, now - request.began);
    write_window_.on_stored(request.pages.count);
  }
  request.due = kNever;
  in_flight_ -= request.pages.count;
  wake(turn_.earliest());
}

Faults::Faults(HostNode& host, double per_second, Paging& paging, Dice dice)
    : Flow(host, paging, dice), per_second_(per_second), next_arrival_(host.network.timeline.now()) {}

Instant Faults::step(Instant now) {
  if (now >= next_arrival_) {
    Process& process = host_.processes[dice_.below(host_.processes.size())];
    begin(process, {static_cast<Page>(dice_.below(process.extents() * kExtentPages)), 1}, now);
    host_.link.note_urgent_read(now);
    next_arrival_ += Duration(std::llround(-1e9 * std::log1p(-dice_.fraction()) / per_second_));
  }
  Instant due = next_arrival_;
  for (Request& request : requests_) {
    if (now >= request.due) hedge(request, now);
    due = std::min(due, request.due);
  }
  return due;
}

void Faults::hedge(Request& request, Instant now) {
  const host::Copies order = request.process->map().read_order(extent_of(request.pages.first));
  const Copy& copy = request.asked.empty() ? order[0] : host::copy_after(order, request.asked[0].donor());
  suspect_silent(request, &host::Fleet::suspect);
  request.asked.clear();
  ask(request, copy, wire::Kind::read, Traffic::urgent);
  request.due = now + host::hedge_after(now - request.began, host_.fleet.round_trip(copy.donor()));
}

void Faults::on_answer(Request& request, Instant now) {
  paging_.faults.record(now - request.began);
  request.due = kNever;
}

}  // namespace farfence::scale
