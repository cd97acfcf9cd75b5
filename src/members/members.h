// The hosts and donors of a fleet, as one node or one command knows them.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <vector>

#include "admin/protocol.h"
#include "wire/heartbeat.h"

namespace farfence {

// A role and an address name a member. A new field needs only a default, and its line in each conversion.
struct Member {
  wire::Role role{};
  Address address;
  std::string name;
  std::string identity;  // As its status gives it, when it was last heard.
  // Its entry stays, so that it outweighs that of a node which was not told.
  bool forgotten = false;
  uint64_t version = 0;  // Rises when it is forgotten, and when it is heard again after that.

  bool operator==(const Member&) const = default;
};

// A node enters only those that it has heard itself. Safe for any thread.
class Members {
 public:
  // It takes the place of any entry with its identity, since it has moved from there.
  void note_heard(wire::Role role, Address address, std::string_view name, std::string_view identity);
  void forget(wire::Role role, Address address);
  void forget(wire::Role role, std::string_view identity);

  // With those that are forgotten.
  [[nodiscard]] admin::Json to_json() const;
  // Keeps the later version of each entry. It skips entries and fields that it does not understand.
  void merge(const admin::Json& others);

  // Without those that are forgotten.
  [[nodiscard]] std::vector<Member> current(wire::Role role) const;
  [[nodiscard]] std::vector<Address> addresses(wire::Role role) const;

  [[nodiscard]] bool has_forgotten(wire::Role role, Address address) const;

  // Why the list could not be saved, or empty.
  [[nodiscard]] std::string trouble() const;
  void set_trouble(std::string trouble);

  // Rises with every change.
  [[nodiscard]] uint64_t revision() const;
  void await_change(uint64_t revision, Duration longest, const std::stop_token& stop) const;

 private:
  void put(const Member& member);

  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  std::map<std::pair<wire::Role, Address>, Member> entries_;
  std::multiset<std::string, std::less<>> identities_;  // The entries'.
  uint64_t revision_ = 0;
  std::string trouble_;
};

}  // namespace farfence
