// Which hosts own which copies, and which body each copy has. Every change is in the medium when its call
// returns. Not safe for several threads: the store locks it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "donor/store/body.h"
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
    uint32_t slot = 0;  // Of the record.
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
  [[nodiscard]] uint32_t copy_count() const { return free_copy_slots_.used(); }
  // The first copy after `key`, going round.
  [[nodiscard]] std::optional<CopyKey> next_after(const CopyKey& key) const;

  // False if the table of owners is full.
  [[nodiscard]] bool put_owner(const layout::OwnerRecord& record);
  void remove_owner(const CallerId& id);

  // The owner is known, the copy is not, and there are fewer copies than slots.
  void add_copy(const CopyKey& key, uint64_t ticket, std::shared_ptr<Body> body);
  void set_body(const CopyKey& key, std::shared_ptr<Body> body);
  // For a copy that has a body to itself.
  void name_next_tenancy(const CopyKey& key, uint64_t salt);
  void remove_copy(const CopyKey& key);

  // Moves a record to the first free slot, if that comes before its own.
  void move_record_down(const CopyKey& key);
  FreeSlots& record_slots() { return free_copy_slots_; }

 private:
  void load_owners();
  void load_copies(BodyPool& pool);
  static Copy& enter(Owner& owner, wire::CopyId id, Copy copy);
  static void attach(Copy& copy, std::shared_ptr<Body> body);
  void write_record(const CopyKey& key, const Copy& copy, const layout::Tenancy& tenancy);
  void erase_record(uint32_t slot);
  void erase_record(Owner& owner);

  layout::View view_;
  Tables& tables_;
  std::map<CallerId, Owner> owners_;
  std::vector<uint32_t> free_owner_slots_;
  FreeSlots free_copy_slots_;
};

}  // namespace farfence::donor
