// The memory that one process shares with its host daemon. It outlasts the daemon, which trusts none of it:
// rubbish here can hurt only the process that wrote it.
//
// Waking. The daemon, and the process's own threads, wake the evictor by raising `evictor_bell` (a shared
// futex). The evictor wakes the daemon through the doorbell eventfd: after each order, and whenever it sees
// `mailbox.asked` rise. So the program's threads need no descriptor.
//
// No field ever moves. A new one goes in a gap, or at the end. See growth.h.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/geometry.h"
#include "base/text.h"
#include "channel/growth.h"
#include "channel/pause.h"
#include "channel/removals.h"
#include "channel/striping.h"
#include "channel/wanted.h"

namespace farfence::channel {

// ---- Orders: the daemon decides which pages leave, the evictor makes them. A busy process has several
// orders at a time, which share no page, and may be carried out in any order or at once.

inline constexpr uint32_t kEvictors = 8;  // The evictor and its assistants, at most.
inline constexpr uint32_t kOrders = kEvictors + 2;
inline constexpr uint32_t kOrderSteps = 512;
inline constexpr uint32_t kOrderPages = 1024;  // In drop and move steps together.
inline constexpr uint32_t kOutboxSlots = 2048;

// The pages of an action that the evictor does not know stay.
enum class Action : uint32_t {
  drop,     // Clean pages: unmap them.
  move,     // Dirty pages: take them out with UFFDIO_MOVE, and copy each to its outbox slot.
  discard,  // Any number of pages, in any state, locked or not: unmap them. The only step of its order.
};

struct Step {
  Action action;
  PageRange pages;  // May span several mappings.
};

enum class Outcome : uint32_t {
  gone = 1,
  stayed,    // Pinned, locked or not writable: still mapped and unchanged.
  returned,  // A dirty page that was wanted: mapped again. An earlier daemon takes it to have stayed.
};

// One for each page of the drop and move steps, in order.
struct OrderedPage {
  uint32_t slot;    // By the daemon, for a move.
  Outcome outcome;  // By the evictor.
};

// The evictor gives these pages other memory, where the kernel lets it. That shows that nothing holds them.
struct Migration {
  PageRange pages;
  uint32_t swapped;  // It first reads so many of them, whose numbers stand in place of the order's slots.
};

// A process's orders are numbered, and begun in that order. A place is reused once its order is settled.
//   settled <= done <= issued
struct Order {
  alignas(64) std::atomic<uint64_t> issued;   // By the daemon, after the steps.
  alignas(64) std::atomic<uint64_t> done;     // By the evictor, after the outcomes and the outbox.
  alignas(64) std::atomic<uint64_t> settled;  // By the daemon, for its successor.
  uint32_t step_count;
  std::array<Step, kOrderSteps> steps;
  std::array<OrderedPage, kOrderPages> pages;
};

// ---- Calls: the process asks, the daemon answers. One call at a time. A restarted daemon carries out an
// unanswered call again from the start, so the caller only ever waits.

enum class Call : uint32_t {
  // Takes room for every extent that the range touches, or for none. Touching any other extent raises SIGBUS,
  // unless it is marked `on_touch`.
  commit = 1,
  release,  // Discards the range, then gives up every extent that lies wholly inside it.
  discard,  // The range reads as zeros afterwards.
  // Writes back the range's dirty pages, whose writes must be held. The answer's value is how many stayed.
  flush,
  // Stops orders, and commits a snapshot for a child; the answer's value is the child's ticket. Orders
  // resume when the kernel reports the fork, or at fork_end. A fork at any other time is not served.
  fork_begin,
  fork_end,  // Drops the snapshot, unless a child has adopted it.
  take_in,   // The process has put pages here by itself, while it holds all access. They are dirty.
  // Hastens the repairs that fork_begin would wait for, and answers at once, with 1 while any is left.
  fork_look,
  fork_look_again,  // Is refused as fork_begin would be, had that been waiting since the first look.
  unpoison,         // A discard that also clears poison which the process has put there itself.
  // The answer's value is the ticket, if orders have been stopped ever since fork_begin. It is the ticket's
  // complement once the kernel has reported the child.
  fork_confirm,
  fork_try,      // As fork_begin, but it answers with no ticket rather than wait long for repair.
  lock,          // The answer's value is 1 if the process may have `locked_pages` locked.
  fork_tidy,     // Retired.
  no_addresses,  // The arena has no place for so many bytes. It is refused, so that it is told and counted.
  lacks_room,    // The answer's value is 1 if the first page's extent has none, and so holds only zeros.
  // As fork_begin, for a fork that holds writes and so cannot wait for repair. One clone of each extent will
  // do.
  fork_resume,
  await_copies,  // By such a fork's child, before it runs. It is refused if pages are lost meanwhile.
  // Before a move: gives children of fork their own copies of the range's dirty pages, so that those can be
  // examined. The answer's value is 1 if some could not be given one.
  unshare,
  unshare_local,  // The same for so many local pages, at the address in `bytes`.
  fill,           // Begins to fill the range's writable, empty pages with zeros, as far as frames are free.
  // For pages that the process may not read, and whose writes it holds. The answer's value is how many of the
  // first are absent and hold only zeros. If none, the first has been mapped, and others may follow. It is
  // refused as `invalid` if that one is lost, and as `busy` if no frame comes free.
  fetch,
  flush_briefly,  // As flush, but after a second it answers that pages have stayed.
};

inline constexpr uint32_t kMostLocalPages = 1 << 14;

enum class Refusal : uint32_t {
  none = 0,
  capacity,     // The donors are full, or what is left is kept for repair or for the latency class.
  replicas,     // Donors in two failure domains cannot be reached.
  limit,        // The process, its run or its user would exceed a limit.
  reservation,  // The frames for a reservation cannot be had.
  invalid,
  host,     // The daemon is out of some resource of its own.
  exec,     // The library's own, of a program that it could not start.
  busy,     // Too many of the user's processes are attaching. The caller tries again.
  unknown,  // The daemon is of an earlier release, and has done nothing.
  in_line,  // The run waits for room, as it has asked to. The caller tries again.
};

struct Mailbox {
  alignas(64) std::atomic<uint32_t> asked;  // By the process, after call and pages.
  Call call;
  PageRange pages;
  std::atomic<uint32_t> fork_edges;  // By the process, for status. Odd throughout a fork, between calls too.
  uint64_t bytes;                    // no_addresses, unshare_local
  alignas(64) std::atomic<uint32_t> answered;  // By the daemon, to equal `asked`. A shared futex.
  Refusal refusal;
  uint64_t value;
  FixedText<400> reason;  // Of a refusal, for a person. Empty if the call itself was at fault.
};

// ---- Drops: the process discards resident pages by itself, and the daemon learns of it when it next looks.
//
// Nobody waits long for the turn. In its turn, and with no order unsettled, the process unmaps pages whose
// `resident` bits are set, and lists them. The daemon begins each turn by forgetting the listed pages, and
// needs a turn to clear a `resident` bit, to carry out a call, or to conclude that a page has vanished.

inline constexpr uint32_t kDropSlots = 4096;
inline constexpr uint32_t kDropPages = kExtentPages;  // In one slot.

struct Drops {
  enum class Turn : uint32_t { nobody, process, daemon };

