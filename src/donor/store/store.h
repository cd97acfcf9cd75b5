// A donor's copies and their pages. A process killed at any instruction leaves a store that opens, with
// every page that a finished call had stored, unless a later version was being written over it.
//
// Safe for any thread. A read waits only for a change to the catalog, or for one page to be copied.
#pragma once

#include <bitset>
#include <functional>

#include "base/result.h"
#include "base/spinning_mutex.h"
#include "donor/store/catalog.h"
#include "donor/store/owner.h"

namespace farfence::donor {

using PageSet = std::bitset<kExtentPages>;

class Store {
 public:
  struct Options {
    uint32_t capacity_extents = 0;
    uint64_t identity = 0;          // Random. Used if the medium holds no usable store.
    uint64_t first_generation = 0;  // Random.
  };

  // A copy that shares its body.
  struct Clone {
    wire::CopyId copy = 0;
    uint64_t ticket = 0;
  };

  // The medium has at least layout::bytes_for(capacity_extents) bytes, and outlives the store.
  static Result<std::unique_ptr<Store>> open(Medium& medium, const Options& options);

  [[nodiscard]] uint64_t identity() const { return identity_; }
  [[nodiscard]] bool has_format_1() const { return has_format_1_; }
  [[nodiscard]] uint64_t generation() const { return pool_.generation(); }
  void note_loss() { pool_.note_loss(); }
  [[nodiscard]] uint64_t damaged_pages() const { return pool_.damaged_pages(); }
  // Less than was configured while the medium has no room for more.
  [[nodiscard]] uint32_t capacity_extents() const { return capacity_; }
  [[nodiscard]] uint32_t configured_extents() const { return configured_capacity_; }
  // The part of that difference whose memory other programs have.
  [[nodiscard]] uint32_t crowded_out_extents() const;
  [[nodiscard]] uint32_t extents_with_memory() { return pool_.bodies_with_memory(); }
  [[nodiscard]] std::vector<MemoryPool> memory_pools() const { return medium_.pools(); }
  [[nodiscard]] uint32_t committed_extents() const;
  [[nodiscard]] bool draining() const { return draining_; }
  void set_draining(bool draining);
  // Other donors' addresses, as many as fit. A kill during a change loses them.
  [[nodiscard]] std::vector<Address> peers() const;
  void set_peers(std::span<const Address> addresses);

  // Writes an owner's record, unless `decide` gives a refusal. That is shown what is known, which cannot
  // change meanwhile, and may call nothing here but `note_loss`. A change of boot shelves the owner's copies,
  // and brings back any of the new boot's.
  using Revision = tl::expected<OwnerState, wire::Status>;
  wire::Status revise_owner(const CallerId& id,
                            const std::function<Revision(const std::optional<OwnerSummary>&)>& decide);
  [[nodiscard]] bool joined(const CallerId& owner, uint64_t incarnation) const;
  [[nodiscard]] std::vector<OwnerSummary> owners() const;
  [[nodiscard]] std::optional<uint64_t> boot_of(const CallerId& owner) const;
  void forget(const CallerId& owner);
  // Their copies count as committed, and stay until they are freed here or their owner is forgotten.
  [[nodiscard]] std::vector<EndedBoot> ended_boots() const;
  // Returns how many copies that was. None if it is the owner's present boot.
  uint32_t free_ended_boot(const CallerId& owner, uint64_t boot);

  // Sets each item's status. A copy is granted once memory is set aside for it, and is `working` until then.
  void grant(const CallerId& owner, const wire::Grant& grant, std::span<wire::GrantItem> items);
  void free(const CopyKey& key);
  [[nodiscard]] uint32_t count_copies(const CallerId& owner) const;

  // Adds an empty one, unless a rescue has that ticket, or there is no room. The host may be known by another
  // boot. Only it can tell which is the later, so rescues outlast a boot, until it frees them.
  void add_rescue(const wire::Absentee& host, uint64_t ticket);
  // Call it after listing, and before the owner can have the list.
  void note_rescues_listed(const CallerId& owner);
  // False if it is not one, or its owner may have heard of it.
  bool free_unlisted_rescue(const CopyKey& key);
  [[nodiscard]] uint64_t rescues_entered(const CallerId& owner) const;
  // The owner's next copies, up to wire::kMaxTicketsPerMessage.
  [[nodiscard]] std::vector<wire::Holding> holdings_after(const CopyKey& key) const;
  // Up to wire::kMaxCopiesPerMessage. Of each ticket, a rescue comes last.
  [[nodiscard]] std::vector<wire::Holding> holdings_with(const CallerId& owner,
                                                         std::span<const uint64_t> tickets) const;

