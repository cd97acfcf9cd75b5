// Carries out syncs: pulls the pages that a copy lacks from other donors, and reports to the host.
//
// Safe for any thread. Pulled pages go through Store::write, so a newer write by the host wins.
#pragma once

#include <deque>
#include <set>

#include "donor/credit.h"
#include "donor/responder.h"
#include "donor/store/store.h"
#include "donor/sync_source.h"
#include "wire/codec.h"

namespace farfence::donor {

wire::PageBits bits_of(const PageSet& pages);
PageSet pages_in(const wire::PageBits& bits);

class Syncer {
 public:
  Syncer(Store& store, CreditPool& inbound) : store_(store), inbound_(inbound) {}

  // Always answers. True if there is new work for `tick`.
  bool on_request(const net::Request& request, const wire::Header& header, const wire::Sync& sync,
                  Responder& responder);
  // A sync that no host has asked for, from one source, unless the copy has one under way. False if the last
  // such sync from that source failed.
  bool top_up(const CallerId& owner, const wire::Sync& sync);
  [[nodiscard]] bool is_filling(const CopyKey& key) const;
  // `rest` follows the header of a reply to a read.
  void on_reply(Address from, const wire::Header& header, wire::Reader rest, Instant now);
  // Returns when to call it again, short of a request or a reply.
  Instant tick(Instant now, Sender& sender, Responder& responder);

  [[nodiscard]] size_t pending() const;
  [[nodiscard]] uint64_t pages_pulled() const { return pages_pulled_; }

 private:
  struct Job {
    CopyKey key;
    uint64_t id = 0;
    uint64_t incarnation = 0;             // A host that reboots may use the names of copies and syncs again.
    std::optional<net::ReturnPath> path;  // To the host, if it asked for this.
    wire::Sync sync;
    bool dropped = false;  // Replaced by a newer sync of the same copy.
    size_t sources_tried = 0;
    size_t sources_asked = 0;                 // Those of them that it had anything to ask for.
    wire::SyncSource source;                  // The one being tried.
    std::deque<uint16_t> unasked;             // Offsets still to ask it for.
    uint32_t in_flight = 0;                   // Pulls, until their pages are stored.
    PageSet denied;                           // By it.
    PageSet denied_by_all = PageSet().set();  // By all the sources before it.
  };

  using Queues = std::array<std::deque<std::weak_ptr<Job>>, wire::kSyncRanks>;

  struct Pull {
    std::shared_ptr<Job> job;
    std::vector<uint16_t> offsets;
    Instant deadline;
  };

  struct Outcome {
    wire::Header header;
    wire::SyncResult result;
    uint64_t incarnation = 0;

    void send(const net::ReturnPath& path, Responder& responder) const;
  };

  [[nodiscard]] Outcome outcome_of(const CopyKey& key, uint64_t id, const wire::Sync& sync,
                                   const PageSet& denied) const;
  [[nodiscard]] Outcome working(const CallerId& owner, uint64_t id) const;
  void report_progress(const CallerId& owner, uint64_t id, const wire::Sync& sync,
                       const net::ReturnPath& path, Responder& responder) const;
  bool add_job(Job job);
  void drop_job(const CopyKey& key);
  void finish(const Job& job, Outcome outcome, Responder& responder);

  bool audit_next(Responder& responder);
  void expire_pulls(Instant now);
  void advance_jobs(Responder& responder);
  bool choose_source(Job& job);
  Instant send_pulls(Instant now, Sender& sender);
  void send_pull(const std::shared_ptr<Job>& job, Instant now, Sender& sender);
  void take_pages(const Pull& pull, uint64_t generation, wire::Reader rest,
                  std::unique_lock<std::mutex>& lock);

  Store& store_;
  CreditPool& inbound_;
  std::atomic<uint64_t> pages_pulled_ = 0;

  mutable std::mutex mutex_;
  std::map<CopyKey, std::shared_ptr<Job>> jobs_;  // Until they are answered.
  Queues unaudited_;
  Queues queued_;
  std::vector<std::shared_ptr<Job>> active_;  // By rank.
  std::map<uint64_t, Pull> pulls_;  // By id, which is the time of sending: a late reply still times the link.
  Instant first_deadline_ = kNever;  // No pull's is sooner.
  uint64_t last_pull_id_ = 0;
  std::map<Address, SyncSourceLink> links_;
  std::set<Address> failed_top_ups_;
  Pacer receive_pacer_;
  std::map<CopyKey, Outcome> outcomes_;
  std::deque<CopyKey> outcome_order_;
  wire::Writer writer_;
};

}  // namespace farfence::donor
