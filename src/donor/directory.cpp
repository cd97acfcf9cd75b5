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
constexpr uint32_t kCallsBeforeDoubt = 7;  // They take three seconds.
// In a larger fleet, only about so many of the other donors are asked for their lists, besides the seeds.
constexpr uint64_t kListsAsked = 16;
// Of the calls to all donors that are repeated before their usual interval.
constexpr Duration kRepeatGap = 50ms;
constexpr int kRepeatBurst = 128;

}  // namespace

Directory::Directory(Address self, std::span<const Address> seeds, Members& members)
    : self_(self), members_(members) {
  for (const Address address : members.addresses(wire::Role::donor)) {
    if (Peer* peer = find_or_add(address)) peer->remembered = true;
  }
  for (const Address seed : seeds) add_seed(seed);
  count(self_, own_, +1);
}

void Directory::add_seed(Address address) {
  const std::lock_guard lock(mutex_);
  if (Peer* peer = find_or_add(address)) peer->seed = true;
}

Directory::Listing Directory::listing(uint64_t known_digest) const {
  const std::lock_guard lock(mutex_);
  // A page's digest is the list's, plus the number of donors up to the page's end.
  const size_t first = known_digest - digest_ <= rows_ ? known_digest - digest_ : 0;
  const size_t end = std::min(first + wire::kMaxDonorsPerMessage, rows_);
  Listing page{.digest = digest_ + end, .more = end != rows_};
  if (first == end) return page;
  size_t place = 0;
  const auto add = [&](Address address, const wire::DonorRow& row) {
    if (address.ip.is_any() || ++place <= first || place > end) return;
    page.addresses.push_back(address);
    page.rows.push_back(row);
  };
  const auto add_peer = [&](const auto& entry) {
    if (entry.second.listed) add(entry.first, entry.second.row);
  };
  const auto after_self = peers_.upper_bound(self_);
  std::for_each(peers_.begin(), after_self, add_peer);
  add(self_, own_);
  std::for_each(after_self, peers_.end(), add_peer);
  return page;
}

std::vector<Directory::Entry> Directory::entries() const {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries;
  for (const auto& [address, peer] : peers_) {
    if (!peer.listed) continue;
    const bool has_moved = peer.row.identity != 0 && peer.row.configured_extents == 0;
    entries.push_back({address, peer.name, peer.row.drain != wire::Drain::none, has_moved, peer.heard});
  }
  return entries;
}

void Directory::on_introduction(Address address) {
  const std::lock_guard lock(mutex_);
  // Anybody with the cluster key can be a host, and must not crowd donors out.
  if (peers_.size() < kMaxDonors / 2) find_or_add(address);
}

uint64_t Directory::describe_self(wire::DonorRow row, Instant now) {
  const std::lock_guard lock(mutex_);
  row.version = own_.version;
  if (row != own_) raise_own_version(row, own_.version, now);
  return own_.version;
}

void Directory::on_heartbeat(const Entry& from, uint64_t row_version, Instant now) {
  const std::lock_guard lock(mutex_);
  Peer* peer = find_or_add(from.address);
  if (peer == nullptr) return;
  peer->name = from.name;
  // It may just be back from a pause. But a firewall can also let calls pass only one way.
  if (peer->row.identity != 0 && peer->unanswered < kCallsBeforeDoubt) peer->heard = now;
  if (peer->unanswered >= kCallsBeforeDoubt && !std::exchange(peer->called_back, true)) call_by(*peer, now);
  if (!peer->listed) {
    list(*peer, {});
    if (!peer->seed) call_at(*peer, now + kSeedInterval);
  }
  // Two that lose all replies would otherwise call each other back without end.
  if (row_version > peer->row.version && peer->unanswered <= 1) call_by(*peer, now);
}

void Directory::on_reply(Address from, const wire::DonorInfo& info, std::span<const Address> addresses,
                         std::span<const wire::DonorRow> rows, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.name = info.name;
  peer.heard = now;
  peer.called_back = false;
  const bool was_silent = std::exchange(peer.unanswered, 0) > 1;
  const bool is_new = peer.row.identity != info.identity;
  if (is_new || was_silent) {
    note_arrival(from, info.identity);
    members_.note_heard(wire::Role::donor, from, info.name.view(), fmt::format("{:016x}", info.identity));
  }
  if (is_new || info.row_version >= peer.row.version) list(peer, wire::row_of(info));
  peer.digest = info.directory_digest;
  // Whole seconds, so that an idle donor wakes once for many heartbeats.
  call_at(peer,
          std::chrono::ceil<std::chrono::seconds>(now + (peer.seed ? kSeedInterval / 2 : kPeerInterval)));
  if (info.lists_more != 0) call_by(peer, now + kFirstRetry);

  for (const Address address : addresses) find_or_add(address);
  for (size_t index = 0; index < rows.size(); ++index) take_hearsay(addresses[index], rows[index], now);
}

