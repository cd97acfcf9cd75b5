// Keeps two copies of the extents of hosts that do not. See docs/architecture.md, "Rescue".
//
// Each donor sees to it that the pages which it holds are also in another failure domain. It goes round those
// hosts' copies, a batch at a time, asks the other donors what they hold of the same extents, and offers its
// pages where they may be lacking. It remembers nothing that the next rounds would not find out again.
#pragma once

#include "donor/directory.h"
#include "donor/taker.h"

namespace farfence::donor {

// For one thread.
class Rescuer {
 public:
  Rescuer(const Name& failure_domain, Address address, Store& store, const Directory& directory,
          const HostProgress& progress, const Syncer& syncer);

  void on_surveyed(Address from, const wire::Header& header, wire::Reader rest, Instant now);
  void on_offer_answered(Address from, wire::Reader rest, Instant now);
  // Returns when to call it again.
  Instant tick(Instant now, Sender& sender);

 private:
  struct Peer {
    Instant unanswered_since = kNever;
    std::optional<wire::Surveyed> answer;  // To the survey under way.
    uint64_t pages_pulled = 0;
    Instant pulled_at;  // When that count was last seen to change.
  };
  struct Holder {
    wire::Holding holding;
    Address address;
    Name failure_domain;
  };
  struct Survey {
    wire::Absentee host;
    Instant began;
    std::vector<wire::Holding> own;
    std::multimap<uint64_t, Holder> others;  // By ticket.
  };
  // About a copy that has no equal in another failure domain.
  struct Doubt {
    PageSet exposed = PageSet().set();  // Lacking by every answer so far.
    Instant hope;                       // When the doubt arose, or a taker last showed progress.
    Instant offered;
    uint64_t takers_tried = 0;
  };
  struct PlannedOffer {
    wire::Holding own;
    Address to;
    bool wants_rescue = false;
  };

  bool begin_survey(Instant now);
  void end_round(Instant now);
  bool ask_peers(Instant now, Sender& sender);
  [[nodiscard]] bool host_has_stalled(Instant now) const;
  void conclude(Instant now);
  [[nodiscard]] bool is_dispensable(const wire::Holding& rescue, std::span<const Holder> others) const;
  void plan_offers(const wire::Holding& own, std::span<const Holder> others, Instant now);
  std::optional<Address> choose_taker(uint64_t seed, std::span<const Holder> others);
  void send_offer(const PlannedOffer& planned, Sender& sender);
  [[nodiscard]] uint64_t survey_id() const { return survey_->began.time_since_epoch().count(); }

  const Name failure_domain_;
  const Address address_;
  Store& store_;
  const Directory& directory_;
  const HostProgress& progress_;
  const Syncer& syncer_;

  Instant round_began_{};
  CopyKey surveyed_;  // The last copy of the latest batch.
  std::optional<Survey> survey_;
  std::deque<PlannedOffer> offers_;  // That follow from it.
  std::map<Address, Peer> peers_;
  std::map<CopyKey, Doubt> doubts_;
  Instant asked_at_{};
  Instant due_{};
  wire::Writer writer_;
};

}  // namespace farfence::donor