  alignas(64) std::atomic<Turn> turn;
  alignas(64) std::atomic<uint32_t> listed;  // By the process.
  std::atomic<uint32_t> forgotten;           // By the daemon.
  std::array<PageRange, kDropSlots> ranges;
};

// ---- Holds: a memory call takes several steps, and other threads must not see between them.
//
// The daemon leaves a held fault unanswered, and sets `awaited`. It maps no page unasked where all access is
// held, and makes none dirty where writes are. What it had begun before a hold ends before its next answer to
// a discard or flush of those pages. The process ends a hold, and then wakes its threads if `awaited` is set.

inline constexpr uint32_t kHoldSlots = 4;

struct Holds {
  using Slots = std::array<std::atomic<PageRange>, kHoldSlots>;  // An empty range holds nothing.

  [[nodiscard]] bool stop(Page page, bool write) const {
    const auto has_page = [&](const std::atomic<PageRange>& slot) { return slot.load().contains(page); };
    return std::ranges::any_of(all_access, has_page) ||
           (write && (forking || std::ranges::any_of(writes, has_page)));
  }

  alignas(64) Slots all_access;
  Slots writes;
  std::atomic<bool> forking;  // Holds all writes, and all orders too.
  // The real fork may be waiting for a write. So the daemon lets writes pass that are sure to precede it.
  alignas(8) std::atomic<bool> fork_yields;
  alignas(64) std::atomic<bool> awaited;
};

// ---- Hints. Losing one costs only time.

inline constexpr uint32_t kHintSlots = 1024;
inline constexpr uint32_t kHintForWrite = 1U << 31;
inline constexpr uint32_t kHintGuessed = 1U << 30;  // A look had guessed its way. With the feature kLooks.

// A writer claims slots with fetch_add on `claimed`, and stores (page + 1), with kHintForWrite if it will
// write. The daemon zeroes what it reads. While `polling` is zero it sleeps, and a fault is what wakes it.
struct Hints {
  alignas(64) std::atomic<uint32_t> claimed;
  alignas(64) std::atomic<uint32_t> polling;
  alignas(64) std::array<std::atomic<uint32_t>, kHintSlots> slots;
};

// ---- Looks: a nudged thread interprets its instructions onward, and hints the absent pages that they need.

struct Looks {
  std::atomic<bool> wanted;  // By the daemon.
  // By the process, for people.
  alignas(64) std::atomic<uint64_t> made;
  std::atomic<uint64_t> skipped;  // At places where they have not paid.
  std::atomic<uint64_t> pages_found;
  std::atomic<uint64_t> pages_guessed;      // Of those.
  std::atomic<int64_t> microseconds_saved;  // If each was used. It may be negative.
};

// ---- Previews: a thread that hints a page in order to copy from it is given the bytes before it is mapped.
// They are current, because the page is still absent when the daemon takes the request.

inline constexpr uint32_t kPreviewSlots = 8;

struct Previews {
  //   free -> a page plus one -> kCopying -> kCopied -> free
  // A thread that gives up frees its slot; or, during the copy, marks it kAbandoned for the daemon to free.
  struct alignas(8) Slot {
    static constexpr uint32_t kCopying = ~0U, kCopied = ~1U, kAbandoned = ~2U;

