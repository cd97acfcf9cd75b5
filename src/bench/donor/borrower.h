// Stands in for one host towards one donor, through the real transport and messages. It opens every page that
// it reads, and compares it with what it wrote. Used by one thread at a time.
#pragma once

#include <functional>

#include "base/histogram.h"
#include "bench/workloads/zipf.h"
#include "net/caller.h"
#include "wire/audit.h"
#include "wire/codec.h"

namespace farfence::bench {

struct Reads {
  Histogram times;       // From each one's scheduled arrival. One that got no answer counts as a second.
  Histogram lateness;    // Of the sending, which is the caller's own share of those times.
  Histogram heartbeats;  // Those that were answered.
  uint64_t in_time = 0;  // Answered before the end.
  uint64_t lost = 0;

  Reads& operator+=(const Reads& more);
};

class Borrower {
 public:
  struct Options {
    Key cluster_key{};
    Address donor;
    net::LinkInjection link;
    uint32_t index = 0;
    uint32_t extents = 0;
    uint64_t seed = 0;
  };

  explicit Borrower(const Options& options);

  // Returns once the donor has let it in, and has granted its extents.
  void join();
  // These three keep a few full messages under way, and heed no credit.
  void write_all();
  void read_all();
  // Gives the pages read.
  uint64_t read_in_bulk(Instant end);
  // Single pages, as misses ask for them: `rate` a second at random, whatever the donor does. None is
  // repeated.
  Reads read_at(double rate, Instant end);
  // Returns once a donor that may be away has served a page.
  void await_service();
  // One message at a time, as a host does.
  void audit_all(wire::Depth depth);

 private:
  using Ask = std::function<void(uint64_t number, uint64_t id)>;
  // False if it is to be asked again.
  using Accept = std::function<bool(uint64_t number, wire::Reader& reply)>;

  // Makes requests with the numbers from zero up, until `count` or `end`, and repeats each until its answer
  // is accepted.
  void carry_out(uint64_t count, Duration retry_after, const Ask& ask, const Accept& accept,
                 Instant end = kNever);
  uint64_t read_batches(uint64_t count, Instant end);
  void await_heartbeat();

  wire::Writer& begin(wire::Kind kind, size_t count, uint64_t id);
  void put_items(PageRange pages);
  void send_heartbeat(uint64_t id);
  void send_read(PageRange pages, Traffic traffic, uint64_t id);
  void check_pages(PageRange pages, wire::Reader& reply) const;

  [[nodiscard]] uint64_t batches() const;
  [[nodiscard]] PageRange batch(uint64_t number) const;
  [[nodiscard]] uint64_t first_word_of(Page page) const;
  Page draw_page();

  Options options_;
  Dice dice_;
  Zipf popularity_;  // Of extents.
  PageSealer sealer_{random_value<Key>()};
  std::unique_ptr<net::Caller> caller_;
  std::unique_ptr<net::CallerPort> port_;
  wire::Writer writer_;
  uint64_t next_id_ = 1;
  Instant heartbeat_due_{};
};

}  // namespace farfence::bench