bool Directory::had_another_store(Address address, uint64_t identity) const {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(address);
  const uint64_t known = peer != peers_.end() ? peer->second.row.identity : 0;
  return identity != 0 && known != 0 && known != identity;
}

bool Directory::forget(Address address) {
  const std::lock_guard lock(mutex_);
  members_.forget(wire::Role::donor, address);
  const auto peer = peers_.extract(address);
  if (!peer) return false;
  calls_.erase({peer.mapped().due, address});
  if (peer.mapped().listed) count(address, peer.mapped().row, -1);
  if (peer.mapped().seed) find_or_add(address)->seed = true;
  return true;
}

std::vector<Directory::Call> Directory::take_due(Instant now) {
  const std::lock_guard lock(mutex_);
  std::vector<Call> calls;
  while (!calls_.empty() && calls_.begin()->first <= now) {
    const Address address = calls_.begin()->second;
    Peer& peer = peers_.at(address);
    if (!peer.seed && !peer.listed && !peer.remembered && peer.unanswered >= kHearsayAttempts) {
      calls_.erase(calls_.begin());
      peers_.erase(address);
      continue;
    }
    const uint64_t lot = scramble(address.digest() ^ scramble(self_.digest()));
    const Duration interval = peer.seed ? kSeedInterval : kPeerInterval;
    if (peer.unanswered != 0 && now < peer.called + interval &&
        !repeats_.take(kRepeatGap, kRepeatBurst, now)) {
      call_at(peer, now + kSeedInterval);
      continue;
    }
    calls.push_back({address, peer.digest, own_.version, peer.seed || lot % peers_.size() < kListsAsked});
    peer.called = now;
    const Duration backoff = kFirstRetry * (1 << std::min(peer.unanswered++, 10U));
    call_at(peer, now + std::min(backoff + Duration(lot % (backoff / 8).count()), interval));
  }
  return calls;
}

Instant Directory::next_due() const {
  const std::lock_guard lock(mutex_);
  return calls_.empty() ? kNever : calls_.begin()->first;
}

Directory::Peer* Directory::find_or_add(Address address) {
  const bool reachable = !address.ip.is_any() && address.port != 0 && address.port <= UINT16_MAX;
  if (!reachable || address == self_ || (peers_.size() >= kMaxDonors && !peers_.contains(address))) {
    return nullptr;
  }
  const auto [entry, is_new] = peers_.try_emplace(address, Peer{.address = address});
  if (is_new) call_at(entry->second, {});
  return &entry->second;
}

// Hosts would keep room for a store once for each address that it has had.
void Directory::note_arrival(Address address, uint64_t identity) {
  const auto left = peers_.find(std::exchange(by_identity_[identity], address));
  if (left == peers_.end() || left->first == address || left->second.row.identity != identity) return;
  list(left->second, {.identity = identity, .domain_digest = left->second.row.domain_digest});
}

void Directory::take_hearsay(Address address, const wire::DonorRow& row, Instant now) {
  if (address == self_) {
    // Its versions began again when it restarted, so what it said before may still be going round.
    if (row.identity == own_.identity && row.version >= own_.version && row != own_)
      raise_own_version(own_, row.version, now);
    return;
  }
  Peer* peer = find_or_add(address);
  if (peer == nullptr || peer->row.configured_extents == 0) return;  // It was never heard, or has moved.
  if (row.identity == peer->row.identity && row.version > peer->row.version) list(*peer, row);
}

void Directory::raise_own_version(wire::DonorRow row, uint64_t beyond, Instant now) {
  row.version = beyond + 1;
  count(self_, std::exchange(own_, row), -1);
  count(self_, own_, +1);
  for (auto& [address, peer] : peers_) call_by(peer, now);
}

void Directory::list(Peer& peer, const wire::DonorRow& row) {
  count(peer.address, row, +1);
  if (std::exchange(peer.listed, true)) count(peer.address, peer.row, -1);
  peer.row = row;
}

void Directory::count(Address address, const wire::DonorRow& row, int sign) {
  if (address.ip.is_any()) return;
  rows_ += sign;
  digest_ += sign * XXH3_64bits_withSeed(&row, sizeof row, address.digest());
  if (row.drain != wire::Drain::none) drains_ += sign * scramble(row.identity);
}

void Directory::call_at(Peer& peer, Instant due) {
  calls_.erase({std::exchange(peer.due, due), peer.address});
  calls_.emplace(due, peer.address);
}

}  // namespace farfence::donor
