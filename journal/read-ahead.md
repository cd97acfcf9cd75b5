# Read-ahead when hits are invisible

A scan that is slower than the link never faults on a page that was fetched in time, so the daemon cannot tell
when to fetch more, or which pages are finished with. Each top-up therefore leaves one **marker** page unfetched,
halfway along the window. Its fault costs one miss, while the other half is resident or on its way. A reader that
is faster than the link also faults on pages in flight, which moves the drop-behind point but fetches nothing.

## Wrong guesses

**"Three faults in a line are a stream."** Our first detector (`18843e8`) took any stride that led through two
of the last 64 faults, and accepted any later fault near the stream's front. On the real graph service it read
5% more pages than were missed, and raised misses from 3.1% to 4.0%, probably because the false streams' pages were
protected as unread. A JVM at a quarter of its memory read 1.67 million pages for 0.30 million misses. In the
simulator a scattered loop of 2,000 pages was classed as a scan every few seconds, which made its quota reverse
12 times in two minutes. The fixes:

- Strides other than one page need four faults.
- A stream ends after a number of unrelated faults that grows with its window.
- A young stream ends when an unrelated fault lands just ahead of it. A real reader does not touch what it has yet
  to reach, and random faults do so long before they extend the line.
- A reader may pass the front unseen only over resident pages, and faults behind it do not keep it alive.

Uniformly random faults now fetch under 3% more than they miss, which a test checks at three densities.

**"A bigger window is always better."** A service that also scanned slowly gave a third of its quota to
read-ahead, and missed 49.7% where 45.7% was possible. A window now doubles only if the last one lasted under
4 ms, and halves if it lasted over 16 ms, so markers cost the reader about 1% at most.

**"First touches are just another stream."** A first touch costs 30-70 µs and a page filled ahead about 1 µs, so
fresh memory is filled in aligned blocks of 16 to 1,024 pages, by how dense the neighbourhood is. That hid
sequential writers from the detector altogether: four faults in 1,024 pages, never in a line. A scan's first pass
then looked like valuable memory. A fresh fault just off the edge of a filled block now starts a stream at once.

**"The detector is cheap."** It sorted the near faults and searched them pairwise, which was 83% of one
simulation's time on small working sets. A bit set of distances replaced it.

## Reading ahead for writing

A scan that rewrites gets its pages writable, or each would fault twice. That hides its writes, so the flag was once set
for good, and one write made the rest of a 256 MiB scan dirty: 61,787 pages written back. Now a batch's marker comes in
clean, and a write counts for two batches. The same scan writes 1,559 pages, and one that rewrites pays a fault for each batch
(1.13 and 1.20 GiB/s on 8 cores, against 1.18 and 1.21).

## What noticing the end of writing costs

Since `a806e3c` a stream must show again that it writes. A rewriting scan made 1.41-1.42 GiB/s at `15b0781`; after this and other
changes it makes 1.23-1.26, on a busier machine. We did not isolate the cause, but this change touches its path. We keep it, since one stray write had
a whole reading scan written back.
