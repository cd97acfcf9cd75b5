// Keeps two copies of the extents of hosts that are away. See docs/architecture.md, "Rescue".
//
// It goes round those hosts' copies, a batch at a time, and asks the other donors what they hold of the same
// extents. It remembers nothing that the next round would not find out again, and writes only to rescues.
#pragma once

#include "donor/directory.h"
#include "donor/sightings.h"
#include "donor/syncer.h"

namespace farfence::donor {

class Rescuer {
 public:
  Rescuer(const Name& failure_domain, Store& store, const Directory& directory, const Sightings& sightings,
          Syncer& syncer)
      : failure_domain_(failure_domain),
        store_(store),
        directory_(directory),
        sightings_(sightings),
        syncer_(syncer) {}

  // What other donors ask of this one. For any thread.
  [[nodiscard]] wire::Surveyed describe(const wire::Absentee& host, Instant now) const;
  void take(const wire::Absentee& host, std::span<const uint64_t> tickets, Instant now);

  // For one thread. `tick` returns when to call it again.
  void on_reply(Address from, const wire::Header& header, wire::Reader rest);
  Instant tick(Instant now, Sender& sender);

 private:
  struct Peer {
    Instant unanswered_since = kNever;
    std::optional<wire::Surveyed> answer;  // To the survey under way.
  };
  struct Holder {
    wire::Holding holding;
    Address address;
    Name failure_domain;
  };
  struct Survey {
    wire::Absentee host;
    std::vector<wire::Holding> own;
    std::multimap<uint64_t, Holder> others;  // By ticket.
  };

  [[nodiscard]] int64_t room() const;
  bool begin_survey(Instant now);
  bool ask_peers(Instant now, Sender& sender);
  void conclude(Sender& sender);
  bool fill(const CopyKey& rescue, const wire::Holding& own, std::span<const Holder> others);
  bool yield_room(const CopyKey& rescue, const wire::Holding& own, std::span<const Holder> others);
  [[nodiscard]] bool has_second(const wire::Holding& own, std::span<const Holder> others) const;
  std::optional<Address> choose_taker(uint64_t ticket, std::span<const Holder> others);
  void send(Sender& sender, Address to, wire::Kind kind, std::span<const uint64_t> tickets);

  const Name failure_domain_;
  Store& store_;
  const Directory& directory_;
  const Sightings& sightings_;
  Syncer& syncer_;

  CopyKey surveyed_;  // The last copy of the latest batch.
  std::optional<Survey> survey_;
  uint64_t survey_id_ = 0;
  std::map<Address, Peer> peers_;
  Instant due_{};
  wire::Writer writer_;

  std::mutex taken_mutex_;
  std::map<CopyKey, Instant> taken_;  // Rescues that their hosts may not know of yet, and since when.
  uint64_t last_serial_ = 0;
};

}  // namespace farfence::donor
