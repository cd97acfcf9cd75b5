#include "client/preload/robust_mutexes.h"

#include <asm/prctl.h>
#include <pthread.h>

#include <utility>

#include "client/evictor/staying_pages.h"
#include "client/os/fatal_calls.h"

namespace farfence::client {
namespace {

// Far mutexes on the kernel's lists. The first few of each thread touch no shared count.
constexpr uint32_t kListedByAnyThread = 4;
constexpr int kListedBeyondThose = 512;

// The address of an entry's `next`. Its low bit says that the mutex inherits priority.
using Link = uintptr_t;

// As libc has it in each mutex, and around each head. It unlinks a mutex by these alone, from any list.
struct [[gnu::may_alias]] Entry {
  Link previous;
  Link next;

  static Entry& at(Link link) { return *reinterpret_cast<Entry*>((link & ~Link{1}) - offsetof(Entry, next)); }
  [[nodiscard]] Link link() const { return reinterpret_cast<Link>(&next); }
};

constexpr long kToLockWord = -static_cast<long>(offsetof(__pthread_mutex_s, __list.__next));

// The kernel's robust_list_head.
struct [[gnu::may_alias]] Head {
  Link first;
  long to_lock_word;
  Link pending;

  [[nodiscard]] Link link() const { return reinterpret_cast<Link>(this); }
  [[nodiscard]] uintptr_t lock_word_of(Link entry) const { return (entry & ~Link{1}) + to_lock_word; }
};

// The part of libc's record of a thread that ends at kPendingMutexOffset. It lies in one page.
struct [[gnu::may_alias]] LibcThread {
  uint32_t id;
  Link last;
  Head head;

