#include "donor/directory.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace farfence::donor {

namespace {

constexpr Duration kSeedInterval = 1s;  // How soon a seed that restarts has its directory again.
constexpr Duration kPeerInterval = 10s;
constexpr Duration kFirstRetry = 50ms;
constexpr uint32_t kHearsayAttempts = 6;

}  // namespace

Directory::Directory(Address self, std::span<const Address> seeds, Members& members)
    : self_(self), members_(members) {
  for (const Address address : members.addresses(wire::Role::donor)) {
    if (Peer* peer = find_or_add(address)) peer->remembered = true;
  }
  for (const Address seed : seeds) add_seed(seed);
  update_listing();
}

void Directory::add_seed(Address address) {
  const std::lock_guard lock(mutex_);
  if (Peer* peer = find_or_add(address)) peer->seed = true;
  next_due_ = {};
}

Directory::Listing Directory::listing(uint64_t known_digest) const {
  const std::lock_guard lock(mutex_);
  // A page's digest is the list's, plus the number of donors up to the page's end.
  const size_t total = listing_.addresses.size();
  const size_t first = known_digest - listing_.digest <= total ? known_digest - listing_.digest : 0;
  const size_t end = std::min(first + wire::kMaxDonorsPerMessage, total);
  return {listing_.digest + end,
          {listing_.addresses.begin() + first, listing_.addresses.begin() + end},
          {listing_.sizes.begin() + first, listing_.sizes.begin() + end},
          end != total};
}

std::vector<Directory::Entry> Directory::entries() const {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries;
  for (const auto& [address, peer] : peers_) {
    if (peer.listed) entries.push_back({address, peer.name});
  }
  return entries;
}

bool Directory::on_introduction(Address address) {
  const std::lock_guard lock(mutex_);
  if (peers_.contains(address) || find_or_add(address) == nullptr) return false;
  next_due_ = {};
  return true;
}

void Directory::on_heartbeat(const Entry& from, Instant now) {
  const std::lock_guard lock(mutex_);
  Peer* peer = find_or_add(from.address);
  if (peer == nullptr) return;
  peer->name = from.name;
  if (peer->listed) return;
  list(*peer);
  if (!peer->seed) peer->due = now + kSeedInterval;
  next_due_ = std::min(next_due_, peer->due);
}

void Directory::on_reply(Address from, const wire::DonorInfo& info, std::span<const Address> hearsay,
                         Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.name = info.name;
  const bool was_silent = std::exchange(peer.unanswered, 0) > 1;
  if (std::exchange(peer.identity, info.identity) != info.identity || was_silent) {
    note_arrival(peer);
    members_.note_heard(wire::Role::donor, from, info.name.view(), fmt::format("{:016x}", info.identity));
  }
  peer.digest = info.directory_digest;
  // Whole seconds, so that an idle donor wakes once for many heartbeats.
  peer.due = std::chrono::ceil<std::chrono::seconds>(now + (peer.seed ? kSeedInterval / 2 : kPeerInterval));
  const wire::DonorSize size{info.configured_extents, wire::digest_of(info.failure_domain.view())};
  if (std::exchange(peer.size, size) != size || !peer.listed) list(peer);

  const size_t known = peers_.size();
  for (const Address address : hearsay) find_or_add(address);
  next_due_ = std::min(next_due_, peers_.size() > known ? now : peer.due);
}

bool Directory::forget(Address address) {
  const std::lock_guard lock(mutex_);
  members_.forget(wire::Role::donor, address);
  const auto peer = peers_.extract(address);
  if (peer && peer.mapped().seed) peers_[address].seed = true;
  update_listing();
  return !peer.empty();
}

std::vector<Directory::Call> Directory::take_due(Instant now) {
  const std::lock_guard lock(mutex_);
  std::vector<Call> calls;
  if (now < next_due_) return calls;
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.seed && !peer.listed && !peer.remembered && peer.unanswered >= kHearsayAttempts &&
           peer.due <= now;
  });
  next_due_ = kNever;
  for (auto& [address, peer] : peers_) {
    if (peer.due <= now) {
      calls.push_back({address, peer.digest});
      const Duration backoff = kFirstRetry * (1 << std::min(peer.unanswered++, 10U));
      peer.due = now + std::min(backoff, peer.seed ? kSeedInterval : kPeerInterval);
    }
    next_due_ = std::min(next_due_, peer.due);
  }
  return calls;
}

Instant Directory::next_due() const {
  const std::lock_guard lock(mutex_);
  return next_due_;
}

Directory::Peer* Directory::find_or_add(Address address) {
  const bool reachable = !address.ip.is_any() && address.port != 0 && address.port <= UINT16_MAX;
  if (!reachable || address == self_ || (peers_.size() >= kMaxDonors && !peers_.contains(address))) {
    return nullptr;
  }
  return &peers_[address];
}

// Hosts would keep room for a store once for each address that it has had.
void Directory::note_arrival(const Peer& peer) {
  bool moved = false;
  for (auto& [address, other] : peers_) {
    if (&other != &peer && other.identity == peer.identity)
      moved |= std::exchange(other.size.configured_extents, 0) != 0;
  }
  if (moved || peer.listed) update_listing();
}

void Directory::list(Peer& peer) {
  peer.listed = true;
  update_listing();
}

void Directory::update_listing() {
  auto& addresses = listing_.addresses;
  addresses.clear();
  if (!self_.ip.is_any()) addresses.push_back(self_);
  for (const auto& [address, peer] : peers_) {
    if (peer.listed) addresses.push_back(address);
  }
  std::ranges::sort(addresses);
  auto& sizes = listing_.sizes;
  sizes.clear();
  for (const Address address : addresses)
    sizes.push_back(address == self_ ? wire::DonorSize() : peers_.at(address).size);
  uint64_t seed = XXH3_64bits(sizes.data(), std::span(sizes).size_bytes());
  // So that hosts look again at an address that has another store.
  for (const auto& [address, peer] : peers_) seed += peer.listed ? peer.identity : 0;
  listing_.digest = XXH3_64bits_withSeed(addresses.data(), std::span(addresses).size_bytes(), seed) | 1;
}

}  // namespace farfence::donor