    uint32_t state = 0;
    uint16_t offset = 0;
    uint16_t bytes = 0;
  };

  alignas(64) std::array<std::atomic<Slot>, kPreviewSlots> slots;
  alignas(64) std::array<std::array<std::byte, kPageBytes>, kPreviewSlots> bytes;
};

// ---- Nudges. A CPU that goes idle takes longer to wake than a page takes to fetch. So the daemon puts a
// counter of page faults on a thread that faults often. The counter shows the daemon each fault's address as
// the fault begins, and raises SIGSYS. With that pending the kernel does not let the thread sleep; it spins
// in the handler instead, until its page has come.

inline constexpr uint32_t kNudgeSlots = 1024;  // In one table.
inline constexpr uint32_t kNudgeTables = 64;
inline constexpr uint32_t kMostCounters = 1024;  // That a process has at one time.
inline constexpr uint32_t kNothingToAwait = ~0U;
inline constexpr uint32_t kBeingMoved = ~1U;

struct Nudges {
  // By the daemon: what the thread waits for, written as a hint is. The thread zeroes it.
  struct alignas(64) Answer {
    std::atomic<uint32_t> word;
    std::atomic<uint64_t> left_at;  // By the thread: the time-stamp counter when it last stopped waiting.
  };

  [[nodiscard]] static Page page_in(uint32_t answer) { return (answer & ~kHintForWrite) - 1; }

  // By the process: its threads that may be nudged. Zero is a free slot.
  alignas(64) std::array<std::atomic<int>, kNudgeSlots> threads;
  std::array<Answer, kNudgeSlots> answers;
};

// A nudged thread may lose its core, and Linux can leave it waiting for milliseconds beside
// idle ones. The daemon then confines it to one of those, and at once gives it back its affinity. Its answer
// is kBeingMoved meanwhile, which keeps it in the handler.
struct MovedThread {
  static constexpr uint32_t kRestoring = ~0U;

