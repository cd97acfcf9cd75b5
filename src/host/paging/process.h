// What a partition needs of the process that it serves. The daemon provides it with userfaultfd; the
// simulator with a model.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "channel/channel.h"

namespace farfence::host {

inline constexpr Duration kUsualTrip = 20us;

struct Fault {
  Page page = 0;
  bool write = false;
  bool protection = false;  // The page was mapped, and write-protected.
  bool hinted = false;      // No thread sleeps on it.
  bool guessed = false;  // A hint from a look that had guessed its way. The thread may never need the page.
  bool nudged = false;   // A thread spins for it. Only `page` and `write` are known, and `write` is a guess.
  int thread = 0;        // That sleeps on it, as its own process knows it.
  uint64_t instruction = 0;  // The address of the one that faulted. Only a nudge tells it.
  Instant read_at = kNever;  // When a worker began to read it.
  Duration unread{};         // How long before that it happened, as far as is known.

  [[nodiscard]] Duration kept_until(Instant now) const { return now - std::min(read_at, now); }
  bool operator==(const Fault& other) const {
    return page == other.page && write == other.write && protection == other.protection &&
           nudged == other.nudged;
  }
};

struct ResidentRun {
  PageRange pages;
  bool dirty = false;
  bool zeros = false;  // They have the kernel's page of zeros.
};

// The memory that a page has.
struct PhysicalPage {
  [[nodiscard]] bool is_present() const { return number != 0; }

  uint64_t number = 0;     // Zero if it is in swap, or if that is not known.
  bool is_shared = false;  // Another process maps it too.
};

// Work towards a process's having some pages to itself.
struct Unsharing {
  // Of pages, for younger processes. The partition allows them as their memory cgroup has room.
  std::atomic<uint64_t> copies_wanted = 0;
  std::atomic<uint64_t> copies_allowed = 0;
  std::atomic<bool> is_done = false;  // The rest is read only then.
  std::vector<Page> inherited;        // An older process maps these, so nothing holds them for this one.
  bool has_succeeded = false;         // No other page is shared any more.
};

// Calls on the address space. Each may block for tens of milliseconds while the process forks or changes
// its mappings.
class AddressSpace {
 public:
  enum class Stop : uint8_t {
    none,
    present,  // The page is mapped already.
    refused,  // For now (a fork is being reported), or for good (no mapping there, or no process).
  };
  struct Installed {
    uint32_t pages = 0;
    Stop stop = Stop::none;  // What kept the next page out.
  };

  virtual ~AddressSpace() = default;

  // Maps pages, write-protected unless `writable`, and wakes the threads that wait for those mapped.
  virtual Installed install(PageRange pages, const std::byte* contents, bool writable) = 0;
  // Gives the first pages the kernel's page of zeros, unprotected, and returns how many. It wakes nobody.
  virtual uint32_t map_zero_page(PageRange /*pages*/) { return 0; }
  // Lets pages be written, and wakes their waiters. Protection is never put back, so the kernel's own
  // protection bit tells whether a mapped page is clean, unless the channel has it as `guarded`.
  [[nodiscard]] virtual bool unprotect(PageRange pages) = 0;
  // Only for guarded pages. False if it stopped at a mapping that is not far.
  [[nodiscard]] virtual bool protect(PageRange pages) = 0;
  // Makes an absent page raise SIGBUS until it is discarded. False, and no effect, if it is mapped.
  virtual bool poison(Page page) = 0;
  // Makes waiting threads touch their pages again.
  virtual void wake(PageRange pages) = 0;
};

struct ChildRecord;

// Everything else. No call blocks.
class Surroundings {
 public:
  virtual ~Surroundings() = default;

  virtual void wake_for_faults() = 0;  // To call serve.
  virtual void wake_for_upkeep() = 0;  // To call maintain.
  virtual void ring_evictor() = 0;
  virtual void ring_returner() {}  // See channel/wanted.h.
  virtual void wake_caller() = 0;  // The mailbox has an answer.
  virtual void stop_process(std::string_view reason) = 0;

  // For what must be dated by its end. All else takes the time that its caller was told.
  [[nodiscard]] virtual Instant read_clock() const { return clock_now(); }
  // Some process has ended whose copies may not have been released yet.
  [[nodiscard]] virtual bool has_ends_to_tend() const { return false; }
  // Takes the time that has been counted for all faults so far, and returns the part of each that the daemon
  // cannot time.
  [[nodiscard]] virtual Duration trip_after(Duration /*counted*/) { return kUsualTrip; }
  // As the kernel counts them, with its copies on write.
  [[nodiscard]] virtual uint64_t page_faults() const { return 0; }
  // What is mapped there, in runs that each lie in one extent. Nothing if the process cannot be examined.
  // This and the next may block, as a call on the address space may.
  [[nodiscard]] virtual std::optional<std::vector<ResidentRun>> resident(PageRange /*pages*/) {
    return std::vector<ResidentRun>();
  }
  // For each of these pages, which rise.
  [[nodiscard]] virtual std::vector<PhysicalPage> memory_of(std::span<const Page> pages) const {
    return std::vector<PhysicalPage>(pages.size());
  }
  // The pages rise, and are counted from the address `origin` if they are not far. Null if none can be
  // shared.
  virtual std::shared_ptr<Unsharing> unshare(std::vector<Page> /*pages*/,
                                             std::optional<uint64_t> /*origin*/) {
    return nullptr;
  }
  // Only as far as to find which of these far pages are `inherited`. Nobody is given a copy.
  virtual std::shared_ptr<Unsharing> find_inherited(std::vector<Page> /*pages*/) { return nullptr; }
  // These slots hold nothing.
  virtual void free_outbox_memory(uint32_t /*first_slot*/, uint32_t /*slots*/) {}
  // The daemon is about to end, and waits only for the children that it already expects.
  [[nodiscard]] virtual bool is_stopping() const { return false; }
  virtual Result<ChildRecord> expect_child() = 0;
  // While a child is expected. Asks that only one thread at a time be in the partition, and says if that is
  // so.
  [[nodiscard]] virtual bool has_one_visitor() { return true; }
  // No child will adopt with this ticket from now on.
  virtual void stop_expecting_child(uint64_t ticket) = 0;
};

}  // namespace farfence::host
