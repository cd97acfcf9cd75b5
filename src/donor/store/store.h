// A donor's copies and their pages. A process killed at any instruction leaves a store that opens, with
// every page that a finished call had stored, unless a later version was being written over it.
//
// Safe for any thread. A read waits only for a change to the catalog, or for one page to be copied.
#pragma once

#include <bitset>
#include <functional>

#include "base/result.h"
#include "donor/store/catalog.h"
#include "donor/store/owner.h"
#include "donor/store/pages_in_place.h"
#include "donor/store/readers_first_mutex.h"

namespace farfence::donor {

using PageSet = std::bitset<kExtentPages>;

class Store {
 public:
  struct Options {
    uint32_t capacity_extents = 0;
    uint64_t identity = 0;          // Random. Used if the medium holds no usable store.
    uint64_t first_generation = 0;  // Random.
    layout::Claim claim{};
  };

  // A copy that shares its body.
  struct Clone {
    wire::CopyId copy = 0;
    uint64_t ticket = 0;
  };

  // The medium outlives the store. Its header is of today's format, or damaged, or zeros.
  static std::unique_ptr<Store> open(Medium& medium, const Options& options);

  [[nodiscard]] uint64_t identity() const { return identity_; }
  // Every reply bears it, so none is made between finding a hole and telling of that.
  [[nodiscard]] uint64_t generation(const CallerId& owner) const {
    pool_.heed_holes();
    return pool_.losses.generation(owner);
  }
  // So that the next generation covers every cut that has been made by now.
  void look_for_holes() { medium_.look_for_holes(); }
  [[nodiscard]] wire::Losses losses(const CallerId& owner) const { return pool_.losses.losses(owner); }
  [[nodiscard]] uint64_t damaged_pages() const { return pool_.damaged_pages(); }
  // What it is to lend: as configured, or as an operator has since said.
  [[nodiscard]] uint32_t size_extents() const { return size_; }
  // The part of that for which it has taken memory.
  [[nodiscard]] uint32_t capacity_extents() const { return std::min<uint32_t>(size_, slots_); }
  // The rest, unless it has found that there is no more memory.
  [[nodiscard]] uint32_t coming_extents() const {
    const uint32_t size = size_;
    return out_of_memory_ ? 0 : size - std::min<uint32_t>(size, slots_);
  }
  // More than its size until it has finished shrinking.
  [[nodiscard]] uint32_t extents_with_memory() const { return slots_; }
  [[nodiscard]] bool taking_memory() const { return coming_extents() != 0; }
  [[nodiscard]] size_t bytes_in_small_pages() const { return medium_.bytes_in_small_pages(); }
  [[nodiscard]] uint32_t committed_extents() const;
  [[nodiscard]] bool draining() const { return draining_ || stranded_; }
  [[nodiscard]] bool drains_by_itself() const { return stranded_ && !draining_; }
  void set_draining(bool draining);
  // It drains while no later start could find it. Unlike an operator's drain, that is not recorded.
  void set_stranded(bool stranded) { stranded_ = stranded; }

  // Writes an owner's record, unless `decide` gives a refusal. That is shown what is known, which cannot
  // change meanwhile, and may call nothing here.
  using Revision = tl::expected<OwnerState, wire::Status>;
  wire::Status revise_owner(const CallerId& id,
                            const std::function<Revision(const std::optional<OwnerSummary>&)>& decide);
  [[nodiscard]] std::vector<OwnerSummary> owners() const;
  [[nodiscard]] bool joined(const CallerId& owner, uint64_t incarnation) const;
  void forget(const CallerId& owner);
  // It holds up no read. Nothing is kept for an owner that has not joined.
  void keep_step(const CallerId& owner, const layout::LastStep& step);
  // All zeros if none is kept.
  [[nodiscard]] layout::LastStep last_step(const CallerId& owner, uint64_t history) const;

  // Sets each item's status.
  void grant(const CallerId& owner, const wire::Grant& grant, std::span<wire::GrantItem> items);
  void free(const CopyKey& key);
  [[nodiscard]] uint32_t count_copies(const CallerId& owner) const;

