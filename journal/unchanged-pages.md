# A dirty page that proves unchanged is not sent, if the run asks for that

**Problem.** Many dirty pages leave as they came. Python and memcached raise a reference count and lower it again, and a page that was [mapped writable on a guess](writes.md) may never be written.
Each still went to two donors, whose links are a large fleet's limit. An earlier trial was taken out because it gained no time, and its argument about repair was delicate.

Counts are from runs of a second or so on a busy AMD guest, over the **simulated** link. Every answer was checked.

## The design

A page's seal is already a keyed hash of its contents, number and version. The host notes it at each fetch, which costs no hashing. When the page has left and passed the [test for holders](held-pages.md),
a worker computes the seal that it would now have under its old version, outside the lock. If 96 bits match, the page counts as clean, and its frame is freed with no message.

**Repair does not keep a dirty page's old version,** so a copy may be complete without it. The one function that lists what copies must hold therefore also voids that extent's notes.
The extent must also have all its complete copies at that moment. The earlier trial instead compared a revision of the whole map, and looked the seal up under the lock.

Nothing on the wire, in a store or in the host's state changes. A new daemon and a child of `fork` have no notes, so they send their dirty pages once.

## It is off by default

A page that was written and is unchanged now looks like one that was only read. We first judged that worth the bytes, and narrowed the promise to say that donors learn which pages were changed. Then we checked what 0.6.1 had promised and shown.

| What donors and the traffic show | 0.6.1 | With skipping |
|---|---|---|
| Which pages are fetched, and when | Yes | Yes |
| Which have been written, or were mapped writable on a guess | Yes | Only if they changed |
| That a page is all zeros | Yes | Yes |
| **Whether new bytes equal the old ones** | No. Each version has other ciphertext | **Yes** |

0.6.1 promised that donors learn only the lengths of compressed pages. What they saw came from where a program reads and writes, and, zeros apart, never from what it writes. So they could not tell before.
With skipping, somebody who has a guess written over a secret learns whether it was right, and donors can tell memcached's `get` from its `set`. [Compression](compression.md) is off by default for a leak of that kind.

So the promise is restored, and skipping needs `--skip-unchanged`. The default loses bytes and no time: memcached writes 0.55 pages a query again, for 0.45.
We did not tie it to `--compress`, whose users have accepted only that lengths show. A test requires that by default every rewritten page is sent.

## What it spares

Of the dirty pages that left and had been stored before, with a table large enough for every note:

| Program | Left | Unchanged |
|---|--:|--:|
| `bench service python --no-collections` | 9,900 | 80% |
| `bench service java --local 0.5` | 122,000 | 14% |
| `bench store memcached --mix`, loading and queries | 74,000 | 13% |
| `bench graph --writes 0.3`, four threads, warm-up included | 60,000 | 37% |
| `bench misses` with 30% writes; a rewriting scan | | About none |

The graph's run had the final table. memcached's queries wrote 0.46-0.48 pages each, against 0.55-0.56. With 20 keys a query and the first table, they wrote 5.4 for 8.5 fetched, where 0.6.1 wrote 7.8 for 7.9.
Loading it still writes 1.6-2.1 times its size. Those changes are real: each doubling of its hash table rewrites a pointer in every item, and its lists move them twice. No gain in time could be seen, since the move is the cost.

## Where the notes are kept

| Table | Leaving pages that still had a note |
|---|---|
| One place for each page number, about one for each frame | Python 53%, memcached 54%, Java 66% |
| The same with 32 times the places | 92-100% |
| **Rows of eight, in which absent pages give way first and dirty ones last** | The graph 99.8%, a scan 97% |

The kept table takes 16 to 32 bytes for each frame of the quota, and 16 MiB at most. So beyond a quota of 4 GiB, pages that have stayed long lose their notes. That was not measured.

## Wrong guess: comparing is free

It takes a further turn at the lock for each batch. A rewriting scan, on twelve cores and with the test for holders switched off, in two pairs of runs:

| Rule | GiB/s | With no comparing |
|---|--:|--:|
| Compare every page that has a note | 0.87, 0.84 | 1.00, 0.97 |
| Only one in 32, while hardly any is unchanged | 0.93, 0.93 | 0.99, 0.98 |
| **And look for the note only then**; three pairs on 32 vCPUs | 0.80, 0.83, 0.80 | 0.71, 0.77, 0.81 |

## Not built: sending only the changed parts

Two thirds of memcached's changed pages differ in one part of 512 bytes, so patches would cut its written bytes about sixfold. But a page's nonce is its seal, so any change gives all of it new ciphertext.

| Way | Obstacle |
|---|---|
| Old parts keep the old nonce | A label has no room for a second one. Splitting the seal leaves a tag of 56 bits, or lets a cloned host repeat a nonce. On the host it would nearly triple the state for each page |
| A cipher with no nonce, such as XTS | Donors see which 16 bytes changed, and when they change back. [Compression](compression.md) is off by default for a smaller leak |
| A sealed list of changes beside the page | A new store format, and changes to syncs, rescues, audits and clones |
| Keeping the changes on the host | The frame would be reused before two donors held the page |

With any of the first three, 0.6.1 could no longer take a program back. Each would also show donors how much of a page has changed, so it could only be a further option.

The gain is also narrower than it looks. Links carry as much each way, and a donor takes two bytes in for each that is written, and sends one out for each that is read. So writes bind only a program that writes back over half of what it fetches.
A service with 30% writes does not, and a rewriting scan changes every part. A fleet that ran only memcached could serve at most 1.7 times as much, by 0.47 pages written and 0.56 read for each query.

## What checks it

`tests/faults/repair/test_unchanged_pages.py` counts what is sent, and destroys both donors in turn around a page that was dirty during the first repair. The simulator's programs write what was there in an eighth of their writes,
and the recorded soak has a process that mostly does. Three of the tests' programs used to write the same word each time. They now change their pages, so that older tests still cause write-backs.

With the voiding of notes taken out, 4 of 40 seeds of the simulator broke a promise. The fault test at first passed all the same, because its own read had the new copy mended. It now fails.
