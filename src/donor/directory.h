#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/text.h"
#include "base/time.h"
#include "members/members.h"
#include "wire/messages.h"

namespace farfence::donor {

// The donors that this one knows of, and when to send each a heartbeat.
//
// A donor is listed once it has been heard from directly, and until an operator forgets it. Hearsay only
// earns it a few heartbeats, so gossip cannot bring a dead donor back. Safe for any thread.
class Directory {
 public:
  static constexpr size_t kMaxDonors = 4096;

  struct Listing {
    uint64_t digest = 0;
    std::vector<Address> addresses;
    std::vector<wire::DonorSize> sizes;  // Of the same donors.
    bool more = false;                   // Another page follows.
  };

  struct Entry {
    Address address;
    Name name;
  };

  struct Call {
    Address to;
    uint64_t their_digest = 0;
  };

  // It enters in `members` the donors that answer. Those that are there already are called until they answer,
  // or are forgotten.
  Directory(Address self, std::span<const Address> seeds, Members& members);

  // The page after that of `known_digest`: the first if the list has changed, and no addresses after the
  // last.
  [[nodiscard]] Listing listing(uint64_t known_digest) const;
  // The listed donors other than this one.
  [[nodiscard]] std::vector<Entry> entries() const;

  void add_seed(Address address);
  // From a host. Returns whether a heartbeat is now due.
  bool on_introduction(Address address);
  void on_heartbeat(const Entry& from, Instant now);
  void on_reply(Address from, const wire::DonorInfo& info, std::span<const Address> hearsay, Instant now);
  // False if it was not known. A seed is still called, since a donor that starts there may know of no other.
  bool forget(Address address);

  // The heartbeats to send now.
  std::vector<Call> take_due(Instant now);
  [[nodiscard]] Instant next_due() const;

 private:
  struct Peer {
    Name name;
    uint64_t identity = 0;
    wire::DonorSize size;
    bool seed = false;
    bool listed = false;
    bool remembered = false;
    uint32_t unanswered = 0;
    uint64_t digest = 0;
    Instant due{};
  };

  Peer* find_or_add(Address address);
  void note_arrival(const Peer& peer);
  void list(Peer& peer);
  void update_listing();

  const Address self_;
  Members& members_;
  mutable std::mutex mutex_;
  std::map<Address, Peer> peers_;
  Listing listing_;
  Instant next_due_{};
};

}  // namespace farfence::donor