  static LibcThread& of(uintptr_t thread_pointer) {
    return *reinterpret_cast<LibcThread*>(thread_pointer + kPendingMutexOffset + sizeof(Link) -
                                          sizeof(LibcThread));
  }
};

// A far mutex that libc is working on.
struct Operation {
  Link entry = 0;
  Link previous = 0;  // If the thread held it at the start. Otherwise its pages stay for the operation.
  bool was_listed = false;
};

struct ThreadState {
  Operation operation;
  Entry aside{};  // The head of the second list.
  uint32_t listed_mutexes = 0;
};

[[gnu::tls_model("initial-exec")]] constinit thread_local ThreadState own;
alignas(64) constinit std::atomic<int> listed_beyond = 0;

__pthread_mutex_s& mutex_of(Link entry) {
  return *reinterpret_cast<__pthread_mutex_s*>((entry & ~Link{1}) + kToLockWord);
}

// Whether a far mutex is on the kernel's list. For its owner only. Robust mutexes do not use this field.
short& is_listed(Link entry) { return mutex_of(entry).__spins; }

void make_stay(const Arena& arena, uintptr_t address) {
  if (arena.holds(address)) make_page_stay(arena.page_of(address));
}

// A mutex may span two pages. libc writes to both before it links it.
void on_pages_of(const Arena& arena, Link entry, AddressVisitor change) {
  change(arena, entry);
  if (entry % kPageBytes < -kToLockWord) change(arena, entry + kToLockWord);
}

void note_unlisted(const Arena& arena, Link entry) {
  if (own.listed_mutexes-- > kListedByAnyThread) --listed_beyond;
  on_pages_of(arena, entry, let_go);
}

// Moves the first mutex of the kernel's list to the second list.
void set_aside(Head& head, const Arena& arena) {
  const Link link = head.first;
  Entry& entry = Entry::at(link);
  head.first = entry.next;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  Entry::at(entry.next).previous = head.link();

  entry = {.previous = own.aside.link(), .next = own.aside.next != 0 ? own.aside.next : own.aside.link()};
  Entry::at(entry.next).previous = entry.link();
  own.aside.next = link;
  is_listed(link) = 0;
  note_unlisted(arena, link);
}

void begin(const LibcThread& thread, const Arena& arena) {
  const Link entry = thread.head.pending & ~Link{1};
  const auto word = static_cast<uint32_t>(__atomic_load_n(&mutex_of(entry).__lock, __ATOMIC_RELAXED));
  const Link previous = (word & FUTEX_TID_MASK) == thread.id ? Entry::at(entry).previous : 0;
  if (previous == 0) on_pages_of(arena, entry, make_stay);
  own.operation = {
      .entry = entry, .previous = previous, .was_listed = previous != 0 && is_listed(entry) != 0};
}

// A mutex that has been unlocked may be gone already, so only its neighbour can tell what happened.
void finish(Head& head, const Arena& arena) {
  const auto [entry, previous, was_listed] = std::exchange(own.operation, {});
  if (previous != 0) {
    if (was_listed && (Entry::at(previous).next & ~Link{1}) != entry) note_unlisted(arena, entry);
    return;
  }
  if ((head.first & ~Link{1}) != entry) return on_pages_of(arena, entry, let_go);
  is_listed(entry) = 1;
  // A shared mapping can lie at a far address.
  if (++own.listed_mutexes > kListedByAnyThread && ++listed_beyond > kListedBeyondThose &&
      arena.is_far_and_writable(arena.page_of(entry)))
    set_aside(head, arena);
}

// Tests the aligned 8 bytes around the word, which lie in its page.
bool is_usable(uintptr_t lock_word) {
  return lock_word % sizeof(Word) == 0 && is_readable(reinterpret_cast<void*>(lock_word & ~uintptr_t{7}));
}

// Like the kernel, it stops at a bad pointer. `visit` may unlink its entry.
template <typename Visit>
void walk(const Head& head, Link first, Link end, Visit visit) {
  for (int count = 0; count < ROBUST_LIST_LIMIT && (first & ~Link{1}) != end; ++count) {
    if (!is_readable(reinterpret_cast<void*>(first & ~Link{1})) || !is_usable(head.lock_word_of(first)))
      return;
    visit(std::exchange(first, Entry::at(first).next));
  }
}

// A thread that libc did not make may have none to read through.
uintptr_t own_thread_pointer() {
  uintptr_t pointer = 0;
  if (fatal_calls[SYS_arch_prctl]) {
    asm volatile("mov %%fs:0, %0" : "=r"(pointer));  // The compiler may move its own read out of the branch.
  } else {
    sys(SYS_arch_prctl, ARCH_GET_FS, &pointer);
  }
  return pointer;
}

Head* registered_head() {
  if (fatal_calls[SYS_get_robust_list]) {
    LibcThread& thread = LibcThread::of(own_thread_pointer());
    return is_readable(&thread) && thread.id == sys(SYS_gettid) ? &thread.head : nullptr;
  }
  Head* head = nullptr;
  size_t bytes = 0;
  sys(SYS_get_robust_list, 0, &head, &bytes);
  return head;
}

bool can_walk(const Head* head) { return is_readable(head) && is_readable(&head->pending); }

bool is_libcs(const Head* head) {
  return reinterpret_cast<uintptr_t>(head) + offsetof(Head, pending) ==
         own_thread_pointer() + kPendingMutexOffset;
}

void on_pages_of(const Arena& arena, const Head* head, AddressVisitor change) {
  change(arena, reinterpret_cast<uintptr_t>(head));
  change(arena, reinterpret_cast<uintptr_t>(head) + offsetof(Head, pending));
}

long replace_head(const Arena& arena, const Head* head, size_t bytes) {
  const Head* before = registered_head();
  if (!is_libcs(head)) on_pages_of(arena, head, bring_in_to_stay);
  const long result = sys(SYS_set_robust_list, head, bytes);
  if (const Head* unused = result < 0 ? head : before; !is_libcs(unused)) on_pages_of(arena, unused, let_go);
  return result;
}

void mark_owner_dead(const Head& head, Link entry, uint32_t owner) {
  Word& word = *reinterpret_cast<Word*>(head.lock_word_of(entry));
  uint32_t value = word;
  do {
    if ((value & FUTEX_TID_MASK) != owner) return;
  } while (!word.compare_exchange_weak(value, (value & FUTEX_WAITERS) | FUTEX_OWNER_DIED));
  // The kernel hands the other kind on by itself.
  if ((value & FUTEX_WAITERS) != 0 && (entry & 1) == 0) wake(word, 1);
}

// The thread may have been woken to take this one, or have been about to wake another.
void give_up_pending(const Head& head, uint32_t self) {
  if (head.pending == 0 || !is_usable(head.lock_word_of(head.pending))) return;
  Word& word = *reinterpret_cast<Word*>(head.lock_word_of(head.pending));
  if ((word & FUTEX_TID_MASK) == 0 && (head.pending & 1) == 0) wake(word, 1);
  mark_owner_dead(head, head.pending, self);
}

// The process may be killed meanwhile, so the kernel's list never leads through a mutex that has been given
// up.
void give_up_libcs_mutexes(Head& head, const Arena& arena, uint32_t self) {
  const Link pending = head.pending;
  if (own.operation.entry != 0) finish(head, arena);
  walk(head, head.first, head.link(), [&](Link entry) {
    head.pending = entry;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    head.first = Entry::at(entry).next;
    mark_owner_dead(head, entry, self);
    if (arena.holds(entry)) note_unlisted(arena, entry);
  });
  walk(head, own.aside.next, own.aside.link(), [&](Link entry) { mark_owner_dead(head, entry, self); });
  head.pending = pending;
  give_up_pending(head, self);
}

}  // namespace

void bring_in_to_stay(const Arena& arena, uintptr_t address) {
  if (!arena.holds(address)) return;
  make_page_stay(arena.page_of(address));
  sys(SYS_madvise, page_start(address), kPageBytes, MADV_POPULATE_WRITE);
  arena.await_end_of_zeroing(arena.page_of(address));
}

void let_go(const Arena& arena, uintptr_t address) {
  if (arena.holds(address)) let_page_go(arena.page_of(address));
}

// After a timeout libc does not say that it has finished, so the next operation does.
void follow_robust_operation(const Arena& arena) {
  LibcThread& thread = LibcThread::of(reinterpret_cast<uintptr_t>(__builtin_thread_pointer()));
  Head& head = thread.head;
  if (own.operation.entry != 0) finish(head, arena);
  if (arena.holds(head.pending)) begin(thread, arena);
}

long handle_set_robust_list(const Arena& arena, const SystemCall& call) {
  const auto* head = reinterpret_cast<const Head*>(call.arguments[0]);
  if (call.instruction == 0) return replace_head(arena, head, call.arguments[1]);
  // libc starts a list: for a new thread, or in a child of fork, which owns no mutex.
  own = {};
  bring_in_to_stay(arena, call.arguments[0]);  // And so the tid word, with which it is let go.
  if (listed_beyond != 0 && sys(SYS_gettid) == sys(SYS_getpid)) listed_beyond = 0;
  return sys(SYS_set_robust_list, head, call.arguments[1]);
}

bool is_libcs_tid_word(uintptr_t word, uintptr_t thread_pointer) {
  return word == reinterpret_cast<uintptr_t>(&LibcThread::of(thread_pointer).id);
}

void give_up_robust_mutexes(const Arena& arena) {
  Head* head = registered_head();
  const auto self = static_cast<uint32_t>(sys(SYS_gettid));
  if (is_libcs(head)) {
    give_up_libcs_mutexes(*head, arena, self);
    if (!fatal_calls[SYS_set_robust_list]) sys(SYS_set_robust_list, nullptr, sizeof *head);
    return;
  }
  if (can_walk(head)) {
    walk(*head, head->first, head->link(), [&](Link entry) { mark_owner_dead(*head, entry, self); });
    give_up_pending(*head, self);
  }
  replace_head(arena, nullptr, sizeof *head);
}

void for_each_robust_word(const Arena& arena, AddressVisitor visit) {
  const Head* head = registered_head();
  if (!can_walk(head)) return;
  on_pages_of(arena, head, visit);
  walk(*head, head->first, head->link(), [&](Link entry) {
    visit(arena, entry);
    visit(arena, head->lock_word_of(entry));
  });
  if (head->pending != 0 && is_usable(head->lock_word_of(head->pending)))
    visit(arena, head->lock_word_of(head->pending));
}

}  // namespace farfence::client
