#include "host/link/link_scheduler.h"

#include <algorithm>
#include <cmath>

namespace farfence::host {
namespace {

constexpr Duration kLongestQueue = 1ms;     // The workers' own included.
constexpr Duration kLongestMessage = 25us;  // Other hosts' demand reads wait behind it at the donor.
constexpr size_t kFewestPagesPerMessage = 4;
// At the link's full rate. Longer ones cost fewer wake-ups, at both ends.
constexpr Duration kLongestTurn = 170us;
constexpr Duration kLongestShortTurn = 100us;
constexpr size_t kMostPagesPerShortTurn = 4 * wire::kMaxPagesPerMessage;
constexpr Duration kNotWorthWaiting = 20us;  // For a turn that is put off: it takes a timer and a wake-up.
constexpr double kPriceOfSlowStream =
    1.1;  // Their messages collide now and then, so they must leave more room.
constexpr Duration kUrgentReadMemory = 20ms;
constexpr size_t kBytesPerPage = sizeof(wire::PageItem) + sizeof(wire::SealedPage);
// These bound the burst when a flow's pages cease to shrink.
constexpr size_t kLargestRefundForPage = kPageBytes * 7 / 8;
constexpr size_t kLargestRefund = 128 * kPageBytes;

Duration time_for(double bytes, double rate) { return Duration(std::llround(1e9 * bytes / rate)); }

// Adds to what is paid for at `paid_at`, and returns when all before it is.
Instant join(std::atomic<Instant>& paid_at, Duration cost, Instant earliest) {
  Instant before = paid_at.load(std::memory_order_relaxed);
  while (!paid_at.compare_exchange_weak(before, std::max(before, earliest) + cost, std::memory_order_relaxed))
    continue;
  return before;
}

}  // namespace

struct LinkScheduler::Pace {
  double share;    // Of the link.
  Duration burst;  // A flow that overslept may catch up by this much.
  size_t pages_per_read = wire::kMaxPagesPerMessage;
  size_t pages_per_write = wire::kMaxPagesPerMessage;
  int stream_slowness = 1;  // A stream goes this many times slower than the link.
};

const LinkScheduler::Pace& LinkScheduler::pace_at(Instant now) const {
  static constexpr Pace kAlone{.share = 0.97, .burst = 200us};
  static constexpr Pace kBehindUrgentReads{.share = 0.9, .burst = 100us};
  // A service's read queues behind bulk messages. Shorter ones cost the scans processor time. Fast streams
  // would fill the link whenever two overlap, so about four slow ones run side by side: journal/streams.md.
  static constexpr Pace kAmongUrgentReads{
      .share = 0.6, .burst = 20us, .pages_per_read = 5, .pages_per_write = 8, .stream_slowness = 7};
  if (!urgent_reads_about(now)) return kAlone;
  return marks_work_.load(std::memory_order_relaxed) ? kBehindUrgentReads : kAmongUrgentReads;
}

LinkScheduler::LinkScheduler(uint64_t bits_per_second)
    : bytes_per_second_(static_cast<double>(bits_per_second) / 8) {}

double LinkScheduler::bytes_of(size_t pages) const {
  return static_cast<double>(pages * kBytesPerPage) * framing_.load(std::memory_order_relaxed);
}

WeightedQueue& LinkScheduler::link_queue(Side& side, Instant now) const {
  const Pace& pace = pace_at(now);
  side.link.advance(bytes_per_second_ * pace.share, pace.burst, now);
  // Nobody waits for these, so what the link cannot pay for soon is forgiven.
  const size_t pages = std::min(side.unbooked_pages.exchange(0), pages_in(kLongestQueue));
  if (pages != 0 && side.link.passes_at(side.link.end_of(Rank::awaited)) < now + kLongestQueue)
    side.link.add(Rank::awaited, bytes_of(pages));
  return side.link;
}

WeightedQueue& LinkScheduler::credit_queue(Side& side, DonorIndex donor, Instant now) const {
  const uint32_t credit = side.donors[donor].kib_per_second.load(std::memory_order_relaxed);
  WeightedQueue& queue = side.credits[donor];
  queue.advance(credit != 0 ? credit * 1024.0 : INFINITY, pace_at(now).burst, now);
  return queue;
}

Instant LinkScheduler::forecast(Side& side, const Turn& turn, Instant now) const {
  const auto paid_at = [&](const Turn::Credit& credit) {
    return credit_queue(side, credit.donor, now).passes_at(credit.place);
  };
  Instant paid{};
  for (const Turn::Credit& credit : turn.credits_) paid = std::max(paid, paid_at(credit));
  if (turn.instead_) paid = std::min(paid, paid_at(*turn.instead_));
  return std::max(paid, link_queue(side, now).passes_at(turn.on_link_));
}

void LinkScheduler::book(Turn& turn, const Message& message, Instant now) {
  if (bytes_per_second_ == 0) return;
  const size_t copies = message.donors.size();
  const size_t refund = std::min(turn.refund_ / copies, message.pages * kLargestRefundForPage);
  turn.refund_ = copies * std::min(turn.refund_ / copies - refund, kLargestRefund);
  const double bytes = bytes_of(message.pages) - static_cast<double>(refund);
  Side& side = sides_[static_cast<size_t>(message.direction)];
  const std::lock_guard lock(side.mutex);
  side.booked_at.store(now, std::memory_order_relaxed);
  turn.direction_ = message.direction;
  turn.credits_.clear();
  const bool is_slow_stream = pace_at(now).stream_slowness != 1 && message.pages > wire::kMaxPagesPerMessage;
  turn.on_link_ = link_queue(side, now).add(
      message.rank, bytes * (is_slow_stream ? kPriceOfSlowStream : 1) * static_cast<double>(copies));
  for (const DonorIndex donor : message.donors) {
    WeightedQueue& queue = credit_queue(side, donor, now);
    turn.credits_.push_back({donor, queue.add(message.rank, bytes)});
    side.donors[donor].free_at.store(queue.empty_at(), std::memory_order_relaxed);
  }
  turn.instead_.reset();
  if (const auto donor = message.or_next) turn.instead_ = {*donor, side.credits[*donor].end_of(message.rank)};
  turn.pages_ += message.pages;
  const size_t whole_turn = message.direction == Direction::out ? pages_per_write(message.donors, now)
                                                                : pages_per_message(Direction::in, now);
  if (turn.pages_ >= whole_turn) turn.pages_ = 0;
  turn.earliest_ = turn.pages_ == 0 ? forecast(side, turn, now) : Instant{};
  turn.wait_per_page_ = (std::max(turn.earliest_, now) - now) / std::max<size_t>(message.pages, 1);
}

bool LinkScheduler::has_come(Turn& turn, Rank rank, Instant now) {
  if (turn.earliest_ == Instant{} || rank > turn.on_link_.rank) return true;
  Side& side = sides_[static_cast<size_t>(turn.direction_)];
  const std::lock_guard lock(side.mutex);
  turn.earliest_ = forecast(side, turn, now);
  return turn.earliest_ <= now + kNotWorthWaiting;
}

Instant LinkScheduler::book_batch_miss(DonorIndex donor, Instant now) {
  constexpr double kShareBesideReadAhead = 2.0 / 3;  // As between the ranks `awaited` and `batch`.
  constexpr Duration kReadAheadMemory = 20ms;
  if (bytes_per_second_ == 0) return now;
  note_scans_miss();
  Side& side = sides_[static_cast<size_t>(Direction::in)];
  const Pace& pace = pace_at(now);
  const bool beside_read_ahead = now - side.booked_at.load(std::memory_order_relaxed) < kReadAheadMemory;
  const double rate = bytes_per_second_ * pace.share * (beside_read_ahead ? kShareBesideReadAhead : 1);
  Instant due = join(misses_paid_at_, time_for(bytes_of(1), rate), now - pace.burst);
  DonorShare& share = side.donors[donor];
  if (const uint32_t credit = share.kib_per_second.load(std::memory_order_relaxed); credit != 0)
    due = std::max(due, join(share.misses_paid_at, time_for(bytes_of(1), credit * 1024.0), now - pace.burst));
  return due <= now + kNotWorthWaiting ? now : due;
}

void LinkScheduler::set_credit(Direction direction, DonorIndex donor, uint32_t kib_per_second) {
  constexpr uint32_t kLeastCredit = 1024;  // So that no donor can book a flow far into the future.
  if (kib_per_second == 0) return;
  sides_[static_cast<size_t>(direction)].donors[donor].kib_per_second.store(
      std::max(kib_per_second, kLeastCredit), std::memory_order_relaxed);
}

void LinkScheduler::note_urgent_read(Instant now) {
  if (now - last_urgent_read_.load(std::memory_order_relaxed) > 1ms) {
    last_urgent_read_.store(now, std::memory_order_relaxed);
  }
}

bool LinkScheduler::urgent_reads_about(Instant now) const {
  return bytes_per_second_ != 0 &&
         now - last_urgent_read_.load(std::memory_order_relaxed) < kUrgentReadMemory;
}

size_t LinkScheduler::pages_per_message(Direction direction, Instant now) const {
  if (bytes_per_second_ == 0) return wire::kMaxPagesPerMessage;
  const Pace& pace = pace_at(now);
  // Scans' writes then fill much of the way out, and each goes to two donors in a row.
  if (direction == Direction::out && pace.stream_slowness != 1 && now < slow_streams_until_.load())
    return kFewestPagesPerMessage;
  return std::clamp(pages_in(kLongestMessage), kFewestPagesPerMessage,
                    direction == Direction::in ? pace.pages_per_read : pace.pages_per_write);
}

size_t LinkScheduler::pages_per_write(std::span<const DonorIndex> donors, Instant now) const {
  constexpr Duration kLongestRound = 50ms;  // Of all flows. Batch work may have only a seventh of the turns.
  const size_t longest = pages_per_message(Direction::out, now);
  if (bytes_per_second_ == 0) return longest;
  const Side& side = sides_[static_cast<size_t>(Direction::out)];
  double rate = bytes_per_second_ / static_cast<double>(donors.size());
  for (const DonorIndex donor : donors) {
    if (const uint32_t credit = side.donors[donor].kib_per_second.load(std::memory_order_relaxed);
        credit != 0)
      rate = std::min(rate, credit * 1024.0);
  }
  const double pages = rate * to_seconds(kLongestRound) / bytes_of(std::max<size_t>(side.busy_flows, 1));
  return std::clamp<size_t>(static_cast<size_t>(pages), 1, longest);
}

size_t LinkScheduler::plan_turn(const Turn& turn, size_t queued, Rank rank, Instant now) {
  if (pace_at(now).stream_slowness == 1) {
    // One worker maps a whole turn. So the end of a batch, which its reader waits for, is shared among
    // several.
    return std::min(std::max(queued / 3, pages_per_short_turn(now)),
                    whole_messages_in(kLongestTurn, wire::kMaxPagesPerStream, now));
  }
  // Single messages are spaced best, but on a fast link asking for each costs cores. A slow stream ends late,
  // which only a long queue hides. Flows of one rank share by turns, so if one streams, all must.
  constexpr double kFastLink = 16e9 / 8;
  constexpr Duration kLongQueue = 1ms;
  constexpr Duration kStreamFor = 20ms;
  if (rank == Rank::batch && bytes_per_second_ >= kFastLink && turn.wait_per_page_ * queued >= kLongQueue)
    slow_streams_until_ = now + kStreamFor;
  const bool streams = rank == Rank::batch && now < slow_streams_until_.load();
  return whole_messages_in(streams ? kLongestTurn / 2 : Duration{}, wire::kMaxPagesPerStream, now);
}

size_t LinkScheduler::pages_per_short_turn(Instant now) const {
  return whole_messages_in(kLongestShortTurn, kMostPagesPerShortTurn, now);
}

Duration LinkScheduler::time_to_stream(size_t pages, Instant now) const {
  if (bytes_per_second_ == 0) return {};
  return pace_at(now).stream_slowness * time_for(bytes_of(pages), bytes_per_second_);
}

size_t LinkScheduler::whole_messages_in(Duration time, size_t most_pages, Instant now) const {
  if (bytes_per_second_ == 0) return most_pages;
  const size_t message = pages_per_message(Direction::in, now);
  return message * std::max<size_t>(std::min(pages_in(time), most_pages) / message, 1);
}

size_t LinkScheduler::most_in_flight(Duration least_round_trip) const {
  constexpr size_t kLeast = 8 * wire::kMaxPagesPerMessage;
  return bytes_per_second_ == 0 ? SIZE_MAX : std::max(pages_in(least_round_trip + kLongestQueue), kLeast);
}

size_t LinkScheduler::pages_in(Duration time) const {
  return static_cast<size_t>(bytes_per_second_ * to_seconds(time)) / kBytesPerPage;
}

}  // namespace farfence::host
