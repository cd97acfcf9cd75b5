#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/text.h"
#include "base/time.h"
#include "base/token_bucket.h"
#include "members/members.h"
#include "wire/messages.h"

namespace farfence::donor {

// The table of donors that this one shares with the others and with hosts, and when to send each a heartbeat.
//
// A donor is listed once it has been heard from directly, and until an operator forgets it. Hearsay only
// earns it a few heartbeats, so gossip cannot bring a dead donor back. A listed donor's row is the
// latest that anybody has passed on. Safe for any thread.
class Directory {
 public:
  static constexpr size_t kMaxDonors = 4096;

  struct Listing {
    uint64_t digest = 0;
    std::vector<Address> addresses;
    std::vector<wire::DonorRow> rows;  // Of the same donors.
    bool more = false;                 // Another page follows.
  };

  struct Entry {
    Address address;
    Name name;
    bool draining = false;
    bool has_moved = false;  // Its store has since answered at another address.
    Instant heard{};
  };

  struct Call {
    Address to;
    uint64_t their_digest = 0;
    uint64_t own_version = 0;
    bool wants_list = true;
  };

  // It enters in `members` the donors that answer. Those that are there already are called until they answer,
  // or are forgotten.
  Directory(Address self, std::span<const Address> seeds, Members& members);

  // The page after that of `known_digest`: the first if the list has changed, and no addresses after the
  // last.
  [[nodiscard]] Listing listing(uint64_t known_digest) const;
  // The listed donors other than this one.
  [[nodiscard]] std::vector<Entry> entries() const;

  // See wire::DonorInfo. It takes no lock.
  [[nodiscard]] uint64_t drains() const { return drains_; }

  // Enters this donor's own row, whatever its version, and returns the true one. The others are told of a
  // change at once.
  uint64_t describe_self(wire::DonorRow row, Instant now);
  void add_seed(Address address);
  // From a host.
  void on_introduction(Address address);
  void on_heartbeat(const Entry& from, uint64_t row_version, Instant now);
  void on_reply(Address from, const wire::DonorInfo& info, std::span<const Address> addresses,
                std::span<const wire::DonorRow> rows, Instant now);
  [[nodiscard]] bool had_another_store(Address address, uint64_t identity) const;
  // False if it was not known. A seed is still called, since a donor that starts there may know of no other.
  bool forget(Address address);

  // The heartbeats to send now.
  std::vector<Call> take_due(Instant now);
  [[nodiscard]] Instant next_due() const;

 private:
  struct Peer {
    Address address;
    Name name;
    wire::DonorRow row;
    bool seed = false;
    bool listed = false;
    bool remembered = false;
    bool called_back = false;  // Since its last answer.
    uint32_t unanswered = 0;
    uint64_t digest = 0;
    Instant heard{};
    Instant called{};
    Instant due{};
  };

  Peer* find_or_add(Address address);
  void note_arrival(Address address, uint64_t identity);
  void take_hearsay(Address address, const wire::DonorRow& row, Instant now);
  void raise_own_version(wire::DonorRow row, uint64_t beyond, Instant now);
  void list(Peer& peer, const wire::DonorRow& row);
  void count(Address address, const wire::DonorRow& row, int sign);
  void call_at(Peer& peer, Instant due);
  void call_by(Peer& peer, Instant due) { call_at(peer, std::min(peer.due, due)); }

  const Address self_;
  Members& members_;
  mutable std::mutex mutex_;
  std::map<Address, Peer> peers_;
  std::map<uint64_t, Address> by_identity_;  // Where each store last answered.
  wire::DonorRow own_;
  // These three are sums over the rows, so donors that agree have the same.
  size_t rows_ = 0;
  uint64_t digest_ = 0;
  std::atomic<uint64_t> drains_ = 0;
  std::set<std::pair<Instant, Address>> calls_;  // Each peer, by when it is due.
  TokenBucket repeats_;
};

}  // namespace farfence::donor