  // Sets the item's status, and its version if that is ok. A ticket of zero stands for the owner itself.
  void read(const CallerId& owner, uint64_t ticket, wire::PageItem& item, wire::SealedPage& page) const;
  // Sets each item's status. There is a page for each item.
  void write(const CallerId& owner, std::span<wire::PageItem> items, std::span<const wire::SealedPage> pages);
  // Writing to a clone separates it first, which takes a millisecond or two. False if the medium is full.
  [[nodiscard]] std::optional<Clone> first_clone(const CallerId& owner,
                                                 std::span<const wire::PageItem> items) const;
  bool separate(const CopyKey& key);
  // The offsets without an intact page of the wanted version or later. Nothing if there is no such copy.
  [[nodiscard]] std::optional<PageSet> lacking(const CopyKey& key,
                                               std::span<const wire::Version, kExtentPages> wanted) const;

  // Forgets the pages that the sync shows to be another copy's. False if the medium is too full for that.
  [[nodiscard]] bool forget_foreign_pages(const CallerId& owner, const wire::Sync& sync);

  // Of the intact pages.
  [[nodiscard]] std::array<wire::Version, kExtentPages> versions(const CopyKey& key) const;

  // For the next start, which has only the medium to go by. After any damage, it reads every label.
  void prepare_to_close();

  // Takes some memory ahead of need, so that a fork or a repair of all that is committed would not wait for
  // it. It gives that up if `free_bytes` are too few for all that the store may lend. False if it took none.
  bool stock_up(uint64_t free_bytes);

  // Upkeep, for one thread. Each takes about as long as it does to read one copy.
  void scrub_next();
  bool tend_memory() { return pool_.tend(); }
  // Reads the medium's limit again, and lets go of memory that no copy has lately needed.
  void review_memory();
  // At the last review, the medium had no room for all that is committed.
  [[nodiscard]] bool short_of_memory() const { return short_of_memory_; }

 private:
  // A copy's body at one moment.
  struct Binding {
    bool exists = false;
    bool shared = false;
    std::shared_ptr<Body> body;
  };

  Store(Medium& medium, const Options& options);

  [[nodiscard]] uint32_t extents_in(uint64_t bytes) const;
  [[nodiscard]] size_t count_new(const CallerId& owner, std::span<const wire::GrantItem> items) const;
  wire::Status grant_one(const CallerId& owner, uint64_t ticket, const wire::GrantItem& item, uint32_t limit);
  [[nodiscard]] Binding binding_of(const CopyKey& key) const;
  [[nodiscard]] std::vector<wire::Holding> with_digests(const CallerId& owner,
                                                        std::vector<wire::Holding> holdings) const;
  wire::Status write_run(const CopyKey& key, std::span<const wire::PageItem> items,
                         std::span<const wire::SealedPage> pages);
  void mend_tables();
  bool give_own_body(const CopyKey& key, const std::shared_ptr<Body>& old_body);
  void take_over_body(const CopyKey& key, Body& body);

  Medium& medium_;
  layout::Front& front_;
  const uint64_t identity_;
  const bool has_format_1_ = front_.header.format_version == 1;
  const uint32_t configured_capacity_;
  std::atomic<uint32_t> lendable_ = 0;  // Less than was configured if the medium's limit is.
  uint32_t obtainable_ = 0;             // Less again if other programs have the memory. Under granting_.
  std::atomic<uint32_t> capacity_;
  std::atomic<bool> draining_;
  std::atomic<bool> short_of_memory_ = false;
  BodyPool pool_;

  // Lock order: granting_, Body::writers or Body::parting, catalog_mutex_, a page's lock.
  std::mutex granting_;
  mutable ReadersFirstMutex catalog_mutex_;
  Tables tables_;  // Locked with the catalog. Mending them takes only a reader's lock.
  Catalog catalog_;
  uint64_t salts_drawn_ = 0;  // Locked with the catalog.
  CopyKey scrubbed_;
  const uint64_t opened_in_ = generation();
  uint64_t mended_in_ = generation();  // The generation in which all tables were last checked.
};

}  // namespace farfence::donor
