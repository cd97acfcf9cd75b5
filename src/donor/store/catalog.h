// Which hosts own which copies, and which body each copy has. Every change is in the medium when its call
// returns. Not safe for several threads: the store locks it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "donor/store/body.h"
#include "donor/store/owner.h"
#include "donor/store/tables.h"

namespace farfence::donor {

struct CopyKey {
  CallerId owner{};
  wire::CopyId copy = 0;

  auto operator<=>(const CopyKey&) const = default;
};

class Catalog {
 public:
  struct Copy {
    uint32_t slot = 0;
    uint64_t boot = 0;         // By which the owner was known when it was added.
    uint64_t raised_boot = 0;  // If not zero, its record names this one instead.
    uint64_t ticket = 0;
    std::shared_ptr<Body> body;  // Null until the first write.
  };

  struct Owner {
    layout::OwnerRecord record;    // Incarnation zero: known only from its copies, and not joined.
    std::optional<uint32_t> slot;  // Of the record.
    absl::btree_map<wire::CopyId, Copy> copies;
    absl::btree_set<std::pair<uint64_t, wire::CopyId>> by_ticket;
    uint64_t rescues_entered = 0;
  };

  // Keeps the intact records, and erases the rest.
  Catalog(const Medium& medium, Tables& tables, BodyPool& pool);

  [[nodiscard]] const std::map<CallerId, Owner>& owners() const { return owners_; }
  [[nodiscard]] const Owner* find(const CallerId& id) const;
  [[nodiscard]] const Copy* find(const CopyKey& key) const;
  // With those on the shelf.
  [[nodiscard]] uint32_t copy_count() const { return view_.slots() - free_copy_slots_.size(); }
  // The first copy after `key`, going round.
  [[nodiscard]] std::optional<CopyKey> next_after(const CopyKey& key) const;

  // A change of `boot` shelves the owner's copies, but for rescues, which may be the new boot's. It brings
  // back the new boot's. False if the table of owners is full.
  [[nodiscard]] bool put_owner(const layout::OwnerRecord& record);
  void remove_owner(const CallerId& id);

  // The *shelf* has the copies of boots that were taken for ended, which a twin machine can bring about.
  [[nodiscard]] std::vector<EndedBoot> ended_boots() const;
  uint32_t remove_shelved(const CallerId& owner, uint64_t boot);

  // The owner is known, the copy is not, and there are fewer copies than the capacity.
  void add_copy(const CopyKey& key, uint64_t ticket, std::shared_ptr<Body> body);
  void set_body(const CopyKey& key, std::shared_ptr<Body> body);
  // For a copy that has a body to itself.
  void name_next_tenancy(const CopyKey& key);
  // A rescue from an earlier boot is shelved instead, since the present one may be a twin's.
  void remove_copy(const CopyKey& key);

 private:
  struct Shelved {
    CopyKey key;
    Copy copy;
  };

  void load_owners();
  void load_copies(BodyPool& pool);
  bool adopt(uint32_t slot);
  static Copy& enter(Owner& owner, wire::CopyId id, Copy copy);
  void attach(const CopyKey& key, Copy& copy, std::shared_ptr<Body> body);
  void write_record(const CopyKey& key, const Copy& copy, uint32_t body, layout::Tenancy tenancy);
  void erase_record(const Copy& copy);
  void erase_record(Owner& owner);
  void raise_rescues(Owner& owner, uint64_t boot);
  void set_raised_boot(const CopyKey& key, Copy& copy, uint64_t boot);
  void shelve_copies(Owner& owner);
  void unshelve_copies(Owner& owner);

  layout::View view_;
  const bool has_first_format_ = view_.front().header.format_version == 1;
  Tables& tables_;
  std::map<CallerId, Owner> owners_;
  std::deque<Shelved> shelf_;
  std::vector<uint32_t> free_owner_slots_;
  std::vector<uint32_t> free_copy_slots_;
};

}  // namespace farfence::donor
