#include "members/members.h"

#include <algorithm>

#include "net/address.h"

namespace farfence {
namespace {

using admin::Json;

constexpr size_t kMaxMembers = 32768;

Json describe(const Member& member) {
  return {{"role", member.role == wire::Role::host ? "host" : "donor"},
          {"address", net::to_string(member.address)},
          {"name", member.name},
          {"identity", member.identity},
          {"forgotten", member.forgotten},
          {"version", member.version}};
}

std::optional<Member> member_in(const Json& entry) try {
  const Json& role = entry.at("role");
  const auto address = net::parse_address(entry.at("address").get<std::string>());
  if (!address || (role != "host" && role != "donor")) return std::nullopt;
  return Member{.role = role == "host" ? wire::Role::host : wire::Role::donor,
                .address = *address,
                .name = entry.value("name", ""),
                .identity = entry.value("identity", ""),
                .forgotten = entry.value("forgotten", false),
                .version = entry.value("version", uint64_t{0})};
} catch (const Json::exception&) {
  return std::nullopt;
}

Member forgotten(Member member) {
  member.version += std::exchange(member.forgotten, true) ? 0 : 1;
  return member;
}

}  // namespace

void Members::note_heard(wire::Role role, Address address, std::string_view name, std::string_view identity) {
  if (address.ip.is_any() || address.port == 0) return;
  const std::lock_guard lock(mutex_);
  Member heard{
      .role = role, .address = address, .name = std::string(name), .identity = std::string(identity)};
  if (const auto known = entries_.find({role, address}); known != entries_.end()) {
    heard.version = known->second.version + (known->second.forgotten ? 1 : 0);
    if (heard == known->second) return;
  }
  if (identities_.contains(identity)) {
    for (const auto& [key, other] : entries_) {
      if (other.role == role && other.address != address && other.identity == identity) put(forgotten(other));
    }
  }
  put(heard);
}

void Members::forget(wire::Role role, Address address) {
  const std::lock_guard lock(mutex_);
  const auto known = entries_.find({role, address});
  put(forgotten(known != entries_.end() ? known->second : Member{.role = role, .address = address}));
}

void Members::forget(wire::Role role, std::string_view identity) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, member] : entries_) {
    if (member.role == role && member.identity == identity) put(forgotten(member));
  }
}

Json Members::to_json() const {
  const std::lock_guard lock(mutex_);
  Json listed = Json::array();
  for (const auto& [key, member] : entries_) listed.push_back(describe(member));
  return listed;
}

void Members::merge(const Json& others) {
  for (const Json& entry : others) {
    const std::optional<Member> other = member_in(entry);
    if (!other) continue;
    const std::lock_guard lock(mutex_);
    const auto known = entries_.find({other->role, other->address});
    if (known == entries_.end() || known->second.version < other->version) put(*other);
  }
}

std::vector<Member> Members::current(wire::Role role) const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> members;
  for (const auto& [key, member] : entries_) {
    if (member.role == role && !member.forgotten) members.push_back(member);
  }
  return members;
}

std::vector<Address> Members::addresses(wire::Role role) const {
  std::vector<Address> addresses;
  std::ranges::transform(current(role), std::back_inserter(addresses), &Member::address);
  return addresses;
}

bool Members::has_forgotten(wire::Role role, Address address) const {
  const std::lock_guard lock(mutex_);
  const auto known = entries_.find({role, address});
  return known != entries_.end() && known->second.forgotten;
}

std::string Members::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Members::set_trouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
}

uint64_t Members::revision() const {
  const std::lock_guard lock(mutex_);
  return revision_;
}

void Members::await_change(uint64_t revision, Duration longest, const std::stop_token& stop) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, longest, [&] { return revision_ != revision; });
}

void Members::put(const Member& member) {
  const std::pair key(member.role, member.address);
  const auto known = entries_.find(key);
  if (known == entries_.end() ? entries_.size() >= kMaxMembers : known->second == member) return;
  if (known != entries_.end()) identities_.erase(identities_.find(known->second.identity));
  identities_.insert(member.identity);
  entries_[key] = member;
  ++revision_;
  changed_.notify_all();
}

}  // namespace farfence
