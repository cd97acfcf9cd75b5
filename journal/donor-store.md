# The donor's store, credit and threads

Figures are from a throwaway probe: one real donor, a caller with four threads and 32 messages in flight, 2 GiB,
loopback, on a 32-core virtual AMD EPYC that was busy with other work (load average about 11). They are single
runs, or the range of two or three.

| | No injected link | 3 µs and 25 Gbit/s (2.91 GiB/s) at the donor |
|---|--:|--:|
| First write of a page | 2.9-3.0 GiB/s | 2.6 GiB/s |
| Overwrite | 11.5-13.1 GiB/s | 2.87 GiB/s |
| Bulk read | 12.5 GiB/s | 2.87 GiB/s |
| One urgent read, p50 / p99 | 9.3 / 11.9 µs | 16.8 / 25.2 µs |
| The same while overwrites ignore their credit | 9.6 / 12.7 µs | 16.7 / 645 µs |
| One donor pulling from another | 0.61-0.76 GiB/s | 0.46-0.75 GiB/s |
| 10,000 grants | 4 ms | 4 ms |
| Idle, scrub included | 0.31% of a core | 0.25% |

The fifth row says two things. Bulk work holds no lock that a read notices. And on a capped link a sender that
ignores credit puts its whole window in front of every read, which is why there is credit.

## Promising room that tmpfs cannot reserve

A grant must not end in `SIGBUS`, but tmpfs reserves only by allocating.

| Option | Verdict |
|---|---|
| `fallocate` at the grant | Safe against everyone. Not built: at the first-write rate above, committing 100 GiB would take half a minute and use 200 GiB for memory that may never be touched |
| Each donor compares its promises with `statfs` | Wrong as soon as two donors share a tmpfs, as in every local cluster: both promise the same room |
| A ledger shared by the donors on a tmpfs | Chosen |

The ledger is byte-range read locks on the file system's root directory, one byte for each promised page. That
needs no file, no common user and no clean-up. A donor posts its claim and then sums the others', so two cannot
both take the last room. A stopped donor's claim lapses, and strangers never had one, so pages are also backed
with `MADV_POPULATE_WRITE` before they are written. That returns an error where a touch would raise a signal.

## Surviving a kill without a log

Overwriting a page in place destroys its old version. That is safe, because a host keeps a dirty page until the
new version is acknowledged, and never wants the old one again. So there is no log and no second slot.

The trap is the rule "a version no newer than mine is acknowledged and not stored". If the label were written
first, a torn page would carry the new version, the host's retry would be acknowledged, and the host would count a
copy that does not exist. The same goes for a corrupted label that reads as a huge version. So the version is stored
last, and the held page is verified before a write is skipped in its favour.

A label wiped to zeros looks like a page that was never written, and would change no generation. Each body
therefore remembers which pages this process has seen intact. The same bits let an audit skip checksums, so that one
damaged page does not make hosts re-verify 2 TiB.

Copy records carry their owner's key and boot rather than an index into the table of owners. One damaged owner
record would otherwise lose all of a host's copies. It also makes a host's reboot one atomic change.

## Locks

A read holds the catalog's lock shared, and one of 509 page locks. The first plan was to take a reference to the
body and drop the catalog's lock. That is wrong with clones: once the copy has moved to a body of its own, the other
clone writes the old body in place, and the read would return that clone's later version.

Copying a shared body (4 MiB) and giving memory back (a hole punch) happen under neither lock.

## Credit

The first design, max-min shares over 10 ms periods, passed its fluid test and failed with 300 hosts. See
[credit.md](credit.md).

## Known limits

- Taking in pulled pages is mostly the kernel allocating tmpfs pages. One thread managed 4.0-6.5 Gbit/s, only about the
  5.6 Gbit/s that a 60 s repair of 1.5 TiB needs, so several threads now share it.
- The first write to a clone copies the whole body, even if the other side is about to exit.