  std::atomic<bool> wanted;    // By the process. The rest is by the daemon, for its successor.
  std::atomic<uint32_t> slot;  // Plus one. Set after the rest.
  std::atomic<uint32_t> core;  // Or kRestoring.
  std::array<uint64_t, 16> allowed;
};

// The daemon polls only the counters that were used last. Another's thread sets that counter's bit, and then
// raises `reports`. The daemon clears the bit.
struct MoreNudges {
  alignas(64) std::atomic<uint32_t> reports;
  alignas(64) std::array<std::atomic<uint64_t>, kMostCounters / 64> reported;
  alignas(64) MovedThread moved;
  alignas(64) std::atomic<uint32_t> tables_used;  // By the process, of those below.
  // By the daemon, for each slot: its counter's number plus one, while that is not polled.
  alignas(64) std::array<std::atomic<uint16_t>, kNudgeTables * kNudgeSlots> unpolled;
  std::array<Nudges, kNudgeTables - 1> tables;
};

// Why the daemon is about to kill the process. The evictor tells the program's user, and rings the doorbell.
struct KillNotice {
  std::atomic<bool> untold;  // Set by the daemon, after the reason. Cleared by the evictor.
  FixedText<320> reason;
};

// A write has found no room. The evictor tells the program's user, and raises SIGBUS in the thread.
struct RefusedWrite {
  std::atomic<bool> untold;  // Set by the daemon, after the rest. Cleared by the evictor.
  int32_t thread;
  Page page;
  FixedText<400> reason;
};

// Before the daemon poisons a lost page, it has the evictor guard the program's handler of SIGBUS.
//   none -> ready, by the evictor as it starts;  ready -> wanted, by the daemon;  and back, by the evictor
enum class Guard : uint32_t { none, ready, wanted };

// By the daemon, for a successor that finds the address space and no record of it.
struct Members {
  uint64_t evictor_inode = 0;  // Of its pidfd, so never reused. Zero until the process is served.
  int32_t evictor_tid = 0;
  int32_t pid = 0;
};

// By the process: the time for which its threads have waited, in ticks of the time-stamp counter.
struct OwnWaits {
  std::atomic<uint64_t> call_ticks;  // For the daemon or the evictor, in a memory call or a fork.
};

// By the daemon.
struct Statistics {
  std::atomic<uint64_t> misses;  // Pages that a thread had to wait for from a donor, hinted or not.
  std::atomic<uint64_t> faults;  // Of every kind.
  std::atomic<uint64_t> pages_read;
  std::atomic<uint64_t> pages_written;
  std::atomic<uint64_t> resident_pages;
  std::atomic<uint64_t> quota_pages;
  std::atomic<uint64_t> reserved_pages;
  std::atomic<uint64_t> committed_pages;
};

template <uint32_t Count>
struct Bits {
  std::array<std::atomic<uint64_t>, Count / 64> words;

  [[nodiscard]] bool test(Page page) const {
    return ((words[page / 64].load(std::memory_order_acquire) >> (page % 64)) & 1) != 0;
  }
  // The first page from `page` on whose bit is `value`, or `end` if none comes before it.
  [[nodiscard]] Page find(bool value, Page page, Page end) const {
    for (; page < end; page += 64 - (page % 64)) {
      const uint64_t word = words[page / 64].load(std::memory_order_acquire);
      const uint64_t matches = (value ? word : ~word) >> (page % 64);
      if (matches != 0) return std::min<Page>(page + std::countr_zero(matches), end);
    }
    return end;
  }
  [[nodiscard]] bool all(bool value, PageRange pages) const {
    return find(!value, pages.first, pages.end()) == pages.end();
  }
  void set(Page page, bool value) {
    const uint64_t bit = uint64_t{1} << (page % 64);
    value ? words[page / 64] |= bit : words[page / 64] &= ~bit;
  }
  void set(PageRange pages, bool value) {
    for (Page page = pages.first; page < pages.end();) {
      const uint32_t count = std::min(64 - (page % 64), pages.end() - page);
      const uint64_t bits = (~uint64_t{0} >> (64 - count)) << (page % 64);
      std::atomic<uint64_t>& word = words[page / 64];
      if (count == 64) {
        word.store(value ? bits : 0, std::memory_order_release);
      } else {
        value ? word |= bits : word &= ~bits;
      }
      page += count;
    }
  }
};

// One for each page of the arena, or for each extent.
using PageBits = Bits<kArenaPages>;
using ExtentBits = Bits<kArenaExtents>;

// A feature is used only while both ends have it. A process keeps its library, but its daemon may be replaced
// at any moment, by an earlier one too.
struct Ends {
  [[nodiscard]] bool both_have(Features features) const { return (library & daemon & features) == features; }

  std::atomic<Features> daemon;   // By each daemon, before it serves the process.
  std::atomic<Features> library;  // By the daemon that the library greets, as is the next.
  Release librarys_release;
};

struct Channel {
  static constexpr size_t kPartBytes = 512;  // Leaves a gap after each part.

