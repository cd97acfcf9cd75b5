# A restart is no repair

## The problem

A donor's start changes its generation, so none of its copies counted until a sync had checksummed all its pages: a request of 8 KiB and about a millisecond for each copy.
That is 393,000 syncs for 1.5 TiB, and every `fork` with a copy there waited meanwhile.

## Options

| Option | Outcome |
|---|---|
| The store notes its generation when it closes, and hosts take its word | Built first, as `journal/closed-stores.patch` in `86264a3`. It does nothing after a kill, nor for a copy that missed one write, and under load most do |
| The store counts its writes, and every reply bears the count | Not built. It covers a kill, but a copy of a store in use can pair a new header with old bodies |
| Compare the digests that a listing already has | Not built. A donor keeps pages that the host has discarded, so a heap's extents would seldom match |
| The donor checks its own pages, and raises its generation at each damaged one | Not built. A badly damaged store would raise it for minutes, and no write would count meanwhile |
| The host names the places that it relies on, and the donor hashes their labels | Chosen |

## The choice

An audit is 136 bytes for each copy, and the donor reads 32 KiB of labels for it, not 4 MiB. It needs nothing in the store's format, and treats a stop, a kill and a host's restart alike.
An old store counts for just what it has. The first and last page of each copy are also checked, which shows labels of another tenancy, and a body that was cut short.

What is given up: a page that rots while its donor is down counts until the background check comes to it. So the host marks such copies as unchecked, and frees, `forget` and `ok-to-stop` go by checked copies alone.

**The farewell** gives a stopped donor 15 s. It still counts as down after 3, so no refusal or write waits longer, and only repair looks at the promise. Donors would take over after 10 s, so heartbeats say that the host is waiting.
A hedged read that finds a new copy empty still has that extent filled at once. The first test forbade any pull, and failed once in 20 runs, by one extent.

## Evidence

Seconds from the signal, on a busy AMD guest, one run each. `bench donor` has callers that audit as a host does, and `bench failure` a real host, which is asked every 0.1 s.

| Case | Copies count: stopped | Killed | Pages checked |
|---|--:|--:|--:|
| `bench donor`, 4 GiB, one caller | 0.066 | 0.062 | 2.1 |
| `bench donor`, 10 GiB, eight callers, two cores | 0.12 | 0.11 | 2.5 |
| `bench failure --only restarts --size 4G`, beside two rewriting scans | 0.20 | 0.21 | |

The simulator now requires, at every step, that a copy which counts by its labels holds every page, unless pages were damaged within. It also restarts donors with a new header and some old bodies,
and destroys the next donor without waiting for the checks. Its first two failures were its own: it did not know that a label may bear a body's former salt.
The third was real: a copy that no longer existed passed an audit if the host wanted no page of it, and so counted as room.

**Seed 1823,** which did not recover with the first patch, had nothing to do with restarts. All three donors lost their stores while one host was away, and the other took more memory from the two that returned.
Seven extents then needed a copy on a donor that lends six. The simulator adds room only if a host finds the fleet overcommitted, and for ten minutes hosts judge that by the fleet before the loss.