  // Adds an empty one, unless a rescue has that ticket, or there is no room. With `clone_of` it shares that
  // copy.
  void add_rescue(const wire::Absentee& host, uint64_t ticket, wire::CopyId clone_of = 0);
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
  // The same for the owner's pages, if all are known to be there. Otherwise it changes no item, and gives
  // false.
  bool read_in_place(const CallerId& owner, std::span<wire::PageItem> items, PagesInPlace& pages) const;
  // Sets each item's status. There is a page for each item.
  void write(const CallerId& owner, std::span<wire::PageItem> items, std::span<const wire::SealedPage> pages);
  // Writing to a clone separates it first, which takes a millisecond or two.
  [[nodiscard]] std::optional<Clone> first_clone(const CallerId& owner,
                                                 std::span<const wire::PageItem> items) const;
  [[nodiscard]] bool is_read_only(const CopyKey& key) const;
  // These two may take the room that is kept for repair. False if the copy is read-only, and there is none.
  bool make_writable(const CopyKey& key);
  bool separate(const CopyKey& key);
  // The offsets without an intact page of the wanted version or later. Nothing if there is no such copy.
  [[nodiscard]] std::optional<PageSet> lacking(const CopyKey& key,
                                               std::span<const wire::Version, kExtentPages> wanted,
                                               wire::Depth depth = wire::Depth::pages) const;
  [[nodiscard]] wire::AuditResult audit(const CallerId& owner, const wire::Audit& audit,
                                        const wire::AuditItem& item) const;

  // Forgets the pages that the sync shows to be another copy's. It fails as `separate` does.
  bool forget_foreign_pages(const CallerId& owner, const wire::Sync& sync);

  // Of the intact pages.
  [[nodiscard]] std::array<wire::Version, kExtentPages> versions(const CopyKey& key) const;

  // For the next start, which has only the medium to go by. After any damage, it reads every label.
  void prepare_to_close();

  // Upkeep, for one thread. It takes about as long as it does to read one copy.
  void scrub_next();

  // It holds through restarts, until the configured size changes. Copies beyond it stay until they are freed.
  Result<> resize(uint32_t extents);
  // One step towards having memory for its size, and for no more. For one thread. False if it made none.
  bool tend_memory();

 private:
  // A copy's body at one moment.
  struct Binding {
    bool exists = false;
    bool shared = false;
    uint64_t ticket = 0;
    std::shared_ptr<Body> body;
  };

  Store(Medium& medium, const Options& options);

  size_t grant_empty(const CallerId& owner, uint64_t first_ticket, std::span<wire::GrantItem> items,
                     uint32_t limit);
  wire::Status grant_clone(const CallerId& owner, uint64_t first_ticket, const wire::GrantItem& item,
                           uint32_t limit);
  std::optional<wire::Status> try_grant(const CallerId& owner, uint64_t first_ticket,
                                        const wire::GrantItem& item, const std::shared_ptr<Body>& body,
                                        uint32_t limit);
  wire::Status part(const CopyKey& key, uint32_t limit);
  [[nodiscard]] Binding binding_of(const CopyKey& key) const;
  [[nodiscard]] std::vector<wire::Holding> with_digests(const CallerId& owner,
                                                        std::vector<wire::Holding> holdings) const;
  wire::Status write_run(const CopyKey& key, std::span<const wire::PageItem> items,
                         std::span<const wire::SealedPage> pages);
  void mend_tables();
  void copy_body(Body& from, Body& to);
  bool give_own_body(const CopyKey& key, const std::shared_ptr<Body>& old_body);
  void take_over_body(const CopyKey& key, Body& body);
  void write_in_headers(uint64_t layout::Header::* word, uint64_t value);
  bool grow();
  bool shrink();
  [[nodiscard]] std::vector<CopyKey> copies_beyond(uint32_t end) const;
  void move_body_down(const CopyKey& key, uint32_t end);

  Medium& medium_;
  layout::Front& front_;
  const uint64_t identity_;
  const uint32_t configured_size_;
  std::atomic<uint32_t> size_;
  std::atomic<uint32_t> slots_;  // Changes under granting_.
  std::atomic<bool> out_of_memory_ = false;
  std::atomic<bool> draining_;
  std::atomic<bool> stranded_ = false;
  mutable BodyPool pool_;

  // Lock order: granting_, Body::writers or Body::parting, catalog_mutex_, stepping_ or a page's lock.
  std::mutex granting_;
  mutable ReadersFirstMutex catalog_mutex_;
  mutable std::mutex stepping_;
  Tables tables_;  // Locked with the catalog. Mending them takes only a reader's lock.
  Catalog catalog_;
  std::vector<CopyKey> to_move_;  // For tend_memory: they lay beyond the end that it was to have.
  std::atomic<uint32_t> next_to_scrub_ = 0;
  uint64_t losses_when_mended_ = 0;  // When all tables were last checked.
};

}  // namespace farfence::donor