  [[nodiscard]] bool orders_settled() const {
    return std::ranges::all_of(orders, [](const Order& order) { return order.settled == order.issued; });
  }
  // Slots are numbered through all the tables.
  [[nodiscard]] uint32_t nudge_slots_used() const {
    return (1 + std::min(more_nudges.tables_used.load(), kNudgeTables - 1)) * kNudgeSlots;
  }
  Nudges& nudge_table(uint32_t slot) {
    return slot < kNudgeSlots ? nudges : more_nudges.tables[(slot / kNudgeSlots) - 1];
  }
  std::atomic<int>& nudged_thread(uint32_t slot) { return nudge_table(slot).threads[slot % kNudgeSlots]; }
  std::atomic<uint32_t>& nudge_answer(uint32_t slot) {
    return nudge_table(slot).answers[slot % kNudgeSlots].word;
  }
  std::atomic<uint64_t>& nudge_left_at(uint32_t slot) {
    return nudge_table(slot).answers[slot % kNudgeSlots].left_at;
  }

  alignas(64) std::atomic<uint32_t> evictor_bell;
  alignas(64) std::atomic<uint64_t> daemon_incarnation;  // Changes when a new daemon takes over.
  Ends ends;
  std::atomic<uint32_t> assistants;     // By the process: threads that carry out orders beside the evictor.
  std::atomic<uint32_t> locked_pages;   // By the process, which calls `lock` whenever it raises this.
  std::atomic<bool> guarded_as_parent;  // By the daemon: `guarded` counts, though this may be no child.
  std::atomic<bool> commits_on_touch;   // By the daemon: new mappings are to be marked `on_touch`.
  alignas(64) std::atomic<Guard> sigbus_guard;
  // For each order that has no steps. An earlier daemon would take an unknown step for a drop.
  alignas(64) std::array<Migration, kOrders> migrations;
  alignas(kPartBytes) std::array<Order, kOrders> orders;
  alignas(kPartBytes) Mailbox mailbox;
  alignas(kPartBytes) Drops drops;
  alignas(kPartBytes) Holds holds;
  alignas(kPartBytes) Pause pause;
  Wanted<kOutboxSlots> wanted;
  alignas(kPartBytes) Removals removals;
  alignas(kPartBytes) Hints hints;
  Looks looks;
  alignas(kPartBytes) Previews previews;
  alignas(kPartBytes) Nudges nudges;
  alignas(kPartBytes) KillNotice kill_notice;
  alignas(kPartBytes) RefusedWrite refused_write;
  alignas(kPartBytes) Members members;
  alignas(kPartBytes) Statistics statistics;
  alignas(64) OwnWaits own_waits;
  // By the daemon, while it maps the kernel's page of zeros here. A page that is written meanwhile may be
  // write-protected until then.
  alignas(64) std::atomic<PageRange> getting_zeros;
  alignas(kPartBytes) Striping striping;
  // By the process, just before it forks: its child gets no mapped page here. They rise, and the rest are
  // empty.
  alignas(kPartBytes) std::array<PageRange, 64> left_out_of_fork;
  alignas(kPartBytes) std::atomic<uint64_t> version_changes;  // By the daemon, once its record has them.
  // By the daemon: (page + 1) while the slot holds the only copy of that page's latest contents.
  std::array<std::atomic<uint32_t>, kOutboxSlots> outbox_pages;
  // By the daemon: the page is mapped; and a write to it would not fault either.
  alignas(kPageBytes) PageBits resident;
  alignas(kPageBytes) PageBits unprotected;
  // By the daemon: the page was dirty at a fork, and it may be write-protected all the same.
  alignas(kPageBytes) PageBits guarded;
  // By the daemon: the page may hold something. Set before it is installed, and cleared once it is discarded.
  alignas(kPageBytes) PageBits used;
  // By the process: the page is far, allocated, and writable. Only such pages are made dirty ahead of need.
  // A child of fork starts with its parent's bits.
  alignas(kPageBytes) PageBits writable;
  // By the process: a file or other local memory is mapped here. The daemon leaves such a page alone.
  alignas(kPageBytes) PageBits foreign;
  // By the process: the extent is in use, and gets room whenever a write needs that. A child of fork starts
  // with its parent's bits.
  alignas(kPageBytes) ExtentBits on_touch;
  alignas(kPageBytes) std::array<std::array<std::byte, kPageBytes>, kOutboxSlots> outbox;
  // By the process, for a parent's fork_end: the kernel may write to the page without waiting for a fault, so
  // it may not be write-protected.
  alignas(kPageBytes) PageBits staying_at_fork;
  alignas(kPageBytes) MoreNudges more_nudges;
};

// The file is sparse, and has this size in every release. Each end maps as much of it as it knows.
inline constexpr size_t kChannelFileBytes = size_t{512} << 20;
static_assert(sizeof(Channel) <= kChannelFileBytes);

}  // namespace farfence::channel
