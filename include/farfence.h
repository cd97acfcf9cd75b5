/* Far memory for programs that ask for it. See docs/library.md.
 *
 * Far memory is read and written through ordinary pointers. Every function may be called from any thread.
 * As malloc's blocks change only through free, far memory changes only through these functions. It holds
 * data, not thread stacks or robust or priority-inheriting mutexes. A child of fork() has none of it, and is
 * not attached. `farfence run --heap local` lifts these limits. exec ends the attachment.
 */
#ifndef FARFENCE_H
#define FARFENCE_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): this is C. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

#define FARFENCE_PAGE_BYTES 4096

typedef enum farfence_error {
  FARFENCE_OK = 0,
  FARFENCE_ERROR_CAPACITY,      /* The donors have no room. */
  FARFENCE_ERROR_REPLICAS,      /* Too few failure domains can be reached. */
  FARFENCE_ERROR_LIMIT,         /* The process, its run or its user would exceed a limit. */
  FARFENCE_ERROR_RESERVATION,   /* The cache cannot hold the reservation. */
  FARFENCE_ERROR_INVALID,       /* A bad argument. */
  FARFENCE_ERROR_HOST,          /* The host daemon is out of some resource of its own. */
  FARFENCE_ERROR_UNREACHABLE,   /* No host daemon answers on the socket. */
  FARFENCE_ERROR_NOT_ATTACHED,  /* farfence_attach has not succeeded. */
  FARFENCE_ERROR_ADDRESS_SPACE, /* No free range of far addresses is long enough. */
  FARFENCE_ERROR_SYSTEM         /* The kernel refused something. */
} farfence_error;

/* Names the cause. The text is static. */
const char* farfence_error_message(farfence_error error);

/* ---- Attaching */

typedef enum farfence_class {
  FARFENCE_CLASS_DEFAULT = 0, /* Latency with a reservation or a goal, and otherwise batch. */
  FARFENCE_CLASS_LATENCY,
  FARFENCE_CLASS_BATCH
} farfence_class;

/* Zero in any field means its default. */
typedef struct farfence_options {
  const char* socket_path;     /* Default: $FARFENCE_SOCKET, or else /run/farfence/host.sock. */
  const char* name;            /* Shown by `farfence status`; up to 64 bytes. Default: the program's name. */
  uint64_t reserve_bytes;      /* Cache that no neighbour can take. */
  uint64_t limit_bytes;        /* The most that its share of the cache grows to. */
  uint64_t commit_limit_bytes; /* The most far memory to commit. */
  farfence_class run_class;
  uint64_t copies;             /* How many failure domains keep each page: 2, the default, or 3. */
  uint64_t reserve_room_bytes; /* Far memory whose room on donors no neighbour can take. */
  double slowdown;             /* A goal, such as 1.05: it has the least cache that holds it to that. */
} farfence_options;

/* Joins the host daemon, and returns once the reservation is in hand. `options` may be NULL.
 * A process has one attachment, which lasts until it exits. If it already has one, this succeeds and
 * `options` is ignored, as it is under a `farfence run` that makes the heap far or states terms of its
 * own. A message then names each option that was replaced. Outside a run it installs a seccomp filter that
 * children inherit. library.md has the details of both. */
#define farfence_attach(...) farfence_attach_sized(__VA_ARGS__, sizeof(farfence_options))

/* Options that lie beyond `options_bytes` have their defaults, and one that this library lacks is refused. So
 * a program works with the library of another release. */
farfence_error farfence_attach_sized(const farfence_options* options, size_t options_bytes);

/* What dlsym and other languages find under that name. It reads the options only as far as `run_class`. */
farfence_error(farfence_attach)(const farfence_options* options);

/* Why the latest farfence_attach failed, in more detail than its error. Valid until the next one. */
const char* farfence_attach_failure(void);

/* ---- Memory. Addresses are multiples of FARFENCE_PAGE_BYTES, and sizes are rounded up to one. */

/* Takes address space, which is free. Touching it before it is committed raises SIGSEGV. */
farfence_error farfence_reserve(size_t bytes, void** address);

/* Makes reserved memory usable, once donors have granted room for all its copies. It reads as zeros at
 * first; parts that were committed already keep their contents. No later access fails for lack of room. */
farfence_error farfence_commit(void* address, size_t bytes);

/* Reserves and commits. */
farfence_error farfence_allocate(size_t bytes, void** address);

/* Forgets the contents, so that the range reads as zeros. It stays committed. */
farfence_error farfence_discard(void* address, size_t bytes);

/* Gives back the addresses, and the donors' room, of which up to 8 MiB stays committed for reuse. Any part of
 * a reservation may be freed. */
farfence_error farfence_free(void* address, size_t bytes);

/* ---- Hints. Leaving one out is never wrong, only slower. Addresses outside far memory are ignored. */

/* Brings in the pages that hold these addresses, all at once, spinning for a bounded time where a page
 * fault would sleep. Costs a few nanoseconds for a resident page. Returns how many addresses were absent. */
size_t farfence_fetch(const void* const* addresses, size_t count);

/* The same for addresses that are about to be written: their pages are also made ready for writing. */
size_t farfence_fetch_for_write(const void* const* addresses, size_t count);

/* Asks for the pages as those two do, but does not wait for them all, so that the caller can work on one
 * batch while the next is on its way. If the daemon is asleep, it waits for one page, whose fault wakes it.
 * Fetch each batch before using it all the same. */
void farfence_prefetch(const void* const* addresses, size_t count, bool for_write);

/* Like memcpy after a hint, but the bytes of an absent page come a little sooner: before it is mapped. */
void farfence_read(void* to, const void* from, size_t bytes);

/* Whether an access would be served locally just now. */
bool farfence_is_resident(const void* address);

/* ---- Statistics, of this process */

typedef struct farfence_statistics {
  uint64_t misses;        /* Pages that a thread waited for from a donor, hinted or not. */
  uint64_t faults;        /* Page faults of every kind. */
  uint64_t pages_read;    /* From donors, read-ahead included. */
  uint64_t pages_written; /* To donors. */
  uint64_t resident_bytes;
  uint64_t quota_bytes;
  uint64_t reserved_bytes;
  uint64_t committed_bytes;
} farfence_statistics;

farfence_error farfence_get_statistics(farfence_statistics* statistics);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size) */

#endif /* FARFENCE_H */
