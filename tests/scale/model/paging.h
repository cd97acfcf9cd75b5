// The traffic that paging makes. This part is a model, since it has no pages. The shipped code says where,
// when, how many at once, and when again.
#pragma once

#include <deque>

#include "base/dice.h"
#include "base/histogram.h"
#include "host/link/flow_share.h"
#include "host/link/retries.h"
#include "model/host_node.h"

namespace farfence::scale {

// A long run can be hastened. Paging then moves the same bytes in the longest messages, except for a part of
// each second, and only misses in that part are timed.
struct Haste {
  [[nodiscard]] bool joins_messages(Instant now) const { return on && now.time_since_epoch() % 1s >= 60ms; }
  [[nodiscard]] bool times_misses(Instant now) const {
    return !joins_messages(now) && !joins_messages(now - 10ms);
  }

  bool on = false;
};

// Of the whole fleet, since it was last emptied.
struct Paging {
  Haste haste;
  Histogram faults;  // From the request to the reply.
  Histogram misses;  // The same, with all the time on the host.
  Histogram writes;
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
};

// Requests for runs of pages, each repeated until it is answered.
class Flow : public Task, private Socket {
 protected:
  struct Request {
    Request(Process& of, PageRange range, Instant now) : process(&of), pages(range), began(now) {}

    Process* process;
    PageRange pages;
    Instant began;
    Instant asked_at{};
    Instant early_at = kNever;
    host::DonorIndex first_donor = 0;
    Instant due{};  // kNever once it is done.
    uint32_t pages_streamed = 0;
    uint64_t parts = 0;  // Of a scan's share.
    host::Copies asked;
    host::Copies answered;
  };

  Flow(HostNode& host, Paging& paging, Dice dice);

  Request& begin(Process& process, PageRange pages, Instant now);
  void ask(Request& request, const host::Copy& copy, wire::Kind kind, Traffic traffic,
           std::optional<wire::Pace> pace = {});
  void suspect_silent(const Request& request, void (host::Fleet::*report)(host::DonorIndex));
  void forget_done();
  virtual void on_reply(host::DonorIndex /*donor*/, const host::DonorWindow::Reply& /*reply*/,
                        Instant /*now*/) {}
  virtual void on_answer(Request& request, Instant now) = 0;

  HostNode& host_;
  Paging& paging_;
  Dice dice_;
  std::deque<Request> requests_;

 private:
  void receive(const Arrival& arrival, Instant now) final;

  uint64_t first_id_ = 0;  // Of the first in requests_.
  wire::Writer writer_;
};

// Reads ahead, or writes back, as fast as it is let.
class Scan final : public Flow {
 public:
  Scan(HostNode& host, Process& process, host::Direction direction, Paging& paging, Dice dice);

  // It writes what that one has read, which stays at most an outbox ahead.
  void follow(Scan& reader) {
    partner_ = &reader;
    reader.partner_ = this;
    next_page_ = reader.next_page_;
  }
  // It is then no scan, but a service that writes single pages anywhere, so many a second if it can.
  void scatter(double rate) { scattered_rate_ = rate; }

 private:
  Instant step(Instant now) override;
  void on_reply(host::DonorIndex donor, const host::DonorWindow::Reply& reply, Instant now) override {
    share_.on_reply(donor, reply, now);
  }
  void on_answer(Request& request, Instant now) override;
  [[nodiscard]] Duration delay_of(host::DonorIndex donor, Instant now) const;
  size_t share_at(Page page, Instant now);
  [[nodiscard]] Instant next_turn() const { return std::max(turn_.earliest(), host_.bulk_workers.free_at()); }
  [[nodiscard]] size_t pages_per_message(Instant now) const;
  [[nodiscard]] bool has_room() const;
  bool has_turn(Instant now);
  Instant repeat_overdue(Instant now);
  void send_request(Request& request, Instant now);
  void send_read(Request& request, Instant now);
  void send_write(Request& request, Instant now);
  void await_other_donors(Extent extent);

  Process& process_;
  host::Direction direction_;
  Page next_page_;
  host::FlowShare share_{host_.link, direction_};
  double scattered_rate_ = 0;
  Instant next_write_{};
  size_t in_flight_ = 0;
  uint64_t pages_done_ = 0;
  Scan* partner_ = nullptr;
  uint64_t turns_ = 0;
  host::LinkScheduler::Turn turn_;
  Instant first_due_ = kNever;  // No request is due sooner.
};

// The demand reads of all a host's services: a Poisson process that never waits for the answers.
class Faults final : public Flow {
 public:
  // With a rate for each of its processes.
  Faults(HostNode& host, const std::vector<double>& per_second, Paging& paging, Dice dice);

 private:
  Instant step(Instant now) override;
  void on_answer(Request& request, Instant now) override;
  void hedge(Request& request, Instant now);
  void ask_early(Request& request, Instant now);

  std::vector<double> rates_so_far_;
  Instant next_arrival_;
};

}  // namespace farfence::scale
