# Dirty victims gather, and why writes still cost twice what reads do

## The problem

After the work on [wanted pages](wanted-pages.md) and [cheaper tests](cheaper-tests.md), sixteen writers were [6-16% slower](figures-after-the-tail.md#what-got-slower) than with 0.6.1, and no aim for writes was met.

**Method.** A build that was never kept had counters, and switches in shared memory. Settings took turns every 0.4 s within one run, six to ten times each. Cells are the median and the range, in thousands of pages fetched a second.
The link was **simulated**. *The quiet guest* had 32 vCPUs and Linux 6.18. *The contended guest* was the same, but its vCPUs waited for the hypervisor for up to three seconds in each second.

## Each earlier change by itself

`bench misses --size 1G --writes 0.3` and `bench scan --rewrite --size 512M`, on the quiet guest. Each row takes one change out.

| Without | 16 writers | 256 writers | The scan |
|---|--:|--:|--:|
| Nothing | 74 (69-78) | 109 (102-114) | 231 (78-244) |
| Separate orders for clean pages, while pausing | **79** (75-81) | **87** (75-93) | |
| Shorter orders while frames are short | 77 (66-81) | | |
| The assistant that stays while pausing | **81** (77-84) | 103 (98-108) | |
| The returner | 75 (72-84) | 105 (96-110) | 215 (208-239) |
| Shared tests | 74 (69-77) | **85** (76-99) | 218 (209-231) |
| Comparing pages with their originals | 75 (73-75) | 107 (102-115) | 219 (182-233) |
| Tests by the block | | | 223 (209-234) |
| The first four and the comparing, which is nearly 0.6.1 | 79 (74-82) | | |
| Any test; unsafe | 86 (80-88) | 142 (123-160) | 262 (239-282) |
| Pauses | 65 (64-67) | 54 (48-57) | |

So separate orders and shared tests each gain 256 writers a quarter. The loss of 16 writers comes from those orders and that assistant: a move took 10 µs in place of 5-6, and pauses filled 21% of the time in place of 12%.
We infer that the assistant, which drops pages during a pause, is a running thread that each move must interrupt. But making it wait for the pause's end gave only 75.

## The design

Those writers made 360 pauses and tests a second, of 62 pages each. A test takes 0.8 ms and 5.5 µs for each page, and a pause begins with several slow moves. With 5% writes, a test had three pages.
Each also interrupts every busy core of the machine, and takes the address space's lock for writing.

So for 20 ms after an order of dirty pages, further ones stay mapped, and clean victims go ahead. They leave once there are 32, or 160 in a process that pauses. Until then they take none of the frames that are kept free, and a write to one costs nothing.
A scan, a fork and a new child do not gather. A new daemon needs to know nothing, since the pages are simply dirty.

| On the quiet guest, with pauses | Pages a test | 16 writers | Waits for a frame, a second |
|---|--:|--:|--:|
| No gathering | 61 | 71 (66-79) | 34 |
| **Three tenths of the free frames** | 150 | 84 (71-89) | 0 |
| Half of them | 249 | 84 (78-91) | 13 |
| Half, with clean orders twice as long | 246 | 79 (67-86) | 606 |
| Half, and no test; unsafe | | 90 (83-97) | 16 |

| Elsewhere | Without | With |
|---|--:|--:|
| 256 writers, on the quiet guest | 109 (102-114) | 106 (98-116) |
| Four writers, who do not pause, gathering 240 pages there | 66 (64-69) | 64 (59-69) |
| Six threads with 5% writes, on ten cores of a busy machine | 54 (40-66) | 59 (43-70) |
| Their tests a second | 879 | 100 |
| 16 writers, on the contended guest | 35 (12-63) | 41 (12-81) |
| 64 writers with 4 GiB, there | 74 (33-102) | 60 (17-121) |
| 256 writers, there | 62 (49-87) | 45 (25-61) |
| memcached, there | 35 (26-45) | 32 (28-43) |

The contended runs gathered up to 384 pages, and their pauses outlasted the deadline. Hence the bound of 160. Pauses were often given up there for a second, which spoilt the next settings' turns too, so those rows say little.

## The roofline

**Scattered writes.** A reader's miss takes 83 µs of its thread. Lifting a page's protection took 75 µs, after a second fault that we put at 45. Its flush costs each running thread [12-15 µs](store-stalls.md#the-roofline-of-a-write).
With 30% writes and 16 spinning threads that adds 36 and 62 µs to each miss. So the rate is at most 0.46 of the readers', even if eviction is free. Threads that sleep escape the flushes, and pay as much to be woken.
We measured 0.44, and 0.47 with no test. In a profile the workers spent 2.4 cores in flushes, and 1.4 in what we take to be wake-ups. **The aim of 0.8 needs interrupts that are several times cheaper than these guests'.**

**A rewriting scan** could fetch 359 thousand pages a second on its link, and the aim is 335. Its own thread is a fifth busy. With no test and four times the slots it made 266, and nearly all those slots then waited to be sent.
Each page costs the host's workers 21 µs, of which 6 are the cipher's. On ten cores of a busy machine it held the partition's lock for 2.4 µs, no step over 0.55, and workers waited 7 µs for that. We found no one thing to remove.

## What failed

| Idea | Result |
|---|---|
| One lift at a time. Two that overlap make the kernel flush idle cores too, and a probe's call took 45 µs in place of 27 | 59 against 74, and 89 against 109. They queue |
| Mapping every page writable, with the tests shared | 75 against 71, and 92 against 109 with 1,000 more free frames |
| 1,000 more free frames | 76 against 74, and 123 against 109. They would come out of the reservation |
| An outbox of 4,096 or 8,192 slots, for the scan | 224 and 237 against 231 |
| 8,192 slots and 2,048 more free frames | 245 against 231, and 194 against 168 on the contended guest. That takes 32 MiB more for each job, and a daemon of 0.6.1 that took over would not find the pages in the further slots |
| Twice the window for writes | 205 against 231, and 249 against 245 with those slots |
| Lifting without a flush | By our reading, the kernel leaves the writable bit to a second fault only for a page that is shared, or not soft-dirty. `UFFDIO_COPY` makes neither |

## What checks it

`eviction_test.cpp` checks the orders' sizes, the 20 ms and the quota. The simulator's processes gather, and pause for a third of their orders. Nothing is switched on for it, so the recorded soak has it too.
