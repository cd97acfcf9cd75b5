// Everything that a donor decides, without sockets, threads or a clock. It serves wire/messages.h.
#pragma once

#include "donor/auditor.h"
#include "donor/demand.h"
#include "donor/frees.h"
#include "donor/listening.h"
#include "donor/partners.h"
#include "donor/read_load.h"
#include "donor/refused_hosts.h"
#include "donor/rescuer.h"
#include "donor/reservations.h"
#include "donor/saturation.h"
#include "donor/sightings.h"

namespace farfence::donor {

struct DonorConfig {
  Name name;
  Name failure_domain;
  Address address;
  std::vector<Address> seeds;
  uint64_t link_bits_per_second = 0;
  Duration (*date)() = [] { return Duration(); };
  // Gives a crashed host's room back with no operator. It is off because a twin of a machine whose daemon is
  // away would then destroy that one's pages. Turn it on where machines are fenced: journal/host-identity.md.
  bool frees_ended_boots = false;
  // The fleet can then repair the loss of a whole failure domain. It is off because that takes a tenth of the
  // room of ten racks. Turn it on where racks fail: journal/fleet-table.md.
  bool keeps_room_for_domain = false;
  std::shared_ptr<Members> members = std::make_shared<Members>();
};

struct HostReport {
  CallerId id{};
  Name name;
  uint32_t copies = 0;
  bool ended = false;  // See ended_boots_among.
  Address address;
  std::optional<Instant> heard;  // Like the address, only if it has been heard since this process started.
  wire::Reserved reserved;
};

struct DonorReport {
  std::vector<Directory::Entry> donors;
  std::vector<HostReport> hosts;
  Duration uptime{};
  Duration listened{};  // See Listening.
  size_t syncs_pending = 0;
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
  uint64_t pages_pulled = 0;
  uint64_t host_heartbeats = 0;
  uint64_t grants_refused = 0;
  uint64_t malformed_requests = 0;
};

class Donor {
 public:
  Donor(DonorConfig config, Store& store);

  // For any number of threads. Answers every request that has a header. True if `tick` should run soon.
  bool handle(const net::Request& request, Traffic traffic, Instant now, Responder& responder);
  // Says of a write that it has arrived, and is not being served yet. Its host would take it for lost.
  void put_off(const net::Request& write, Instant now, Responder& responder) const;
  // Whether bulk requests wait to be read. Hosts hear it with the next heartbeat.
  void set_busy(bool busy) { busy_ = busy; }
  // After the last heartbeat has been answered. Hosts then go around this donor without waiting for it.
  void say_farewell(Responder& responder) const;
  // The next bulk request is to wait until then.
  [[nodiscard]] Instant bulk_held_until() const { return outbound_.busy_until(); }

  // One thread calls `tick` after replies, and at the time that it last returned. Others may share the part
  // of it that is `pull`, on the same terms, each taking the replies to what it sent.
  void on_reply(Address from, Bytes message, Instant now);
  Instant tick(Instant now, Sender& sender, Responder& responder);
  Instant pull(Instant now, Sender& sender, Responder& responder) {
    const Instant sync_due = syncer_.tick(now, sender, responder);
    return std::min(sync_due, auditor_.tick(/*give_way=*/syncer_.pending() != 0, now, responder));
  }

  // For operators, on any thread.
  [[nodiscard]] const DonorConfig& config() const { return config_; }
  [[nodiscard]] Store& store() const { return store_; }
  [[nodiscard]] DonorReport report() const;
  [[nodiscard]] const RefusedHosts& refused_hosts() const { return refused_hosts_; }
  [[nodiscard]] const RefusedHosts& refused_donors() const { return refused_donors_; }
  // False if it has copies here, and this donor has not yet listened for it in vain for long enough.
  bool forget_host(const CallerId& id, Instant now);
  // In bytes a second, each way.
  void set_link_rate(double rate) {
    inbound_.set_link_rate(rate);
    outbound_.set_link_rate(rate);
  }
  void add_seed(Address address) { directory_.add_seed(address); }
  bool forget_donor(Address address) { return directory_.forget(address); }

  // For status.
  Saturation services_readers;
  Saturation batch_readers;

 private:
  class Exchange;

  // Each answers, and returns ok, or returns the status to refuse the request with.
  wire::Status serve(Exchange& exchange);
  wire::Status serve_heartbeat(Exchange& exchange);
  wire::Status serve_grant(Exchange& exchange);
  wire::Status serve_free(Exchange& exchange);
  wire::Status serve_list(Exchange& exchange);
  wire::Status serve_survey(Exchange& exchange);
  wire::Status serve_offer(Exchange& exchange);
  wire::Status serve_read(Exchange& exchange);
  wire::Status serve_write(Exchange& exchange);
  wire::Status serve_audit(Exchange& exchange);
  wire::Status serve_sync(Exchange& exchange);
  wire::Status serve_trial(Exchange& exchange);

  void send_pages(Exchange& exchange, Flow flow, std::span<const wire::PageItem> items,
                  std::span<const Bytes> parts);
  wire::DonorInfo describe_self(Instant now);
  [[nodiscard]] bool is_silent(const CallerId& host, Instant now) const;
  void review_ended_boots(Instant now);
  void make_room_for_owners(Instant now);
  void drop_owner(const CallerId& id, Instant now);
  void send_heartbeats(Instant now, Sender& sender);
  void keep_up(Instant now);

  const DonorConfig config_;
  Store& store_;
  CreditPool inbound_;
  CreditPool outbound_;
  Directory directory_;
  Syncer syncer_;
  Auditor auditor_{store_};
  Frees frees_{store_};
  Sightings sightings_;
  Listening listening_;
  Listening in_touch_;  // With any node, by heartbeats. During a break, a donor can come and go unseen.
  RefusedHosts refused_hosts_;
  RefusedHosts refused_donors_;
  Demand demand_;
  Partners partners_;
  ReadLoad read_load_;
  Reservations reservations_{store_};
  HostProgress progress_;
  Taker taker_{config_.failure_domain, store_, progress_, syncer_};
  Rescuer rescuer_{
      config_.failure_domain, config_.address, store_, directory_, progress_, syncer_, taker_, demand_};
  Instant upkeep_due_{};

  std::atomic<uint32_t> ended_extents_ = 0;
  std::atomic<bool> busy_ = false;
  std::atomic<uint64_t> pages_read_ = 0;
  std::atomic<uint64_t> pages_written_ = 0;
  std::atomic<uint64_t> host_heartbeats_ = 0;
  std::atomic<uint64_t> grants_refused_ = 0;
  std::atomic<uint64_t> malformed_requests_ = 0;
};

}  // namespace farfence::donor
