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
    std::shared_ptr<Body> body;             // Null until the first write.
    bool read_only = false;                 // Never without a body.
    mutable wire::CopyId parted_after = 0;  // Kept only in memory. See wire::Sharing.

    [[nodiscard]] bool shares_room() const { return read_only && body->read_only_copies > 1; }
  };

  struct Owner {
    layout::OwnerRecord record;    // Incarnation zero: known only from its copies, and not joined.
    std::optional<uint32_t> slot;  // Of the record.
    absl::btree_map<wire::CopyId, Copy> copies;
    absl::btree_set<std::pair<uint64_t, wire::CopyId>> by_ticket;
    uint64_t rescues_entered = 0;

    // Names rise, so most new ones need no search.
    [[nodiscard]] const Copy* find(wire::CopyId id) const {
      const auto found = copies.empty() || id > copies.rbegin()->first ? copies.end() : copies.find(id);
      return found == copies.end() ? nullptr : &found->second;
    }
  };

  // Keeps the intact records, and erases the rest.
  Catalog(const Medium& medium, Tables& tables, BodyPool& pool);

  [[nodiscard]] const std::map<CallerId, Owner>& owners() const { return owners_; }
  [[nodiscard]] const Owner* find(const CallerId& id) const;
  [[nodiscard]] const Copy* find(const CopyKey& key) const;
  // The first copy after `key`, going round.
  [[nodiscard]] std::optional<CopyKey> next_after(const CopyKey& key) const;
  [[nodiscard]] uint32_t copy_count() const { return free_copy_slots_.used(); }
  // One slot for each copy, but only one for all of a body's read-only copies.
  [[nodiscard]] uint32_t room_taken() const { return room_taken_; }
  // The first that a copy has, in that slot or a later one. Null if there is none.
  [[nodiscard]] std::shared_ptr<Body> body_from(uint32_t slot) const;

  // It keeps the steps that it had. False if the table of owners is full.
  [[nodiscard]] bool put_owner(layout::OwnerRecord record);
  // Does nothing for an owner without a record. One thread at a time may call it while others read the rest.
  void put_step(const CallerId& id, const layout::LastStep& step);
  void remove_owner(const CallerId& id);

  // The owner is known, and the copy is not. False if no record is left for it.
  [[nodiscard]] bool add_copy(const CopyKey& key, uint64_t ticket, std::shared_ptr<Body> body,
                              bool read_only);
  void set_body(const CopyKey& key, std::shared_ptr<Body> body, bool read_only = false);
  // For a copy that has a body to itself.
  void begin_tenancy(const CopyKey& key, uint64_t salt);
  void remove_copy(const CopyKey& key);

  // Moves a record to the first free slot, if that comes before its own.
  void move_record_down(const CopyKey& key);
  // The fewest slots, but no fewer than `least`, that have all the records in use.
  [[nodiscard]] uint32_t slots_for_records(uint32_t least) const;
  // After the medium has grown, or before it shrinks.
  void set_slots(uint32_t slots);

 private:
  void load_owners();
  void load_copies(BodyPool& pool);
  Copy& enter(Owner& owner, wire::CopyId id, Copy copy);
  void drop_copies_beyond_room();
  void add_records(uint32_t end);
  void set_body(const CopyKey& key, Copy& copy, std::shared_ptr<Body> body, bool read_only);
  void attach(Copy& copy, std::shared_ptr<Body> body, bool read_only);
  void detach(Copy& copy);
  void write_record(const CopyKey& key, const Copy& copy, layout::Tenancy tenancy, bool read_only);
  void write_record(Owner& owner);
  void erase_record(uint32_t slot);
  void erase_record(const Owner& owner);

  layout::View view_;
  Tables& tables_;
  std::map<CallerId, Owner> owners_;
  absl::btree_map<uint32_t, std::weak_ptr<Body>> bodies_;  // By slot. One that was being copied may linger.
  std::vector<uint32_t> free_owner_slots_;
  FreeSlots free_copy_slots_;
  uint32_t slots_ = view_.slots();
  uint32_t room_taken_ = 0;
};

}  // namespace farfence::donor
