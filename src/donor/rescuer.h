// Keeps up the copies of the extents of hosts that do not. See docs/architecture.md, "Rescue".
//
// Each donor sees to it that the pages which it holds are in as many failure domains as their ticket says. It
// goes round those hosts' copies, a batch at a time, asks the other donors what they hold of the same
// extents, and offers its pages where they may be lacking. It remembers nothing that the next rounds would
// not find out again.
#pragma once

#include <set>

#include "donor/demand.h"
#include "donor/directory.h"
#include "donor/taker.h"

namespace farfence::donor {

// For one thread.
class Rescuer {
 public:
  Rescuer(const Name& failure_domain, Address address, Store& store, const Directory& directory,
          const HostProgress& progress, const Syncer& syncer, const Taker& taker, const Demand& demand);

  void on_surveyed(Address from, const wire::Header& header, wire::Reader rest, Instant now);
  void on_offer_answered(Address from, wire::Reader rest, Instant now);
  // Returns when to call it again.
  Instant tick(Instant now, Sender& sender);

 private:
  using Domains = std::set<uint32_t>;
  struct Peer {
    Instant asked_at{};
    Instant unanswered_since = kNever;
    std::optional<wire::Surveyed> answer;  // To the survey under way.
    uint32_t domain = 0;                   // Its digest.
    uint64_t pages_pulled = 0;
    Instant pulled_at;  // When that count was last seen to change.
  };
  struct Holder {
    wire::Holding holding;
    Address address;
    uint32_t domain = 0;
  };
  struct Survey {
    wire::Absentee host;
    Instant began;
    std::vector<wire::Holding> own;
    std::multimap<uint64_t, Holder> others;  // By ticket.
  };
  // About a copy that has equals in too few other failure domains.
  struct Doubt {
    [[nodiscard]] bool is_settled() const;

    size_t domains_needed = 0;         // Besides those with an equal.
    std::map<uint32_t, PageSet> held;  // By domain: the pages that some answer from there did not lack.
    Instant hope;                      // When the doubt arose, or a taker last showed progress.
    Instant offered;
    uint64_t takers_tried = 0;
  };
  // Rescues for which no donor has had room.
  struct Unplaced {
    uint64_t in_this_round = 0;
    uint64_t in_the_last = 0;
  };
  struct PlannedOffer {
    wire::Holding own;
    Address to;
    bool wants_rescue = false;
    bool is_third = false;
  };

  bool begin_survey(Instant now);
  void end_round(Instant now);
  [[nodiscard]] wire::Wanted wanted_of(const Peer& peer, Instant now) const;
  bool ask_peers(Instant now, Sender& sender);
  [[nodiscard]] wire::HostState host_state(Instant now) const;
  void conclude(Instant now);
  [[nodiscard]] bool is_dispensable(const wire::Holding& rescue, std::span<const Holder> others,
                                    Instant now) const;
  void plan_offers(const wire::Holding& own, std::span<const Holder> others, wire::HostState host,
                   Instant now);
  std::optional<Address> seek_taker(const wire::Holding& own, std::span<const Holder> others, Domains served,
                                    bool is_third, Instant now);
  std::optional<Address> choose_taker(uint64_t seed, std::span<const Holder> others, const Domains& served);
  void send_offer(const PlannedOffer& planned, Sender& sender);
  [[nodiscard]] uint64_t survey_id() const { return survey_->began.time_since_epoch().count(); }

  const uint32_t domain_;
  const Address address_;
  Store& store_;
  const Directory& directory_;
  const HostProgress& progress_;
  const Syncer& syncer_;
  const Taker& taker_;
  const Demand& demand_;

  Instant round_began_{};
  CopyKey surveyed_;  // The last copy of the latest batch.
  std::optional<Survey> survey_;
  std::deque<PlannedOffer> offers_;  // That follow from it.
  std::map<Address, Peer> peers_;
  std::map<CopyKey, Doubt> doubts_;
  std::map<std::pair<wire::Need, Domains>, Unplaced> unplaced_;  // By the domains that have the pages.
  Instant asked_at_{};
  Instant due_{};
  wire::Writer writer_;
};

}  // namespace farfence::donor
